//! Replaces the heads of a backup's destination as one atomic step.
//!
//! Branches can merge each other, so no order of single swaps keeps a copy valid. A backup instead
//! stores the new heads in *parts*, and commits by one swap of the *state* that names them. Until
//! it or the next writer has applied them, readers take the heads from the parts, so they need no put.
//! The first process that writes to the copy *detaches* it by a swap of the same state, so it never
//! interleaves with a backup.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex as AsyncMutex, OnceCell};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_128;
use zograph_store::{
    ETag, FORMAT_VERSION, Object, Store, StoreError, SwapOutcome, boxed_future, decode_object,
    encode_object, encode_object_in_format,
};

use super::delete_stale_declarations;
use crate::format::Head;
use crate::{BranchName, Error, ErrorCode, MAIN_BRANCH, Result, register_branch};

const MAX_CONCURRENT_HEADS: usize = 256;

const PREFIX: &str = "backup/";
pub const STATE_KEY: &str = "backup/state";

/// A part is closed once it exceeds this size.
const PART_BYTES: usize = 1 << 20;

const MAX_SWAP_TRIES: u32 = 12;

/// The contents of [`STATE_KEY`]. No two are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// Counts the backups.
    pub generation: u64,
    /// Distinguishes the backups that attempted this generation.
    pub nonce: u64,
    pub phase: Phase,
    /// The hash of the tokens that this or an earlier backup has written.
    pub tokens_hash: Option<u128>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The backup has committed, and some objects may still have their old contents.
    Publishing {
        part_count: u64,
    },
    Complete,
    /// The copy is a database of its own. This phase is final.
    Detached,
}

/// The next contents of a head or of the tokens. Neither ever repeats, so a delayed process cannot
/// apply this after a later change.
#[derive(Clone, Serialize, Deserialize)]
pub struct Replacement {
    pub key: String,
    /// `None` if the object does not exist.
    pub old_hash: Option<u128>,
    pub bytes: Bytes,
}

/// What one process has done for a database that a backup created.
#[derive(Default)]
pub(crate) struct CopyStatus {
    completion: Mutex<(Completion, PendingObjects)>,
    /// Held by the one task that reads a backup.
    completion_lock: AsyncMutex<()>,
    detachment: OnceCell<()>,
    /// Whether the store has yet to pass the check of its put conditions.
    pub(crate) is_store_unchecked: AtomicBool,
}

/// The replacements of a backup in the phase `Publishing`, by their keys.
#[derive(Clone, Default)]
pub(crate) struct PendingObjects(Arc<BTreeMap<String, Replacement>>);

impl PendingObjects {
    /// Returns the contents of `key` after the replacement. `stored` must have been read after this
    /// value was obtained. The tag of a pending object matches no other contents.
    pub(crate) fn resolve_object(&self, key: &str, stored: Option<Object>) -> Option<Object> {
        let hash = || stored.as_ref().map(|object| hash_content(&object.bytes));
        let Some(replacement) = self.0.get(key).filter(|it| it.old_hash == hash()) else {
            return stored;
        };
        let etag = ETag(format!("{:032x}", hash_content(&replacement.bytes)));
        Some(Object { bytes: replacement.bytes.clone(), etag, modified_ms: 0 })
    }

    /// Whether the head and the marker of `name` may not exist yet.
    pub(crate) fn has_head(&self, name: &BranchName) -> bool {
        self.0.contains_key(name.head_key())
    }

    /// The names whose heads are replaced.
    pub(crate) fn list_names(&self) -> impl Iterator<Item = BranchName> {
        self.0.keys().filter_map(|key| BranchName::parse_head_key(key))
    }
}

/// The last backup of which a process reads all heads.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Completion {
    #[default]
    Unknown,
    Backup(State),
    /// The state is lost. A rescan may restore it, and a write detaches the copy.
    Missing,
    /// No backup can follow.
    Final,
}

impl Completion {
    /// Whether no later backup had committed before this call. A head that is read meanwhile then
    /// precedes no backup of which any process has seen a part.
    pub(crate) async fn is_current(self, store: &Store) -> Result<bool> {
        match self {
            Self::Backup(state) => Ok(Box::pin(read_state(store)).await? == Some(state)),
            Self::Missing => Ok(Box::pin(read_state(store)).await?.is_none()),
            completion => Ok(completion == Self::Final),
        }
    }
}

impl CopyStatus {
    pub(crate) fn get_completion(&self) -> Completion {
        self.completion.lock().0
    }

    pub(crate) fn get_pending_objects(&self) -> PendingObjects {
        self.completion.lock().1.clone()
    }

    /// Replaces `outdated` by the last backup, whose process may have been killed.
    #[boxed_future]
    pub(crate) async fn complete_backup(&self, store: &Store, outdated: Completion) -> Result<()> {
        let _guard = self.completion_lock.lock().await;
        if self.get_completion() == outdated {
            let (state, pending) = read_publication(store).await?;
            let latest = match state {
                None => Completion::Missing,
                Some(State { phase: Phase::Detached, .. }) => Completion::Final,
                Some(state) => Completion::Backup(state),
            };
            let mut completion = self.completion.lock();
            // This process may have detached the copy meanwhile.
            if completion.0 == outdated {
                *completion = (latest, pending);
            }
        }
        Ok(())
    }

    /// Whether nothing had written to the backup when this call began. A [`Completion`] alone can be
    /// older than a head, which is read concurrently with the state or comes from a peer.
    pub(crate) async fn confirm_backup(&self, store: &Store) -> Result<bool> {
        while let completion @ (Completion::Backup(_) | Completion::Missing) = self.get_completion()
        {
            if completion.is_current(store).await? {
                return Ok(completion != Completion::Missing);
            }
            Box::pin(self.complete_backup(store, completion)).await?;
        }
        Ok(false)
    }

    /// Ends the series of backups. It must precede this process's first swap of a head.
    #[boxed_future]
    pub(crate) async fn detach_copy(&self, store: &Store) -> Result<()> {
        let detach = async || {
            if self.is_store_unchecked.load(Relaxed) {
                store.check_put_conditions().await?;
            }
            let (phase, mut has_deleted_declarations) = (Phase::Detached, false);
            while let state = complete_publication(store).await?
                && state.is_none_or(|state| state.phase != phase)
            {
                // The last backup may have been killed before its cleanup.
                delete_stale_declarations(store).await?;
                has_deleted_declarations = true;
                // A lost state is created, so that no rescan can repair it beside this writer.
                let initial = State { generation: 1, nonce: 0, phase, tokens_hash: None };
                replace_state(store, state, State { phase, ..state.unwrap_or(initial) }).await?;
            }
            // An overtaken backup can declare a name after the detachment.
            if !has_deleted_declarations {
                spawn_declaration_cleanup(store);
            }
            *self.completion.lock() = (Completion::Final, PendingObjects::default());
            Ok(())
        };
        self.detachment.get_or_try_init(detach).await.copied()
    }
}

/// Runs [`delete_stale_declarations`] in the background, so that a failover waits for no listing.
fn spawn_declaration_cleanup(store: &Store) {
    let task_store = store.clone();
    let cleanup = async move {
        if let Err(error) = delete_stale_declarations(&task_store).await {
            tracing::warn!(%error, "cannot delete the declarations of published names");
        }
    };
    store.runtime().spawn(cleanup).detach();
}

pub fn hash_content(bytes: &[u8]) -> u128 {
    xxh3_128(bytes)
}

pub async fn read_optional_object(store: &Store, key: &str) -> Result<Option<Object>> {
    match store.get(key).await {
        Err(StoreError::NotFound { .. }) => Ok(None),
        object => Ok(Some(object?)),
    }
}

/// `None` until the first backup has committed.
pub async fn read_state(store: &Store) -> Result<Option<State>> {
    let object = read_optional_object(store, STATE_KEY).await?;
    Ok(object.map(|object| decode_object(STATE_KEY, &object.bytes)).transpose()?)
}

fn create_overtaken_error() -> Error {
    Error::new(ErrorCode::Unavailable, "another process has changed the destination")
}

pub async fn check_state(store: &Store, expected: Option<State>) -> Result<()> {
    if read_state(store).await? == expected { Ok(()) } else { Err(create_overtaken_error()) }
}

/// Creates a state with `tokens_hash` where none exists, or over the `damaged` object.
pub async fn restore_state(
    store: &Store,
    damaged: Option<Object>,
    tokens_hash: Option<u128>,
) -> Result<()> {
    let nonce = store.runtime().generate_u64();
    let bytes = encode_state(State { generation: 1, nonce, phase: Phase::Complete, tokens_hash });
    let old_hash = damaged.map(|object| hash_content(&object.bytes));
    Replacement { key: STATE_KEY.to_owned(), old_hash, bytes }.apply(store).await.map(drop)
}

/// Applies all of `replacements`, or none if the state is no longer `previous`.
#[boxed_future]
pub async fn publish(
    store: &Store,
    previous: Option<State>,
    mut replacements: Vec<Replacement>,
    tokens_hash: Option<u128>,
) -> Result<State> {
    let generation = previous.map_or(1, |state| state.generation + 1);
    let nonce = store.runtime().generate_u64();
    let complete = State { generation, nonce, phase: Phase::Complete, tokens_hash };
    // A store without `main` is refused, which hides a first backup until it is whole.
    let main = BranchName::new(MAIN_BRANCH)?;
    let main_part = replacements.extract_if(.., |it| it.key == main.head_key()).collect();
    let mut parts = split_into_parts(replacements);
    parts.push(main_part);
    for (index, part) in (0..).zip(&parts) {
        store
            .put_immutable(&format_part_key(generation, nonce, index), encode_object(part))
            .await?;
    }
    let publishing =
        State { phase: Phase::Publishing { part_count: parts.len() as u64 }, ..complete };
    let is_applied = replace_state(store, previous, publishing).await?;
    // Another process may have completed a swap whose response was lost.
    let latest = complete_publication(store).await?;
    if !is_applied && latest != Some(complete) {
        return Err(create_overtaken_error());
    }
    Ok(complete)
}

fn split_into_parts(replacements: Vec<Replacement>) -> Vec<Vec<Replacement>> {
    let (mut parts, mut byte_count) = (Vec::<Vec<_>>::new(), 0);
    for replacement in replacements {
        let added_bytes = replacement.key.len() + replacement.bytes.len();
        match parts.last_mut().filter(|_| byte_count < PART_BYTES) {
            Some(part) => {
                part.push(replacement);
                byte_count += added_bytes;
            }
            None => {
                parts.push(vec![replacement]);
                byte_count = added_bytes;
            }
        }
    }
    parts
}

/// Returns the state, and the replacements of one that is `Publishing`. It writes nothing.
#[boxed_future]
pub(crate) async fn read_publication(store: &Store) -> Result<(Option<State>, PendingObjects)> {
    loop {
        let state = read_state(store).await?;
        let Some(state @ State { phase: Phase::Publishing { part_count }, .. }) = state else {
            return Ok((state, PendingObjects::default()));
        };
        let read_parts = async {
            let mut by_key = BTreeMap::new();
            for index in 0..part_count {
                let part = read_part(store, state, index).await?;
                by_key.extend(part.into_iter().map(|it| (it.key.clone(), it)));
            }
            Ok::<_, Error>(PendingObjects(Arc::new(by_key)))
        };
        match read_parts.await {
            Ok(pending) => return Ok((Some(state), pending)),
            // A part is missing if another process has completed the publication.
            Err(error) if read_state(store).await? == Some(state) => return Err(error),
            Err(_) => {}
        }
    }
}

async fn read_part(store: &Store, state: State, index: u64) -> Result<Vec<Replacement>> {
    let key = format_part_key(state.generation, state.nonce, index);
    Ok(decode_object(&key, &store.get(&key).await?.bytes)?)
}

/// Returns a state that is not `Publishing`, after applying the replacements of one that is.
#[boxed_future]
pub async fn complete_publication(store: &Store) -> Result<Option<State>> {
    loop {
        let state = read_state(store).await?;
        let Some(state @ State { phase: Phase::Publishing { part_count }, .. }) = state else {
            return Ok(state);
        };
        match apply_parts(store, state, part_count).await {
            Ok(()) => {
                replace_state(store, Some(state), State { phase: Phase::Complete, ..state })
                    .await?;
                delete_parts(store).await?;
            }
            // A part is missing if another process has completed the publication.
            Err(error) if read_state(store).await? == Some(state) => return Err(error),
            Err(_) => {}
        }
    }
}

async fn apply_parts(store: &Store, state: State, part_count: u64) -> Result<()> {
    let apply = |replacement: Replacement| async move {
        let Replacement { key, bytes, .. } = &replacement;
        // The marker of `main` precedes every backup, and its loss reveals an emptied destination.
        if replacement.apply(store).await?
            && let Some(name) = BranchName::parse_head_key(key)
            && name.as_str() != MAIN_BRANCH
        {
            let id = Head::decode(key, bytes)?.database_id;
            register_branch(store, &name, id).await?;
        }
        Ok::<_, Error>(())
    };
    for index in 0..part_count {
        stream::iter(read_part(store, state, index).await?)
            .map(apply)
            .buffer_unordered(MAX_CONCURRENT_HEADS)
            .try_collect::<()>()
            .await?;
    }
    Ok(())
}

/// Deletes the parts of all complete generations, including those of backups that failed to commit.
async fn delete_parts(store: &Store) -> Result<()> {
    let keys = store.list(PREFIX).await?.into_iter().map(|object| object.key);
    // After the listing, which may be of a database that replaced this one during a pause.
    let Some(State { generation, phase, .. }) = read_state(store).await? else { return Ok(()) };
    let is_publishing = matches!(phase, Phase::Publishing { .. });
    let max_generation = generation.saturating_sub(is_publishing.into());
    let keys = keys.filter(|key| parse_part_generation(key).is_some_and(|it| it <= max_generation));
    Ok(store.delete(keys.collect()).await?)
}

fn format_part_key(generation: u64, nonce: u64, index: u64) -> String {
    format!("{PREFIX}{generation:020}-{nonce:016x}-{index:012}")
}

/// `None` for a key that no backup writes.
fn parse_part_generation(key: &str) -> Option<u64> {
    let mut fields = key.strip_prefix(PREFIX)?.split('-');
    let generation = fields.next()?.parse().ok()?;
    let (nonce, index) =
        (u64::from_str_radix(fields.next()?, 16).ok()?, fields.next()?.parse().ok()?);
    (format_part_key(generation, nonce, index) == key).then_some(generation)
}

async fn replace_state(store: &Store, old: Option<State>, new: State) -> Result<bool> {
    let object = read_optional_object(store, STATE_KEY).await?;
    let current = object.as_ref().map(|it| decode_object(STATE_KEY, &it.bytes)).transpose()?;
    if current != old {
        return Ok(current == Some(new));
    }
    let old_hash = object.map(|object| hash_content(&object.bytes));
    Replacement { key: STATE_KEY.to_owned(), old_hash, bytes: encode_state(new) }.apply(store).await
}

/// The version in the envelope keeps a backup of an earlier format from publishing.
fn encode_state(state: State) -> Bytes {
    encode_object_in_format(FORMAT_VERSION, &state)
}

/// Completes the last backup of an earlier format into `store`, and fences off any other.
#[boxed_future]
pub(crate) async fn upgrade_state(store: &Store) -> Result<()> {
    while let Some(state) = complete_publication(store).await?
        && !replace_state(store, Some(state), state).await?
    {}
    Ok(())
}

impl Replacement {
    /// Returns whether the object has the new contents. If not, it has neither those nor the old.
    #[boxed_future]
    pub async fn apply(&self, store: &Store) -> Result<bool> {
        for try_index in 0..MAX_SWAP_TRIES {
            let object = read_optional_object(store, &self.key).await?;
            if object.as_ref().is_some_and(|object| object.bytes == self.bytes) {
                return Ok(true);
            }
            if object.as_ref().map(|object| hash_content(&object.bytes)) != self.old_hash {
                return Ok(false);
            }
            let etag = object.as_ref().map(|object| &object.etag);
            if let SwapOutcome::Applied(_) = store.swap(&self.key, self.bytes.clone(), etag).await {
                return Ok(true);
            }
            sleep(store.get_median_put_latency() * try_index).await;
        }
        let message = format!("the store does not apply swaps of {}", self.key);
        Err(Error::new(ErrorCode::Unavailable, message))
    }
}
