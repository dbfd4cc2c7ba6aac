//! Invalid queries fail, instead of returning null or no rows.

use serde_json::json;

use crate::harness::Session;

const SCRIPT: &str = "
    CREATE NODE TABLE Change(id INT64 PRIMARY KEY, day DATE);
    CREATE NODE TABLE Tag(id INT64 PRIMARY KEY, day STRING, name STRING);
    CREATE REL TABLE Parent(FROM Change TO Change);
    CREATE (:Change {id: 1, day: '2025-06-01'})-[:Parent]->(:Change {id: 2});";

#[tokio::test]
async fn a_property_that_no_table_has_is_an_error_wherever_its_subject_comes_from() {
    let mut session = Session::create(SCRIPT).await;
    for subject in [
        "nodes(p)[0]",
        "relationships(p)[0]",
        "startNode(r)",
        "last(tail(reverse(nodes(p))))",
        "[(a)-->(b) | b][0]",
        "(nodes(p) + [a])[0]",
        "head(collect(a))",
        "head(COLLECT { MATCH (n) RETURN n })",
        "coalesce(a, endNode(r))",
    ] {
        let query = format!("MATCH p = (a)-[r]->() WITH {subject} AS x RETURN x.nmae");
        assert_eq!(session.get_error(&query).await.get_details()["reason"], "UnknownColumn");
    }
    let query = "MATCH p = ()-->() RETURN nodes(p)[0].name";
    assert_eq!(session.get_rows(query).await, json!([[null]]));
}

#[tokio::test]
async fn an_invalid_date_is_an_error_against_a_property_with_several_types() {
    for index in ["", "CREATE INDEX ON Change(day); CREATE INDEX ON Tag(day);"] {
        let mut session = Session::create(&format!("{SCRIPT} {index}")).await;
        for property in ["c.day", "c['d' + 'ay']"] {
            for test in [">= '2024-13-01'", "< 'yesterday'", "= '2024-13-01'", "IN ['2025-6-1']"] {
                let query = format!("MATCH (c:Change|Tag) WHERE {property} {test} RETURN c.id");
                assert!(session.get_error(&query).await.message.contains("not a date"), "{query}");
            }
        }
        let query = "MATCH (c:Change|Tag) WHERE c.day = '2024-notes' RETURN c.id";
        assert_eq!(session.get_rows(query).await, json!([]));
    }
}

#[tokio::test]
async fn a_search_of_all_properties_finds_numbers_that_are_not_a_date() {
    let mut session = Session::create(SCRIPT).await;
    for text in ["555-123-4567", "123-45-6789", "2024-1000-1", "2024-01-05 notes", "1/2/3 Test"] {
        session.get_rows(&format!("MERGE (t:Tag {{id: 7}}) SET t.name = '{text}'")).await;
        let query = format!("MATCH (n) WHERE any(k IN keys(n) WHERE n[k] = '{text}') RETURN n.id");
        assert_eq!(session.get_rows(&query).await, json!([[7]]));
    }
    for text in ["31/01/2024", "1/2/24", "2024-13-01T10:00", "2024-01-31 25:00"] {
        let query = format!("MATCH (n) WHERE any(k IN keys(n) WHERE n[k] = '{text}') RETURN n.id");
        assert!(session.get_error(&query).await.message.contains("not a date"), "{query}");
    }
}

#[tokio::test]
async fn a_count_of_a_union_needs_columns() {
    let mut session = Session::create(SCRIPT).await;
    let query = "RETURN COUNT { MATCH (:Change) UNION MATCH ()-->() }";
    assert!(session.get_error(query).await.message.contains("RETURN"));
    assert_eq!(session.get_rows(&query.replace("UNION", "UNION ALL")).await, json!([[3]]));
    assert_eq!(session.get_rows(&query.replace("COUNT", "EXISTS")).await, json!([[true]]));
}

#[tokio::test]
async fn a_date_with_misplaced_separators_is_refused() {
    let mut session = Session::create("").await;
    for text in ["2024-W1-1", "2020-W5-3", "20241-1", "2024-+1", "2024W+1", "2024--W11", "+202"] {
        session.get_error(&format!("RETURN date('{text}')")).await;
    }
}

#[tokio::test]
async fn a_merge_that_could_never_match_what_it_creates_is_refused() {
    let mut session =
        Session::create("CREATE NODE TABLE G(_id INT64 PRIMARY KEY, x DOUBLE);").await;
    for (properties, cause) in [("x: 1, x: 2", "twice"), ("x: 0.0 / 0.0", "NaN")] {
        let error = session.get_error(&format!("MERGE (:G {{{properties}}})")).await;
        assert!(error.message.contains(cause), "{error}");
    }
}

#[tokio::test]
async fn a_property_that_no_table_has_is_an_error_for_a_node_in_a_map() {
    let mut session = Session::create(SCRIPT).await;
    for clauses in [
        "RETURN {node: n}.node.nmae",
        "WITH collect({node: n}) AS maps UNWIND maps AS map RETURN map.node {.nmae}",
        "RETURN [element IN [{}, n] | element.nmae]",
        "UNWIND [n, {}] AS element WITH element WHERE element.nmae IS NULL RETURN count(*)",
    ] {
        let text = format!("MATCH (n) {clauses}");
        let errors =
            [session.get_error(&text).await, session.run_in_batches(&text).await.unwrap_err()];
        assert!(errors.iter().all(|it| it.get_details()["reason"] == "UnknownColumn"), "{text}");
    }
    let text = "MATCH (n) RETURN [1, n][1].nmae, {map: {}}.map.nmae LIMIT 1";
    assert_eq!(session.get_rows(text).await, serde_json::json!([[null, null]]));
}
