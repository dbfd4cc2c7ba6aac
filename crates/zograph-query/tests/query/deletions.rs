//! What a statement has deleted is gone for the rest of it.

use serde_json::json;

use crate::harness::Session;

const SCRIPT: &str = "
    CREATE NODE TABLE File(id INT64 PRIMARY KEY, size INT64);
    CREATE NODE TABLE Symbol(id INT64 PRIMARY KEY, file INT64, line INT64, OWNED BY File VIA file);
    CREATE REL TABLE Imports(FROM File TO File, weight INT64 NOT NULL);
    CREATE REL TABLE Calls(FROM Symbol TO Symbol);
    CREATE (:File {id: 1, size: 1})-[:Imports {weight: 5}]->(:File {id: 2, size: 1}),
        (:Symbol {id: 1, file: 1})-[:Calls]->(:Symbol {id: 2, file: 2});";

#[tokio::test]
async fn merge_creates_a_row_that_was_deleted_with_its_owner() {
    let mut session = Session::create(SCRIPT).await;
    let statement = "UNWIND [[3, 4], [3, 5]] AS ids CALL (ids) {
        MATCH (old:File {id: 1}) DETACH DELETE old CREATE (:File {id: 1})
        WITH ids UNWIND ids AS id MERGE (s:Symbol {id: id}) SET s.file = 1 }";
    session.get_rows(statement).await;
    let rows = session.get_rows("MATCH (s:Symbol {file: 1}) RETURN s.id").await;
    assert_eq!(rows, json!([[3], [5]]));
}

#[tokio::test]
async fn a_deleted_row_matches_no_pattern() {
    let prefix = "MATCH (f:File {id: 1})-[r]->(g), (s:Symbol {id: 1})-[c]->(t)
                  SET r.weight = 6, s.line = 1";
    let patterns = [
        "(f)",
        "(s)",
        "()-[r]->()",
        "()-[c]-()",
        "(s)-[*0..1]->()",
        "(x:Symbol {id: 1}) WHERE x.line = 1",
        "()-[x:Imports {from: 1, to: 2}]->() WHERE x.weight = 6",
    ];
    for pattern in patterns {
        let statement = format!("{prefix} DETACH DELETE f WITH * MATCH {pattern} RETURN count(*)");
        let rows = Session::create(SCRIPT).await.get_rows(&statement).await;
        assert_eq!(rows, json!([[0]]), "{pattern}");
    }
}

#[tokio::test]
async fn an_edge_of_a_deleted_node_matches_from_neither_end() {
    for pattern in ["(f)-->()", "(g)<--()", "()-[:Imports]->()", "(g)-[*]-()", "()-[r]->()"] {
        let statement = format!(
            "MATCH (f:File {{id: 1}})-[r]->(g), (:Symbol)-[c]->() DELETE c, f
             WITH f, r, COUNT {{ MATCH {pattern} }} AS match_count DELETE r RETURN match_count"
        );
        let rows = Session::create(SCRIPT).await.get_rows(&statement).await;
        assert_eq!(rows, json!([[0]]), "{pattern}");
    }
}

#[tokio::test]
async fn a_later_run_of_a_subquery_does_not_match_a_deleted_relationship() {
    let statement = "MATCH ()-[r:Imports]-()
        CALL (r) { MATCH ()-[r]->(g) DELETE r SET g.size = g.size - 1 }
        WITH count(*) AS row_count MATCH (g:File {id: 2}) RETURN g.size";
    assert_eq!(Session::create(SCRIPT).await.get_rows(statement).await, json!([[0]]));
}

#[tokio::test]
async fn a_row_that_a_cascade_has_deleted_cannot_be_read_or_connected() {
    let mut session = Session::create(SCRIPT).await;
    for clause in ["RETURN r.weight", "RETURN s.id", "RETURN labels(s)", "CREATE (s)-[:Calls]->(s)"]
    {
        let statement = format!(
            "MATCH (f:File {{id: 1}})-[r]->(), (s:Symbol {{id: 1}}) DETACH DELETE f {clause}"
        );
        let error = session.get_error(&statement).await;
        assert_eq!(error.get_details()["reason"], "DeletedEntityAccess", "{clause}");
    }
}

#[tokio::test]
async fn not_null_is_not_checked_on_a_detached_edge() {
    let mut session = Session::create(SCRIPT).await;
    session.get_rows("MATCH (f:File {id: 1})-[r]->() REMOVE r.weight DETACH DELETE f").await;
    let mut session = Session::create(SCRIPT).await;
    let statement =
        "MATCH ()-[r:Imports]->() REMOVE r.weight CREATE (f:File {id: 3}) DETACH DELETE f";
    assert!(session.get_error(statement).await.message.contains("weight"));
}

#[tokio::test]
async fn an_endpoint_owns_only_the_pairs_that_have_its_table_at_that_end() {
    let declarations = [
        "CREATE REL TABLE R(FROM N TO N, FROM M TO N, OWNED BY N VIA FROM)",
        "CREATE REL TABLE R(FROM M TO N, FROM N TO N, OWNED BY N VIA FROM)",
        "CREATE REL TABLE R(FROM N TO N, OWNED BY N VIA FROM); ALTER TABLE R ADD FROM M TO N",
        "CREATE REL TABLE R(FROM M TO N, FROM N TO N); ALTER TABLE R OWNED BY N VIA FROM",
    ];
    for declaration in declarations {
        let mut session = Session::create(&format!(
            "CREATE NODE TABLE N(id INT64 PRIMARY KEY); CREATE NODE TABLE M(id INT64 PRIMARY KEY);
             {declaration}; ALTER TABLE R ADD FROM N TO M;
             CREATE (m:M {{id: 1}})-[:R]->(:N {{id: 2}})<-[:R]-(:N {{id: 1}})-[:R]->(m);
             MATCH (n:N {{id: 1}}) DELETE n;"
        ))
        .await;
        let rows = session.get_rows("MATCH (a)-[:R]->(b) RETURN label(a), b.id").await;
        assert_eq!(rows, json!([["M", 2]]), "{declaration}");
    }
}

#[tokio::test]
async fn a_new_pair_inherits_the_owner_of_an_end_only_with_the_same_table_at_that_end() {
    let mut session = Session::create(
        "CREATE NODE TABLE Owner(id INT64 PRIMARY KEY); CREATE NODE TABLE N(id INT64 PRIMARY KEY);
         CREATE NODE TABLE M(id INT64 PRIMARY KEY); CREATE NODE TABLE S(id STRING PRIMARY KEY);
         CREATE REL TABLE R(FROM N TO N, OWNED BY Owner VIA FROM);
         ALTER TABLE R ADD FROM M TO N; ALTER TABLE R ADD FROM N TO M; ALTER TABLE R ADD FROM S TO N;
         CREATE (:Owner {id: 1}), (m:M {id: 1})-[:R]->(:N {id: 2})<-[:R]-(:N {id: 1})-[:R]->(m);
         MATCH (owner:Owner) DELETE owner;",
    )
    .await;
    let rows = session.get_rows("MATCH (a)-[:R]->(b) RETURN label(a), b.id").await;
    assert_eq!(rows, json!([["M", 2]]));
}
