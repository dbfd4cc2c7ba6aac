//! The files of other branches that a holder reaches, and the pins on which they depend.
//!
//! A fork or merge takes runs under its own pin, and stamps them with its version. So a file depends
//! on that pin alone, however many other pinned versions have it too. See `journal/pin-narrowing.md`.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use zograph_commit::Result;
use zograph_table::FileId;

use super::PinPolicy;
use super::roots::{
    MAX_CONCURRENT_MANIFESTS, MAX_CONCURRENT_RANGES, RetainedRange, Roots, RunSource,
};

/// The commits of the holder that may have taken a file from another branch.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Provenance {
    /// The fork or merge with this version.
    Commit(u64),
    /// Any commit up to this version.
    UpTo(u64),
}

/// One way in which the holder reaches files.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct FileUse {
    provenance: Provenance,
    /// See [`PinPolicy::needs_source_version`].
    needs_version: bool,
}

/// The foreign files of all roots of one head.
#[derive(Default)]
pub(super) struct ForeignFiles(BTreeMap<FileUse, BTreeSet<FileId>>);

/// What a holder needs of one pin.
#[derive(Default)]
pub(super) struct PinUse {
    pub(super) files: BTreeSet<FileId>,
    pub(super) needs_version: bool,
}

impl Provenance {
    fn includes_commit(self, commit_version: u64) -> bool {
        match self {
            Self::Commit(version) => commit_version == version,
            Self::UpTo(version) => commit_version <= version,
        }
    }
}

impl ForeignFiles {
    /// `pinning_commits` has the versions of some of the holder's forks and merges, by position.
    /// One that it lacks makes more pins count as needed.
    pub(super) async fn read(
        roots: &Roots,
        pinning_commits: &BTreeMap<u64, u64>,
        policy: &dyn PinPolicy,
    ) -> Result<Self> {
        let pinning_versions = &BTreeSet::from_iter(pinning_commits.values().copied());
        let list_uses = |range: RetainedRange| async move {
            let runs = stream::iter(roots.list_runs_with_sources(&range, 0).await?);
            let lists = runs.map(|(source, run)| {
                let provenance = match source {
                    RunSource::Checkpoint(_) if pinning_versions.contains(&run.max_version()) => {
                        Provenance::Commit(run.max_version())
                    }
                    RunSource::Checkpoint(_) => Provenance::UpTo(run.max_version()),
                    RunSource::Record(position) => match pinning_commits.get(&position) {
                        Some(&version) => Provenance::Commit(version),
                        None => Provenance::UpTo(range.max_version),
                    },
                };
                let needs_version = match source {
                    RunSource::Checkpoint(tree) => policy.needs_source_version(tree),
                    RunSource::Record(_) => true,
                };
                async move {
                    let files = roots.snapshot.tables().list_files(&run).await?;
                    Result::<_>::Ok((FileUse { provenance, needs_version }, files))
                }
            });
            lists.buffered(MAX_CONCURRENT_MANIFESTS).try_collect::<Vec<_>>().await
        };
        let (owner, mut foreign_files) = (roots.branch.name().owner(), Self::default());
        let mut add_files = |file_use, files: &[FileId]| {
            foreign_files.insert_files(file_use, files.iter().filter(|file| file.owner != owner));
        };
        let mut ranges = roots.scan_ranges().map_ok(list_uses).try_buffered(MAX_CONCURRENT_RANGES);
        while let Some(uses) = ranges.try_next().await? {
            uses.iter().for_each(|(file_use, files)| add_files(*file_use, files));
        }
        for (pin, files) in &roots.narrowed_pins {
            add_files(
                FileUse { provenance: Provenance::UpTo(pin.version), needs_version: false },
                files,
            );
        }
        Ok(foreign_files)
    }

    fn insert_files<'a>(&mut self, file_use: FileUse, files: impl Iterator<Item = &'a FileId>) {
        for file in files {
            self.0.entry(file_use).or_default().insert(*file);
        }
    }

    /// Keeps only what [`may_depend_on_commit`](Self::may_depend_on_commit) needs.
    pub(super) fn without_file_lists(self) -> Self {
        Self(self.0.into_keys().map(|file_use| (file_use, BTreeSet::new())).collect())
    }

    /// Whether some file may depend on a pin of the commit `commit_version`.
    pub(super) fn may_depend_on_commit(&self, commit_version: u64) -> bool {
        self.0.keys().any(|file_use| file_use.provenance.includes_commit(commit_version))
    }

    /// Makes a file depend on all earlier pins if no pin of the commit that has stamped it has that
    /// file. That commit has then taken it from the holder's own state.
    pub(super) fn check_provenance(&mut self, is_pinned: impl Fn(u64, &FileId) -> bool) {
        for (file_use, files) in self.0.clone() {
            if let Provenance::Commit(version) = file_use.provenance {
                let file_use = FileUse { provenance: Provenance::UpTo(version), ..file_use };
                self.insert_files(file_use, files.iter().filter(|file| !is_pinned(version, file)));
            }
        }
    }

    /// `pinned_files` are those of a pin of the commit `commit_version`.
    pub(super) fn compute_pin_use(
        &self,
        commit_version: u64,
        pinned_files: &BTreeSet<FileId>,
    ) -> PinUse {
        let mut pin_use = PinUse::default();
        for (file_use, files) in &self.0 {
            if file_use.provenance.includes_commit(commit_version)
                && !files.is_disjoint(pinned_files)
            {
                pin_use.files.extend(files & pinned_files);
                pin_use.needs_version |= file_use.needs_version;
            }
        }
        pin_use
    }
}
