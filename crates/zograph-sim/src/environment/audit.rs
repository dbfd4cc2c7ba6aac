//! Checks the invariants of the stored objects at every write.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use zograph_commit::BranchName;
use zograph_commit::format::{Head, MAX_HEAD_BYTES};

/// What the store has ever held.
#[derive(Default)]
pub(super) struct Audit {
    /// The current head of each branch name.
    pub(super) heads: BTreeMap<String, Head>,
    /// When each version of each branch name was published, from version 1 on.
    pub(super) publication_times_ms: BTreeMap<String, Vec<u64>>,
    /// The highest version of each branch name that a client has been told.
    pub(super) observed_versions: BTreeMap<String, u64>,
    /// The hash of every immutable object, including deleted ones.
    content_hashes: BTreeMap<String, u64>,
    deleted_keys: BTreeSet<String>,
    /// Whether backups write the heads, which then skip sequences.
    pub(super) is_backup: bool,
}

/// Removes the segment that the keys of a copy have. A simulated store holds only one database.
fn remove_namespace(key: &str) -> String {
    Vec::from_iter(key.split('/').filter(|segment| !segment.starts_with("copy-"))).join("/")
}

impl Audit {
    pub(super) fn record_put(&mut self, key: &str, bytes: &Bytes) -> Result<(), String> {
        let key = &*remove_namespace(key);
        if BranchName::parse_head_key(key).is_some() {
            return Err(format!("{key} was written without a condition"));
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
        let key = &*remove_namespace(key);
        self.deleted_keys.insert(key.to_owned());
        if BranchName::parse_head_key(key).is_some() {
            return Err(format!("{key} was deleted"));
        }
        Ok(())
    }

    /// Records a conditional put that has taken effect.
    pub(super) fn record_swap(
        &mut self,
        key: &str,
        bytes: &Bytes,
        time_ms: u64,
    ) -> Result<(), String> {
        let key = &*remove_namespace(key);
        let Some(name) = BranchName::parse_head_key(key) else { return Ok(()) };
        let head = Head::decode(key, bytes).map_err(|error| error.to_string())?;
        tracing::debug!(
            branch = %name,
            sequence = head.sequence,
            epoch = head.epoch.sequence,
            position = head.state.position,
            version = head.state.version,
            role = ?head.role,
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
        let times_ms = self.publication_times_ms.entry(name.to_string()).or_default();
        times_ms.resize(head.state.version as usize, time_ms);
        self.check_references(&name, &head)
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
