//! The examples of `docs/code-queries.md`, on an imported SCIP index.

use scip::types::{Document, Relationship, SymbolInformation};
use serde_json::json;
use zograph::query::split_statements;

use super::get_rows;
use crate::harness::{Harness, parse};
use crate::load::scip::{
    create_definition, create_document, create_reference, format_symbol, import_documents,
};

const MANUAL: &str = include_str!("../../../../../docs/code-queries.md");

fn create_documents() -> Vec<Document> {
    let describe = |descriptors, base, documentation: &str| SymbolInformation {
        symbol: format_symbol(descriptors),
        documentation: vec![documentation.to_owned()],
        relationships: vec![Relationship {
            symbol: format_symbol(base),
            is_implementation: true,
            ..Default::default()
        }],
        ..Default::default()
    };
    let library = vec![
        create_definition("A#", 1, 7),
        create_definition("A#f().", 2, 4),
        create_reference("leaf().", 3),
        create_definition("B#", 9, 10),
    ];
    let application = vec![
        create_definition("g().", 1, 4),
        create_reference("A#f().", 2),
        create_reference("A#f().", 3),
        create_definition("main().", 6, 8),
        create_reference("g().", 7),
    ];
    let script = vec![
        create_definition("Error#", 0, 0),
        create_definition("Widget#", 1, 2),
        create_definition("Widget#new().", 2, 2),
        create_definition("run().", 3, 5),
        create_reference("Error#", 4),
        create_reference("Widget#new().", 5),
        create_definition("unused().", 6, 7),
        create_reference("unused().", 7),
        create_reference("run().", 8),
        create_definition("Widget#f().", 9, 9),
    ];
    let symbols = vec![
        describe("A#", "Base#", "A class"),
        describe("B#", "A#", ""),
        describe("A#f().", "Base#f().", "A method"),
    ];
    vec![
        Document { symbols, ..create_document("a.py", library) },
        create_document("b.py", application),
        Document {
            symbols: vec![describe("Widget#f().", "Base#f().", "")],
            ..create_document("c.py", script)
        },
    ]
}

#[tokio::test(start_paused = true)]
async fn documented_reads_return_the_expected_rows_without_a_table_scan() {
    let harness = Harness::create(1).await;
    let database = &harness.database;
    for text in ["DROP TABLE Imports", "DROP TABLE File"] {
        get_rows(database, text).await;
    }
    import_documents(database, create_documents(), false).await.unwrap();
    let mut examples =
        MANUAL.split("```cypher\n").skip(1).map(|block| block.split_once("```").unwrap().0);
    let (statements, last_statement) = split_statements(examples.next().unwrap());
    for text in statements.into_iter().chain([last_statement]) {
        get_rows(database, text).await;
    }
    let symbol = "s m p A#f().";
    let cases = [
        (
            json!({"path": "repo/b.py", "line": 2, "column": 7}),
            json!([[symbol, "repo/a.py", 2, 4]]),
        ),
        (json!({"symbol": symbol}), json!([["f", "method", null, "A method"]])),
        (
            json!({"symbol": symbol, "after_path": "repo/b.py", "after_ordinal": 0}),
            json!([["repo/b.py", 1, 3, 4]]),
        ),
        (
            json!({"path": "repo/a.py"}),
            json!([[1, "A", "type", null], [2, "f", "method", "A"], [9, "B", "type", null]]),
        ),
        (json!({"prefix": "B"}), json!([["B", "s m p B#"], ["Base", "s m p Base#"]])),
        (
            json!({"symbol": symbol}),
            json!([["caller", "s m p g().", 2], ["callee", "s m p leaf().", 1]]),
        ),
        (json!({"type": "s m p A#"}), json!([[["Base"], ["B"]]])),
        (json!({"symbol": "s m p leaf()."}), json!([[symbol], ["s m p g()."], ["s m p main()."]])),
        (json!({"path": "repo/c.py"}), json!([["s m p unused()."]])),
        (json!({"package": "p"}), json!([["repo", 3, 8]])),
    ];
    assert_eq!(examples.clone().count(), cases.len());
    for (text, (parameters, expected)) in examples.zip(cases) {
        let response =
            database.query(parse(json!({"query": text, "parameters": parameters}))).await.unwrap();
        assert_eq!(json!(response.rows), expected, "{text}");
        let plan = get_rows(database, &format!("EXPLAIN {text}")).await.to_string();
        assert!(
            !(plan.contains("TableScan") || text.contains("$after_path") && plan.contains("Sort")),
            "{text}: {plan}"
        );
    }

    harness.fork("feature", "main").await;
    let deletion = "MATCH ()-[d:Defines]->(:Symbol {name: 'B'}) DELETE d";
    database.query(parse(json!({"branch": "feature", "query": deletion}))).await.unwrap();
    let changes = harness
        .diff(json!({"from_branch": "main", "to_branch": "feature", "table": "Defines"}))
        .await;
    assert_eq!(
        changes.iter().map(|change| &change["before"]["to"]).collect::<Vec<_>>(),
        ["s m p B#"]
    );
}
