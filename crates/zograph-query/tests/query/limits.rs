//! Queries at and past each limit. Test threads have 2 MiB of stack, as runtime threads do.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use serde_json::json;
use zograph_commit::ErrorCode;
use zograph_table::{MemoryClass, TableOptions};

use crate::harness::Session;

const SCRIPT: &str = "CREATE NODE TABLE N(id INT64 PRIMARY KEY); CREATE REL TABLE E(FROM N TO N); CREATE (n:N {id: 1})-[:E]->(n);";

fn nest_text(opening: &str, center: &str, closing: &str, depth: usize) -> String {
    format!("{}{center}{}", opening.repeat(depth), closing.repeat(depth))
}

#[tokio::test]
async fn oversized_queries_and_values_are_refused() {
    let mut session = Session::create(SCRIPT).await;
    let cases = [
        (format!("RETURN '{}'", "a".repeat(1 << 20)), "the limit is"),
        (format!("RETURN 1{}", " + 1".repeat(50_000)), "tokens"),
        (format!("RETURN 1{}", " + 1".repeat(5_000)), "operators"),
        (format!("RETURN 1{}", " + 1".repeat(4_000)), "operators deep"),
        (format!("RETURN {}true", "NOT ".repeat(4_000)), "operators deep"),
        (format!("WITH null AS m RETURN m{}", ".a".repeat(4_000)), "operators deep"),
        (format!("MATCH (n:{}N) RETURN n", "!".repeat(4_000)), "operators deep"),
        (
            format!("RETURN {}", nest_text("CASE WHEN true THEN ", "1", " END", 700)),
            "operators deep",
        ),
        (format!("RETURN {}", nest_text("(", "1", ")", 65)), "nested"),
        (
            format!("RETURN {}", nest_text("(", "1", &format!("{})", " + 1".repeat(60)), 60)),
            "operators deep",
        ),
        (
            format!("RETURN {}", nest_text("EXISTS { MATCH (n WHERE NOT NOT ", "true", ") }", 31)),
            "operators deep",
        ),
        (format!("MATCH (n) RETURN {}", nest_text("[(n)-->() | ", "1", "]", 20)), "operators deep"),
        (format!("RETURN 1 AS x{}", " UNION RETURN 1 AS x".repeat(200)), "UNION"),
        (format!("MATCH (){} RETURN 1", "-->()".repeat(100)), "nodes and relationships"),
        (format!("{} RETURN 1", "MATCH () ".repeat(500)), "consecutive operators"),
        ("RETURN range(0, 9223372036854775807)".to_owned(), "exceeds 64 MiB"),
        ("RETURN size(reduce(s = 'ab', x IN range(1, 60) | s + s))".to_owned(), "exceeds 64 MiB"),
        (
            "RETURN size(reduce(list = [1], x IN range(1, 60) | [list, list]))".to_owned(),
            "exceeds 64 MiB",
        ),
        ("RETURN size(reduce(list = [], x IN range(1, 100) | [list]))".to_owned(), "nested"),
        ("UNWIND range(1, 100000) AS x RETURN range(1, 1000)".to_owned(), "the result exceeds"),
    ];
    for (text, cause) in cases {
        let error = session.get_error(&text).await;
        assert!(
            error.code == ErrorCode::LimitExceeded && error.message.contains(cause),
            "{text:.60}: {error:?}"
        );
    }
}

#[tokio::test]
async fn queries_just_within_the_limits_run() {
    let mut session = Session::create(SCRIPT).await;
    let deep_sum = format!("n.id{}", " + 1".repeat(120));
    let cases = [
        (format!("RETURN false{} OR true", " OR 1 = 2".repeat(2_000)), json!(true)),
        (format!("RETURN size([1{}])", ", 1".repeat(8_000)), json!(8_001)),
        (format!("RETURN size({})", nest_text("[", "1", "]", 63)), json!(1)),
        (format!("MATCH (n) RETURN size({})", nest_text("[(n)-->() | ", "1", "]", 13)), json!(1)),
        (format!("MATCH (n:N{}) RETURN n.id", "|N".repeat(4_000)), json!(1)),
        (format!("RETURN {}", nest_text("CASE WHEN true THEN ", "1", " END", 126)), json!(1)),
        (format!("RETURN {}", nest_text("EXISTS { RETURN ", "1", " AS x }", 13)), json!(true)),
        (format!("RETURN 1 AS x{}", " UNION RETURN 1 AS x".repeat(128)), json!(1)),
        (
            format!("MATCH (n) WHERE {deep_sum} > 0 {} RETURN {deep_sum}", "MATCH () ".repeat(390)),
            json!(121),
        ),
    ];
    for (text, expected) in cases {
        assert_eq!(session.get_rows(&text).await, json!([[expected]]), "{text:.60}");
    }
}

#[tokio::test]
async fn memory_is_limited_per_query_and_per_process_and_released() {
    let mut session = Session::with_options(
        TableOptions { memory_bytes: Some(512 << 20), ..TableOptions::default() },
        "",
    )
    .await;
    let memory = session.get_memory().clone();
    let _other_requests =
        memory.force_reserve(MemoryClass::Job, memory.get_max_bytes(MemoryClass::Job) - (16 << 20));
    let texts = [
        "RETURN x ORDER BY -x",
        "RETURN count(DISTINCT x)",
        "RETURN x, count(*)",
        "RETURN collect(x)",
        "RETURN DISTINCT range(x, x + 500)",
    ];
    for (memory_bytes, code) in
        [(4 << 20, ErrorCode::LimitExceeded), (64 << 20, ErrorCode::Throttled)]
    {
        session.limits.memory_bytes = memory_bytes;
        for text in texts {
            let error = session.get_error(&format!("UNWIND range(1, 100000000) AS x {text}")).await;
            assert!(error.code == code && error.message.contains("memory"), "{text}: {error:?}");
        }
    }
    session.limits.memory_bytes = 4 << 20;
    let top_row = "UNWIND range(1, 200000) AS x RETURN x ORDER BY -x LIMIT 1";
    assert_eq!(session.get_rows(top_row).await, json!([[200_000]]));
    let temporary_lists = "UNWIND range(1, 300) AS x RETURN sum(size(range(1, 10000)))";
    assert_eq!(session.get_rows(temporary_lists).await, json!([[3_000_000]]));
    let shared_list =
        "WITH range(1, 5000) AS list UNWIND list AS x WITH list, x ORDER BY -x RETURN count(list)";
    assert_eq!(session.get_rows(shared_list).await, json!([[5_000]]));
}

/// The runtime has one thread, so the other task and the timer run only if the query yields.
#[tokio::test]
async fn endless_queries_yield_and_time_out() {
    let mut session = Session::create(SCRIPT).await;
    session.get_rows("UNWIND range(2, 40) AS id CREATE (:N {id: id})").await;
    session.get_rows("MATCH (a:N), (b:N) WHERE a <> b CREATE (a)-[:E]->(b)").await;
    session.limits.timeout = Duration::from_millis(100);
    for text in [
        "UNWIND range(1, 9223372036854775807) AS x RETURN count(*)",
        "WITH range(1, 9999) AS list RETURN any(x IN list WHERE any(y IN list WHERE any(z IN list WHERE z < 0)))",
        "MATCH (a), (b), (c), (d), (e), (f), (g), (h) RETURN count(*)",
        "MATCH ()-->()-->()-->()-->()-->()-->() RETURN count(*)",
    ] {
        let poll_count = Arc::new(AtomicUsize::new(0));
        let counter = Arc::clone(&poll_count);
        let _task = zograph_store::Runtime::system().spawn(async move {
            loop {
                counter.fetch_add(1, Ordering::Relaxed);
                tokio::task::yield_now().await;
            }
        });
        assert!(session.get_error(text).await.message.contains("time limit"), "{text}");
        assert!(poll_count.load(Ordering::Relaxed) > 0, "{text}");
    }
}
