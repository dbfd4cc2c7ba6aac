//! Forks, deletions, tags, the log, diffs, row history and the change feed.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value as Json, json};
use zograph::ErrorCode::*;

use crate::harness::*;

async fn list_log(harness: &Harness, mut request: Json) -> Vec<String> {
    let mut commits = Vec::new();
    request["limit"] = 2.into();
    loop {
        let page = harness.database.get_log(parse(request.clone())).await.unwrap();
        commits.extend(
            page.commits.iter().map(|commit| format!("{}@{}", commit.branch, commit.version)),
        );
        let Some(cursor) = page.next_cursor else { return commits };
        request["cursor"] = cursor.into();
    }
}

#[tokio::test(start_paused = true)]
async fn forks_any_version_and_lists_branches() {
    let harness = Harness::create(1).await;
    harness.commit("main", json!([upsert_file("a", 1)])).await;
    harness.commit("main", json!([upsert_file("a", 2)])).await;
    let create = |request| harness.database.create_branch(parse(request));
    assert_eq!(create(json!({"branch": "pr", "source_version": 3})).await.unwrap().version, 1);
    harness.commit("pr", json!([upsert_file("b", 1)])).await;
    harness.fork("pr/123", "pr").await;
    assert_error(create(json!({"branch": "pr"})).await, Conflict, "already exists");
    assert_error(create(json!({"branch": "x", "source": "missing"})).await, NotFound, "missing");
    assert_error(create(json!({"branch": "x", "source_version": 99})).await, NotFound, "99");
    assert_error(
        harness.database.delete_branch(parse(json!({"branch": "main"}))).await,
        InvalidRequest,
        "main",
    );

    let peer = harness.open_peer().await;
    assert_eq!(peer.get_file("pr/123", "a").await["size"], 1);
    assert_eq!(peer.get_file("main", "b").await, Json::Null);
    let first = peer.database.list_branches(parse(json!({"limit": 2}))).await.unwrap();
    let second =
        peer.database.list_branches(parse(json!({"cursor": first.next_cursor}))).await.unwrap();
    assert_eq!(
        to_json(first.branches),
        json!([{"name": "main", "version": 4}, {"name": "pr", "version": 2}])
    );
    assert_eq!(
        to_json(second),
        json!({"branches": [{"name": "pr/123", "version": 1}], "next_cursor": null})
    );

    harness.delete_branch("pr").await;
    assert_eq!(list_log(&peer, json!({"branch": "pr/123"})).await, ["pr/123@1"]);
    let ancestry = list_log(&peer, json!({"branch": "pr/123", "ancestors": true})).await;
    assert_eq!(ancestry, ["pr/123@1", "pr@2", "pr@1", "main@3", "main@2", "main@1"]);
}

#[tokio::test(start_paused = true)]
async fn recreated_branch_keeps_nothing_of_its_earlier_rows() {
    let harness = Harness::create(2).await;
    let peer = harness.open_peer().await;
    harness.fork("b", "main").await;
    let old_write = json!({"branch": "b", "write_id": "old", "mutations": [upsert_file("old", 1)]});
    harness.database.commit(parse(old_write.clone())).await.unwrap();
    assert_eq!(peer.get_file("b", "old").await["size"], 1);
    let feed = peer.database.get_changes(parse(json!({"branch": "b"}))).await.unwrap();

    assert_eq!(harness.delete_branch("b").await, 3);
    assert_error(peer.read(json!({"branch": "b", "requests": []})).await, NotFound, "\"b\"");
    assert_error(peer.try_commit("b", json!([])).await, NotFound, "\"b\"");
    assert_eq!(harness.fork("b", "main").await, 4);

    assert!(peer.database.commit(parse(old_write)).await.unwrap().replayed);
    assert_eq!(peer.dump("b", None).await, Rows::new());
    assert_eq!(peer.dump("b", Some(2)).await.len(), 1);
    assert_eq!(list_log(&peer, json!({"branch": "b"})).await, ["b@4"]);
    let read_feed =
        |cursor: String| peer.database.get_changes(parse(json!({"branch": "b", "cursor": cursor})));
    let last_page = read_feed(feed.next_cursor).await.unwrap();
    assert_eq!(to_json(&last_page.commits)[0]["kind"], "delete_branch");
    assert_eq!(last_page.commits.len(), 1);
    assert_error(read_feed(last_page.next_cursor).await, NotFound, "deleted at version 3");
}

#[tokio::test(start_paused = true)]
async fn one_write_id_commits_once_for_every_kind_of_write() {
    let harness = Harness::create(3).await;
    let peers = [harness.clone(), harness.open_peer().await];
    harness.fork("source", "main").await;
    harness.commit("source", json!([upsert_file("a", 1)])).await;
    let send = async |peer: &Harness, kind: &str| {
        let request =
            |field: &str, value: Json| json!({"branch": "b", "write_id": kind, field: value});
        let database = &peer.database;
        let receipt = match kind {
            "create" => database.create_branch(parse(request("source", "main".into()))).await,
            "merge" => database
                .merge_branch(parse(request("source", "source".into())))
                .await
                .map(|merge| merge.write),
            "revert" => database
                .revert_commit(parse(request("version", 2.into())))
                .await
                .map(|merge| merge.write),
            "restore" => database.restore_version(parse(request("version", 2.into()))).await,
            _ => database.delete_branch(parse(request("message", Json::Null))).await,
        };
        receipt.map(|receipt| (receipt.version, receipt.replayed)).unwrap()
    };
    let kinds = ["create", "merge", "revert", "restore", "delete"];
    for (version, kind) in (1..).zip(kinds) {
        let mut receipts = join_all(peers.iter().map(|peer| send(peer, kind))).await;
        receipts.sort_unstable();
        assert_eq!(receipts, [(version, false), (version, true)], "{kind}");
    }
    harness.delete_branch("source").await;
    for (version, kind) in (1..).zip(kinds) {
        assert_eq!(send(&harness, kind).await, (version, true), "{kind}");
    }
    let other = parse(json!({"branch": "b", "write_id": "merge", "source": "missing"}));
    assert_error(harness.database.merge_branch(other).await, WriteIdReused, "merge");
}

#[tokio::test(start_paused = true)]
async fn fork_requests_do_not_depend_on_table_or_branch_counts() {
    let mut request_counts = Vec::new();
    for (table_count, branch_count) in [(2, 2), (70, 2), (2, 1_500)] {
        let harness = Harness::create(4).await;
        let mut mutations = vec![upsert_file("a", 1)];
        for table in (2..table_count).map(|index| format!("T{index}")) {
            let columns = json!([{"name": "id", "type": "int64"}]);
            mutations.push(json!({"op": "create_table", "table": table, "kind": "node", "primary_key": "id", "columns": columns}));
            mutations.push(upsert(&table, json!({"id": 1})));
        }
        harness.commit("main", mutations.into()).await;
        for index in 0..branch_count {
            harness.fork(&format!("b{index}"), "main").await;
        }
        // Every case then starts from a new checkpoint, with one commit only in memory.
        // The first checkpoint can start run merges, whose records would follow it.
        for _ in 0..2 {
            harness.database.node().get_branch("main").unwrap().checkpoint().await.unwrap();
            tokio::time::sleep(Duration::from_secs(60)).await;
        }
        harness.commit("main", json!([upsert_file("a", 2)])).await;
        let count_requests = async || {
            tokio::time::sleep(Duration::from_secs(600)).await;
            let statistics = harness.database.store().get_statistics();
            statistics
                .list_operations()
                .map(|(_, operation)| operation.request_count)
                .iter()
                .sum::<u64>()
        };
        let initial = count_requests().await;
        assert_eq!(count_requests().await, initial, "idle branches made requests");
        harness.fork("measured", "main").await;
        let forked = count_requests().await;
        harness.delete_branch("measured").await;
        request_counts.push((forked - initial, count_requests().await - forked));
    }
    assert!(request_counts.iter().all(|counts| *counts == request_counts[0]), "{request_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn tags_name_versions() {
    let harness = Harness::create(5).await;
    let database = &harness.database;
    harness.commit("main", json!([upsert_file("a", 1)])).await;
    let create = |write_id| database.create_tag(parse(json!({"tag": "v1", "write_id": write_id})));
    assert_eq!(create("w1").await.unwrap().version, 3);
    assert_eq!(harness.commit("main", json!([upsert_file("a", 2)])).await, 4);
    assert_eq!(create("w1").await.unwrap().version, 3);
    assert_error(create("w2").await, Conflict, "version 3");
    assert_eq!(
        to_json(database.list_tags(Default::default()).await.unwrap().tags),
        json!([{"tag": "v1", "version": 3}])
    );
    let read = || harness.read(json!({"tag": "v1", "requests": []}));
    assert_eq!(read().await.unwrap()["version"], 3);
    database.restore_version(parse(json!({"tag": "v1"}))).await.unwrap();
    assert_eq!(harness.get_file("main", "a").await["size"], 1);
    let at_time = harness.read(json!({"time": "9000-01-01T00:00:00Z", "requests": []}));
    assert_eq!(at_time.await.unwrap()["version"], 5);
    database.delete_tag(parse(json!({"tag": "v1"}))).await.unwrap();
    assert_error(read().await, NotFound, "\"v1\"");
}

#[tokio::test(start_paused = true)]
async fn diff_reports_rows_counts_and_definitions() {
    let harness = Harness::create(6).await;
    harness
        .commit("main", json!([upsert_file("a", 1), upsert_file("b", 1), upsert_file("c", 1)]))
        .await;
    harness.fork("work", "main").await;
    harness.commit("main", json!([upsert_file("only on main", 1)])).await;
    let drop_owner = json!({"op": "drop_column", "table": "File", "column": "owner"});
    let mutations = json!([
        drop_owner,
        upsert_file("a", 2),
        delete_file("b"),
        upsert_file("c", 1),
        upsert_file("d", 1)
    ]);
    harness.commit("work", mutations).await;
    let changes = harness.diff(json!({"branch": "work", "limit": 1})).await;
    let before = json!({"path": "a", "size": 1, "owner": null});
    let expected = json!({"version": 2, "table": "File", "key": {"path": "a"}, "before": before, "after": {"path": "a", "size": 2}});
    assert_eq!((changes.len(), &changes[0]), (3, &expected));
    let request = json!({"from_branch": "main", "to_branch": "work", "summary": true});
    let summary = to_json(harness.database.get_diff(parse(request)).await.unwrap());
    assert_eq!(
        summary["tables"],
        json!([{"table": "File", "inserted": 1, "updated": 1, "deleted": 2}])
    );
    assert_eq!(summary["schema_changes"][0]["before"]["columns"][2]["name"], "owner");
    assert_eq!(summary["changes"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn long_poll_returns_at_the_next_commit() {
    let harness = Harness::create(7).await;
    let poll = || harness.database.get_changes(parse(json!({"after_version": 2, "wait_s": 3_600})));
    let start = tokio::time::Instant::now();
    assert!(poll().await.unwrap().commits.is_empty());
    assert_eq!(start.elapsed().as_secs(), 20);
    let commit_later = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        harness.commit("main", json!([upsert_file("a", 1)])).await
    };
    let (page, version) = tokio::join!(biased; poll(), commit_later);
    assert_eq!(page.unwrap().changes[0].version, version);
    assert!(start.elapsed().as_secs() < 25);
}

#[tokio::test(start_paused = true)]
async fn filtered_long_poll_waits_for_its_table_and_lists_every_commit() {
    let harness = Harness::create(7).await;
    let mut request = json!({"after_version": 2, "table": "File", "wait_s": 5, "limit": 8});
    let write = async {
        for _ in 0..7 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            harness.commit("main", json!([])).await;
        }
        harness.commit("main", json!([upsert_file("a", 1)])).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        for _ in 0..9 {
            harness.commit("main", json!([])).await;
        }
    };
    let read = async {
        let mut pages = Vec::new();
        for _ in 0..3 {
            let start = tokio::time::Instant::now();
            let page = harness.database.get_changes(parse(request.clone())).await.unwrap();
            request["cursor"] = page.next_cursor.clone().into();
            pages.push((page, start.elapsed().as_secs() >= 5));
        }
        pages
    };
    let (pages, ()) = tokio::join!(biased; read, write);
    // The pages end at the timeout, at the change and at the limit.
    let ends = pages.iter().map(|(page, has_timed_out)| (page.changes.len(), *has_timed_out));
    assert_eq!(Vec::from_iter(ends), [(0, true), (1, false), (0, false)]);
    let versions = pages.iter().flat_map(|(page, _)| &page.commits).map(|it| it.commit.version);
    assert_eq!(Vec::from_iter(versions), Vec::from_iter(3..=18));
}

#[tokio::test(start_paused = true)]
async fn row_history_cursor_does_not_open_an_unreadable_ancestor() {
    let harness = Harness::create(8).await;
    harness.commit("main", json!([upsert_file("a", 1)])).await;
    harness.commit("main", json!([upsert_file("a", 2)])).await;
    harness.fork("b", "main").await;
    let mut request = json!({"branch": "b", "table": "File", "key": {"path": "a"}, "limit": 1});
    let page = harness.database.get_row_history(parse(request.clone())).await.unwrap();
    request["cursor"] = page.next_cursor.unwrap().into();
    let database = harness.database.with_read_filter(|branch| branch == "b");
    let restricted = database.get_row_history(parse(request));
    assert_eq!(
        to_json(restricted.await.unwrap()),
        json!({"changes": [], "is_truncated": true, "next_cursor": null})
    );
}
