//! Transactions of several statements.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use serde_json::{Value as Json, json};
use zograph::query::TransactionResponse;
use zograph::{Database, Error, ErrorCode, Result, run_with_memory_budget};

use super::get_rows;
use crate::delayed_store::create_delayed_store;
use crate::harness::{Harness, assert_error, parse, upsert, upsert_files};
use crate::load::fixture::Cluster;

async fn run_statements(database: &Database, statements: Json) -> Result<TransactionResponse> {
    database.run_transaction(parse(json!({ "statements": statements }))).await
}

fn list_statements(texts: &[&str]) -> Json {
    texts.iter().map(|text| json!({ "query": text })).collect()
}

#[tokio::test(start_paused = true)]
async fn statements_see_earlier_writes_and_are_replayed_as_one_commit() {
    let harness = Harness::create(1).await;
    // Outside a transaction, a scan of this many rows runs in batches on the snapshot.
    let version = harness.commit("main", upsert_files("f", 20_000, 1)).await + 1;
    let statements = list_statements(&[
        "CREATE NODE TABLE Note(id INT64 PRIMARY KEY)",
        "CREATE (:Note {id: 1}), (:File {path: 'new', size: 5})",
        "MATCH (f:File) RETURN count(f), sum(f.size)",
        "RETURN rand(), datetime()",
        "RETURN rand(), datetime()",
    ]);
    let mut request = json!({"write_id": "w", "statements": statements});

    let first = harness.database.run_transaction(parse(request.clone())).await.unwrap();
    assert_eq!((first.version, first.counts.unwrap().inserted), (version, 2));
    assert_eq!(first.results[2].rows, [[20_001, 20_005]]);
    let (row, next_row) = (&first.results[3].rows[0], &first.results[4].rows[0]);
    assert!(row[0] != next_row[0] && row[1] == next_row[1]);

    let peer = harness.open_peer().await.database;
    let second = peer.run_transaction(parse(request.clone())).await.unwrap();
    assert_eq!(second, TransactionResponse { replayed: true, ..first });
    request["statements"][1]["expected_rows"] = json!([]);
    assert_error(peer.run_transaction(parse(request)).await, ErrorCode::WriteIdReused, "w");
}

#[tokio::test(start_paused = true)]
async fn a_failed_statement_is_named_and_nothing_is_written() {
    let harness = Harness::create(2).await;
    let version = harness.commit("main", upsert_files("f", 20_000, 1)).await;
    let creation = "CREATE (:File {path: 'a'})-[:Imports]->(:File {path: 'b'})";
    let large_result = "UNWIND range(1, 5000) AS n RETURN n";
    for (texts, code, fragment) in [
        (vec!["RETURN ("], ErrorCode::InvalidRequest, "statements[1]"),
        (vec!["CREATE (:File {path: 'a'})"], ErrorCode::Conflict, "statements[1]"),
        (
            vec!["MATCH (f:File {path: 'a'}) DELETE f", "RETURN 1"],
            ErrorCode::ConstraintViolation,
            "statements[1]",
        ),
        (vec!["CREATE INDEX by_size FOR (f:File) ON (f.size)"], ErrorCode::LimitExceeded, "job"),
        (vec![large_result; 20], ErrorCode::LimitExceeded, "limits of one statement"),
        (vec!["MATCH (f:File) SET f.size = 2"; 11], ErrorCode::LimitExceeded, "200000"),
        (vec!["RETURN 1"; 1_000], ErrorCode::LimitExceeded, "1001"),
    ] {
        let statements = list_statements(&[&[creation], &texts[..]].concat());
        assert_error(run_statements(&harness.database, statements).await, code, fragment);
    }
    assert_error(
        run_statements(&harness.database, json!([])).await,
        ErrorCode::InvalidRequest,
        "empty",
    );
    let request = json!({"read_only": true, "statements": list_statements(&[creation])});
    let result = harness.database.run_transaction(parse(request)).await;
    assert_error(result, ErrorCode::InvalidRequest, "read_only");

    let count = list_statements(&["MATCH (f:File) RETURN count(f)"]);
    let response = run_statements(&harness.database, count).await.unwrap();
    assert_eq!((response.version, response.write_id), (version, None));
    assert_eq!(response.results[0].rows, [[20_000]]);
}

#[tokio::test(start_paused = true)]
async fn expected_rows_are_a_multiset_unless_the_statement_sorts() {
    let database = Harness::create(3).await.database;
    let unwind = "UNWIND [2, 1, 1] AS n";
    for (clauses, expected_rows, is_equal) in [
        ("RETURN n", json!([[1], [2], [1]]), true),
        ("RETURN n", json!([[1], [2], [2]]), false),
        ("RETURN n", json!([[1], [2]]), false),
        ("RETURN n", json!([["1"], ["2"], ["1"]]), false),
        ("RETURN n", json!([]), false),
        ("RETURN n ORDER BY n", json!([[1], [1], [2]]), true),
        ("RETURN n ORDER BY n", json!([[2], [1], [1]]), false),
        ("WITH n ORDER BY n RETURN n", json!([[2], [1], [1]]), false),
        ("RETURN {b: 1.0 * max(n), a: [null, 0.5]}", json!([[{"a": [null, 0.5], "b": 2}]]), true),
        ("RETURN 9007199254740991 + max(n)", json!([[9_007_199_254_740_992.0]]), false),
    ] {
        let check = json!({"query": format!("{unwind} {clauses}"), "expected_rows": expected_rows});
        for text in ["MERGE (:File {path: 'a'})", "RETURN 1"] {
            let result = run_statements(&database, json!([{"query": text}, check])).await;
            let error =
                result.err().map(|it| (it.code, it.get_details()["statement_index"].clone()));
            assert_eq!(error, (!is_equal).then(|| (ErrorCode::Conflict, json!(1))), "{check}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_decisions_on_one_range_are_serialized() {
    let cluster = Cluster::new(4);
    let databases = [cluster.open_database().await, cluster.open_database().await];
    get_rows(&databases[0], "CREATE NODE TABLE Ticket(id STRING PRIMARY KEY, rank INT64)").await;
    let count_text = "MATCH (t:Ticket) RETURN count(t)";
    // Each client writes a key of its own, so only the read range orders them.
    let take_ticket = async |client: usize| {
        let database = &databases[client % 2];
        let mut rows = get_rows(database, count_text).await;
        for conflict_count in 0.. {
            let creation = format!("CREATE (:Ticket {{id: '{client}', rank: {}}})", rows[0][0]);
            let statements =
                json!([{"query": count_text, "expected_rows": rows}, {"query": creation}]);
            match run_statements(database, statements).await {
                Ok(_) => return conflict_count,
                result => {
                    rows = assert_error(result, ErrorCode::Conflict, "expected_rows").get_details()
                        ["rows"]
                        .clone()
                }
            }
        }
        unreachable!()
    };
    assert!(join_all((0..12).map(take_ticket)).await.into_iter().sum::<u32>() > 0);
    let ranks = get_rows(&databases[1], "MATCH (t:Ticket) RETURN t.rank ORDER BY t.rank").await;
    assert_eq!(ranks, Json::from_iter((0..12).map(|rank| json!([rank]))));
}

#[tokio::test(start_paused = true)]
async fn each_statement_keeps_the_owners_of_owned_tables() {
    let harness = Harness::create(5).await;
    let teams = "CREATE NODE TABLE Team(id INT64 PRIMARY KEY)";
    let setup = [
        teams,
        "CREATE NODE TABLE Note(id INT64 PRIMARY KEY, team INT64, OWNED BY Team VIA team)",
        "CREATE (:Team {id: 1}), (:Note {id: 1, team: 1})",
    ];
    for texts in [&["DROP TABLE Team", teams][..], &["DROP INDEX _owner ON Note"]] {
        let statements = list_statements(&[&setup, texts].concat());
        let result = run_statements(&harness.database, statements).await;
        assert_error(result, ErrorCode::ConstraintViolation, "statements[3]");
    }
}

#[tokio::test(start_paused = true)]
async fn commit_cannot_replace_a_new_table_of_owners() {
    let harness = Harness::create(6).await;
    harness.commit("main", json!([upsert("File", json!({"path": "a", "owner": "core"}))])).await;
    let teams = json!({"op": "create_table", "table": "Team", "kind": "node", "primary_key": "name",
        "columns": [{"name": "name", "type": "string"}]});
    let mutations = json!([
        teams,
        upsert("Team", json!({"name": "core"})),
        {"op": "set_owner", "table": "File", "owner": {"table": "Team", "column": "owner"}},
        {"op": "drop_table", "table": "Team"},
        teams,
    ]);
    let result = harness.try_commit("main", mutations).await;
    assert_error(result, ErrorCode::ConstraintViolation, "owners cannot be dropped");
}

#[tokio::test(start_paused = true)]
async fn short_statements_share_the_time_slices_of_one_read() {
    let harness = Harness::create(7).await;
    harness.commit("main", upsert_files("f", 100, 1)).await;
    let statements = list_statements(&["MATCH (f:File) WHERE f.size > 0 RETURN count(f)"; 1_000]);
    let (mut transaction, mut poll_count) =
        (pin!(run_statements(&harness.database, statements)), 0);
    let count_polls = poll_fn(|context| {
        poll_count += 1;
        transaction.as_mut().poll(context)
    });
    count_polls.await.unwrap();
    assert!(poll_count >= 50, "the transaction yielded {poll_count} times");
}

#[tokio::test(start_paused = true)]
async fn rows_of_a_statement_are_reserved_before_the_next_one_runs() {
    let harness = Harness::create(8).await;
    harness.commit("main", upsert_files("f", 100, 1)).await;
    let texts = [&["MATCH (f:File) RETURN f"; 100][..], &["MATCH (f:File) RETURN f.size / 0"]];
    let reserved_bytes = AtomicUsize::new(0);
    let reserve_bytes = Arc::new(move |byte_count| {
        match reserved_bytes.fetch_add(byte_count, Relaxed) + byte_count {
            ..1_000_000 => Ok(()),
            _ => Err(Error::new(ErrorCode::Throttled, "no memory")),
        }
    });
    let transaction = run_statements(&harness.database, list_statements(&texts.concat()));
    let result = run_with_memory_budget(reserve_bytes, transaction).await;
    assert_error(result, ErrorCode::Throttled, "no memory");
}

#[tokio::test(start_paused = true)]
async fn schema_statements_count_against_the_time_limit() {
    let harness = Harness::create_in(create_delayed_store(9)).await;
    let mut texts = Vec::new();
    for index in 0..300 {
        let creation = format!("CREATE NODE TABLE T{index}(id INT64 PRIMARY KEY, size INT64)");
        let row = format!("CREATE (:T{index} {{id: 1}})");
        run_statements(&harness.database, list_statements(&[&creation, &row])).await.unwrap();
        // The index of each table then waits for a file of its own.
        harness.database.node().get_branch("main").unwrap().checkpoint().await.unwrap();
        texts.push(json!({"query": format!("CREATE INDEX ON T{index}(size)")}));
    }
    harness.database.close().await;
    let result = run_statements(&harness.open_peer().await.database, texts.into()).await;
    let error = assert_error(result, ErrorCode::LimitExceeded, "time limit of 5s");
    assert!(error.get_details()["statement_index"].as_u64() > Some(0));
}
