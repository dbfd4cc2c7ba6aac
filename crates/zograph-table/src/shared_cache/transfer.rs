//! Moves whole chunks between members, so that neither new files nor new owners start cold.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::timeout;
use zograph_cluster::{Peer, Priority, Service, WorkContext};

use super::caller::MAX_CHUNK_BYTES;
use super::owner::StoredBytes;
use super::{Chunk, SharedCache};
use crate::TableStore;
use crate::cache::ItemKey;

/// A new member asks previous owners until their misses exceed twice their hits by this many. After
/// a start of all servers, that costs each a few calls.
pub(super) const INITIAL_HANDOVER_CREDIT: i64 = 4;
const MAX_HANDOVER_CREDIT: i64 = 64;

const CONCURRENT_TRANSFER_COUNT: usize = 4;
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);
/// A series of transfers ends after this many failures, as when all servers exit together.
const MAX_FAILED_TRANSFER_COUNT: usize = 4;
/// Bounds the delay of an exit.
const EXIT_TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);

/// Asks for a chunk if it is cached.
pub(super) struct ReadChunk;

impl Service for ReadChunk {
    const ID: u8 = 4;
    type Request = Chunk;
    type Response = Option<Bytes>;
}

/// Offers a chunk. The response says whether it was accepted.
pub(super) struct StoreChunk;

impl Service for StoreChunk {
    const ID: u8 = 5;
    type Request = (Chunk, Bytes);
    type Response = bool;
}

impl TableStore {
    /// Sends the chunks in this cache to the members that own them once this process has exited.
    pub async fn hand_over_cache(&self) {
        let Some(shared) = self.find_shared_cache() else { return };
        shared.state.is_exiting.store(true, Relaxed);
        let chunks = self.0.cache.list_stored_chunks();
        let read_chunk = |chunk| shared.find_other_member(chunk).zip(shared.peek_chunk(chunk));
        let _ = timeout(EXIT_TRANSFER_TIMEOUT, shared.send_chunks(chunks, read_chunk)).await;
    }
}

impl SharedCache {
    /// Sends the `chunks` of the new file with the content `bytes` to their owners, in the background.
    pub(crate) fn distribute_file(self, bytes: Bytes, chunks: Vec<Chunk>) {
        let Some(reservation) = self.reserve_memory(bytes.len() as u64) else { return };
        let runtime = self.tables.runtime().clone();
        let task = async move {
            let read_chunk = |chunk: Chunk| {
                let mut members = self.group.rank_members(chunk.compute_hash());
                let range = chunk.get_range();
                let content = bytes.slice(range.start as usize..range.end as usize);
                Some((members.find(|peer| peer.is_responsive())?, content))
            };
            self.send_chunks(chunks, read_chunk).await;
            drop(reservation);
        };
        runtime.spawn(task).detach();
    }

    /// `read_chunk` returns the receiver and the content of a chunk.
    async fn send_chunks<'a>(
        &'a self,
        mut chunks: Vec<Chunk>,
        read_chunk: impl Fn(Chunk) -> Option<(&'a Arc<Peer>, Bytes)>,
    ) {
        chunks.retain(|chunk| chunk.get_length() <= MAX_CHUNK_BYTES);
        let send_chunk = |chunk: Chunk| {
            let transfer = read_chunk(chunk);
            async move {
                let Some((peer, bytes)) = transfer else { return Ok(true) };
                let context = WorkContext::new(Priority::Background, TRANSFER_TIMEOUT);
                self.state.cluster.call::<StoreChunk>(peer, context, &(chunk, bytes)).await
            }
        };
        let mut results =
            stream::iter(chunks).map(send_chunk).buffer_unordered(CONCURRENT_TRANSFER_COUNT);
        let mut failure_count = 0;
        while failure_count < MAX_FAILED_TRANSFER_COUNT
            && let Some(result) = results.next().await
        {
            failure_count += usize::from(result != Ok(true));
        }
    }

    pub(super) async fn answer_store_chunk(self, (chunk, bytes): (Chunk, Bytes)) -> bool {
        let is_accepted = !self.state.is_exiting.load(Relaxed);
        if is_accepted {
            self.state.counters.received_chunks.fetch_add(1, Relaxed);
            let stored = StoredBytes { bytes, is_whole_chunk: true };
            self.tables.0.cache.insert(ItemKey::Stored(chunk), Arc::new(stored));
        }
        is_accepted
    }

    /// Asks the member that would own `chunk` without this one, for as long as that tends to succeed.
    pub(super) async fn read_from_previous_owner(&self, chunk: Chunk) -> Option<Bytes> {
        let credit = &self.state.handover_credit;
        let peer = (credit.load(Relaxed) > 0).then(|| self.find_other_member(chunk))??;
        let context = WorkContext::new(Priority::Background, TRANSFER_TIMEOUT);
        let call = self.state.cluster.call::<ReadChunk>(peer, context, &chunk);
        let response = timeout(self.compute_hedge_delay(), call).await;
        let Ok(Ok(Some(bytes))) = response else {
            credit.fetch_sub(1, Relaxed);
            return None;
        };
        credit.store(MAX_HANDOVER_CREDIT.min(credit.load(Relaxed) + 2), Relaxed);
        self.state.counters.received_chunks.fetch_add(1, Relaxed);
        Some(bytes)
    }

    pub(super) async fn answer_read_chunk(self, chunk: Chunk) -> Option<Bytes> {
        self.peek_chunk(chunk)
    }

    fn peek_chunk(&self, chunk: Chunk) -> Option<Bytes> {
        let stored = self.tables.0.cache.peek_item::<StoredBytes>(&ItemKey::Stored(chunk))?;
        stored.is_whole_chunk.then(|| stored.bytes.clone())
    }

    fn find_other_member(&self, chunk: Chunk) -> Option<&Arc<Peer>> {
        let mut members = self.group.rank_members(chunk.compute_hash());
        members.find(|peer| !peer.is_local() && peer.is_responsive())
    }
}
