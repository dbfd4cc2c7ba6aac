//! Sends a miss to its owner, and to the next member or the store if the owner is slow or fails.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use zograph_cluster::{Peer, Priority, Service, WorkContext};
use zograph_store::run_hedged;

use super::owner::{ChunkTarget, ReadExtent};
use super::{Chunk, SharedCache};
use crate::Result;
use crate::format::{Extent, FileSlice};

/// An owner may have to read the store, so a call is slow after this many median gets.
const HEDGE_DELAY_IN_GETS: u32 = 3;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(20);
/// After this many hedge delays, reading the store counts as a retry, which the budget prefers.
pub(super) const RETRY_DELAY_IN_HEDGES: u32 = 4;
/// As long as the store's own timeout, so that a slow store does not make the owners look failed.
const CALL_TIMEOUT: Duration = Duration::from_secs(12);
/// A larger response uses another connection than lookups do.
const MAX_SMALL_RESPONSE_BYTES: u64 = 64 << 10;
/// Only a very large row or index makes a larger chunk, and its transfer would delay the others.
pub(super) const MAX_CHUNK_BYTES: u64 = 4 << 20;

impl SharedCache {
    /// Returns `part` of `chunk`. If it comes from a peer, its `extents` are intact.
    pub(crate) async fn read_extents(
        &self,
        chunk: Chunk,
        part: Chunk,
        extents: &[Extent],
    ) -> Result<FileSlice> {
        let ask_member = |peer, target| async move {
            let request = (target, part.get_range(), extents.to_vec());
            let bytes = self.call_member::<ReadExtent>(peer, part.get_length(), &request).await??;
            let slice = FileSlice { file: chunk.file, offset: part.get_range().start, bytes };
            slice.has_extents(extents).then_some(slice)
        };
        self.read_from_owner(chunk, ask_member, || self.tables.read_from_store(part)).await
    }

    /// Returns what `ask_member` gets from the owner of `chunk`. Only the store can report an error.
    pub(super) async fn read_from_owner<'a, T, A, S>(
        &'a self,
        chunk: Chunk,
        ask_member: impl Fn(&'a Peer, ChunkTarget) -> A,
        read_store: impl Fn() -> S,
    ) -> Result<T>
    where
        A: Future<Output = Option<T>>,
        S: Future<Output = Result<T>>,
    {
        let (ask_member, read_store) = (&ask_member, &read_store);
        let find_member = |rank: usize| {
            let members = self.group.rank_members(chunk.compute_hash());
            members.filter(|peer| peer.is_responsive()).nth(rank)
        };
        let Some(owner) = find_member(0).filter(|_| chunk.get_length() <= MAX_CHUNK_BYTES) else {
            return Box::pin(read_store()).await;
        };
        let fall_back = || {
            self.state.counters.fallbacks.fetch_add(1, Relaxed);
            Box::pin(read_store())
        };
        let attempt = |member: Option<&'a Arc<Peer>>| async move {
            let Some(peer) = member else { return Ok(fall_back().await) };
            let target = ChunkTarget { chunk, is_owner: Arc::ptr_eq(peer, owner) };
            ask_member(peer, target).await.map(Ok).ok_or(())
        };
        let (mut delay_count, mut reads_store) = (0, false);
        let start_hedge = |attempt_count| {
            if reads_store {
                return None;
            }
            delay_count += 1;
            self.state.cluster.start_probe(owner);
            let is_overdue = delay_count >= RETRY_DELAY_IN_HEDGES;
            let budget = self.tables.store().get_retry_budget();
            let member = if !owner.is_responsive() || is_overdue && budget.try_acquire_retry() {
                None
            } else if budget.try_acquire_hedge() {
                find_member(1).filter(|_| attempt_count == 1)
            } else {
                return None;
            };
            reads_store = member.is_none();
            Some(attempt(member))
        };
        match run_hedged(attempt(Some(owner)), self.compute_hedge_delay(), start_hedge).await {
            Ok(result) => result,
            Err(()) => fall_back().await,
        }
    }

    /// Sends a request whose response has about `byte_count`.
    pub(super) async fn call_member<S: Service>(
        &self,
        peer: &Peer,
        byte_count: u64,
        request: &S::Request,
    ) -> Option<S::Response> {
        self.state.counters.calls.fetch_add(1, Relaxed);
        let is_small = byte_count <= MAX_SMALL_RESPONSE_BYTES;
        let priority = if is_small { self.priority } else { Priority::Background };
        let context = WorkContext::new(priority, CALL_TIMEOUT);
        let response = self.state.cluster.call::<S>(peer, context, request).await;
        response.ok().inspect(|_| self.tables.store().get_retry_budget().record_success())
    }

    pub(super) fn compute_hedge_delay(&self) -> Duration {
        MIN_HEDGE_DELAY.max(self.tables.store().get_median_get_latency() * HEDGE_DELAY_IN_GETS)
    }
}
