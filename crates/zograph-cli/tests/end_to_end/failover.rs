//! A client of several servers, against scripted ones.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{Method, StatusCode, Uri};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::watch;
use zograph::{ErrorCode, Result, Runtime, WriteResponse};
use zograph_cli::client::{Client, Record};
use zograph_store::Task;

use crate::support::{create_command, run_command, wait_until};

#[derive(Clone, Copy)]
enum Reply {
    Receipt,
    Status(&'static str),
    Error(u16, &'static str),
    Slow,
    Never,
}

/// Gives its replies in order, and repeats the last. Probes are answered and not recorded. The client
/// may copy any request several times, so status calls have a reply of their own, after which every
/// other request gets a receipt.
struct ScriptedServer {
    url: String,
    /// The path and the write ID of each request.
    requests: Arc<Mutex<Vec<(String, Value)>>>,
    replies: Arc<Mutex<VecDeque<Reply>>>,
    status_reply: Arc<Mutex<Option<Reply>>>,
    /// The write IDs of earlier scripts, whose late copies are treated like probes.
    earlier_write_ids: Arc<Mutex<Vec<Value>>>,
    is_frozen: watch::Sender<bool>,
    _task: Task<()>,
}

impl ScriptedServer {
    async fn start(replies: &[Reply], is_frozen: bool) -> Self {
        let replies = Arc::new(Mutex::new(VecDeque::from(replies.to_vec())));
        let requests = Arc::<Mutex<Vec<_>>>::default();
        let (recorded, (is_frozen, mut receiver)) = (requests.clone(), watch::channel(is_frozen));
        let earlier_write_ids = Arc::<Mutex<Vec<_>>>::default();
        let (script, ignored_ids) = (replies.clone(), earlier_write_ids.clone());
        let status_reply = Arc::<Mutex<Option<Reply>>>::default();
        let status_script = status_reply.clone();
        let answer_request = move |uri: Uri, body: String| async move {
            let mut reply = Reply::Receipt;
            let body: Value = serde_json::from_str(&body).unwrap_or_default();
            if uri != "/readyz" && !ignored_ids.lock().contains(&body["write_id"]) {
                recorded.lock().push((uri.path().to_owned(), body["write_id"].clone()));
                let mut replies = script.lock();
                reply = match uri.path() {
                    "/v1/write-status" => {
                        *replies = [Reply::Receipt].into();
                        status_script.lock().unwrap_or(Reply::Receipt)
                    }
                    _ if replies.len() > 1 => replies.pop_front().unwrap(),
                    _ => replies[0],
                };
            }
            receiver.wait_for(|is_frozen| !is_frozen).await.ok();
            let mut response = (200, json!({"version": 7, "write_id": "w", "replayed": false}));
            match reply {
                Reply::Receipt => {}
                Reply::Status(status) => response.1 = json!({"status": status, "version": 7}),
                Reply::Error(status, code) => {
                    let error = json!({"code": code, "message": "cause", "details": {}});
                    response = (status, json!({"error": error}));
                }
                Reply::Slow => tokio::time::sleep(Duration::from_millis(400)).await,
                Reply::Never => std::future::pending().await,
            }
            (StatusCode::from_u16(response.0).unwrap(), response.1.to_string())
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = axum::Router::new().fallback(answer_request);
        let task = Runtime::system().spawn(async { axum::serve(listener, router).await.unwrap() });
        Self { url, requests, replies, status_reply, earlier_write_ids, is_frozen, _task: task }
    }

    /// Also forgets the earlier requests.
    fn replace_script(&self, replies: &[Reply]) {
        let requests = std::mem::take(&mut *self.requests.lock());
        self.earlier_write_ids.lock().extend(requests.into_iter().map(|(_, write_id)| write_id));
        *self.replies.lock() = replies.to_vec().into();
    }

    fn count_requests(&self) -> usize {
        self.requests.lock().len()
    }
}

/// A call that waited for a held request would not end within the test.
fn connect_client(servers: &[&ScriptedServer]) -> Client {
    let urls: Vec<_> = servers.iter().map(|server| &*server.url).collect();
    Client::connect(&urls.join(","), None).unwrap().with_request_timeout(Duration::from_secs(3_600))
}

async fn send_commit(client: &Client) -> Result<WriteResponse> {
    client.send_write(Method::POST, "/v1/commit", &json!({"mutations": []})).await
}

#[tokio::test]
async fn a_frozen_server_gets_one_call_and_its_share_after_it_resumes() {
    let frozen = ScriptedServer::start(&[Reply::Receipt], true).await;
    let denied = ScriptedServer::start(&[Reply::Error(503, "store_denied")], false).await;
    let healthy = ScriptedServer::start(&[Reply::Receipt], false).await;
    let client = connect_client(&[&frozen, &denied, &healthy]);
    let commit_until = async |server: &ScriptedServer, count| {
        wait_until(async || send_commit(&client).await.is_ok() && server.count_requests() >= count)
            .await;
    };
    commit_until(&frozen, 1).await;
    for _ in 0..20 {
        assert_eq!(send_commit(&client).await.unwrap().version, 7);
    }
    assert!(healthy.requests.lock().contains(&frozen.requests.lock()[0]));
    assert!(frozen.count_requests() <= 2);
    frozen.is_frozen.send(false).unwrap();
    commit_until(&frozen, 10).await;
}

#[tokio::test]
async fn a_change_without_write_id_leaves_no_copy_in_a_frozen_server() {
    let frozen = ScriptedServer::start(&[Reply::Receipt], true).await;
    let healthy = ScriptedServer::start(&[Reply::Receipt], false).await;
    // A new client selects a random server first.
    let revoke_token = async |_| {
        let client = connect_client(&[&frozen, &healthy]);
        client.send_change::<Value>(Method::DELETE, "/v1/tokens", &json!({"name": "agent"})).await
    };
    futures::future::try_join_all((0..20).map(revoke_token)).await.unwrap();
    assert_eq!((frozen.count_requests(), healthy.count_requests()), (0, 20));
}

/// Starts a server whose streams have one batch, and that freezes after `line_count` lines of one.
async fn start_stream_server(line_count: usize) -> (String, Task<()>) {
    let lines = [
        "{\"columns\":[]}\n",
        "{\"rows\":[],\"cursor\":\"after-rows\"}\n",
        "{\"complete\":true}\n",
    ];
    let is_frozen = line_count < lines.len();
    let answer_request = move |uri: Uri, body: String| async move {
        if is_frozen && (uri == "/readyz" || line_count == 0) {
            std::future::pending::<()>().await;
        }
        let is_skipped =
            move |line: &str| line.contains("after-rows") && body.contains("after-rows");
        let sent = lines.into_iter().take(line_count).filter(move |line| !is_skipped(line));
        let remainder = stream::pending().take(usize::from(is_frozen));
        Body::from_stream(stream::iter(sent).map(Ok::<_, std::io::Error>).chain(remainder))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let router = axum::Router::new().fallback(answer_request);
    (address, Runtime::system().spawn(async { axum::serve(listener, router).await.unwrap() }))
}

#[tokio::test]
async fn a_stream_leaves_a_frozen_server() {
    let count_batches = async |line_count| {
        let servers = [start_stream_server(line_count).await, start_stream_server(3).await];
        let client = Client::connect(&format!("{},{}", servers[0].0, servers[1].0), None).unwrap();
        let client = client.with_request_timeout(Duration::from_secs(3_600));
        let request = zograph::query::QueryRequest::new("RETURN 1").into();
        let (mut result, mut batch_count) = (client.open_result_stream(request).await.unwrap(), 0);
        while let Record::Batch(_) = result.read_record().await.unwrap() {
            batch_count += 1;
        }
        batch_count
    };
    // A new client selects a random server first. The timeout only ends a failing test.
    let calls = futures::future::join_all((0..30).map(|index| count_batches(index % 3)));
    assert_eq!(tokio::time::timeout(Duration::from_secs(60), calls).await.unwrap(), [1; 30]);
}

#[tokio::test]
async fn a_refusal_is_not_final_while_a_copy_is_pending() {
    let conflict = Reply::Error(409, "conflict");
    for (status_reply, expected) in [
        (Reply::Status("committed"), Ok(7)),
        (Reply::Status("not_committed"), Err(ErrorCode::Conflict)),
        (Reply::Error(403, "forbidden"), Err(ErrorCode::OutcomeUnknown)),
    ] {
        let script = [Reply::Never, conflict];
        let balancer = ScriptedServer::start(&[Reply::Receipt], false).await;
        let client = connect_client(&[&balancer]);
        for _ in 0..8 {
            send_commit(&client).await.unwrap();
        }
        balancer.replace_script(&script);
        *balancer.status_reply.lock() = Some(status_reply);
        let result = send_commit(&client).await;
        assert_eq!(result.map(|receipt| receipt.version).map_err(|error| error.code), expected);
        let requests = balancer.requests.lock();
        // One attempt has up to four copies, and no second attempt precedes the status call.
        let copy_count = requests.iter().take_while(|request| **request == requests[0]).count();
        assert!((2..=4).contains(&copy_count), "{requests:?}");
        assert_eq!(requests[copy_count], ("/v1/write-status".to_owned(), requests[0].1.clone()));
    }
}

#[tokio::test]
async fn copies_of_slow_requests_stay_within_the_budget() {
    let overloaded = ScriptedServer::start(&[Reply::Receipt], false).await;
    let client = connect_client(&[&overloaded]);
    for _ in 0..8 {
        send_commit(&client).await.unwrap();
    }
    overloaded.replace_script(&[Reply::Slow]);
    futures::future::try_join_all((0..50).map(|_| send_commit(&client))).await.unwrap();
    assert!((50..=50 + 10 + 5).contains(&overloaded.count_requests()));
}

#[tokio::test]
async fn resends_of_refused_requests_stay_within_the_budget() {
    let overloaded = ScriptedServer::start(&[Reply::Error(429, "throttled")], false).await;
    let client = connect_client(&[&overloaded]).with_retry_timeout(Duration::from_secs(2));
    let results = futures::future::join_all((0..100).map(|_| send_commit(&client))).await;
    assert!(results.into_iter().all(|result| result.unwrap_err().code == ErrorCode::Throttled));
    assert!((101..=100 + 200 + 50).contains(&overloaded.count_requests()));
}

#[tokio::test]
async fn the_command_line_takes_several_servers_and_a_timeout() {
    let frozen = ScriptedServer::start(&[Reply::Receipt], true).await;
    let healthy = ScriptedServer::start(&[Reply::Receipt], false).await;
    let urls = format!("{},{}", frozen.url, healthy.url);
    while frozen.count_requests() == 0 {
        let mut command =
            create_command(&["commit", "--server", &urls, "--request-timeout-s", "3600"]);
        assert!(run_command(&mut command, "[]").await.into_text().contains("version 7"));
    }
    let mut command = create_command(&["commit", "--server", &frozen.url]);
    command.args(["--request-timeout-s", "1", "--retry-timeout-s", "0"]);
    run_command(&mut command, "[]").await.assert_failure(7, "no response within 1s");
}
