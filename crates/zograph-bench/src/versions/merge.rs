//! The diff and the merge of a branch with many changed rows.

use std::fmt::Debug;

use anyhow::{Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Fixture, Item, parse_changes};
use crate::api::Receipt;
use crate::cluster::ClusterOptions;
use crate::report::Report;

const BRANCH: &str = "changed";
/// After the fork, `main` changes the `mark` of one in this many items.
const MARK_INTERVAL: u64 = 100;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct MergeOptions {
    /// Rows that `main` has, and rows that the branch changes.
    #[arg(long = "rows", default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    row_count: u64,
    /// What the branch writes.
    #[arg(long, default_value = "updates")]
    kind: ChangeKind,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum ChangeKind {
    /// Two properties of every node.
    Updates,
    /// New nodes.
    Nodes,
    /// An edge from every node to a random one.
    Edges,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Link {
    from: u64,
    to: u64,
    value: u64,
}

impl Fixture {
    /// Writes `changes`, which are sorted by key, to the branch, and measures its diffs and its merge.
    async fn measure_branch<Row: Debug + PartialEq + Serialize + DeserializeOwned>(
        &self,
        table: &str,
        changes: impl Iterator<Item = (Option<Row>, Row)> + Clone,
        report: &mut Report,
    ) -> Result<()> {
        self.upsert_rows(BRANCH, table, changes.clone().map(|(_, row)| row)).await?;
        let (path, count) = (format!("/v1/diff?branch={BRANCH}"), changes.clone().count());

        let summary_path = format!("{path}&summary=true");
        let (pages, mut summary_count) = (self.fetch_pages(&summary_path, Value::Null, None), 0);
        for page in self.measure("diff_summary", report, pages).await? {
            let counts = page.parse::<Value>()?["tables"][0].take();
            summary_count +=
                ["inserted", "updated"].iter().flat_map(|it| counts[it].as_u64()).sum::<u64>();
        }
        ensure!(summary_count == count as u64, "the summary has {summary_count} of {count} rows");

        let rows_path = format!("{path}&limit=100000");
        let pages = self.fetch_pages(&rows_path, Value::Null, None);
        let diff = parse_changes(&self.measure("diff", report, pages).await?)?;
        ensure!(diff.len() == count, "the diff has {} of {count} rows", diff.len());
        for (change, (old, new)) in diff.into_iter().zip(changes) {
            let (actual, expected) = ([change.before, change.after], [old, Some(new)]);
            ensure!(actual == expected, "the diff has {actual:?}, expected {expected:?}");
        }

        // A merge that outlasts its request answers `write_in_progress`, which is retried.
        let body = json!({"source": BRANCH, "write_id": "merge"});
        self.measure("merge", report, self.api.post::<Receipt>("/v1/merge", &body)).await.map(drop)
    }

    async fn check_table<Row: Debug + PartialEq + DeserializeOwned>(
        &self,
        table: &str,
        mut expected_rows: impl Iterator<Item = Row>,
    ) -> Result<()> {
        let scan = json!({"op": "scan", "table": table, "limit": 100_000});
        for row in self.read_rows::<Row>("main", scan).await?.into_iter().map(Some).chain([None]) {
            let expected = expected_rows.next();
            ensure!(row == expected, "after the merge, {table} has {row:?}, expected {expected:?}");
        }
        Ok(())
    }
}

pub(crate) async fn run_merge(options: MergeOptions) -> Result<Report> {
    let MergeOptions { row_count, kind, cluster } = options;
    let fixture = &Fixture::start(&cluster, row_count).await?;
    let is_marked = |id: u64| id < row_count && id.is_multiple_of(MARK_INTERVAL);
    let create_merged =
        |id, value| Item { mark: is_marked(id).into(), ..fixture.create_item(id, value) };
    let steps = async |report: &mut Report| {
        fixture.create_fork(BRANCH).await?;
        let marked = (0..row_count).filter(|id| is_marked(*id)).map(|id| create_merged(id, 0));
        fixture.upsert_rows("main", "Item", marked).await?;
        let (item_count, value) = match kind {
            ChangeKind::Updates => {
                let update = |id| (Some(fixture.create_item(id, 0)), fixture.create_item(id, 1));
                fixture.measure_branch("Item", (0..row_count).map(update), report).await?;
                (row_count, 1)
            }
            ChangeKind::Nodes => {
                let inserts =
                    (row_count..2 * row_count).map(|id| (None, fixture.create_item(id, 0)));
                fixture.measure_branch("Item", inserts, report).await?;
                (2 * row_count, 0)
            }
            ChangeKind::Edges => {
                let links = (0..row_count).map(|from| Link {
                    from,
                    to: fixture.hash_numbers([from, 1]) as u64 % row_count,
                    value: from,
                });
                fixture.measure_branch("Link", links.clone().map(|it| (None, it)), report).await?;
                fixture.check_table("Link", links).await?;
                (row_count, 0)
            }
        };
        fixture.check_table("Item", (0..item_count).map(|id| create_merged(id, value))).await?;
        fixture.verify_branches(false).await.map(drop)
    };
    fixture.run_steps(steps).await
}
