//! Loads from parts that different processes received.

use std::sync::atomic::Ordering;
use std::time::Duration;

use serde_json::json;
use zograph::load::{
    LoadOptions, LoadRequest, LoadResponse, PART_BYTES, PartId, UploadId, UploadedInput,
    UploadedLoadStart,
};
use zograph::{Database, ErrorCode, Result};

use super::fixture::*;

fn name_upload(write_id: &str) -> UploadId {
    UploadId { branch: "main".into(), write_id: write_id.into() }
}

async fn load_parts(
    database: &Database,
    write_id: &str,
    part_ids: &[PartId],
) -> Result<LoadResponse> {
    let request = json!({"write_id": write_id, "inputs": [{"table": "File", "name": "f", "part_ids": part_ids}]});
    match database.start_uploaded_load(serde_json::from_value(request).unwrap()).await? {
        UploadedLoadStart::Replayed(response) => Ok(response),
        UploadedLoadStart::Started(load) => load.run_load(limit_resources()).await,
    }
}

#[tokio::test(start_paused = true)]
async fn parts_sent_to_any_process_load_once_by_any_route() {
    let cluster = Cluster::with_tables(1, false).await;
    let databases = [cluster.open_database().await, cluster.open_database().await];
    let text: String = ["path\n".to_owned()]
        .into_iter()
        .chain((0..1_500).map(|index| format!("{index:03000}\n")))
        .collect();
    let (upload, mut part_ids) = (name_upload("../w"), Vec::new());
    for (database, part) in databases.iter().zip(text.as_bytes().chunks(PART_BYTES)) {
        part_ids.push(database.upload_part(&upload, part.to_vec().into()).await.unwrap().part_id);
    }
    assert_eq!(databases[0].list_uploaded_parts(&upload).await.unwrap().part_ids.len(), 2);
    assert_error(
        &load_parts(&databases[0], "other", &part_ids).await.unwrap_err(),
        ErrorCode::NotFound,
        &["not uploaded"],
    );

    let response = load_parts(&databases[0], "../w", &part_ids).await.unwrap();

    assert_eq!(list_rows(&databases[1], "File").await.len(), 1_500);
    assert!(databases[0].list_uploaded_parts(&upload).await.unwrap().part_ids.is_empty());
    let expected = LoadResponse { replayed: true, ..response };
    assert_eq!(load_parts(&databases[1], "../w", &part_ids).await.unwrap(), expected);
    let direct = LoadRequest {
        write_id: Some("../w".into()),
        ..create_request(&[("File", &text)], LoadOptions::default())
    };
    assert_eq!(databases[1].load(direct).await.unwrap(), expected);
    assert_eq!(
        load_parts(&databases[1], "../w", &part_ids[..1]).await.unwrap_err().code,
        ErrorCode::WriteIdReused
    );
}

#[tokio::test(start_paused = true)]
async fn parts_are_limited_in_size_and_age() {
    let database = Cluster::new(1).open_database().await;
    let error = database
        .upload_part(&name_upload("old"), vec![0; PART_BYTES + 1].into())
        .await
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::LimitExceeded);
    database.close().await;
    let foreign_keys = ["uploads/photo.jpg".to_owned(), format!("uploads/{0:032x}/{0:032x}", 1)];
    for key in &foreign_keys {
        database.store().put_immutable(key, "foreign".into()).await.unwrap();
    }
    for write_id in ["old", "new"] {
        database.upload_part(&name_upload(write_id), "path\n".into()).await.unwrap();
        tokio::time::advance(Duration::from_secs(4 * 24 * 3_600)).await;
    }
    assert_eq!(database.delete_expired_parts().await.unwrap(), 1);
    assert_eq!(database.store().list("uploads/").await.unwrap().len(), foreign_keys.len() + 1);
    assert_eq!(database.list_uploaded_parts(&name_upload("new")).await.unwrap().part_ids.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_replay_does_not_depend_on_the_sizes_of_parts() {
    let database = Cluster::with_tables(1, false).await.open_database().await;
    let upload_parts = async |write_id, parts: &[&'static str]| {
        let mut part_ids = Vec::new();
        for &part in parts {
            let uploaded = database.upload_part(&name_upload(write_id), part.into()).await;
            part_ids.push(uploaded.unwrap().part_id);
        }
        part_ids
    };
    let cuts: [&[_]; 4] = [
        &["path\na\nb\n"],
        &["path\na\n", "b\n"],
        &["pa", "th\na", "\nb\n"],
        &["path\na\nb\n", ""],
    ];
    for (write_id, first_cut) in ["0", "1", "2", "3"].into_iter().zip(cuts) {
        let part_ids = upload_parts(write_id, first_cut).await;
        let response = load_parts(&database, write_id, &part_ids).await.unwrap();
        let expected = LoadResponse { replayed: true, ..response };

        // The commit has deleted these parts.
        assert_eq!(load_parts(&database, write_id, &part_ids).await.unwrap(), expected);
        for cut in cuts {
            let part_ids = upload_parts(write_id, cut).await;
            assert_eq!(load_parts(&database, write_id, &part_ids).await.unwrap(), expected);
        }
        let direct = create_request(&[("File", cuts[0][0])], LoadOptions::default());
        let direct = LoadRequest { write_id: Some(write_id.into()), ..direct };
        assert_eq!(database.load(direct).await.unwrap(), expected);
        let part_ids = upload_parts(write_id, &["path\na\n", "c\n"]).await;
        let error = load_parts(&database, write_id, &part_ids).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::WriteIdReused);
    }
}

#[tokio::test(start_paused = true)]
async fn the_inputs_of_a_request_are_stored_concurrently() {
    let database = Cluster::with_tables(1, false).await.open_database().await;
    let create_input = |index| UploadedInput {
        table: Some("File".into()),
        ..UploadedInput::from_content("f".into(), format!("path\n{index}\n").as_bytes())
    };
    let request = json!({"write_id": "w", "inputs": Vec::from_iter((0..300).map(create_input))});
    let start_time = tokio::time::Instant::now();
    let start = database.start_uploaded_load(serde_json::from_value(request).unwrap()).await;
    // Each put takes 21 ms on average.
    assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
    let Ok(UploadedLoadStart::Started(load)) = start else { panic!("expected a job") };
    load.run_load(limit_resources()).await.unwrap();
    assert_eq!(list_rows(&database, "File").await.len(), 300);
}

#[tokio::test(start_paused = true)]
async fn a_load_has_counts_although_the_store_denies_reads_for_a_while() {
    let cluster = Cluster::new(1);
    let (committer, loader) = (cluster.open_database().await, cluster.open_database().await);
    let columns = json!([{"name": "id", "type": "int64"}]);
    let table = json!({"op": "create_table", "table": "Item", "kind": "node", "primary_key": "id", "columns": columns});
    commit_json(&committer, json!([table])).await.unwrap();
    cluster.denies_fragment_reads.store(true, Ordering::Relaxed);
    let allow_reads = async {
        tokio::time::sleep(Duration::from_secs(60)).await;
        cluster.denies_fragment_reads.store(false, Ordering::Relaxed);
    };
    let load = loader.load(create_request(&[("Item", "id\n1\n")], LoadOptions::default()));
    let (response, ()) = futures::join!(load, allow_reads);
    assert_eq!(response.unwrap().counts.map(|counts| counts.inserted), Some(1));
}
