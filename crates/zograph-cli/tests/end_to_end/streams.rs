//! Large results of `zograph query`, through a proxy that cuts its responses.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};
use zograph::stream::find_arrow_message;

use crate::support::{create_command, run_command, start_cluster};

const ROW_COUNT: usize = 700_000;
const QUERY: &str = "UNWIND range(1, 700000) AS n RETURN n, 'text' AS `a\"b`";

/// Forwards only the first 4 MB of each connection's responses. Returns its URL and its count of
/// connections.
async fn start_cutting_proxy(server_url: &str) -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (address, connection_count) =
        (server_url.trim_start_matches("http://").to_owned(), Arc::new(AtomicUsize::new(0)));
    let counter = connection_count.clone();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            counter.fetch_add(1, Relaxed);
            let mut server = TcpStream::connect(&address).await.unwrap();
            tokio::spawn(async move {
                let ((mut requests, mut replies), (responses, mut forwarded)) =
                    (client.split(), server.split());
                let mut responses = responses.take(4_000_000);
                tokio::select! {
                    _ = copy(&mut requests, &mut forwarded) => {}
                    _ = copy(&mut responses, &mut replies) => {}
                }
            });
        }
    });
    (url, connection_count)
}

#[tokio::test]
async fn every_format_has_all_rows_although_each_response_is_cut() {
    let cluster = start_cluster(1).await;
    let (url, connection_count) = start_cutting_proxy(&cluster.get_url()).await;
    let create_query = |option: &[&str]| {
        let mut command = create_command(&["query", "--server", &url, QUERY]);
        command.args(option);
        command
    };

    let response = run_command(&mut create_query(&["--json"]), "").await.into_json();
    let rows: Vec<_> = (1..=ROW_COUNT).map(|n| json!([n, "text"])).collect();
    assert!(response == json!({"version": 1, "columns": ["n", "a\"b"], "rows": rows}));
    assert!(connection_count.load(Relaxed) > 2);

    let table = run_command(&mut create_query(&[]), "").await.into_text();
    assert_eq!(table.lines().count(), ROW_COUNT + 2);
    assert!(table.ends_with("700000  text\n(700000 rows, version 1)\n"));

    let lines = run_command(&mut create_query(&["--format=jsonl"]), "").await.into_text();
    assert!(lines.lines().eq((1..=ROW_COUNT).map(|n| format!(r#"{{"n":{n},"a\"b":"text"}}"#))));

    let output = create_query(&["--format=arrow"]).output().await.unwrap();
    let batches = arrow_ipc::reader::StreamReader::try_new(&*output.stdout, None).unwrap();
    assert_eq!(batches.map(|batch| batch.unwrap().num_rows()).sum::<usize>(), ROW_COUNT);
    assert!(
        find_arrow_message(&output.stdout[output.stdout.len() - 8..]).unwrap().unwrap().is_last
    );
}

#[tokio::test]
async fn a_late_failure_leaves_no_valid_output() {
    let cluster = start_cluster(1).await;
    let url = cluster.get_url();
    let query = "UNWIND range(1, 1600000) AS n RETURN size([1 / (n - 1500000)]) AS n";
    for option in ["--json", "--format=jsonl", "--format=arrow"] {
        let output =
            create_command(&["query", "--server", &url, option, query]).output().await.unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && message.contains("zero"), "{message}");
        assert!(output.stdout.len() > 1_000_000);
        let is_valid = match option {
            "--format=arrow" => {
                let reader = arrow_ipc::reader::StreamReader::try_new(&*output.stdout, None);
                reader.unwrap().all(|batch| batch.is_ok())
            }
            _ => serde_json::Deserializer::from_slice(&output.stdout)
                .into_iter::<Value>()
                .all(|it| it.is_ok()),
        };
        assert!(!is_valid, "{option}");
    }
    let request = reqwest::Client::builder()
        .no_proxy()
        .build()
        .unwrap()
        .post(format!("{url}/v1/query-stream"));
    let response = request.body(json!({"query": query}).to_string()).send().await.unwrap();
    assert!(response.status().is_success() && response.bytes().await.is_err());
}
