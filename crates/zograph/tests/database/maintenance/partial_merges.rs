//! Merges of selected tables: their constraints, their schemas, and commits beside them.

use serde_json::{Value as Json, json};
use zograph::branches::MergeResponse;
use zograph::{ErrorCode, Result};

use super::fixture::{Cluster, EIGHT_DAYS, Process};
use crate::harness::*;

fn create_table(name: &str) -> Json {
    json!({"op": "create_table", "table": name, "kind": "node", "primary_key": "id", "columns": [
        {"name": "id", "type": "string"}, {"name": "file", "type": "string"},
        {"name": "text", "type": "string", "default": ""}]})
}

fn upsert_note(id: &str, file: &str, text: &str) -> Json {
    upsert("Note", json!({"id": id, "file": file, "text": text}))
}

fn delete_note(id: &str) -> Json {
    json!({"op": "delete", "table": "Note", "key": {"id": id}})
}

/// `main` and `pr` have the files `a` and `b`. A file owns its rows of `Note` and of `Imports`.
async fn create_branches(seed: u64) -> (Cluster, Process) {
    let (cluster, process) = Cluster::create(seed).await;
    let mut notes = create_table("Note");
    notes["owner"] = json!({"table": "File", "column": "file"});
    let owner = json!({"op": "set_owner", "table": "Imports", "owner": {"table": "File", "column": "from"}});
    process.commit("main", json!([notes, owner, upsert_file("a", 1), upsert_file("b", 1)])).await;
    let request = parse(json!({"branch": "pr", "idle_timeout_s": 60}));
    process.database.create_branch(request).await.unwrap();
    (cluster, process)
}

/// Merges `tables` of `pr` into `main`, with the further fields of `request`.
async fn merge_tables(
    process: &Process,
    tables: &[&str],
    mut request: Json,
) -> Result<MergeResponse> {
    request["source"] = "pr".into();
    request["tables"] = json!(tables);
    process.database.merge_branch(parse(request)).await
}

#[tokio::test(start_paused = true)]
async fn notes_merge_although_the_index_conflicts_and_the_branch_stays_unmerged() {
    let (cluster, process) = create_branches(1).await;
    process.commit("pr", json!([upsert_file("a", 2), upsert_note("n", "b", "first")])).await;
    process.commit("main", json!([upsert_file("a", 3)])).await;
    assert_error(process.merge("pr", "main", "fail").await, ErrorCode::Conflict, "File");
    let dry_run = merge_tables(&process, &["Note"], json!({"dry_run": true})).await.unwrap();
    let response = merge_tables(&process, &["Note"], json!({})).await.unwrap();
    assert_eq!([dry_run.tables, response.tables], [["Note"]; 2]);
    assert_eq!(response.write.version, dry_run.write.version + 1);
    let log = to_json(process.database.get_log(parse(json!({}))).await.unwrap());
    assert_eq!([&log["commits"][0]["kind"], &log["commits"][0]["source"]], ["partial_merge", "pr"]);
    let changes = process.diff(json!({"branch": "pr"})).await;
    assert_eq!(Vec::from_iter(changes.iter().map(|change| &change["table"])), ["File"]);

    let deletion = process.database.delete_branch(parse(json!({"branch": "pr", "force": false})));
    assert_error(deletion.await, ErrorCode::Conflict, "unmerged");
    process.commit("main", json!([delete_note("n")])).await;
    process.commit("pr", json!([upsert_file("c", 1)])).await;
    cluster.advance_time(EIGHT_DAYS).await;
    assert_eq!(to_json(process.collect_all().await)["unmerged_branches"], json!(["pr"]));
    cluster.start_process().merge("pr", "main", "source").await.unwrap();
    let mut expected = process.dump("pr", None).await;
    expected.retain(|(table, _), _| table != "Note");
    assert_eq!(process.dump("main", None).await, expected);
}

#[tokio::test(start_paused = true)]
async fn branch_with_the_only_copy_of_partially_merged_rows_is_unmerged() {
    let (_cluster, process) = create_branches(1).await;
    process.fork("notes", "main").await;
    process.commit("pr", json!([upsert_note("n", "a", "")])).await;
    merge_tables(&process, &["Note"], json!({"branch": "notes"})).await.unwrap();
    process.delete_branch("pr").await;
    let request = parse(json!({"branch": "notes", "force": false}));
    assert_error(process.database.delete_branch(request).await, ErrorCode::Conflict, "unmerged");
}

#[tokio::test(start_paused = true)]
async fn tables_are_validated_and_belong_to_the_payload_of_a_write_id() {
    let (_cluster, process) = create_branches(1).await;
    assert_error(merge_tables(&process, &[], json!({})).await, ErrorCode::InvalidRequest, "empty");
    let result = merge_tables(&process, &["Note", "Notes"], json!({})).await;
    assert_error(result, ErrorCode::NotFound, "\"Notes\"");
    let merge = async |tables| merge_tables(&process, tables, json!({"write_id": "w"})).await;
    process.commit("pr", json!([{"op": "drop_table", "table": "Note"}])).await;
    merge(&["Note", "File"]).await.unwrap();
    assert!(merge(&["File", "Note", "File"]).await.unwrap().write.replayed);
    assert_eq!(merge(&["File"]).await.unwrap_err().code, ErrorCode::WriteIdReused);
}

#[tokio::test(start_paused = true)]
async fn reference_between_a_selected_and_an_omitted_table_needs_its_own_resolution() {
    let cases = [
        (json!([upsert_file("c", 1), upsert_import("a", "c")]), "Imports", "File"),
        (json!([upsert_file("c", 1), upsert_note("new", "c", "")]), "Note", "File"),
        (json!([delete_file("b")]), "File", "Imports"),
        (json!([delete_file("d")]), "File", "Note"),
    ];
    // With the further rows, the merge of `File` or `Note` is a job.
    for ((mutations, selected, omitted), row_count) in
        cases.iter().flat_map(|it| [(it, 0), (it, 5100)])
    {
        let (_cluster, process) = create_branches(1).await;
        let rows = [
            upsert_file("d", 1),
            upsert_file("e", 1),
            upsert_import("a", "b"),
            upsert_note("n", "d", ""),
        ];
        process.commit("main", json!(rows)).await;
        process.merge("main", "pr", "fail").await.unwrap();
        let notes = (0..row_count).map(|index| upsert_note(&index.to_string(), "e", ""));
        process.commit("pr", notes.collect()).await;
        process.commit("pr", upsert_files("f", row_count, 1)).await;
        let (mut expected, added) =
            (process.dump("main", None).await, process.dump("pr", None).await);
        expected.extend(added.into_iter().filter(|((table, _), _)| table == selected));
        process.commit("pr", mutations.clone()).await;
        for (on_conflict, dry_run) in
            [("fail", true), ("fail", false), ("source", false), ("target", false)]
        {
            let request = json!({"on_conflict": on_conflict, "dry_run": dry_run});
            let result = merge_tables(&process, &[selected], request).await;
            assert_error(result, ErrorCode::ConstraintViolation, &format!("add {omitted:?} to"));
        }
        let resolve =
            |take| json!({"on_conflict": take, "resolutions": [{"table": selected, "take": take}]});
        let result = merge_tables(&process, &[selected], resolve("source")).await;
        assert_error(result, ErrorCode::ConstraintViolation, "`tables`");
        merge_tables(&process, &[selected], resolve("target")).await.unwrap();
        assert!(process.dump("main", None).await == expected, "{selected} without {omitted}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_schema_changes_of_selected_tables_are_merged_and_only_once() {
    let (_cluster, process) = create_branches(1).await;
    let add_column = |table, column_type| json!({"op": "add_column", "table": table, "column": {"name": "x", "type": column_type, "nullable": true}});
    let edges = json!({"op": "create_table", "table": "Tagged", "kind": "edge", "from": "File", "to": "Label"});
    let rename = json!({"op": "rename_table", "table": "Note", "new_name": "Comment"});
    let changes = [
        add_column("File", "int64"),
        add_column("Note", "int64"),
        rename,
        create_table("Label"),
        edges,
    ];
    process.commit("pr", json!(changes)).await;
    process.commit("main", json!([add_column("File", "string"), create_table("Label")])).await;
    let result = merge_tables(&process, &["Tagged"], json!({})).await;
    assert_error(result, ErrorCode::InvalidRequest, "\"Label\"");
    let response = merge_tables(&process, &["Tagged", "Label", "Note"], json!({})).await.unwrap();
    assert_eq!(response.tables, ["Comment", "Label", "Note", "Tagged"]);

    let drop_column = |table| json!({"op": "drop_column", "table": table, "column": "x"});
    let drops = json!([{"op": "drop_table", "table": "Tagged"}, drop_column("Comment"), drop_column("File")]);
    process.commit("main", drops).await;
    let response = process.database.merge_branch(parse(json!({"source": "pr"}))).await.unwrap();
    assert_eq!(response.tables, ["File"]);
}

#[tokio::test(start_paused = true)]
async fn commit_to_an_omitted_table_survives_a_running_merge_that_takes_its_owner() {
    for request_count in 1.. {
        let (cluster, writer) = create_branches(request_count).await;
        writer.commit("pr", json!([upsert_note("n", "a", "source")])).await;
        writer.commit("main", json!([upsert_note("other", "a", "target")])).await;
        let merger = cluster.start_process();
        let mut merge =
            Box::pin(merge_tables(&merger, &["Note"], json!({"on_conflict": "source"})));
        if !merger.pause_during(request_count, &mut merge).await {
            return assert!(request_count > 10);
        }
        let mutations = json!([upsert_file("a", 9), upsert_import("a", "b")]);
        writer.commit("main", mutations.clone()).await;
        merger.resume();
        merge.await.unwrap();
        writer.commit("pr", mutations).await;
        assert_eq!(writer.dump("main", None).await, writer.dump("pr", None).await);
    }
}

#[tokio::test(start_paused = true)]
async fn commit_to_an_omitted_edge_table_survives_a_running_merge_of_its_new_node_table() {
    let edges = json!({"op": "create_table", "table": "About", "kind": "edge", "from": "Note", "to": "Note"});
    let key = json!({"from": "n", "to": "n"});
    for request_count in 1.. {
        let (cluster, writer) = Cluster::create(request_count).await;
        writer.fork("pr", "main").await;
        let notes = json!([create_table("Note"), upsert_note("n", "a", "")]);
        writer.commit("pr", notes.clone()).await;
        writer.commit("main", notes).await;
        writer.commit("main", json!([edges, upsert("About", key.clone())])).await;
        let merger = cluster.start_process();
        let mut merge = Box::pin(merge_tables(&merger, &["Note"], json!({})));
        if !merger.pause_during(request_count, &mut merge).await {
            return assert!(request_count > 5);
        }
        writer.commit("main", json!([{"op": "delete", "table": "About", "key": key}])).await;
        merger.resume();
        merge.await.unwrap();
        assert_eq!(writer.dump("main", None).await, writer.dump("pr", None).await);
    }
}

#[tokio::test(start_paused = true)]
async fn running_merge_does_not_restore_a_row_that_is_partially_merged_and_deleted_meanwhile() {
    for is_first_partial_merge in [true, false] {
        for request_count in 1.. {
            let (cluster, writer) = Cluster::create(request_count).await;
            writer.fork("pr", "main").await;
            if !is_first_partial_merge {
                merge_tables(&writer, &["Imports"], json!({})).await.unwrap();
            }
            writer.commit("pr", json!([upsert_file("a", 1)])).await;
            let merger = cluster.start_process();
            let mut merge = Box::pin(merger.merge("pr", "main", "fail"));
            if !merger.pause_during(request_count, &mut merge).await {
                break;
            }
            merge_tables(&writer, &["File"], json!({})).await.unwrap();
            writer.commit("main", json!([delete_file("a")])).await;
            merger.resume();
            merge.await.unwrap();
            assert_eq!(writer.dump("main", None).await, Rows::new(), "request {request_count}");
        }
    }
}

/// Edges and owners connect all tables here, so most merges meet a constraint.
#[tokio::test(start_paused = true)]
async fn random_partial_merges_keep_constraints_and_omitted_tables_and_match_their_dry_runs() {
    const TABLES: [&str; 3] = ["File", "Imports", "Note"];
    let mut outcome_counts = [0; 2];
    for seed in crate::branch_model::list_seeds(12) {
        let (cluster, process) = create_branches(seed).await;
        process.fork("other", "main").await;
        let draw = |items: &[&'static str]| items[cluster.draw_below(items.len() as u64) as usize];
        for _ in 0..50 {
            let [target, source] = [(); 2].map(|()| draw(&["main", "pr", "other"]));
            let [from, to, text] = [(); 3].map(|()| draw(&["a", "b", "c", "d"]));
            let mutation = match cluster.draw_below(7) {
                0 => delete_file(from),
                1 => delete_note(to),
                2 | 3 => upsert_file(from, cluster.draw_below(3) as i64),
                4 => upsert_import(from, to),
                _ => upsert_note(to, from, text),
            };
            // A mutation of a missing row is refused.
            drop(process.try_commit(source, json!([mutation])).await);
            if source == target {
                continue;
            }
            let tables = (cluster.draw_below(4) > 0).then(|| [draw(&TABLES), draw(&TABLES)]);
            let mut request = json!({"branch": target, "source": source, "tables": tables, "dry_run": true,
                                     "on_conflict": draw(&["fail", "source", "target"])});
            if cluster.draw_below(3) == 0 {
                request["resolutions"] = json!([{"table": draw(&TABLES), "take": "target"}]);
            }
            let merge = async |request: &Json| {
                let result = process.database.merge_branch(parse(request.clone())).await;
                result
                    .map(|it| (it.tables, it.resolved_conflict_count))
                    .map_err(|it| (it.code, it.message))
            };
            let (mut before, expected) = (process.dump(target, None).await, merge(&request).await);
            request["dry_run"] = false.into();
            assert_eq!(merge(&request).await, expected, "seed {seed}: {request}");
            let mut after = process.dump(target, None).await;
            outcome_counts[usize::from(expected.is_ok())] += 1;
            if let Err((code, message)) = expected {
                assert!(
                    matches!(code, ErrorCode::Conflict | ErrorCode::ConstraintViolation),
                    "{message}"
                );
                assert_eq!(before, after);
                continue;
            }
            for rows in [&mut before, &mut after] {
                rows.retain(|(table, _), _| tables.is_some_and(|it| !it.contains(&table.as_str())));
            }
            assert_eq!(before, after, "seed {seed}: {request}");
            assert_eq!(merge(&request).await, Ok((Vec::new(), 0)), "seed {seed}: {request}");
        }
    }
    assert!(outcome_counts.iter().all(|count| *count > 20), "{outcome_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn diff_does_not_repeat_a_merged_drop() {
    let (cluster, process) = Cluster::create(1).await;
    let creation = json!([create_table("Note"), upsert_note("n", "a", "first")]);
    process.commit("main", creation.clone()).await;
    process.fork("pr", "main").await;
    process.commit("pr", json!([{"op": "drop_table", "table": "Note"}])).await;
    merge_tables(&process, &["Note"], json!({})).await.unwrap();
    assert_eq!(process.diff(json!({"branch": "pr"})).await.len(), 0);

    process.commit("pr", creation).await;
    for _ in 0..2 {
        cluster.advance_time(EIGHT_DAYS).await;
        process.collect_all().await;
    }
    assert_eq!(cluster.start_process().diff(json!({"branch": "pr"})).await.len(), 1);
    process.merge("pr", "main", "fail").await.unwrap();
    assert_eq!(process.dump("main", None).await, process.dump("pr", None).await);
}

#[tokio::test(start_paused = true)]
async fn crosswise_partial_merges_of_different_rows_continue() {
    let (_cluster, process) = create_branches(1).await;
    for round in 0..14 {
        let main_version = process.commit("main", json!([upsert_file("a", round + 2)])).await;
        let fork_version = process.commit("pr", json!([upsert_file("b", round + 2)])).await;
        for (source, version, target) in
            [("pr", fork_version, "main"), ("main", main_version, "pr")]
        {
            let request = json!({"source": source, "source_version": version, "branch": target, "tables": ["File"]});
            let result = process.database.merge_branch(parse(request)).await;
            assert!(result.is_ok(), "round {round} is refused: {result:?}");
        }
        for (branch, path) in [("main", "b"), ("pr", "a")] {
            assert_eq!(process.get_file(branch, path).await["size"], round + 2);
        }
    }
}
