//! Loads beside renames that give no name to another table or column.

use serde_json::json;
use zograph::load::LoadOptions;
use zograph::query::QueryRequest;

use super::concurrency::start_load;
use super::fixture::{Cluster, create_request};
use crate::harness::Harness;

#[tokio::test(start_paused = true)]
async fn a_load_continues_if_a_rename_is_undone() {
    for renames in [
        ["ALTER TABLE Item RENAME score TO rank", "ALTER TABLE Item RENAME rank TO score"],
        ["ALTER TABLE Item RENAME TO Old", "ALTER TABLE Old RENAME TO Item"],
    ] {
        let harness = Harness { database: Cluster::new(1).open_database().await };
        let run_query = async |text| harness.database.query(QueryRequest::new(text)).await.unwrap();
        run_query("CREATE NODE TABLE Item(id INT64 PRIMARY KEY, score INT64)").await;
        let request = create_request(&[("Item", "id,score\n1,7\n")], LoadOptions::default());
        let load = start_load(&harness.database, request).await;
        for rename in renames {
            run_query(rename).await;
        }
        load.await.unwrap();
        assert_eq!(json!(run_query("MATCH (i:Item) RETURN i.score").await.rows), json!([[7]]));
    }
}
