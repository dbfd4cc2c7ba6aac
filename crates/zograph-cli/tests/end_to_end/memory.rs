//! The resident memory of a server under requests of every kind on large rows.

use futures::future::join_all;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use reqwest::StatusCode;
use serde_json::{Value, json};
use zograph_cli::cluster::Cluster;

use crate::support::{build_cluster_options, build_counter_table, build_increment, wait_until};

const MEMORY_MIB: u64 = 768;
const ROW_COUNT: usize = 300;

fn read_peak_resident_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_kinds_of_request_together_stay_within_the_memory_and_refuse_no_small_commit() {
    let mut options = build_cluster_options(1);
    options.server_arguments.push(format!("--memory-mib={MEMORY_MIB}"));
    let cluster = Cluster::start(options).await.unwrap();
    let (server, client) = (&cluster.get_servers()[0], reqwest::Client::new());
    let send_request = async |path: &str, body: &Value| {
        let url = format!("{}{path}", server.get_url());
        let request = if body.is_null() { client.get(url) } else { client.post(url).json(body) };
        let mut response = request.send().await.unwrap();
        while response.chunk().await.unwrap().is_some() {}
        response.status()
    };
    let require_success = async |path: &str, body: &Value| {
        wait_until(async || send_request(path, body).await == StatusCode::OK).await;
    };

    require_success("/v1/commit", &json!({"mutations": build_counter_table()})).await;
    let table =
        "CREATE NODE TABLE Blob (id INT64, n INT64 DEFAULT 0, body STRING, PRIMARY KEY (id))";
    require_success("/v1/query", &json!({"query": table})).await;
    // It is longer than the window in which the store's compression finds repetitions.
    let text = Alphanumeric.sample_string(&mut StdRng::seed_from_u64(1), 10_000_000);
    for first_id in (0..ROW_COUNT).step_by(10) {
        let build_insert = |index: usize| {
            let body = &text[index * 1_000_000..][..1_000_000];
            json!({"op": "insert", "table": "Blob", "row": {"id": first_id + index, "body": body}})
        };
        let mutations = Vec::from_iter((0..10).map(build_insert));
        require_success("/v1/commit", &json!({"mutations": mutations})).await;
    }

    let build_update =
        |id| json!({"op": "update", "table": "Blob", "key": {"id": id}, "increment": {"n": 1}});
    let build_get = |id| json!({"op": "get", "table": "Blob", "key": {"id": id}});
    let requests = [
        ("/v1/commit", json!({"mutations": Vec::from_iter((0..60).map(build_update))})),
        ("/v1/commit", json!({"mutations": Vec::from_iter((100..103).map(build_update))})),
        (
            "/v1/query",
            json!({"query": "MATCH (b:Blob) WHERE b.id < 60 WITH b ORDER BY b.n RETURN b.id"}),
        ),
        ("/v1/query", json!({"query": "MATCH (b:Blob) RETURN b LIMIT 20"})),
        ("/v1/read", json!({"requests": Vec::from_iter((200..230).map(build_get))})),
        ("/v1/read", json!({"requests": [{"op": "scan", "table": "Blob"}]})),
        ("/v1/diff?from_version=5", Value::Null),
        ("/v1/changes?after_version=5", Value::Null),
    ];
    let run_client = async |(path, body): &(&str, Value)| {
        let mut throttled_count = 0;
        for _ in 0..4 {
            let status = send_request(path, body).await;
            // On a slow machine a request may also time out.
            assert!([200, 429, 503, 504].contains(&status.as_u16()), "{path}: {status}");
            throttled_count += usize::from(status == StatusCode::TOO_MANY_REQUESTS);
        }
        throttled_count
    };
    let run_small_commits = async {
        for _ in 0..50 {
            let body = json!({"mutations": build_increment()});
            assert_eq!(send_request("/v1/commit", &body).await, StatusCode::OK);
        }
    };
    let clients = join_all(requests.iter().cycle().take(64).map(run_client));
    let (throttled_counts, ()) = tokio::join!(clients, run_small_commits);
    assert!(throttled_counts.iter().sum::<usize>() > 0, "the requests did not fill the memory");
    for (path, body) in &requests {
        require_success(path, body).await;
    }
    let peak_mib = read_peak_resident_mib(server.get_pid());
    assert!(peak_mib < MEMORY_MIB, "the server had {peak_mib} MiB");
}
