//! Releases and narrows the pins that forks and merges hold on their sources.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use zograph_commit::format::{WRITE_ID_TREE, WriteRecord};
use zograph_commit::maintenance::REQUEST_TIMEOUT;
use zograph_commit::{Branch, ErrorCode, Pin, PinHolder, Result};
use zograph_store::boxed_future;
use zograph_table::FileId;

use super::foreign_files::ForeignFiles;
use super::roots::Roots;
use super::{Collector, MAX_CONCURRENT_RELEASES, retry_while_changing};

const THROTTLING_DELAY: Duration = Duration::from_millis(200);

/// A pin that the write `write_id` of another branch has taken on `source`.
#[derive(Clone)]
pub(super) struct HeldPin {
    pub(super) source: String,
    pub(super) pin: Pin,
    pub(super) write_id: String,
}

/// A pin, and those of its files that its holder still needs. It is released if there are none.
struct PinChange {
    held: HeldPin,
    files: BTreeSet<FileId>,
}

impl Collector {
    /// Records `pins`, which are on `source`, under the names of their holders.
    pub(super) fn gather_held_pins(&self, source: &Branch, pins: Vec<Pin>) {
        let mut state = self.state.lock();
        for pin in pins {
            if let PinHolder::Branch { name, write_id } | PinHolder::BranchFiles { name, write_id } =
                pin.holder.clone()
                && !state.postponed_names.contains(&name)
            {
                // Its summary lacks the decision on this write.
                state.finalized_names.remove(&name);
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
        for held in &mut pins {
            if self.state.lock().narrowed_pin_files.contains_key(&held.pin.nonce) {
                held.pin = held.pin.to_narrowed();
            }
        }
        if pins.is_empty() {
            return Ok(());
        }
        let changes = match self.plan_releases_of_finalized_name(holder, &pins) {
            Some(changes) => changes,
            None => {
                self.map_pins(&pins, |held| self.fence_abandoned_write(holder, held)).await?;
                retry_while_changing(holder, || self.plan_pin_changes(holder, &pins)).await?
            }
        };
        if changes.is_empty() || self.is_release_deferred().await? {
            return Ok(());
        }
        self.map_pins(&changes, |change| self.apply_pin_change(change)).await.map(drop)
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

    async fn apply_pin_change(&self, PinChange { held, files }: &PinChange) -> Result<()> {
        let source = self.node.get_branch(&held.source)?;
        if files.is_empty() {
            self.release_pins(&source, vec![held.pin.clone()]).await?;
            // The committer refuses the release if another collector has changed the pin.
            self.state.lock().remove_held_pin(held);
        } else {
            if !self.options.dry_run {
                source.narrow_pin(&held.pin, files).await?;
            }
            let files = files.iter().copied().collect();
            self.state.lock().narrowed_pin_files.insert(held.pin.nonce, files);
        }
        let mut state = self.state.lock();
        let version = state.changed_holders.entry(held.source.clone()).or_insert(u64::MAX);
        *version = held.pin.version.min(*version);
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
        pin.is_narrowed() || self.state.lock().unneeded_pin_nonces.contains(&pin.nonce)
    }

    /// Returns `None` unless this collection has finalized `holder`.
    fn plan_releases_of_finalized_name(
        &self,
        holder: &Branch,
        pins: &[HeldPin],
    ) -> Option<Vec<PinChange>> {
        let state = self.state.lock();
        let commit_versions = &state.finalized_names.get(holder.name().as_str())?.commit_versions;
        let unneeded = pins.iter().filter(|held| {
            commit_versions[&held.pin.nonce].is_none()
                || held.pin.is_narrowed()
                || state.unneeded_pin_nonces.contains(&held.pin.nonce)
        });
        Some(
            unneeded.map(|held| PinChange { held: held.clone(), files: BTreeSet::new() }).collect(),
        )
    }

    /// The decisions and the roots come from one head of the holder. A later state of the holder
    /// takes a file only from one of these roots or under a later pin.
    async fn plan_pin_changes(&self, holder: &Branch, pins: &[HeldPin]) -> Result<Vec<PinChange>> {
        let mut roots = match self.read_roots(holder).await {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(Vec::new()),
            roots => roots?,
        };
        let lost_version = self.state.lock().examined_changes.get(holder.name().as_str()).copied();
        let skipped_version = lost_version.map_or(0, |it| remove_pins_before(&mut roots, it));
        let (mut changes, mut committed) = (Vec::new(), Vec::new());
        let snapshot = &roots.snapshot;
        let records = self.map_pins(pins, |held| async move {
            Ok((held, snapshot.get_row(WRITE_ID_TREE, held.write_id.as_bytes()).await?))
        });
        for (held, record) in records.await? {
            match record {
                Some(WriteRecord::Fenced) => {
                    changes.push(PinChange { held: held.clone(), files: BTreeSet::new() })
                }
                Some(WriteRecord::Committed { version, .. }) if version > skipped_version => {
                    committed.push((held, version));
                }
                _ => {}
            }
        }
        if !committed.iter().any(|(held, _)| self.is_unneeded(&held.pin)) {
            return Ok(changes);
        }
        changes.extend(self.plan_committed_pin_changes(&roots, &committed).await?);
        Ok(changes)
    }

    /// `pins` are held by the branch of `roots`, each by the commit with the version beside it.
    async fn plan_committed_pin_changes(
        &self,
        roots: &Roots,
        pins: &[(&HeldPin, u64)],
    ) -> Result<Vec<PinChange>> {
        let commits = self.map_pins(pins, |&(_, version)| async move {
            let Some(entry) = roots.find_log_entry(version).await? else { return Ok(None) };
            Ok(self.policy.is_fork_or_merge(&entry)?.then_some((entry.position, version)))
        });
        let commits = commits.await?.into_iter().flatten().collect();
        let mut foreign_files = ForeignFiles::read(roots, &commits, &*self.policy).await?;
        let lists = self.map_pins(pins, |&(held, version)| {
            let may_be_needed = foreign_files.may_depend_on_commit(version);
            async move {
                let files =
                    if may_be_needed { self.list_held_files(held).await? } else { BTreeSet::new() };
                Ok((version, held, files))
            }
        });
        let mut pins_by_commit = BTreeMap::<_, Vec<_>>::new();
        for (version, held, files) in lists.await? {
            pins_by_commit.entry(version).or_default().push((held, files));
        }
        foreign_files.check_provenance(|version, file| {
            pins_by_commit[&version].iter().any(|(_, files)| files.contains(file))
        });
        let mut changes = Vec::new();
        for (version, pins) in pins_by_commit {
            for (held, files) in pins.into_iter().filter(|(held, _)| self.is_unneeded(&held.pin)) {
                let pin_use = foreign_files.compute_pin_use(version, &files);
                let is_unchanged = match held.pin.is_narrowed() {
                    true => !files.is_empty() && pin_use.files == files,
                    false => pin_use.needs_version,
                };
                if !is_unchanged {
                    changes.push(PinChange { held: held.clone(), files: pin_use.files });
                }
            }
        }
        Ok(changes)
    }

    async fn list_held_files(&self, held: &HeldPin) -> Result<BTreeSet<FileId>> {
        if let Some(files) = self.state.lock().narrowed_pin_files.get(&held.pin.nonce) {
            return Ok(files.iter().copied().collect());
        }
        let source = self.node.get_branch(&held.source)?;
        retry_while_changing(&source, || list_pinned_files(&source, &held.pin)).await
    }
}

/// Removes the pins of the versions before `version`, and returns the highest of those versions. They
/// depend on no later commit, so the other roots alone tell what such a commit needs.
fn remove_pins_before(roots: &mut Roots, version: u64) -> u64 {
    let pins = roots.pins.extract_if(.., |pin| pin.version < version);
    let narrowed_pins = roots.narrowed_pins.extract_if(.., |(pin, _)| pin.version < version);
    pins.chain(narrowed_pins.map(|(pin, _)| pin)).map(|pin| pin.version).max().unwrap_or(0)
}

/// Empty if another collector has released or narrowed the pin. A change of `pin` then has no effect.
async fn list_pinned_files(source: &Branch, pin: &Pin) -> Result<BTreeSet<FileId>> {
    let roots = Roots::read_without_pins(source).await?;
    if roots.snapshot.get_pin(&pin.id).await?.as_ref() != Some(pin) {
        return Ok(BTreeSet::new());
    }
    let mut files = BTreeSet::from_iter(roots.snapshot.list_shared_files(&pin.id).await?);
    if !pin.is_narrowed() {
        let range = roots.locate_pin(pin.version, pin.position).await?;
        files.extend(roots.list_files(&range, 0).await?);
    }
    Ok(files)
}
