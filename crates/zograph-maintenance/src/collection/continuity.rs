//! Tells whether a branch continues an earlier head after more epochs than a head names.

use std::collections::BTreeSet;

use bytes::Bytes;
use zograph_commit::Result;
use zograph_commit::format::{
    ChangeRecord, Head, LOG_TREE, LogEntry, LogState, Pin, PinHolder, SETTING_TREE, WRITE_ID_TREE,
    WriteRecord, decode_row, encode_row,
};
use zograph_store::boxed_future;
use zograph_table::{KeyRange, ScanOptions, TreeId};

use super::Roots;

/// Returns a row of `tree` without the result of its write, which may since have been erased.
fn remove_result(tree: TreeId, value: Option<Bytes>) -> Result<Option<Bytes>> {
    let Some(row) = value.as_ref().filter(|_| tree == WRITE_ID_TREE) else { return Ok(value) };
    let mut record = decode_row("write-ID index", row)?;
    if let WriteRecord::Committed { result, .. } = &mut record {
        result.clear();
    }
    Ok(Some(encode_row(&record)))
}

impl Roots {
    /// Whether this history has the last record of `old`, or if that has expired, its last commit.
    #[boxed_future]
    pub(crate) async fn continues_head(&self, old: &Head) -> Result<bool> {
        let LogState { position, version, time_ms, .. } = old.state;
        let (last, next) =
            futures::try_join!(self.find_log_entry(version), self.find_log_entry(version + 1))?;
        let has_last_commit = position <= self.snapshot.position()
            && last.map_or(version == 0, |it| it.time_ms == time_ms && it.position <= position)
            && next.is_none_or(|next| next.position > position);
        if !has_last_commit || position <= self.bounds.min_position {
            return Ok(has_last_commit);
        }
        // One process writes all records of an epoch, so they are one history.
        let range = self.locate_pin(version, position - 1).await?;
        let intent = range.intents.list_references().find(|it| it.last_position >= position);
        Ok(intent.map(|it| it.epoch) == old.intents.list_references().last().map(|it| it.epoch))
    }

    /// Whether this history has the changes of tags, pins and retention, and the fenced write IDs,
    /// that `old` has recorded after `position`. Those records never expire.
    #[boxed_future]
    pub(crate) async fn has_records_of(&self, old: &Self, position: u64) -> Result<bool> {
        let changes = KeyRange::with_prefix(&ChangeRecord::encode_key(""));
        for (tree, keys) in [(SETTING_TREE, changes), (WRITE_ID_TREE, KeyRange::all())] {
            let options = ScanOptions { changed_after: Some(position), ..ScanOptions::default() };
            let mut scanner = old.snapshot.scan(tree, keys, options);
            while let Some(entry) = scanner.next().await? {
                let value = self.snapshot.get(tree, &entry.key).await?.and_then(|it| it.value);
                if remove_result(tree, value)? != remove_result(tree, entry.value)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Whether this history has the tags, unexpired pins and retention that `old` has from after
    /// `position`, or the record of a later change of each. The earliest releases recorded no change,
    /// so [`has_records_of`](Self::has_records_of) misses theirs once the log has expired. The
    /// head that the upgrade has sealed then decides, if it names the epoch of `old`.
    #[boxed_future]
    pub(crate) async fn explains_settings_of(&self, old: &Self, position: u64) -> Result<bool> {
        let old_position = old.snapshot.position();
        if old_position > self.bounds.min_position
            || old_position == position
            || self.branch.has_upgraded_descendant(&old.stored.head).await?
        {
            return Ok(true);
        }
        let (mut known_nonces, mut has_retention_change) = (BTreeSet::new(), false);
        known_nonces.extend(self.pins.iter().map(|pin| pin.nonce));
        let changes = KeyRange::with_prefix(&ChangeRecord::encode_key(""));
        let options = ScanOptions { changed_after: Some(old_position), ..ScanOptions::default() };
        let mut scanner = self.snapshot.scan(SETTING_TREE, changes, options);
        while let Some(entry) = scanner.next().await? {
            let record: ChangeRecord = decode_row("change", &entry.value.unwrap_or_default())?;
            match decode_row::<Pin>("change", &record.result) {
                Ok(pin) => drop(known_nonces.insert(pin.nonce)),
                Err(_) => has_retention_change = true,
            }
        }
        let now_ms = self.branch.store().estimate_max_clock_ms();
        let is_missing = |pin: &&Pin| {
            matches!(pin.holder, PinHolder::User | PinHolder::Tag { .. })
                && pin.expires_at_ms.is_none_or(|time_ms| time_ms > now_ms)
                && !known_nonces.contains(&pin.nonce)
        };
        for pin in Vec::from_iter(old.pins.iter().filter(is_missing)) {
            if old.snapshot.find_pin_position(&pin.id).await? > Some(position) {
                return Ok(false);
            }
        }
        let (old_retention, retention) =
            futures::try_join!(old.snapshot.read_retention(), self.snapshot.read_retention())?;
        Ok(has_retention_change
            || old_retention == retention
            || old.snapshot.find_retention_position().await? <= Some(position))
    }

    pub(crate) async fn find_log_entry(&self, version: u64) -> Result<Option<LogEntry>> {
        self.snapshot.get_row(LOG_TREE, &LogEntry::encode_key(version)).await
    }
}
