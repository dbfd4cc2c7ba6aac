//! Copies the immutable objects that one head reaches, after checking their checksums.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use zograph_commit::format::{CheckpointRef, StoredHead};
use zograph_commit::maintenance::list_token_records;
use zograph_commit::maintenance::publication::read_optional_object;
use zograph_commit::maintenance::{
    UNPUBLISHED_NAME_PREFIX, format_unpublished_name_key, list_names, list_retired_names,
};
use zograph_commit::{BranchName, Error, Node, Result, TOKEN_AUDIT_PREFIX, TOKEN_WRITE_PREFIX};
use zograph_store::{ObjectInfo, Store, StoreError, TransferWindow, read_format_version};
use zograph_table::{FileId, OwnerId, StoredFile};

use super::uploader::Uploader;
use crate::collection::{
    IntentId, IntentSet, IntentSizes, RetainedRange, Roots, format_file_prefix, parse_intent_key,
    scan_pages,
};

/// The buffer is reserved in these units, so that it also bounds the number of small transfers.
const BUFFER_UNIT_BYTES: u64 = 1 << 20;

const MAX_CONCURRENT_RANGES: usize = 32;
const MAX_CONCURRENT_RUNS: usize = 64;
const MAX_CONCURRENT_FILES: usize = 16;
const MAX_CONCURRENT_INTENTS: usize = 512;

/// The files of one owner that the destination has or is being sent, by nonce.
type FileStates = Mutex<BTreeMap<u64, FileState>>;

#[derive(Clone, Copy, PartialEq)]
enum FileState {
    Missing,
    /// Holds the size in the destination.
    Listed(u64),
    Claimed,
}

enum Transfer {
    File(StoredFile),
    /// No reference to a checkpoint has its size, so it is read to be compared.
    Checkpoint(FileId, FileState),
    /// An intent, or a record of a token change.
    Listed(ObjectInfo),
}

pub(super) struct Copier {
    source: Node,
    destination: Store,
    downloads: TransferWindow,
    pub(super) uploader: Uploader,
    buffer_units: Semaphore,
    max_unit_count: u32,
    listings: Mutex<BTreeMap<OwnerId, Arc<OnceCell<FileStates>>>>,
    copied_object_count: AtomicU64,
    copied_bytes: AtomicU64,
}

impl Copier {
    pub(super) fn new(source: Node, destination: Store, buffer_bytes: u64) -> Self {
        let max_unit_count = (buffer_bytes / BUFFER_UNIT_BYTES).clamp(1, 1 << 20) as u32;
        Self {
            source,
            downloads: TransferWindow::default(),
            uploader: Uploader::new(destination.clone()),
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
            match self.claim_file(file.id()).await? {
                FileState::Claimed => Ok(()),
                FileState::Listed(size) if size == file.byte_count() => Ok(()),
                _ => self.start_transfer(Transfer::File(file)).await,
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
            let Some(base) = range.base else { return Ok(()) };
            match self.claim_file(base.file).await? {
                FileState::Claimed => Ok(()),
                state => self.start_transfer(Transfer::Checkpoint(base.file, state)).await,
            }
        };
        futures::try_join!(copy_runs, copy_checkpoint).map(drop)
    }

    /// Returns the state of `file` before this claim.
    async fn claim_file(&self, file: FileId) -> Result<FileState> {
        let listing = self.listings.lock().entry(file.owner).or_default().clone();
        let mut states = listing.get_or_try_init(|| self.list_files(file.owner)).await?.lock();
        Ok(states.insert(file.nonce, FileState::Claimed).unwrap_or(FileState::Missing))
    }

    async fn list_files(&self, owner: OwnerId) -> Result<FileStates> {
        let mut pages = scan_pages(&self.destination, format_file_prefix(owner), None, |_| false);
        let mut states = BTreeMap::new();
        while let Some(page) = pages.try_next().await? {
            states.extend(page.iter().filter_map(|object| {
                Some((FileId::parse_key(&object.key)?.nonce, FileState::Listed(object.size)))
            }));
        }
        Ok(Mutex::new(states))
    }

    /// The listing of the source supplies the sizes, which the buffer needs in advance.
    async fn copy_intents(self: &Arc<Self>, roots: &Roots) -> Result<()> {
        let (branch, mut needed) = (&roots.branch, IntentSet::default());
        let mut ranges = roots.scan_ranges();
        while let Some(range) = ranges.try_next().await? {
            range.intents.list_references().for_each(|intent| needed.insert(intent.into()));
        }
        let mut sizes = IntentSizes::default();
        let mut objects = scan_intents(&self.destination, branch.name(), &needed);
        while let Some((intent, object)) = objects.try_next().await? {
            sizes.insert(intent, object.size);
        }
        scan_intents(self.source.store(), branch.name(), &needed)
            .try_filter(|&(intent, ObjectInfo { size, .. })| {
                let is_outdated = sizes.differs(intent, size);
                sizes.insert(intent, size);
                std::future::ready(is_outdated)
            })
            .map_ok(|(_, object)| self.start_transfer(Transfer::Listed(object)))
            .try_buffer_unordered(MAX_CONCURRENT_INTENTS)
            .try_collect::<()>()
            .await?;
        let Some(lost) = needed.list_intents().find(|&intent| !sizes.contains(intent)) else {
            return Ok(());
        };
        let key = branch.name().format_intent_key(lost.get_epoch(), lost.number);
        Err(StoreError::damaged(key, "it is missing or empty").into())
    }

    /// Copies one intent of each given-up branch, so that its name gets no head in the copy either.
    pub(super) async fn copy_retired_names(self: &Arc<Self>) -> Result<()> {
        let intents = list_retired_names(self.source.store()).await?;
        if intents.is_empty() {
            return Ok(());
        }
        // An interrupted backup may have declared such a name while it still had a head.
        let names = list_names(&self.destination, UNPUBLISHED_NAME_PREFIX).await?;
        let names = names.iter().filter(|name| intents.contains_key(&name.owner()));
        let keys = names.map(|name| format_unpublished_name_key(name.as_str())).collect();
        self.destination.delete(keys).await?;
        for intent in intents.into_values() {
            let copy = read_optional_object(&self.destination, &intent.key).await?;
            if copy.is_none_or(|copy| copy.bytes.len() as u64 != intent.size) {
                self.start_transfer(Transfer::Listed(intent)).await?;
            }
        }
        Ok(())
    }

    /// Copies the pages of the tokens' audit log, and the write IDs of token changes, that the
    /// destination lacks. Both precede their change, so this must follow the read of the tokens.
    pub(super) async fn copy_token_records(self: &Arc<Self>) -> Result<()> {
        let copy_prefix = async |prefix| {
            let mut objects = list_token_records(self.source.store(), prefix).await?;
            if objects.is_empty() {
                return Ok(());
            }
            let copies = self.destination.list(prefix).await?;
            let sizes = BTreeMap::from_iter(copies.into_iter().map(|copy| (copy.key, copy.size)));
            objects.retain(|object| sizes.get(&object.key) != Some(&object.size));
            let transfers =
                stream::iter(objects).map(|it| self.start_transfer(Transfer::Listed(it)));
            transfers.buffer_unordered(MAX_CONCURRENT_INTENTS).try_collect().await
        };
        futures::try_join!(copy_prefix(TOKEN_AUDIT_PREFIX), copy_prefix(TOKEN_WRITE_PREFIX))
            .map(drop)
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
            Transfer::Checkpoint(file, _) => (file.to_key(), BUFFER_UNIT_BYTES),
            Transfer::Listed(object) => (object.key.clone(), object.size),
        };
        let unit_count = expected_bytes.div_ceil(BUFFER_UNIT_BYTES).min(self.max_unit_count.into());
        let _reservation = self.buffer_units.acquire_many(unit_count as u32).await;
        let store = self.source.store();
        let download = async {
            Ok::<Bytes, StoreError>(match &transfer {
                Transfer::File(file) => self.source.tables().read_stored_file(file).await?,
                Transfer::Checkpoint(..) => store.get(&key).await?.bytes,
                Transfer::Listed(object) => store.get_range(&key, 0..object.size).await?,
            })
        };
        let bytes = self.downloads.run_transfer(expected_bytes, download).await?;
        if !matches!(transfer, Transfer::File(_)) {
            read_format_version(&key, &bytes)?;
        }
        let byte_count = bytes.len() as u64;
        if matches!(transfer, Transfer::Checkpoint(_, state) if state == FileState::Listed(byte_count))
        {
            return Ok(());
        }
        self.uploader.put_object(&key, bytes).await?;
        self.copied_object_count.fetch_add(1, Ordering::Relaxed);
        self.copied_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Ok(())
    }

    /// Forgets the claims of a failed attempt.
    pub(super) fn forget_listings(&self) {
        self.listings.lock().clear();
        self.uploader.forget_uploads();
    }
}

/// Lists those of `intents` that `store` has.
fn scan_intents<'a>(
    store: &'a Store,
    name: &'a BranchName,
    intents: &'a IntentSet,
) -> stream::BoxStream<'a, Result<(IntentId, ObjectInfo)>> {
    // The log is not in this order: an intent whose put is slow is repeated under a higher number.
    let (first, last) = (intents.list_intents().next(), intents.list_intents().next_back());
    let Some(first) = first else { return stream::empty().boxed() };
    let is_complete = move |page: &[ObjectInfo]| {
        page.last().and_then(|object| parse_intent_key(name, &object.key)) > last
    };
    let select_intent = move |object: ObjectInfo| {
        let intent = parse_intent_key(name, &object.key).filter(|it| intents.contains(*it))?;
        Some(Ok::<_, Error>((intent, object)))
    };
    // A proper prefix of the name of `first`, which therefore follows it.
    let min_name = format!("{}-{:011}", first.get_epoch(), first.number / 10);
    scan_pages(store, name.format_intent_prefix(), Some(min_name), is_complete)
        .map_ok(move |page| stream::iter(page.into_iter().filter_map(select_intent)))
        .try_flatten()
        .boxed()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use zograph_store::Runtime;

    use super::*;
    use zograph_commit::format::Epoch;

    #[tokio::test(start_paused = true)]
    async fn intents_are_listed_from_the_lowest_number() {
        let (store, name) =
            (Store::in_memory(Runtime::seeded(1)), BranchName::new("main").unwrap());
        let (epoch, mut needed) = (Epoch { sequence: 1, nonce: 1 }, IntentSet::default());
        // More than one page, of which a listing skips the part before its first name.
        for number in 0..1200 {
            store.put_immutable(&name.format_intent_key(epoch, number), "x".into()).await.unwrap();
        }
        for number in [1150, 1101, 1102] {
            needed.insert(IntentId::new(epoch, number));
        }
        let numbers = scan_intents(&store, &name, &needed).map_ok(|(intent, _)| intent.number);
        let numbers: BTreeSet<_> = numbers.try_collect().await.unwrap();
        assert_eq!(numbers, BTreeSet::from([1101, 1102, 1150]));
    }
}
