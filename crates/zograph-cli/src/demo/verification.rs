//! Compares the database with the commits that the demo's writers had acknowledged.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use zograph::{LogRequest, ReadResponse, Record};
use zograph_store::boxed_future;

use super::Acknowledgement;
use super::workload::{Edit, SYMBOL_COUNT};
use crate::client::Client;
use crate::commands::read_log;

/// Checks that a read of the latest version sees all of `edit`, which committed as `version`.
pub(super) async fn verify_visibility(client: &Client, edit: &Edit, version: u64) -> Result<()> {
    let request = json!({"requests": [{"op": "edges", "table": "Calls", "from": edit.function}]});
    let response: ReadResponse = client.post_json("/v1/read", &request).await?;
    let rows = response.results.iter().flat_map(|result| &result.rows).map(Record::to_json);
    ensure!(
        response.version >= version
            && collect_rows(rows) == collect_rows(edit.calls.iter().cloned()),
        "a read at version {} missed write {} of version {version}",
        response.version,
        edit.write_id
    );
    Ok(())
}

fn collect_rows(rows: impl Iterator<Item = Value>) -> BTreeSet<String> {
    rows.map(|row| format!("{} {} {}", row["from"], row["to"], row["ordinal"])).collect()
}

async fn scan_table(client: &Client, table: &str) -> Result<Vec<Value>> {
    let (mut rows, mut cursor) = (Vec::new(), None);
    loop {
        let scan = json!({"op": "scan", "table": table, "limit": 10_000, "cursor": cursor});
        let response: ReadResponse =
            client.post_json("/v1/read", &json!({"requests": [scan]})).await?;
        rows.extend(response.results.iter().flat_map(|result| &result.rows).map(Record::to_json));
        cursor = response.results.into_iter().find_map(|result| result.next_cursor);
        if cursor.is_none() {
            return Ok(rows);
        }
    }
}

/// Checks the log after `base_version` and the three edited tables against `acknowledgements`.
#[boxed_future]
pub(super) async fn verify_database(
    client: &Client,
    base_version: u64,
    acknowledgements: &[Acknowledgement],
) -> Result<()> {
    let log = read_log(client, LogRequest::default(), usize::MAX).await?.commits;
    let versions = log.iter().rev().map(|commit| commit.version);
    ensure!(versions.eq(1..=log.len() as u64), "the log has a gap or a repeated version");
    let logged = log.iter().rev().skip(base_version as usize);
    let mut expected: Vec<_> =
        acknowledgements.iter().map(|ack| (ack.version, &ack.edit.write_id)).collect();
    expected.sort();
    ensure!(
        logged.map(|commit| (commit.version, &commit.write_id)).eq(expected),
        "the log differs from the acknowledged writes"
    );

    let edits = || acknowledgements.iter().map(|acknowledgement| &acknowledgement.edit);
    let mut edit_counts = BTreeMap::<&str, u64>::new();
    edits().for_each(|edit| *edit_counts.entry(&edit.path).or_default() += 1);
    for file in scan_table(client, "File").await? {
        let expected = edit_counts.remove(file["path"].as_str().unwrap_or_default()).unwrap_or(0);
        ensure!(file["edit_count"] == expected, "{file} should have edit_count {expected}");
    }
    ensure!(edit_counts.is_empty(), "{} edited files are missing", edit_counts.len());
    let symbol_count = scan_table(client, "Symbol").await?.len();
    ensure!(
        symbol_count == SYMBOL_COUNT as usize + edits().count(),
        "Symbol has {symbol_count} rows"
    );
    let calls = collect_rows(scan_table(client, "Calls").await?.into_iter());
    ensure!(
        calls == collect_rows(edits().flat_map(|edit| edit.calls.iter().cloned())),
        "Calls differs from the acknowledged writes"
    );
    Ok(())
}
