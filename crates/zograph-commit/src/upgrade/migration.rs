//! Seals the old key of one name, and moves its head to the new key.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use zograph_store::{
    ETag, Object, StoreError, SwapOutcome, boxed_future, compute_backoff, encode_tagged,
};

use super::staged::resolve_intent;
use crate::context::{BranchScope, Context};
use crate::format::legacy::{HeadObject, LegacyHead, Seal};
use crate::format::{DatabaseId, Epoch, Head, Role};
use crate::heads::HeadTracker;
use crate::identity::publication::{Replacement, hash_content, read_optional_object};
use crate::identity::read_marker;
use crate::log::LogReader;
use crate::name::{HEADS, MARKERS};
use crate::name_witness::Witness;
use crate::peer::PeerClient;
use crate::{BranchName, Error, ErrorCode, PinHolder, Result, register_branch};

/// The time limit for one head, whose swap races those of a running committer.
const HEAD_TIMEOUT: Duration = Duration::from_secs(120);

/// An idle committer reads no head, and would accept writes that it cannot publish. It gives up its
/// role after 3 s, so the upgrade waits this long for the role to become vacant.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(4);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A head that has not changed for this long names no running committer.
const ABANDONED_HEAD_AGE_MS: u64 = 10_000;

/// The key of a copy of the head that the upgrade has sealed. It names the last epochs of the earlier
/// format, whose changes of tags, pins and retention may have no record.
pub(crate) fn format_upgraded_head_key(name: &BranchName) -> String {
    BranchName::format_key("upgraded-heads/", name.as_str())
}

/// The upgrade of one branch name.
pub(super) struct Migration {
    scope: BranchScope,
    /// Never sees a head. It only reads intents.
    heads: Arc<HeadTracker>,
    old_key: String,
    database_id: DatabaseId,
}

impl Migration {
    pub(super) fn new(context: &Arc<Context>, name: &str, database_id: DatabaseId) -> Result<Self> {
        let scope = BranchScope::new(context.clone(), BranchName::new(name)?);
        let old_key = BranchName::format_key(HEADS.flat_prefix, name);
        Ok(Self { heads: HeadTracker::new(scope.clone()), scope, old_key, database_id })
    }

    /// Returns whether the head had an earlier format. That of `main` stays in its seal.
    #[boxed_future]
    pub(super) async fn move_head(&self, is_open: bool) -> Result<bool> {
        let (store, name) = (self.scope.store(), self.scope.name());
        let (seal, is_upgraded) = self.seal_old_key().await?;
        if let Some(bytes) = seal.head.clone() {
            store.put_immutable(&format_upgraded_head_key(name), bytes).await?;
        }
        if let Some(bytes) = seal.head.clone().filter(|_| !self.heads.is_main()) {
            if is_open {
                // The catalog may have been filled without this name.
                let witness = Witness { name: name.to_string(), sequence: 0, position: None };
                witness.put_object(store).await?;
            }
            self.install_head(bytes).await?;
            register_branch(store, name, self.database_id).await?;
            // Otherwise a later upgrade would replace a lost head by this outdated one.
            self.replace_seal(&seal, encode_tagged(&Seal { head: None })).await?;
        }
        Ok(is_upgraded)
    }

    /// Moves the head at the old key of an open database if it has no commit, and returns whether it did so.
    /// A server of format 1 creates such a head for a status call, without a read of `main`.
    pub(super) async fn move_unused_head(&self) -> Result<bool> {
        let object = read_optional_object(self.scope.store(), &self.old_key).await?;
        let head = object.and_then(|it| HeadObject::decode_head(&self.old_key, &it.bytes).ok());
        if head.is_none_or(|head| head.state.version > 0) {
            return Ok(false);
        }
        self.move_head(true).await.map(|_| true)
    }

    /// Makes the new key hold the sealed head `bytes`, or a continuation of it. That key has another
    /// head if objects of an earlier format were copied over an upgraded store.
    async fn install_head(&self, bytes: Bytes) -> Result<()> {
        let (store, key) = (self.scope.store(), self.scope.name().head_key());
        let sealed = Head::decode(&self.old_key, &bytes)?;
        let continues =
            |new: &Head, old: &Head| new.descends_from(old.sequence, old.epoch) == Some(true);
        let mut replacement = Replacement { key: key.to_owned(), old_hash: None, bytes };
        while !replacement.apply(store).await? {
            let object = store.get(key).await?;
            let existing = Head::decode(key, &object.bytes)?;
            // Another upgrade may have emptied the seal, many epochs ago.
            if continues(&existing, &sealed) || self.seal_old_key().await?.0.head.is_none() {
                break;
            }
            if !continues(&sealed, &existing) {
                let message = format!(
                    "{key} is left from an earlier upgrade, and {} does not continue its history. \
                     Delete {key} to keep the history of the earlier format, and run \
                     `zograph upgrade` again",
                    self.old_key
                );
                return Err(Error::new(ErrorCode::Conflict, message));
            }
            replacement.old_hash = Some(hash_content(&object.bytes));
        }
        Ok(())
    }

    /// Handles an old head that is damaged or lost, and returns whether this release reports the name
    /// as damaged. Once the database `is_open`, the name may have been repaired or given up.
    pub(super) async fn record_damage(&self, is_open: bool) -> Result<bool> {
        let (store, name) = (self.scope.store(), self.scope.name());
        if !is_open {
            register_branch(store, name, self.database_id).await?;
            return Ok(true);
        }
        let has_marker = read_marker(store, name).await?.is_some();
        Ok(has_marker && read_optional_object(store, name.head_key()).await?.is_none())
    }

    /// Replaces the seal of `main` by its head, unless another upgrade has done so.
    pub(super) async fn open_database(&self) -> Result<()> {
        let (seal, _) = self.seal_old_key().await?;
        match seal.head.clone() {
            Some(head) => self.replace_seal(&seal, head).await,
            None => Ok(()),
        }
    }

    async fn replace_seal(&self, seal: &Seal, bytes: Bytes) -> Result<()> {
        let (key, old_hash) = (self.old_key.clone(), Some(hash_content(&encode_tagged(seal))));
        Replacement { key, old_hash, bytes }.apply(self.scope.store()).await.map(drop)
    }

    /// Returns the seal at the old key, and whether that key had a head of an earlier format.
    #[boxed_future]
    async fn seal_old_key(&self) -> Result<(Seal, bool)> {
        let (store, start, mut is_upgraded) = (self.scope.store(), Instant::now(), false);
        let mut swap_count = 0;
        while start.elapsed() < HEAD_TIMEOUT {
            let (seal, etag) = match self.read_old_key().await? {
                None => (Seal { head: None }, None),
                Some(object) => match HeadObject::decode(&self.old_key, &object.bytes)? {
                    HeadObject::Sealed(seal) => return Ok((seal, is_upgraded)),
                    HeadObject::Current(_) => return Ok((Seal { head: None }, is_upgraded)),
                    HeadObject::Legacy(legacy) => {
                        is_upgraded = true;
                        let age_ms = store.estimate_clock_ms().saturating_sub(object.modified_ms);
                        let is_held = matches!(legacy.head.role, Role::Held { .. });
                        if is_held
                            && age_ms < ABANDONED_HEAD_AGE_MS
                            && start.elapsed() < RELEASE_TIMEOUT
                        {
                            sleep(RELEASE_POLL_INTERVAL).await;
                            continue;
                        }
                        let head = self.convert_head(legacy, swap_count == 0).await?;
                        (Seal { head: Some(head.encode()) }, Some(object.etag))
                    }
                },
            };
            if self.swap_old_key(&seal, etag, swap_count).await {
                return Ok((seal, is_upgraded));
            }
            swap_count += 1;
        }
        let message = format!(
            "the store has applied no swap of {} within {} s; stop the servers of the earlier \
             release and run `zograph upgrade` again",
            self.old_key,
            HEAD_TIMEOUT.as_secs()
        );
        Err(Error::new(ErrorCode::Unavailable, message))
    }

    /// Returns `None` only if the name has had no head.
    async fn read_old_key(&self) -> Result<Option<Object>> {
        let read_head = || read_optional_object(self.scope.store(), &self.old_key);
        let marker_key = BranchName::format_key(MARKERS.flat_prefix, self.scope.name().as_str());
        let object = read_head().await?;
        if object.is_some()
            || read_optional_object(self.scope.store(), &marker_key).await?.is_none()
        {
            return Ok(object);
        }
        // The head may have been created since its read.
        let reason = format!("it is missing, although {marker_key} exists");
        Ok(Some(read_head().await?.ok_or_else(|| StoreError::damaged(&self.old_key, reason))?))
    }

    /// Returns whether the swap is known to be applied.
    async fn swap_old_key(&self, seal: &Seal, etag: Option<ETag>, try_index: u32) -> bool {
        match self.scope.store().swap(&self.old_key, encode_tagged(seal), etag.as_ref()).await {
            SwapOutcome::Applied(_) => return true,
            SwapOutcome::Rejected => {}
            _ => {
                let base = self.scope.estimate_put_latency();
                sleep(compute_backoff(self.scope.runtime(), try_index, base / 4, base * 4)).await;
            }
        }
        false
    }

    /// Ends the epoch of a committer, as a takeover does. A vacant head keeps its sequence and epoch,
    /// so that a source still continues its backup after both have been upgraded.
    async fn convert_head(&self, legacy: LegacyHead, is_first_try: bool) -> Result<Head> {
        let LegacyHead { format_version, mut head, staged_intent_numbers: numbers } = legacy;
        let (actual_id, expected_id) = (head.database_id, self.database_id);
        if format_version > 1 && actual_id != expected_id {
            let reason = format!("it belongs to database {actual_id}, not {expected_id}");
            return Err(StoreError::damaged(&self.old_key, reason).into());
        }
        if matches!(head.role, Role::Held { .. }) {
            // The time that this takes would lose every race against a running committer.
            if is_first_try || !numbers.is_empty() {
                let staged = numbers.iter().map(|&it| resolve_intent(&self.scope, head.epoch, it));
                let staged = Vec::from_iter(try_join_all(staged).await?.into_iter().flatten());
                self.heads.finish_intents(&mut head, &staged).await?;
            }
            let epoch =
                Epoch { sequence: head.sequence + 1, nonce: self.scope.runtime().generate_u64() };
            head.start_epoch(epoch, Role::Vacant { is_contended: false });
        }
        Ok(head.to_copy(self.database_id))
    }

    /// The names that hold a pin on this branch, whose old key must be sealed.
    #[boxed_future]
    pub(super) async fn list_pin_holders(&self) -> Result<Vec<String>> {
        let list_pins = async {
            let key = self.scope.name().head_key();
            let Some(object) = read_optional_object(self.scope.store(), key).await? else {
                return Ok(Vec::new());
            };
            let head = HeadObject::decode_head(key, &object.bytes)?;
            let log = LogReader::new(self.heads.clone(), PeerClient::new(self.heads.clone()));
            log.load_head_snapshot(&head).await?.list_all_pins().await
        };
        let pins = match list_pins.await {
            // No release can fork a branch whose state it cannot read.
            Err(error @ Error { code: ErrorCode::Damaged, .. }) => {
                tracing::warn!(branch = %self.scope.name(), %error, "cannot read the pins");
                Vec::new()
            }
            pins => pins?,
        };
        let holders = pins.into_iter().filter_map(|pin| match pin.holder {
            PinHolder::Branch { name, .. } => Some(name),
            _ => None,
        });
        Ok(holders.collect())
    }
}
