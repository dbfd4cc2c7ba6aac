//! Schema statements.

use serde_json::json;
use zograph_commit::ErrorCode;

use crate::harness::Session;

#[tokio::test]
async fn alterations_keep_rows_and_invalidate_cached_plans() {
    let mut session = Session::create("CREATE NODE TABLE `My File`(name STRING, tags STRING[], PRIMARY KEY(name)); CREATE (:`My File` {name: 'a', tags: ['x']});").await;
    let dump = "MATCH (f) RETURN label(f), properties(f)";
    assert_eq!(session.get_rows(dump).await, json!([["My File", {"name": "a", "tags": ["x"]}]]));
    for text in [
        "alter table `My File` rename to File",
        "ALTER TABLE File ADD size INT64 NOT NULL DEFAULT -1",
        "ALTER TABLE File ADD IF NOT EXISTS size STRING",
        "ALTER TABLE File RENAME name TO path",
        "ALTER TABLE File DROP COLUMN tags",
        "ALTER TABLE File DROP IF EXISTS tags",
        "CREATE NODE TABLE IF NOT EXISTS File(id INT64 PRIMARY KEY)",
        "DROP TABLE IF EXISTS Other",
    ] {
        session.get_rows(text).await;
    }
    assert_eq!(session.get_rows(dump).await, json!([["File", {"path": "a", "size": -1}]]));
    let expected =
        json!([["path", "string", false, true, null], ["size", "int64", false, false, -1]]);
    assert_eq!(session.get_rows("CALL table_info('File')").await, expected);
    assert_eq!(
        session.get_error("CREATE NODE TABLE File(id INT64 PRIMARY KEY)").await.code,
        ErrorCode::Conflict
    );
    assert_eq!(session.get_error("DROP TABLE Other").await.code, ErrorCode::NotFound);
    assert!(
        session
            .get_error("CREATE NODE TABLE Other(id INT64)")
            .await
            .message
            .contains("PRIMARY KEY")
    );
}

#[tokio::test]
async fn a_relationship_type_spans_several_tables() {
    let script = "CREATE NODE TABLE A(id INT64 PRIMARY KEY); CREATE NODE TABLE B(id STRING PRIMARY KEY);
                  CREATE REL TABLE Uses(FROM A TO A, FROM A TO B, MANY_MANY); ALTER TABLE Uses ADD FROM B TO A;
                  ALTER TABLE Uses ADD weight INT64; ALTER TABLE Uses RENAME TO Needs;
                  CREATE (a:A {id: 1})-[:Needs {weight: 1}]->(a)-[:Needs {weight: 2}]->(:B {id: 'b'})-[:Needs {weight: 3}]->(a);";
    let mut session = Session::create(script).await;
    assert_eq!(
        session.get_rows("MATCH ()-[n:Needs]->() RETURN type(n), sum(n.weight)").await,
        json!([["Needs", 6]])
    );
    assert!(
        session
            .get_error("MATCH (b:B) CREATE (b)-[:Needs]->(b)")
            .await
            .message
            .contains(r#"connects "B" to "B""#)
    );
    assert_eq!(session.get_error("DROP TABLE B").await.code, ErrorCode::ConstraintViolation);
    session.get_rows("DROP TABLE Needs").await;
    assert_eq!(
        session.get_rows("CALL show_tables() YIELD name RETURN name").await,
        json!([["A"], ["B"]])
    );
}

#[tokio::test]
async fn indexes_are_created_in_either_syntax_and_dropped() {
    let script = "CREATE NODE TABLE A(id INT64 PRIMARY KEY, x INT64, y STRING); CREATE REL TABLE R(FROM A TO A, w INT64);
                  CREATE INDEX by_xy FOR (a:A) ON (a.x, a.y); CREATE INDEX IF NOT EXISTS ON A(x, y); CREATE INDEX FOR ()-[r:R]-() ON (r.w);";
    let mut session = Session::create(script).await;
    assert_eq!(
        session.get_rows("CALL show_indexes()").await,
        json!([["A", "by_xy", ["x", "y"], "ready"], ["R", "R_w", ["w"], "ready"]])
    );
    assert_eq!(session.get_error("CREATE INDEX ON A(x, y)").await.code, ErrorCode::Conflict);
    session.get_rows("DROP INDEX by_xy").await;
    assert_eq!(session.get_error("DROP INDEX by_xy").await.code, ErrorCode::NotFound);
    assert_eq!(
        session.get_rows("CALL show_indexes() YIELD name RETURN name").await,
        json!([["R_w"]])
    );
}

#[tokio::test]
async fn deleting_an_owner_deletes_its_rows() {
    let mut session = Session::create(
        "CREATE NODE TABLE File(path STRING PRIMARY KEY);
         CREATE NODE TABLE Symbol(id STRING PRIMARY KEY, file STRING, OWNED BY File VIA file);
         CREATE REL TABLE Uses(FROM File TO Symbol, count INT64);
         CREATE (a:File {path: 'a'})-[:Uses]->(:Symbol {id: 'f', file: 'a'}),
                (a)-[:Uses]->(:Symbol {id: 'g', file: 'b'}), (:File {path: 'b'}), (:Symbol {id: 'h'});
         ALTER TABLE Uses OWNED BY File VIA FROM;
         CREATE INDEX ON Symbol(file);",
    )
    .await;
    for (text, expected) in [
        ("CREATE (:Symbol {id: 'x', file: 'c'})", "has no owner"),
        ("MATCH (s:Symbol {id: 'h'}) SET s.file = 'c'", "has no owner"),
        ("MATCH (f:File {path: 'b'}) DELETE f", "has edges"),
        ("MATCH (f:File {path: 'a'})-[u]->() DELETE f SET u.count = 1", "deleted"),
        ("DROP INDEX _owner", "the index of its owners cannot be dropped"),
    ] {
        let message = session.get_error(text).await.message;
        assert!(message.contains(expected), "{text}: {message}");
    }
    let list_symbols = "MATCH (s:Symbol) RETURN s.id";
    session.get_rows("MATCH (f:File {path: 'a'}) DELETE f").await;
    assert_eq!(session.get_rows(list_symbols).await, json!([["g"], ["h"]]));
    session.get_rows("ALTER TABLE Symbol OWNED BY NONE").await;
    session.get_rows("MATCH (f:File) DELETE f").await;
    assert_eq!(session.get_rows(list_symbols).await, json!([["g"], ["h"]]));
    let error = session.get_error("ALTER TABLE Symbol OWNED BY File VIA file").await;
    assert_eq!(error.code, ErrorCode::ConstraintViolation, "{error}");
}

#[tokio::test]
async fn a_pair_can_be_added_for_a_new_table_with_the_former_name_of_another() {
    let mut session = Session::create(
        "CREATE NODE TABLE N(id INT64 PRIMARY KEY); CREATE NODE TABLE M(id INT64 PRIMARY KEY);
         CREATE REL TABLE R(FROM N TO N, FROM N TO M); ALTER TABLE M RENAME TO Old;
         CREATE NODE TABLE M(id INT64 PRIMARY KEY); ALTER TABLE R ADD FROM N TO M;
         CREATE (:Old {id: 1})<-[:R]-(:N {id: 0})-[:R]->(:M {id: 2});",
    )
    .await;
    let rows = session.get_rows("MATCH (:N)-[:R]->(m) RETURN label(m), m.id ORDER BY m.id").await;
    assert_eq!(rows, json!([["Old", 1], ["M", 2]]));
}
