//! Releases the pins that forks and merges hold on their sources.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use zograph_commit::format::{WRITE_ID_TREE, WriteRecord};
use zograph_commit::maintenance::REQUEST_TIMEOUT;
use zograph_commit::{Branch, ErrorCode, Pin, PinHolder, Result};
use zograph_store::boxed_future;
use zograph_table::FileId;

use super::roots::Roots;
use super::{Collector, MAX_CONCURRENT_RELEASES, retry_while_changing};

const THROTTLING_DELAY: Duration = Duration::from_millis(200);

/// A pin that the write `write_id` of another branch has taken on `source`.
#[derive(Clone)]
pub(super) struct HeldPin {
    source: String,
    pub(super) pin: Pin,
    write_id: String,
}

/// The files of other branches that a holder reaches, each with the latest version that does.
type ForeignFiles = BTreeMap<FileId, u64>;

impl Collector {
    /// Records `pins`, which are on `source`, under the names of their holders.
    pub(super) fn gather_held_pins(&self, source: &Branch, pins: Vec<Pin>) {
        let mut state = self.state.lock();
        for pin in pins {
            if let PinHolder::Branch { name, write_id } = pin.holder.clone()
                && !state.postponed_names.contains(&name)
            {
                let held = HeldPin { source: source.name().to_string(), pin, write_id };
                state.held_pins.entry(name).or_default().push(held);
            }
        }
    }

    /// Releases those of the gathered pins of `holder` that it no longer needs.
    #[boxed_future]
    pub(super) async fn release_held_pins(&self, holder: &Branch) -> Result<()> {
        let pins = self.state.lock().held_pins.get(holder.name().as_str()).cloned();
        let mut pins = pins.unwrap_or_default();
        pins.retain(|held| !self.is_released(&held.pin));
        self.map_pins(&pins, |held| self.fence_abandoned_write(holder, held)).await?;
        if pins.is_empty() {
            return Ok(());
        }
        let unused = retry_while_changing(holder, || self.find_unused_pins(holder, &pins)).await?;
        if unused.is_empty() || self.is_release_deferred().await? {
            return Ok(());
        }
        self.map_pins(&unused, |held| self.release_held_pin(held)).await.map(drop)
    }

    /// Runs `step` for each of `pins` concurrently, and returns the results in any order. All holders
    /// share one limit: `main` can hold a pin on every other branch, and each of those many on `main`.
    async fn map_pins<'a, P, T, F: Future<Output = Result<T>>>(
        &self,
        pins: &'a [P],
        step: impl Fn(&'a P) -> F,
    ) -> Result<Vec<T>> {
        let step = &step;
        let run_step = |index: usize| async move {
            let _permit = self.pin_permits.acquire().await;
            Box::pin(step(&pins[index])).await
        };
        let steps = stream::iter(0..pins.len()).map(run_step);
        steps.buffer_unordered(MAX_CONCURRENT_RELEASES).try_collect().await
    }

    async fn release_held_pin(&self, held: &HeldPin) -> Result<()> {
        self.release_pins(&self.node.get_branch(&held.source)?, vec![held.pin.clone()]).await?;
        self.state.lock().changed_holders.insert(held.source.clone());
        Ok(())
    }

    /// Until its write is decided, a pin may protect a commit that is still on its way.
    async fn fence_abandoned_write(&self, holder: &Branch, held: &HeldPin) -> Result<()> {
        let age = Duration::from_millis(self.now_ms.saturating_sub(held.pin.created_at_ms));
        if self.options.dry_run || age < self.options.abandoned_write_age {
            return Ok(());
        }
        if holder.read_head().await?.is_some() && holder.find_write(&held.write_id).await?.is_some()
        {
            return Ok(());
        }
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        loop {
            match holder.fence_write(&held.write_id).await {
                Err(error) if error.code == ErrorCode::WriteInProgress => return Ok(()),
                // Unlike a client's status call, this step waits for room in the queue.
                Err(error) if error.code == ErrorCode::Throttled && Instant::now() < deadline => {}
                // The holder was lost and given up. Its forks may need the pin, which stays.
                Err(error)
                    if error.code == ErrorCode::Damaged && holder.read_head().await?.is_none() =>
                {
                    return Ok(());
                }
                result => return result,
            }
            sleep(THROTTLING_DELAY).await;
        }
    }

    fn is_unneeded(&self, pin: &Pin) -> bool {
        self.state.lock().unneeded_pin_nonces.contains(&pin.nonce)
    }

    /// The decisions and the roots come from one head of the holder. A later state of the holder
    /// takes a file only from one of these roots or under a later pin.
    async fn find_unused_pins(&self, holder: &Branch, pins: &[HeldPin]) -> Result<Vec<HeldPin>> {
        let roots = match self.read_roots(holder).await {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(Vec::new()),
            roots => roots?,
        };
        let (mut unused, mut committed) = (Vec::new(), Vec::new());
        let snapshot = &roots.snapshot;
        let records = self.map_pins(pins, |held| async move {
            Ok((held, snapshot.get_row(WRITE_ID_TREE, held.write_id.as_bytes()).await?))
        });
        for (held, record) in records.await? {
            match record {
                Some(WriteRecord::Fenced) => unused.push(held.clone()),
                Some(WriteRecord::Committed { version, .. }) if self.is_unneeded(&held.pin) => {
                    committed.push((held, version));
                }
                _ => {}
            }
        }
        if committed.is_empty() {
            return Ok(unused);
        }
        let foreign_files = &list_foreign_files(&roots).await?;
        let unreached = self.map_pins(&committed, |&(held, commit_version)| async move {
            let is_reached = self.reaches_pinned_file(foreign_files, held, commit_version).await?;
            Ok((!is_reached).then(|| held.clone()))
        });
        unused.extend(unreached.await?.into_iter().flatten());
        Ok(unused)
    }

    /// Returns whether the holder reaches a file of `held` from `commit_version` on. An earlier
    /// version has its files under an earlier pin.
    async fn reaches_pinned_file(
        &self,
        foreign_files: &ForeignFiles,
        held: &HeldPin,
        commit_version: u64,
    ) -> Result<bool> {
        // This is true of `main`, and of a deleted branch whose versions have expired.
        if foreign_files.is_empty() {
            return Ok(false);
        }
        let source = self.node.get_branch(&held.source)?;
        let files = retry_while_changing(&source, || list_pinned_files(&source, &held.pin)).await?;
        let mut versions = files.iter().filter_map(|file| foreign_files.get(file));
        Ok(versions.any(|&version| version >= commit_version))
    }
}

async fn list_foreign_files(roots: &Roots) -> Result<ForeignFiles> {
    let (owner, mut foreign_files) = (roots.branch.name().owner(), ForeignFiles::new());
    let mut ranges = roots.scan_files(0);
    while let Some((range, files)) = ranges.try_next().await? {
        for file in files.into_iter().filter(|file| file.owner != owner) {
            let version = foreign_files.entry(file).or_default();
            *version = range.max_version.max(*version);
        }
    }
    Ok(foreign_files)
}

/// Empty if another collector has released the pin.
async fn list_pinned_files(source: &Branch, pin: &Pin) -> Result<BTreeSet<FileId>> {
    let roots = Roots::read_without_pins(source).await?;
    if roots.snapshot.get_pin(&pin.id).await?.as_ref() != Some(pin) {
        return Ok(BTreeSet::new());
    }
    let range = roots.locate_pin(pin.version, pin.position).await?;
    let shared_files = roots.snapshot.list_shared_files(&pin.id).await?;
    Ok(roots.list_files(&range, 0).await?.into_iter().chain(shared_files).collect())
}
