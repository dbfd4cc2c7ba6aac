//! What this release does with the additions of later ones to format 3.

use bytes::Bytes;
use serde_json::json;
use zograph::ErrorCode;

use crate::calls::Call;
use crate::damage::get_corpus;
use crate::fixtures::assert_recorded_answers;
use crate::fuzzer::{append_checksum, run_paused};
use crate::process::{SharedStore, format_head_key};

/// Returns `object` with one more field of text.
fn append_field(object: &[u8], tag: u32, text: &str) -> Bytes {
    let mut content = object[..object.len() - 8].to_vec();
    prost::encoding::string::encode(tag, &text.to_owned(), &mut content);
    append_checksum(content)
}

fn create_commit(branch: &str) -> Call {
    let row = json!({"op": "upsert", "table": "File", "row": {"path": "new.py"}});
    Call::new("commit", json!({"branch": branch, "mutations": [row]}))
}

#[test]
fn unknown_fields_are_ignored_and_a_rewritten_head_drops_them() {
    let (mut objects, calls) = get_corpus().clone();
    for (key, object) in &mut objects {
        if key.contains("heads/") || key.starts_with("intents/") || key.ends_with(".checkpoint") {
            *object = append_field(object, 1000, "a hint");
        }
    }
    run_paused(async {
        let store = SharedStore::create(1, &objects).await;
        assert_recorded_answers(&store.start_process(), &calls).await;
        create_commit("main").send(&store.start_process()).await.unwrap();
        assert!(!String::from_utf8_lossy(&store.copy_objects()["heads/main"]).contains("a hint"));
    });
}

#[test]
fn an_unknown_required_feature_stops_only_its_branch_and_changes_nothing_of_it() {
    let (mut objects, branch) = (get_corpus().0.clone(), "agent/Fix 1");
    let key = format_head_key(branch);
    objects.insert(key.clone(), append_field(&objects[&key], 1, "teleportation"));
    run_paused(async {
        let store = SharedStore::create(1, &objects).await;
        let database = store.start_process();
        create_commit("main").send(&database).await.unwrap();
        let calls = ["list_tables", "collect_garbage", "delete_branch"]
            .map(|method| Call::new(method, json!({"branch": branch})));
        for call in calls.into_iter().chain([create_commit(branch)]) {
            let error = call.send(&database).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::Damaged);
            assert!(error.message.contains(r#"requires the feature "teleportation""#), "{error}");
        }
        assert_eq!(store.copy_objects()[&key], objects[&key]);
    });
}
