//! Merges of relationship types that have several endpoint pairs.

use super::identity::{EVERY_WINNER, diverge};
use crate::harness::parse;

const BASE: &str =
    "CREATE NODE TABLE A(id INT64 PRIMARY KEY); CREATE NODE TABLE B(id INT64 PRIMARY KEY);
    CREATE REL TABLE Link(FROM A TO A, FROM B TO A, cost INT64, mass INT64);
    CREATE (a:A {id: 1})-[:Link {cost: 1}]->(a), (:B {id: 1})-[:Link {cost: 2}]->(a)";
const ADD_PAIR: &str = "ALTER TABLE Link ADD FROM A TO B;";

#[tokio::test(start_paused = true)]
async fn overruled_drop_keeps_every_pair() {
    for drop in ["DROP TABLE Link", "ALTER TABLE Link DROP cost"] {
        let harness = diverge(BASE, drop, "MATCH (:B)-[l:Link]->() SET l.cost = 3").await;
        for winner in ["left", "right"] {
            harness.assert_merged(Some(winner), harness.dump_tables(winner).await).await;
        }
        let expected = harness.dump_tables("right").await;
        let request = serde_json::json!({"branch": "right", "source": "left", "on_conflict": "source",
            "resolutions": [{"table": "Link", "take": "target"}]});
        harness.database.merge_branch(parse(request)).await.unwrap();
        assert_eq!(harness.dump_tables("right").await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn new_pair_conflicts_with_a_reuse_of_a_column_name() {
    let swap = "ALTER TABLE Link RENAME cost TO x; ALTER TABLE Link RENAME mass TO cost;
        ALTER TABLE Link RENAME x TO mass";
    for change in [swap, "ALTER TABLE Link DROP cost; ALTER TABLE Link ADD cost INT64"] {
        let harness = diverge(BASE, ADD_PAIR, change).await;
        harness.assert_refused(&EVERY_WINNER, "new endpoint pair").await;
        harness.run_script("left", change).await;
        harness.assert_merged(None, harness.dump_tables("left").await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_pairs_that_both_sides_added_conflict_with_a_renamed_column() {
    let pairs = format!("{ADD_PAIR} ALTER TABLE Link ADD FROM B TO B;");
    let harness =
        diverge(BASE, &pairs, &format!("{pairs} ALTER TABLE Link RENAME cost TO x")).await;
    harness.assert_refused(&EVERY_WINNER, "new endpoint pair").await;
}

#[tokio::test(start_paused = true)]
async fn opposite_resolutions_for_two_pairs_resolve_no_schema_conflict() {
    let [left, right] = ["price", "fee"].map(|it| format!("ALTER TABLE Link RENAME cost TO {it}"));
    let rules = [("Link", "right"), ("Link(B->A)", "left")]
        .map(|(table, take)| serde_json::json!({"table": table, "take": take}));
    diverge(BASE, &left, &right).await.assert_conflict("left", &rules, "Link").await;
}
