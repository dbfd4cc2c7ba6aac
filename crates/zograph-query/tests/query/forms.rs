//! Reads that have differed between single rows and batches. The session compares both forms.

use serde_json::json;
use zograph_commit::ErrorCode;
use zograph_query::ExecutionMode;

use crate::harness::Session;

#[tokio::test]
async fn both_forms_choose_the_same_start_if_listed_keys_do_not_exist() {
    let mut session = Session::create(
        "CREATE NODE TABLE File(name STRING PRIMARY KEY);
         CREATE NODE TABLE Symbol(id INT64 PRIMARY KEY, name STRING);
         CREATE NODE TABLE Package(id INT64 PRIMARY KEY, license STRING);
         CREATE REL TABLE Uses(FROM File TO Package, FROM Symbol TO Package);
         CREATE INDEX ON Symbol(name); CREATE INDEX ON Package(license);
         UNWIND range(0, 59) AS i CREATE (:Symbol {id: i, name: toString(i)});
         UNWIND range(0, 99) AS i CREATE (:Package {id: i, license: 'GPL'});
         MATCH (s:Symbol), (p:Package) CREATE (s)-[:Uses]->(p);",
    )
    .await;
    let parameters = json!({"names": (0..60).map(|it| it.to_string()).collect::<Vec<_>>()});
    let query = "MATCH (source)-[:Uses]->(target:Package {license: 'GPL'})
                 WHERE source.name IN $names RETURN source.name, target.id";
    for mode in [ExecutionMode::Adaptive, ExecutionMode::Batches(64)] {
        session.set_batch_mode(mode);
        assert_eq!(session.run_statement(query, parameters.clone()).await.unwrap().len(), 6_000);
    }
}

#[tokio::test]
async fn passes_of_an_aggregation_keep_a_group_whole_if_its_key_has_several_types() {
    let mut session = Session::create(
        "CREATE NODE TABLE File(id INT64 PRIMARY KEY); CREATE NODE TABLE Team(id INT64 PRIMARY KEY);
         CREATE NODE TABLE Day(id INT64 PRIMARY KEY); CREATE REL TABLE OwnedBy(FROM File TO Team);
         UNWIND range(0, 599) AS i CREATE (:File {id: i});
         UNWIND range(0, 199) AS i CREATE (:Team {id: i}), (:Day {id: i});
         MATCH (f:File) WHERE f.id > 0 MATCH (t:Team {id: f.id % 200}) CREATE (f)-[:OwnedBy]->(t);",
    )
    .await;
    session.set_batch_mode(ExecutionMode::Batches(64));
    session.limits.memory_bytes = 6 << 20;
    let query = "MATCH (day:Day), (f:File) OPTIONAL MATCH (f)-[:OwnedBy]->(team)
        WITH coalesce(team, 'none') AS owner, day, count(*) AS file_count,
            min(f.id) AS a, max(f.id) AS b, sum(f.id) AS c, avg(f.id) AS d
        RETURN file_count, count(*) ORDER BY file_count";
    let rows = session.run_in_batches(query).await.unwrap();
    assert_eq!(json!(rows), json!([[1, 200], [2, 200], [3, 39_800]]));
}

#[tokio::test]
async fn a_filter_does_not_fail_for_a_row_outside_the_key_range_of_its_hop() {
    let mut session = Session::create(
        "CREATE NODE TABLE Directory(id INT64 PRIMARY KEY); CREATE NODE TABLE File(path STRING PRIMARY KEY);
         CREATE REL TABLE Contains(FROM Directory TO File);
         CREATE (:File {path: 'README.md'})<-[:Contains]-(:Directory {id: 0})-[:Contains]->(:File {path: 'logs/2024-01-02'});",
    )
    .await;
    let query = "MATCH (d:Directory) MATCH (d)-[:Contains]->(f)
        WHERE date(right(f.path, 10)) >= date('2024-01-02') AND f.path STARTS WITH 'logs/' RETURN f.path";
    assert_eq!(session.get_rows(query).await, json!([["logs/2024-01-02"]]));
}

async fn create_chain(node_count: usize) -> Session {
    let mut session = Session::create(&format!(
        "CREATE NODE TABLE N(id INT64 PRIMARY KEY, x INT64); CREATE REL TABLE R(FROM N TO N);
         CREATE NODE TABLE Rule(id INT64 PRIMARY KEY, x INT64);
         UNWIND range(1, {node_count}) AS i CREATE (:N {{id: i, x: i % 50}});
         UNWIND range(0, 49) AS i CREATE (:Rule {{id: i, x: i}});
         MATCH (a:N) MATCH (b:N {{id: a.id + 1}}) CREATE (a)-[:R]->(b);"
    ))
    .await;
    session.set_batch_mode(ExecutionMode::Batches(2_048));
    session
}

/// Returns the rows that the first batch operator `name` of `query` has returned.
async fn count_operator_rows(session: &Session, query: &str, name: &str) -> u64 {
    let rows = session.run_in_batches(&format!("PROFILE {query}")).await.unwrap();
    let get_name = |row: &[serde_json::Value]| row[0].as_str().unwrap().trim().to_owned();
    let row = rows
        .iter()
        .skip_while(|row| get_name(row) != "Batches")
        .find(|row| get_name(row).starts_with(name));
    row.unwrap_or_else(|| panic!("{rows:?}")).iter().find_map(|value| value.as_u64()).unwrap()
}

#[tokio::test]
async fn two_subqueries_in_batches_have_their_own_hash_tables() {
    let mut session = create_chain(3_000).await;
    session.flush_tables().await;
    // The first `Rows` operator ends long before the second, which must keep its hash table.
    let query = "UNWIND range(0, 2) AS part MATCH (n:N) WHERE n.id % 3 = part
        CALL (n) { MATCH (r:Rule) WHERE r.id + 0 = n.x RETURN count(*) AS rule_count }
        RETURN sum(rule_count)";
    let old_read_count = session.count_block_reads();
    assert_eq!(json!(session.run_in_batches(query).await.unwrap()), json!([[3_000]]));
    let read_count = session.count_block_reads() - old_read_count;
    assert!(read_count < 100, "{read_count}");
}

#[tokio::test]
async fn exists_stops_a_search_of_paths_soon_after_its_first_match() {
    let mut session = create_chain(300).await;
    let query =
        "MATCH (n:N) WHERE EXISTS { MATCH p = (n)-[:R*]->(m) WHERE length(p) > 2 } RETURN count(*)";
    assert_eq!(session.get_rows(query).await, json!([[297]]));
    assert!(count_operator_rows(&session, query, "Traverse").await <= 300 * 16);
}

#[tokio::test]
async fn nested_choices_are_compiled_a_bounded_number_of_times() {
    let mut session = create_chain(20).await;
    let leaf = (0..250).map(|value| format!("b12.x = {value}")).collect::<Vec<_>>().join(" OR ");
    let predicate = (1..=12).rev().fold(leaf, |predicate, level| {
        let outer = level - 1;
        format!(
            "EXISTS {{ MATCH (a{outer})-[:R]->(b{level})<-[:R]-(c{outer}),
             (b{level})-[:R]->(a{level})-[:R]->(c{level}) WHERE {predicate} }}"
        )
    });
    let query = format!("MATCH (a0:N)-[:R]->(c0) WHERE {predicate} RETURN count(*)");
    assert_eq!(session.get_rows(&query).await, json!([[0]]));
    // The subquery keeps its form, and the operators around it still have a program.
    assert!(session.list_batch_operators(&query).await.contains(&"Rows".to_owned()));
}

/// Asserts that both forms of `query` return `expected`, or fail if that is `None`.
async fn assert_count_in_both_forms(session: &mut Session, query: &str, expected: Option<u64>) {
    let expected = expected.map(|it| vec![vec![json!(it)]]).ok_or(ErrorCode::InvalidRequest);
    assert_eq!(session.run_in_batches(query).await.map_err(|it| it.code), expected, "{query}");
    let in_rows = format!("{query} + toInteger(0 * rand())");
    let result = session.run_statement(&in_rows, json!({})).await;
    assert_eq!(result.map_err(|it| it.code), expected, "{in_rows}");
}

#[tokio::test]
async fn a_condition_fails_only_for_a_match_that_meets_the_other_conditions() {
    let mut session = create_chain(300).await;
    // Both fail if `a.x` is 27, and `b.x` is then 28.
    for test in ["b.id / (27 - a.x) >= 0", "date('2024-01-' + (a.x + b.x % 2 + 8)) IS NOT NULL"] {
        for (value, expected) in [(3, Some(6)), (28, None)] {
            for pattern in ["(a:N)-[:R]->(b:N)", "(a:N)-[:R]->(b:N)-[:R]->()"] {
                let query =
                    format!("MATCH {pattern} WHERE {test} AND b.x = {value} RETURN count(*)");
                assert_count_in_both_forms(&mut session, &query, expected).await;
            }
        }
    }
}

#[tokio::test]
async fn an_order_of_joins_does_not_hide_an_error_of_an_earlier_match() {
    let query = "MATCH (a:N)-[:R]->(b:N) WHERE b.id / (a.x - 7) > 0
                 MATCH (b)-[:R]->(c:N) WHERE c.x = 3 RETURN count(*)";
    assert_count_in_both_forms(&mut create_chain(300).await, query, None).await;
}

#[tokio::test]
async fn a_hash_join_does_not_decide_whether_a_condition_fails() {
    let mut session = create_chain(300).await;
    for (offset, expected) in [(5, Some(300)), (0, None)] {
        let query = format!(
            "MATCH (a:N), (b:Rule) WHERE 1 / (a.x - b.x + {offset}) >= 0 AND a.x = b.x RETURN count(*)"
        );
        assert_count_in_both_forms(&mut session, &query, expected).await;
    }
}

#[tokio::test]
async fn a_null_conjunct_drops_a_row_before_a_later_one_fails() {
    let mut session = create_chain(300).await;
    session.get_rows("MATCH (n:N {id: 7}) SET n.x = null").await;
    let query = "MATCH (n:N) WHERE n.x >= 0 AND 300 / (n.id - 7) <> 0 RETURN count(*)";
    assert_count_in_both_forms(&mut session, query, Some(299)).await;
}

#[tokio::test]
async fn arithmetic_in_a_condition_keeps_the_order_of_joins_by_statistics() {
    let mut session = create_chain(2_000).await;
    session.get_rows("MATCH (hub:N {id: 1}), (a:N) WHERE a.id > 2 CREATE (a)-[:R]->(hub)").await;
    let query = "MATCH (a:N)-[:R]->(b)<-[:R]-(c)-[:R]->(d)
                 WHERE a.x < 49 AND d.x = 7 AND toString(d.id) ENDS WITH '777' AND a.x + c.x > 10 RETURN count(*)";
    let profile = session.run_in_batches(&format!("PROFILE {query}")).await.unwrap();
    let max_row_count =
        profile.iter().filter_map(|row| row.iter().find_map(|it| it.as_u64())).max().unwrap();
    assert!(max_row_count < 100_000, "{profile:?}");
}
