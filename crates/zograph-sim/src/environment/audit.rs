//! Checks the invariants of the stored objects at every write.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use zograph_commit::BranchName;
use zograph_commit::format::{Head, Intent, LogState, MAX_HEAD_BYTES, Record, encode_void_marker};
use zograph_store::decode_object;

/// What the store has ever held.
#[derive(Default)]
pub(super) struct Audit {
    /// The current head of each branch name.
    pub(super) heads: BTreeMap<String, Head>,
    /// When each version of each branch name was published, from version 1 on.
    pub(super) publication_times_ms: BTreeMap<String, Vec<u64>>,
    /// The published state of each branch name.
    pub(super) published_states: BTreeMap<String, LogState>,
    /// The highest version of each branch name that a client has been told.
    pub(super) observed_versions: BTreeMap<String, u64>,
    /// The records of each stored intent by position, without their rows.
    intent_records: BTreeMap<String, BTreeMap<u64, Record>>,
    pub(super) void_marker_keys: BTreeSet<String>,
    /// The staged intents that a committer has promised not to put.
    dropped_keys: BTreeSet<String>,
    /// The hash of every immutable object, including deleted ones.
    content_hashes: BTreeMap<String, u64>,
    deleted_keys: BTreeSet<String>,
    /// Whether backups write the heads, which then skip sequences.
    pub(super) is_backup: bool,
}

pub(super) fn is_intent_key(key: &str) -> bool {
    key.starts_with("intents/")
}

fn list_staged_keys(name: &str, head: &Head) -> Vec<String> {
    let Ok(name) = BranchName::new(name) else { return Vec::new() };
    head.staged.iter().map(|intent| name.format_intent_key(head.epoch, intent.number)).collect()
}

impl Audit {
    pub(super) fn record_put(&mut self, key: &str, bytes: &Bytes) -> Result<(), String> {
        if BranchName::parse_head_key(key).is_some() {
            return Err(format!("{key} was written without a condition"));
        }
        if is_intent_key(key) && !self.is_backup {
            return Err(format!("{key} was written without a condition, over any void marker"));
        }
        self.record_content(key, bytes)
    }

    fn record_content(&mut self, key: &str, bytes: &Bytes) -> Result<(), String> {
        self.deleted_keys.remove(key);
        let hash = xxhash_rust::xxh3::xxh3_64(bytes);
        match self.content_hashes.insert(key.to_owned(), hash) {
            Some(previous) if previous != hash => Err(format!("{key} was reused for other bytes")),
            _ => Ok(()),
        }
    }

    pub(super) fn record_deletion(&mut self, key: &str) -> Result<(), String> {
        self.deleted_keys.insert(key.to_owned());
        if BranchName::parse_head_key(key).is_some() {
            return Err(format!("{key} was deleted"));
        }
        if self.intent_records.remove(key).is_none() && !self.void_marker_keys.contains(key) {
            return Ok(());
        }
        let is_staged = self
            .heads
            .iter()
            .any(|(name, head)| list_staged_keys(name, head).contains(&key.into()));
        // A late takeover may create a marker under a name that is being collected. It undoes nothing.
        let is_collected =
            self.void_marker_keys.remove(key).then(|| self.content_hashes.contains_key(key));
        if is_staged || is_collected == Some(false) {
            return Err(format!("{key} was deleted, although it is staged or a void marker"));
        }
        Ok(())
    }

    fn record_intent(&mut self, key: &str, bytes: &Bytes, time_ms: u64) -> Result<(), String> {
        if *bytes == encode_void_marker() {
            self.void_marker_keys.insert(key.to_owned());
            return Ok(());
        }
        if self.dropped_keys.contains(key) {
            return Err(format!("{key} was put, although the head no longer stages it"));
        }
        self.record_content(key, bytes)?;
        let intent: Intent = decode_object(key, bytes).map_err(|error| error.to_string())?;
        let mut records = BTreeMap::new();
        for batch in intent.batches {
            let batch = batch.decode(key).map_err(|error| error.to_string())?;
            records.extend((batch.previous_position + 1..).zip(batch.records));
        }
        records.values_mut().for_each(|record| record.changes.clear());
        self.intent_records.insert(key.to_owned(), records);
        let owner = self.heads.iter().find(|(_, head)| head.epoch == intent.epoch);
        owner
            .map(|(name, _)| name.clone())
            .map_or(Ok(()), |it| self.update_publication(it, time_ms))
    }

    /// What a head confirms, or stages in a chain of stored intents, is published and stays so.
    fn update_publication(&mut self, name: String, time_ms: u64) -> Result<(), String> {
        let head = &self.heads[&name];
        let (mut state, keys) = (head.state.clone(), list_staged_keys(&name, head));
        while let Some(record) =
            keys.iter().find_map(|key| self.intent_records.get(key)?.get(&(state.position + 1)))
        {
            state.advance(record);
        }
        let times_ms = self.publication_times_ms.entry(name.clone()).or_default();
        times_ms.resize(state.version as usize, time_ms);
        let position = state.position;
        match self.published_states.insert(name.clone(), state).map(|it| it.position) {
            Some(previous) if previous > position => {
                Err(format!("the published position of {name} went from {previous} to {position}"))
            }
            _ => Ok(()),
        }
    }

    /// Records a conditional put that has taken effect.
    pub(super) fn record_swap(
        &mut self,
        key: &str,
        bytes: &Bytes,
        time_ms: u64,
    ) -> Result<(), String> {
        if is_intent_key(key) {
            return self.record_intent(key, bytes, time_ms);
        }
        let Some(name) = BranchName::parse_head_key(key) else { return Ok(()) };
        let head: Head = decode_object(key, bytes).map_err(|error| error.to_string())?;
        tracing::debug!(
            branch = %name,
            sequence = head.sequence,
            epoch = head.epoch.sequence,
            position = head.state.position,
            version = head.state.version,
            role = ?head.role,
            staged = ?head.staged,
            "head"
        );
        let previous = self.heads.insert(name.to_string(), head.clone()).unwrap_or_default();
        if bytes.len() > MAX_HEAD_BYTES {
            return Err(format!("{key} has {} bytes", bytes.len()));
        }
        // Equal bodies would have equal tags, and let a delayed swap succeed twice.
        if head.sequence <= previous.sequence
            || (head.sequence > previous.sequence + 1 && !self.is_backup)
        {
            return Err(format!(
                "{key} has sequence {} after {}",
                head.sequence, previous.sequence
            ));
        }
        let list_counters = |head: &Head| {
            let (state, bounds) = (&head.state, head.state.control.bounds);
            [state.position, state.version, bounds.min_version, bounds.min_file_sequence]
        };
        let (old, new) = (list_counters(&previous), list_counters(&head));
        if old.iter().zip(new).any(|(old, new)| new < *old) {
            return Err(format!(
                "the position, version and bounds of {key} went from {old:?} to {new:?}"
            ));
        }
        match head.epoch == previous.epoch {
            true => self.record_dropped_intents(&name, &previous, &head)?,
            false => self.check_undone_intents(&name, &previous, head.state.position)?,
        }
        self.update_publication(name.to_string(), time_ms)?;
        self.check_references(&name, &head)
    }

    /// Within an epoch, only an intent that is never put may leave a head unconfirmed.
    fn record_dropped_intents(
        &mut self,
        name: &BranchName,
        previous: &Head,
        head: &Head,
    ) -> Result<(), String> {
        for intent in previous.staged.iter().filter(|intent| !head.staged.contains(intent)) {
            let key = name.format_intent_key(head.epoch, intent.number);
            if intent.last_position > head.state.position {
                if self.content_hashes.contains_key(&key) {
                    return Err(format!("the head no longer stages {key}, which was put"));
                }
                self.dropped_keys.insert(key);
            }
        }
        Ok(())
    }

    /// No intent that `replaced` stages may ever continue the log at `position`.
    fn check_undone_intents(
        &self,
        name: &BranchName,
        replaced: &Head,
        position: u64,
    ) -> Result<(), String> {
        let intents = replaced.staged.iter().filter(|intent| intent.extends(position));
        let mut keys = intents.map(|intent| name.format_intent_key(replaced.epoch, intent.number));
        match keys.find(|key| !self.void_marker_keys.contains(key)) {
            Some(key) => Err(format!("a takeover has undone {key} without a void marker")),
            None => Ok(()),
        }
    }

    /// Everything that a new reader fetches first must be durable.
    fn check_references(&self, name: &BranchName, head: &Head) -> Result<(), String> {
        let control = &head.state.control;
        let intents = (head.intents.list_references())
            .filter(|intent| intent.last_position > control.get_checkpoint_position())
            .map(|intent| name.format_intent_key(intent.epoch, intent.number));
        let mut keys = intents.chain(control.checkpoint.map(|checkpoint| checkpoint.file.to_key()));
        match keys
            .find(|key| !self.content_hashes.contains_key(key) || self.deleted_keys.contains(key))
        {
            Some(key) => Err(format!("the head of {name} refers to {key}, which is not stored")),
            None => Ok(()),
        }
    }
}
