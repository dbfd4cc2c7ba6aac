//! The change feed, and the history of one row.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};

use super::{Fixture, Item, parse_changes};
use crate::cluster::ClusterOptions;
use crate::report::Report;

const CONCURRENT_WRITER_COUNT: usize = 500;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct FeedOptions {
    /// Rows of the table.
    #[arg(long = "rows", default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    row_count: u64,
    /// Commits of one writer that all change one row.
    #[arg(long = "sequential-commits", default_value_t = 3_000, value_parser = clap::value_parser!(u64).range(1..))]
    sequential_count: u64,
    /// Commits of 500 writers that each change a random row.
    #[arg(long = "concurrent-commits", default_value_t = 60_000, value_parser = clap::value_parser!(u64).range(1..))]
    concurrent_count: u64,
    /// The `limit` of each request.
    #[arg(long, default_value_t = 10_000)]
    limit: usize,
    #[command(flatten)]
    cluster: ClusterOptions,
}

/// The row before and after each commit, by version.
type Log = BTreeMap<u64, [Item; 2]>;

impl Fixture {
    /// Commits each of `items`, and updates `rows`, which has the items that were changed before.
    async fn write_log(
        &self,
        items: impl Iterator<Item = Item>,
        writer_count: usize,
        rows: &mut HashMap<u64, Item>,
    ) -> Result<Log> {
        let commit =
            async |item| anyhow::Ok((self.upsert_rows("main", "Item", [&item]).await?, item));
        let commits = stream::iter(items).map(commit).buffer_unordered(writer_count);
        let commits: BTreeMap<u64, Item> = commits.try_collect().await?;
        let add_old_row = |(version, item): (u64, Item)| {
            let old = rows.insert(item.id, item.clone());
            (version, [old.unwrap_or_else(|| self.create_item(item.id, 0)), item])
        };
        Ok(commits.into_iter().map(add_old_row).collect())
    }

    async fn measure_feed(
        &self,
        name: &str,
        (log, limit): (&Log, usize),
        report: &mut Report,
    ) -> Result<()> {
        let after_version = log.keys().next().map_or(0, |version| version - 1);
        let path = format!("/v1/changes?after_version={after_version}&limit={limit}");
        let pages = self.fetch_pages(&path, Value::Null, log.keys().next_back().copied());
        let changes = parse_changes(&self.measure(name, report, pages).await?)?;
        check_changes(name, changes, log.iter())?;
        let duration_s = report.get_number(&format!("{name}_s")).unwrap_or(f64::NAN);
        report.add_number(format!("{name}_commits_per_s"), log.len() as f64 / duration_s);
        report.add_headlines(&[&format!("{name}_commits_per_s")]);
        Ok(())
    }
}

fn check_changes<'a>(
    name: &str,
    changes: Vec<super::Change<Item>>,
    expected: impl ExactSizeIterator<Item = (&'a u64, &'a [Item; 2])>,
) -> Result<()> {
    let (count, expected_count) = (changes.len(), expected.len());
    ensure!(count == expected_count, "{name} has {count} changes, expected {expected_count}");
    for (change, (version, rows)) in changes.into_iter().zip(expected) {
        let actual = (change.version, [change.before, change.after]);
        ensure!(
            actual == (*version, rows.clone().map(Some)),
            "{name} has {actual:?}, expected {rows:?}"
        );
    }
    Ok(())
}

pub(crate) async fn run_feed(options: FeedOptions) -> Result<Report> {
    let FeedOptions { row_count, sequential_count, concurrent_count, limit, cluster } = options;
    let fixture = Fixture::start(&cluster, row_count).await?;
    let steps = async |report: &mut Report| {
        let rows = &mut HashMap::new();
        let items = (1..=sequential_count).map(|value| fixture.create_item(0, value));
        let log = fixture.write_log(items, 1, rows).await?;
        fixture.measure_feed("sequential_feed", (&log, limit), report).await?;

        let body = json!({"table": "Item", "key": {"id": 0}, "limit": limit});
        let pages = fixture.fetch_pages("/v1/history", body, None);
        let mut changes = parse_changes(&fixture.measure("row_history", report, pages).await?)?;
        let is_insert = |change: super::Change<Item>| change.before.is_none();
        ensure!(changes.pop().is_some_and(is_insert), "the row's history lacks its insertion");
        check_changes("row_history", changes, log.iter().rev())?;

        // The writers need the store's latency to share intents as they do in production.
        fixture.api.cluster.store.set_profile(fixture.profile).await?;
        let values = (1..=concurrent_count).map(|index| sequential_count + index);
        let items =
            values.map(|value| fixture.create_item(rand::random_range(0..row_count), value));
        let log = fixture.write_log(items, CONCURRENT_WRITER_COUNT, rows).await?;
        fixture.measure_feed("concurrent_feed", (&log, limit), report).await
    };
    fixture.run_steps(steps).await
}
