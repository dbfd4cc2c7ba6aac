//! What a command reports after a proxy's error, a failed job or a closed stdout.

use std::collections::VecDeque;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{StatusCode, Uri};
use parking_lot::Mutex;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use zograph::Runtime;
use zograph_store::Task;

use crate::support::{build_counter_table, create_command, run_command};

/// The ID of a job on `main`.
const JOB_ID: &str = "000000000000000000000000000000016d61696e";
const JOB_PATH: &str = "/v1/jobs/";
const STATUS_PATH: &str = "/v1/write-status";

/// The start of the expected path, and the status and the body of the response.
type Exchange = (&'static str, (u16, String));

/// Answers the requests of its script in order, and any other with an error.
pub(crate) struct ScriptedServer {
    pub(crate) url: String,
    /// Gains an entry for each unexpected request, and so is empty only after the exact script.
    pub(crate) script: Arc<Mutex<VecDeque<Exchange>>>,
    _task: Task<()>,
}

impl ScriptedServer {
    pub(crate) async fn start(script: Vec<Exchange>) -> Self {
        let script = Arc::new(Mutex::new(VecDeque::from(script)));
        let remainder = script.clone();
        let answer_request = move |uri: Uri, _body: String| async move {
            let mut script = remainder.lock();
            let (status, body) = match script.pop_front_if(|it| uri.path().starts_with(it.0)) {
                Some((_, response)) => response,
                None => {
                    script.push_front(("unexpected", (0, uri.to_string())));
                    build_error(400, "invalid_request")
                }
            };
            (StatusCode::from_u16(status).unwrap(), body)
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = axum::Router::new().fallback(answer_request);
        let task = Runtime::system().spawn(async { axum::serve(listener, router).await.unwrap() });
        Self { url, script, _task: task }
    }
}

pub(crate) fn build_error(status: u16, code: &str) -> (u16, String) {
    (status, json!({"error": {"code": code, "message": code, "details": {}}}).to_string())
}

pub(crate) fn build_proxy_error(status: u16) -> (u16, String) {
    (status, "the proxy's own error".to_owned())
}

fn build_job_in_progress(is_other_request: bool) -> (u16, String) {
    let details = json!({"job_id": JOB_ID, "started_by_other_request": is_other_request});
    let error = json!({"code": "write_in_progress", "message": "running", "details": details});
    (503, json!({ "error": error }).to_string())
}

fn build_job(state: &str, error_code: Option<&str>) -> (u16, String) {
    let error = error_code.map(|code| json!({"code": code, "message": code, "details": {}}));
    let job = json!({"job_id": JOB_ID, "branch": "main", "kind": "load", "state": state,
        "progress": {"phase": "", "completed": 0}, "error": error});
    (200, job.to_string())
}

fn build_status(status: &str) -> (u16, String) {
    (200, json!({"status": status, "version": 7}).to_string())
}

/// Has the fields of every write's response.
fn build_receipt() -> (u16, String) {
    let receipt = json!({"version": 7, "write_id": "w", "replayed": true, "tables": [],
        "dry_run": false, "resolved_conflict_count": 0, "columns": [], "rows": [], "tag": "v1",
        "pin_id": "p", "expires_at": "", "retention_s": 1, "inherited": false,
        "min_retained_version": 1});
    (200, receipt.to_string())
}

async fn assert_exit_code(arguments: &[&str], script: Vec<Exchange>, exit_code: i32) -> String {
    let mut uploads = Vec::new();
    if arguments[0] == "load" {
        let part_id = zograph::load::PartId::from_content(b"[]");
        let bodies = [json!({"part_ids": []}), json!({ "part_id": part_id })];
        uploads.extend(bodies.map(|body| ("/v1/uploads", (200, body.to_string()))));
    }
    let server = ScriptedServer::start([uploads, script.clone()].concat()).await;
    let mut command = create_command(arguments);
    let outcome = run_command(command.args(["--server", &server.url]), "[]").await;
    let remainder = server.script.lock();
    assert!(
        outcome.exit_code == Some(exit_code) && remainder.is_empty(),
        "{arguments:?}: expected exit code {exit_code} after {script:?}; {remainder:?} remains: {outcome:?}"
    );
    outcome.stderr
}

const JOB_COMMANDS: [(&[&str], &str); 4] = [
    (&["load", "File=-"], "/v1/loads"),
    (&["merge", "feature"], "/v1/merge"),
    (&["revert", "3"], "/v1/revert"),
    (&["query", "MATCH (n) SET n.size = 1"], "/v1/query"),
];

const OTHER_COMMANDS: [(&[&str], &str); 10] = [
    (&["commit"], "/v1/commit"),
    (&["restore", "3"], "/v1/restore"),
    (&["branch", "create", "feature"], "/v1/branches"),
    (&["branch", "delete", "feature"], "/v1/branches"),
    (&["tag", "create", "v1"], "/v1/tags"),
    (&["tag", "delete", "v1"], "/v1/tags"),
    (&["pin", "create"], "/v1/pins"),
    (&["pin", "renew", "p"], "/v1/pins/renew"),
    (&["pin", "release", "p"], "/v1/pins"),
    (&["retention", "1s"], "/v1/retention"),
];

#[tokio::test]
async fn a_write_fails_after_an_uncertain_attempt_only_once_its_id_is_fenced() {
    for (arguments, path) in JOB_COMMANDS.into_iter().chain(OTHER_COMMANDS) {
        let (conflict, lost) =
            ((path, build_error(409, "conflict")), (path, build_proxy_error(504)));
        let (fenced, committed) = (
            (STATUS_PATH, build_status("not_committed")),
            (STATUS_PATH, build_status("committed")),
        );
        let expired = build_error(401, "unauthenticated");
        for (script, exit_code) in [
            (vec![conflict.clone()], 3),
            (vec![lost.clone(), conflict.clone(), fenced], 3),
            (vec![lost.clone(), conflict, committed.clone(), (path, build_receipt())], 0),
            (vec![lost, (path, expired.clone()), (STATUS_PATH, expired)], 7),
        ] {
            let stderr = assert_exit_code(arguments, script, exit_code).await;
            assert!(exit_code != 7 || stderr.contains("the outcome of write "), "{stderr}");
        }
    }
}

#[tokio::test]
async fn a_response_of_a_proxy_says_nothing_about_a_write() {
    let path = "/v1/commit";
    let resent = [build_proxy_error(408), build_proxy_error(429), build_error(502, "internal")];
    for response in resent {
        assert_exit_code(&["commit"], vec![(path, response), (path, build_receipt())], 0).await;
    }
    for response in [build_proxy_error(403), build_proxy_error(200), (200, "{}".to_owned())] {
        let script = vec![
            (path, response),
            (STATUS_PATH, build_status("committed")),
            (path, build_receipt()),
        ];
        assert_exit_code(&["commit"], script, 0).await;
    }
}

#[tokio::test]
async fn a_write_follows_its_job_instead_of_resending() {
    for (arguments, path) in JOB_COMMANDS {
        let started = match path {
            "/v1/loads" => (path, (202, json!({ "job_id": JOB_ID }).to_string())),
            _ => (path, build_job_in_progress(false)),
        };
        let poll = |state, error_code| (JOB_PATH, build_job(state, error_code));
        let (cancelled, receipt) = (poll("failed", Some("conflict")), (path, build_receipt()));
        let (lost, fenced) =
            ((path, build_proxy_error(504)), (STATUS_PATH, build_status("not_committed")));
        let (other_job, denial) =
            ((path, build_job_in_progress(true)), build_error(503, "store_denied"));
        for (script, exit_code) in [
            (
                vec![
                    started.clone(),
                    poll("running", None),
                    poll("succeeded", None),
                    receipt.clone(),
                ],
                0,
            ),
            (vec![started.clone(), poll("running", None), cancelled.clone()], 3),
            (vec![lost, other_job.clone(), cancelled.clone(), fenced], 3),
            (vec![other_job, cancelled, receipt.clone()], 0),
            (vec![started.clone(), poll("failed", Some("unavailable")), receipt], 0),
            (vec![started.clone(), (JOB_PATH, denial.clone())], 7),
            (vec![started, poll("succeeded", None), (path, denial)], 7),
        ] {
            assert_exit_code(arguments, script, exit_code).await;
        }
    }
}

#[tokio::test]
async fn a_change_without_write_id_is_resent_only_after_a_refusal() {
    let commands: [(&[&str], _); 4] = [
        (&["token", "create", "agent"], "/v1/tokens"),
        (&["token", "revoke", "agent"], "/v1/tokens"),
        (&["gc"], "/v1/gc"),
        (&["compact"], "/v1/compact"),
    ];
    for (arguments, path) in commands {
        let script = vec![(path, build_error(429, "throttled")), (path, build_proxy_error(504))];
        assert_exit_code(arguments, script, 7).await;
    }
    let denial = (JOB_PATH, build_error(503, "store_denied"));
    let started = ("/v1/gc", (202, json!({ "job_id": JOB_ID }).to_string()));
    assert!(assert_exit_code(&["gc"], vec![started, denial.clone()], 7).await.contains(JOB_ID));
    let script = vec![(JOB_PATH, build_proxy_error(504)), denial];
    assert_exit_code(&["job", "cancel", JOB_ID], script, 7).await;
}

#[tokio::test]
async fn a_token_creation_is_repeated_after_its_write_id_is_fenced() {
    let arguments = ["token", "create", "agent"];
    let fenced = ("/v1/tokens", build_error(409, "write_id_fenced"));
    let created = ("/v1/tokens", (200, json!({"name": "agent", "secret": "s"}).to_string()));
    assert_exit_code(&arguments, vec![fenced.clone(), fenced, created], 0).await;
}

/// Returns a raw response that announces `body`, and has its first `byte_count` bytes.
fn format_response((status, body): (u16, String), byte_count: usize) -> String {
    let length = body.len();
    format!(
        "HTTP/1.1 {status} X\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body:.byte_count$}"
    )
}

/// Answers one request, which has no body or a JSON object, on a new connection.
async fn send_raw_response(listener: &tokio::net::TcpListener, response: String) {
    let (mut socket, mut request) = (listener.accept().await.unwrap().0, Vec::new());
    while !(request.ends_with(b"}")
        || request.starts_with(b"GET") && request.ends_with(b"\r\n\r\n"))
    {
        assert!(socket.read_buf(&mut request).await.unwrap() > 0);
    }
    socket.write_all(response.as_bytes()).await.unwrap();
}

#[tokio::test]
async fn a_cut_error_body_is_a_lost_reply() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut command =
        create_command(&["commit", "--server", &listener.local_addr().unwrap().to_string()]);
    let conflict = build_error(409, "conflict");
    let _server = Runtime::system().spawn(async move {
        for (response, byte_count) in
            [(conflict.clone(), 10), (conflict, 999), (build_status("not_committed"), 999)]
        {
            send_raw_response(&listener, format_response(response, byte_count)).await;
        }
    });
    run_command(&mut command, "[]").await.assert_failure(3, "conflict");
}

#[tokio::test]
async fn a_server_that_has_answered_is_awaited_for_the_whole_retry_timeout() {
    let bind_socket = |address| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.set_reuseport(true).unwrap();
        socket.bind(address).map(|()| socket).unwrap()
    };
    // It refuses connections, and keeps the port from other tests once the listener is closed.
    let reservation = bind_socket(([127, 0, 0, 1], 0).into());
    let listener = bind_socket(reservation.local_addr().unwrap()).listen(1).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut command = create_command(&["job", "show", JOB_ID, "--wait", "--server", &address]);
    let _server = Runtime::system().spawn(async move {
        send_raw_response(&listener, format_response(build_job("running", None), 999)).await;
    });
    let start_time = tokio::time::Instant::now();
    let outcome = run_command(command.args(["--retry-timeout-s", "5"]), "").await;
    // The last backoff, of up to 2 s, is not waited out.
    assert!(start_time.elapsed() >= Duration::from_secs(3), "{outcome:?}");
}

#[tokio::test]
async fn a_closed_stdout_changes_neither_the_effects_nor_the_exit_code() {
    let directory = tempfile::tempdir().unwrap();
    let create_local_command = |arguments: &[&str]| {
        let mut command = create_command(arguments);
        command.env("ZOGRAPH_STORE", directory.path());
        command
    };
    let run_without_reader = async |arguments: &[&str]| {
        // The pipe's reader is dropped before the command starts.
        let writer = std::io::pipe().unwrap().1;
        let mut command = create_local_command(arguments);
        command.stdout(writer).stderr(Stdio::null()).status().await.unwrap().code().unwrap()
    };
    let table = build_counter_table().to_string();
    run_command(&mut create_local_command(&["commit"]), &table).await.into_text();
    let increment = "MATCH (c:Counter) SET c.value = c.value + 1";
    for (arguments, exit_code) in [
        (&["branch", "create", "feature"][..], 0),
        (&["query", increment, "--branch", "feature"], 0),
        (&["query", &[increment; 3].join(";")], 0),
        (&["merge", "feature"], 3),
        (&["changes", "--after-version", "1", "--follow"], 141),
        (&["query", "RETURN 1", "--format", "jsonl"], 141),
        (&["query", "RETURN 1", "--format", "arrow"], 141),
        (&["export", "--table", "Counter", "--format", "csv", "-"], 141),
        (&["token", "create", "agent"], 1),
    ] {
        assert_eq!(run_without_reader(arguments).await, exit_code, "{arguments:?}");
    }
    let mut query = create_local_command(&["query", "MATCH (c:Counter) RETURN c.value", "--json"]);
    assert_eq!(run_command(&mut query, "").await.into_json()["rows"], json!([[3]]));
}

#[tokio::test]
async fn a_full_disk_for_the_output_hides_no_effect() {
    let directory = tempfile::tempdir().unwrap();
    let create_local_command = |arguments: &[&str]| {
        let mut command = create_command(arguments);
        command.env("ZOGRAPH_STORE", directory.path().join("store"));
        command
    };
    let open_full_device = || std::fs::File::create("/dev/full").unwrap();
    for (script, subject) in [
        ("CREATE NODE TABLE Package(name STRING PRIMARY KEY)", "any write of it"),
        ("CREATE (:Package {name: '@types/node'}); MATCH (p:Package) DELETE p", "statement 1 of 2"),
    ] {
        let mut query = create_local_command(&["query", script]);
        let child = query.stdout(open_full_device()).stderr(Stdio::piped()).spawn().unwrap();
        let outcome = child.wait_with_output().await.unwrap();
        let message = String::from_utf8(outcome.stderr).unwrap();
        let expected = format!("{subject} has taken effect, but its output was not printed");
        assert!(message.contains(&expected), "{message}");
        assert_eq!(outcome.status.code(), Some(1));
    }
    let mut query = create_local_command(&["query", "MATCH (p:Package) RETURN count(p)", "--json"]);
    assert_eq!(run_command(&mut query, "").await.into_json()["rows"], json!([[1]]));

    let mut export = create_local_command(&["export", "--table", "Package", "--format", "jsonl"]);
    export.arg("-").stdout(open_full_device()).stderr(Stdio::null());
    assert_eq!(export.status().await.unwrap().code(), Some(1));

    // The export has a note on the escaped value.
    let mut export = create_local_command(&["export", "--format", "csv"]);
    export.arg(directory.path().join("export")).stdout(Stdio::null()).stderr(open_full_device());
    assert_eq!(export.status().await.unwrap().code(), Some(0));
}

#[tokio::test]
async fn a_body_that_names_main_conflicts_with_another_branch() {
    for (name, field) in [("commit", "mutations"), ("read", "requests")] {
        let body = json!({"branch": "main", field: []}).to_string();
        let directory = tempfile::tempdir().unwrap();
        let mut command = create_command(&[name, "--branch", "feature"]);
        let outcome = run_command(command.env("ZOGRAPH_STORE", directory.path()), &body);
        outcome.await.assert_failure(2, "the body names branch main");
    }
}
