//! The work that plans do, measured by the row counts of `PROFILE`.

use serde_json::{Value as Json, json};

use crate::harness::Session;

/// Node 0 is a hub that all 3,000 others call, and each node calls the next two.
const SCRIPT: &str = "
    CREATE NODE TABLE Symbol(id INT64 PRIMARY KEY, name STRING); CREATE REL TABLE Calls(FROM Symbol TO Symbol);
    CREATE INDEX ON Symbol(name);
    UNWIND range(0, 3000) AS id CREATE (:Symbol {id: id, name: 'f' + id});
    MATCH (a:Symbol), (b:Symbol) WHERE a.id > 0 AND b.id IN [0, a.id + 1, a.id + 2] CREATE (a)-[:Calls]->(b);";

/// Returns the most rows that an operator returns.
pub(crate) async fn measure_max_row_count(session: &mut Session, text: &str) -> u64 {
    let profile = session.get_rows(&format!("PROFILE {text}")).await;
    profile.as_array().unwrap().iter().filter_map(|row| row[2].as_u64()).max().unwrap()
}

#[tokio::test]
async fn selective_queries_read_few_rows_beside_a_hub() {
    let mut session = Session::create(SCRIPT).await;
    let cases: [(&str, Json, u64); 13] = [
        (
            "MATCH (a:Symbol) WHERE a.id IN [7, 5.0, 7, 'x'] RETURN a.name",
            json!([["f5"], ["f7"]]),
            2,
        ),
        ("MATCH (a:Symbol) WHERE 10 < a.id <= 12 RETURN a.id", json!([[11], [12]]), 2),
        ("MATCH (a:Symbol {name: 'f42'}) RETURN a.id", json!([[42]]), 1),
        ("MATCH (a:Symbol) WHERE a.name STARTS WITH 'f300' RETURN a.id", json!([[300], [3000]]), 2),
        ("MATCH (a:Symbol) RETURN a.id ORDER BY a.id SKIP 1 LIMIT 1", json!([[1]]), 2),
        (
            "MATCH (a)-[:Calls]->(:Symbol {id: 0}) WHERE a.id > 2000 RETURN a.id ORDER BY a.id LIMIT 2",
            json!([[2001], [2002]]),
            2,
        ),
        ("MATCH (:Symbol {id: 0})<-[:Calls]-(a:Symbol {id: 9}) RETURN a.id", json!([[9]]), 1),
        (
            "MATCH (:Symbol {id: 0})<-[:Calls]-(a)-[:Calls]->(:Symbol {id: 9}) RETURN a.id",
            json!([[7], [8]]),
            16,
        ),
        (
            "MATCH (:Symbol {id: 9})<-[:Calls]-(a)-[:Calls]->(:Symbol {id: 0}) RETURN a.id",
            json!([[7], [8]]),
            16,
        ),
        ("MATCH (:Symbol {id: 0})<-[:Calls]-(a {name: 'f5'}) RETURN a.id", json!([[5]]), 16),
        ("MATCH (h:Symbol {id: 0}) RETURN EXISTS { (h)<--() }", json!([[true]]), 1),
        (
            "MATCH (:Symbol {id: 1})-[:Calls*..500]->(b) RETURN count(DISTINCT b)",
            json!([[1001]]),
            1001,
        ),
        (
            "MATCH p = shortestPath((:Symbol {id: 1})-[:Calls*]->(:Symbol {id: 2001})) RETURN length(p)",
            json!([[1000]]),
            1,
        ),
    ];
    for (text, expected, max_row_count) in cases {
        assert_eq!(session.get_rows(text).await, expected, "{text}");
        let row_count = measure_max_row_count(&mut session, text).await;
        assert!(row_count <= max_row_count, "{text}: an operator returned {row_count} rows");
    }
    assert_eq!(
        measure_max_row_count(&mut session, "MATCH (a:Symbol) WHERE a.name ENDS WITH '7' RETURN a")
            .await,
        3001
    );
}

#[tokio::test]
async fn predicates_on_paths_apply_during_the_search() {
    let mut session = Session::create(SCRIPT).await;
    let ends = "(:Symbol {id: 1})-[:Calls*..6]-(:Symbol {id: 7})";
    let cases = [
        (format!("MATCH p = shortestPath({ends}) RETURN [n IN nodes(p) | n.id]"), json!([[[1, 0, 7]]])),
        (format!("MATCH p = allShortestPaths({ends}) WHERE none(n IN nodes(p) WHERE n.id IN [0, 3]) RETURN [n IN nodes(p) | n.id] AS ids ORDER BY ids"),
         json!([[[1, 2, 4, 5, 7]], [[1, 2, 4, 6, 7]]])),
        ("MATCH p = shortestPath((:Symbol {id: 1})-[*..6]->(:Symbol {id: 5})) WHERE length(p) > 3 RETURN length(p)".to_owned(), json!([[4]])),
    ];
    for (text, expected) in cases {
        assert_eq!(session.get_rows(&text).await, expected, "{text}");
    }
}

#[tokio::test]
async fn a_missing_start_node_matches_nothing_even_if_a_hop_reads_its_columns() {
    let script = "CREATE NODE TABLE Symbol(id INT64 PRIMARY KEY, next INT64); CREATE REL TABLE Calls(FROM Symbol TO Symbol, line INT64 PRIMARY KEY);";
    let mut session = Session::create(script).await;
    assert_eq!(
        session
            .get_rows("MATCH (a:Symbol {id: 1})-[c:Calls]->(a) WHERE c.line = a.next RETURN c")
            .await,
        json!([])
    );
}

#[tokio::test]
async fn explain_neither_runs_nor_needs_parameters() {
    let mut session = Session::create(
        "CREATE NODE TABLE Symbol(id INT64 PRIMARY KEY); CREATE (:Symbol {id: 1});",
    )
    .await;
    let plan = session.get_rows("EXPLAIN MATCH (a:Symbol {id: $id}) DELETE a").await;
    assert_eq!(plan, json!([["KeyLookup", "a: Symbol [Equal $id]"], ["Delete", "DELETE a"]]));
    assert_eq!(session.get_rows("MATCH (a) RETURN a.id").await, json!([[1]]));
}

/// The three sizes end in the index order, in sorted keys and in a table scan.
#[tokio::test]
async fn an_index_range_of_any_size_returns_the_rows_of_a_table_scan() {
    let mut session = Session::create(
        "CREATE NODE TABLE N(id INT64 PRIMARY KEY, rank INT64, size INT64); CREATE INDEX ON N(rank, size);
         UNWIND range(0, 19999) AS id
         CREATE (:N {id: id, rank: CASE WHEN id % 50 > 0 THEN id * 7919 % 2000 END, size: nullIf(id % 7, 0)});",
    )
    .await;
    for (condition, is_streamed) in [
        ("< 400", true),
        ("< 500", false),
        (">= 300", false),
        ("IN range(0, 2000, 4)", false),
        ("IN range(1, 2000, 2)", false),
    ] {
        let mut lists = Vec::new();
        for rank in ["n.rank", "n.rank + 0"] {
            let text = format!("MATCH (n:N) WHERE {rank} {condition} RETURN n.id, n.rank, n.size");
            lists.push(session.run_statement(&text, json!({})).await.unwrap());
        }
        let get_id = |row: &Vec<Json>| row[0].as_i64();
        assert_eq!(lists[0].len() <= 4_096, is_streamed, "{condition}");
        assert!(lists[0].iter().take(4_096).is_sorted_by_key(|row| row[1].as_i64()), "{condition}");
        assert!(lists[0].iter().skip(4_096).is_sorted_by_key(get_id), "{condition}");
        lists[0].sort_by_key(get_id);
        assert!(lists[0] == lists[1], "{condition}");
    }
}

#[tokio::test]
async fn profile_has_the_times_of_reading_and_writing_operators() {
    let mut session = Session::create(SCRIPT).await;
    let text = "PROFILE MATCH (a:Symbol) WHERE a.id < 0 SET a.name = 'x' WITH count(*) AS n \
                WITH n, size([x IN range(n, 100000) | x * 2]) AS length LIMIT 1 RETURN length";
    let profile = session.get_rows(text).await;
    let rows = profile.as_array().unwrap();
    assert!(rows.iter().all(|row| row[3].is_f64() && row[4].is_f64()), "{profile}");
    let slowest = rows.iter().max_by_key(|row| (row[3].as_f64().unwrap() * 1000.0) as u64).unwrap();
    assert!(slowest[3].as_f64() > Some(0.0), "{profile}");
    assert_eq!(session.get_rows("EXPLAIN RETURN 1").await[0].as_array().unwrap().len(), 2);
}

/// The paths are exponentially many, so an enumeration would exceed the memory limit.
#[tokio::test]
async fn reachability_does_not_enumerate_paths() {
    let mut session = Session::create(SCRIPT).await;
    for (pattern, expected) in
        [("-[*]->", 3000), ("-[*]-", 3001), ("-[*2..]->", 2999), ("-[*3..]->", 2998)]
    {
        let text = format!("MATCH (:Symbol {{id: 1}}){pattern}(b) RETURN count(DISTINCT b)");
        assert_eq!(session.get_rows(&text).await, json!([[expected]]), "{text}");
    }
    let text = "MATCH (a:Symbol {id: 5}), (b:Symbol {id: 2500})
                RETURN EXISTS { (a)-[*]->(b) }, EXISTS { (b)-[*]->(a) }, EXISTS { (a)-[*]->(a) },
                       EXISTS { (a)-[*]-(a) }, EXISTS { (b)-[*2..]->(a) }";
    assert_eq!(session.get_rows(text).await, json!([[true, false, false, true, false]]));
}

#[tokio::test]
async fn endpoints_are_skipped_only_if_nothing_uses_them() {
    let mut session = Session::create(SCRIPT).await;
    for (ending, expected, is_skipped) in [
        ("RETURN count(r)", 8997, true),
        ("RETURN count(DISTINCT a)", 3000, false),
        ("WHERE EXISTS { (b)-->() } RETURN count(*)", 5997, false),
        ("MERGE (b)-[:Calls]->(b) RETURN count(*)", 8997, false),
    ] {
        let text = format!("MATCH (a)-[r:Calls]->(b) {ending}");
        assert_eq!(session.get_rows(&text).await, json!([[expected]]), "{text}");
        let plan = session.get_rows(&format!("EXPLAIN {text}")).await;
        assert_eq!(plan.to_string().contains("r: unused"), is_skipped, "{plan}");
    }
}

/// Each count is compared with a sum, which enumerates the paths.
#[tokio::test]
async fn a_count_of_paths_does_not_enumerate_the_last_hop() {
    let mut session = Session::create(SCRIPT).await;
    let text = "MATCH ()-[:Calls]->()<-[:Calls]-() RETURN count(*)";
    assert_eq!(session.get_rows(text).await, json!([[3000 * 2999 + 2998 * 2]]));
    assert_eq!(measure_max_row_count(&mut session, text).await, 8997);
    let pattern = "MATCH (a:Symbol)-[r]->(b)-[s]-(c) WHERE a.id IN [1, 2, 3000]";
    for (prefix, key, argument, is_counted) in [
        (pattern.to_owned(), "a.id", "c", true),
        (pattern.to_owned(), "b", "s", true),
        (pattern.to_owned(), "0", "nullIf(b.id, 0)", true),
        (pattern.to_owned(), "c.id % 2", "c", false),
        (pattern.to_owned(), "0", "nullIf(c.id, 0)", false),
        (format!("{pattern} AND c.id > 5"), "0", "c", false),
        (format!("{pattern} WITH a, c LIMIT 7"), "0", "c", false),
        ("MATCH (a:Symbol) WHERE a.id < 3 OPTIONAL MATCH (a)-->(c)".to_owned(), "a.id", "c", false),
    ] {
        let sum = format!("sum(CASE WHEN {argument} IS NULL THEN 0 ELSE 1 END)");
        let [text, enumeration] = [format!("count({argument})"), sum]
            .map(|aggregate| format!("{prefix} RETURN {key}, {aggregate}"));
        assert_eq!(session.get_rows(&text).await, session.get_rows(&enumeration).await, "{text}");
        let plan = session.get_rows(&format!("EXPLAIN {text}")).await;
        assert_eq!(plan.to_string().contains("CountEdges"), is_counted, "{text}");
    }
}

#[tokio::test]
async fn cached_plans_keep_few_schemas_allocated() {
    let mut session = Session::create("").await;
    let mut schemas = Vec::new();
    for index in 0..200 {
        session.get_rows(&format!("CREATE NODE TABLE Retained{index}(id INT64 PRIMARY KEY)")).await;
        session.get_rows(&format!("RETURN {index}")).await;
        schemas.push(zograph_graph::Schema::read_snapshot(session.get_snapshot()).await.unwrap());
    }
    // This test has one reference, and the cache of decoded schemas another.
    let retained_count = schemas.iter().filter(|it| std::sync::Arc::strong_count(it) > 2).count();
    assert!(retained_count <= 64, "plans retain {retained_count} schemas");
}
