//! Copies the immutable objects that one head reaches, after checking their checksums.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use zograph_store::{ObjectInfo, Store, StoreError, read_format_version};
use zograph_table::{FileId, OwnerId, StoredFile};

use crate::collection::{
    IntentSet, RetainedRange, Roots, format_file_prefix, get_intent_order, parse_intent_key,
    scan_pages,
};
use crate::format::{CheckpointRef, IntentRef, StoredHead};
use crate::{Branch, Error, Node, Result};

/// The buffer is reserved in these units, so that it also bounds the number of small transfers.
const BUFFER_UNIT_BYTES: u64 = 1 << 20;

const MAX_CONCURRENT_RANGES: usize = 32;
const MAX_CONCURRENT_RUNS: usize = 64;
const MAX_CONCURRENT_FILES: usize = 16;
const MAX_CONCURRENT_INTENTS: usize = 512;

/// The size, by nonce, of each file of one owner that the destination has or is being sent.
type FileSizes = Mutex<BTreeMap<u64, Option<u64>>>;

enum Transfer {
    File(StoredFile),
    Checkpoint(FileId),
    Intent(ObjectInfo),
}

pub(super) struct Copier {
    source: Node,
    destination: Store,
    buffer_units: Semaphore,
    max_unit_count: u32,
    listings: Mutex<BTreeMap<OwnerId, Arc<OnceCell<FileSizes>>>>,
    copied_object_count: AtomicU64,
    copied_bytes: AtomicU64,
}

impl Copier {
    pub(super) fn new(source: Node, destination: Store, buffer_bytes: u64) -> Self {
        let max_unit_count = (buffer_bytes / BUFFER_UNIT_BYTES).clamp(1, 1 << 20) as u32;
        Self {
            source,
            destination,
            buffer_units: Semaphore::new(max_unit_count as usize),
            max_unit_count,
            listings: Mutex::default(),
            copied_object_count: AtomicU64::new(0),
            copied_bytes: AtomicU64::new(0),
        }
    }

    /// The number of objects copied so far, and their bytes.
    pub(super) fn get_totals(&self) -> (u64, u64) {
        let [count, bytes] = [&self.copied_object_count, &self.copied_bytes];
        (count.load(Ordering::Relaxed), bytes.load(Ordering::Relaxed))
    }

    /// Copies what `stored` reaches. The destination has everything that it reaches before `copied`.
    ///
    /// A file that branches share is left to the first, so only the success of all calls counts.
    pub(super) async fn copy_branch(
        self: Arc<Self>,
        name: String,
        stored: Arc<StoredHead>,
        copied: Option<CheckpointRef>,
    ) -> Result<()> {
        let mut roots = Roots::load(&self.source.get_branch(&name)?, stored).await?;
        copied.inspect(|checkpoint| roots.exclude_ranges_before(checkpoint));
        let copy_files = roots.scan_ranges().map_ok(|range| self.copy_files(&roots, range));
        let copy_files = copy_files.try_buffer_unordered(MAX_CONCURRENT_RANGES).try_collect::<()>();
        futures::try_join!(copy_files, self.copy_intents(&roots)).map(drop)
    }

    async fn copy_files(self: &Arc<Self>, roots: &Roots, range: RetainedRange) -> Result<()> {
        let copy_file = |file: StoredFile| async move {
            match self.claim_file(file.id(), Some(file.byte_count())).await? {
                true => self.start_transfer(Transfer::File(file)).await,
                false => Ok(()),
            }
        };
        let copy_run = |run| async move {
            let files = stream::iter(self.source.tables().list_stored_files(&run).await?);
            files.map(copy_file).buffer_unordered(MAX_CONCURRENT_FILES).try_collect::<()>().await
        };
        let copy_runs = async {
            let runs = stream::iter(roots.list_runs(&range, u64::MAX).await?);
            runs.map(copy_run).buffer_unordered(MAX_CONCURRENT_RUNS).try_collect::<()>().await
        };
        let copy_checkpoint = async {
            match range.base {
                Some(base) if self.claim_file(base.file, None).await? => {
                    self.start_transfer(Transfer::Checkpoint(base.file)).await
                }
                _ => Ok(()),
            }
        };
        futures::try_join!(copy_runs, copy_checkpoint).map(drop)
    }

    /// Returns whether the caller must copy `file`.
    async fn claim_file(&self, file: FileId, byte_count: Option<u64>) -> Result<bool> {
        let listing = self.listings.lock().entry(file.owner).or_default().clone();
        let mut sizes = listing.get_or_try_init(|| self.list_files(file.owner)).await?.lock();
        let listed = sizes.insert(file.nonce, byte_count);
        Ok(listed.is_none_or(|listed| byte_count.is_some() && listed != byte_count))
    }

    async fn list_files(&self, owner: OwnerId) -> Result<FileSizes> {
        let mut pages = scan_pages(&self.destination, format_file_prefix(owner), None, |_| false);
        let mut sizes = BTreeMap::new();
        while let Some(page) = pages.try_next().await? {
            let parse = |it: &ObjectInfo| Some((FileId::parse_key(&it.key)?.nonce, Some(it.size)));
            sizes.extend(page.iter().filter_map(parse));
        }
        Ok(Mutex::new(sizes))
    }

    /// The listing of the source supplies the sizes, which the buffer needs in advance.
    async fn copy_intents(self: &Arc<Self>, roots: &Roots) -> Result<()> {
        let (branch, mut missing) = (&roots.branch, IntentSet::default());
        let (mut ranges, mut first) = (roots.scan_ranges(), None);
        while let Some(range) = ranges.try_next().await? {
            first = first.or(range.intents.list_references().next());
            range.intents.list_references().for_each(|it| missing.insert(get_intent_order(it)));
        }
        let Some(first) = first else { return Ok(()) };
        let mut pages = scan_intents(&self.destination, branch, first, &missing);
        while let Some(page) = pages.try_next().await? {
            for object in &page {
                take_intent(branch, &mut missing, object);
            }
        }
        let pages = scan_intents(self.source.store(), branch, first, &missing);
        let objects = pages.map_ok(|page| stream::iter(page).map(Ok::<_, Error>)).try_flatten();
        objects
            .try_filter(|object| std::future::ready(take_intent(branch, &mut missing, object)))
            .map_ok(|object| self.start_transfer(Transfer::Intent(object)))
            .try_buffer_unordered(MAX_CONCURRENT_INTENTS)
            .try_collect::<()>()
            .await?;
        let Some((sequence, number)) = missing.get_first() else { return Ok(()) };
        let reason = format!("intent {number} of the epoch with sequence {sequence} is missing");
        Err(StoreError::damaged(branch.name().format_intent_prefix(), reason).into())
    }

    /// Dropping the result cancels the transfer.
    fn start_transfer(
        self: &Arc<Self>,
        transfer: Transfer,
    ) -> impl Future<Output = Result<()>> + use<> {
        self.destination.runtime().spawn(self.clone().transfer_object(transfer))
    }

    async fn transfer_object(self: Arc<Self>, transfer: Transfer) -> Result<()> {
        let (key, expected_bytes) = match &transfer {
            Transfer::File(file) => (file.id().to_key(), file.byte_count()),
            Transfer::Checkpoint(file) => (file.to_key(), BUFFER_UNIT_BYTES),
            Transfer::Intent(object) => (object.key.clone(), object.size),
        };
        let unit_count = expected_bytes.div_ceil(BUFFER_UNIT_BYTES).min(self.max_unit_count.into());
        let _reservation = self.buffer_units.acquire_many(unit_count as u32).await;
        let store = self.source.store();
        let bytes: Bytes = match &transfer {
            Transfer::File(file) => self.source.tables().read_stored_file(file).await?,
            Transfer::Checkpoint(_) => store.get(&key).await?.bytes,
            Transfer::Intent(object) => store.get_range(&key, 0..object.size).await?,
        };
        if !matches!(transfer, Transfer::File(_)) {
            read_format_version(&key, &bytes)?;
        }
        let byte_count = bytes.len() as u64;
        self.destination.put_immutable(&key, bytes).await?;
        self.copied_object_count.fetch_add(1, Ordering::Relaxed);
        self.copied_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Ok(())
    }

    /// Forgets the claims of a failed attempt.
    pub(super) fn forget_listings(&self) {
        self.listings.lock().clear();
    }
}

/// Removes the intent in `object` from `intents`, and returns whether it was there.
fn take_intent(branch: &Branch, intents: &mut IntentSet, object: &ObjectInfo) -> bool {
    parse_intent_key(branch, &object.key).is_some_and(|intent| intents.remove(intent))
}

/// Lists at least those intents in `store` that are from `first` to the last of `intents`.
fn scan_intents<'a>(
    store: &'a Store,
    branch: &'a Branch,
    first: IntentRef,
    intents: &IntentSet,
) -> stream::BoxStream<'a, Result<Vec<ObjectInfo>>> {
    let Some(last) = intents.get_last() else {
        return stream::empty().boxed();
    };
    let is_complete = move |page: &[ObjectInfo]| {
        page.last().and_then(|object| parse_intent_key(branch, &object.key)) > Some(last)
    };
    // A proper prefix of the name of `first`, which therefore follows it.
    let min_name = format!("{}-{:011}", first.epoch, first.number / 10);
    scan_pages(store, branch.name().format_intent_prefix(), Some(min_name), is_complete)
}
