//! The limits on the metadata of a branch's creation.

use serde_json::{Map, json};
use zograph::ErrorCode;
use zograph::limits::MAX_METADATA_COUNT;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn the_expiry_of_a_fork_does_not_count_against_its_metadata() {
    let harness = Harness::create(1).await;
    let create_branch = async |entry_count| {
        let metadata = Map::from_iter((0..entry_count).map(|it| (format!("key{it}"), json!("x"))));
        let request = json!({"branch": "fork", "metadata": metadata, "idle_timeout_s": 60, "discard_unmerged": true});
        harness.database.create_branch(parse(request)).await
    };
    let result = create_branch(MAX_METADATA_COUNT + 1).await;
    assert_error(result, ErrorCode::LimitExceeded, "has 65 entries");
    create_branch(MAX_METADATA_COUNT).await.unwrap();
}
