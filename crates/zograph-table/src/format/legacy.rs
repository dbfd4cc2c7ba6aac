//! Runs and manifests as formats 1 and 2 have stored them, in postcard. These fields never change,
//! and neither do those of the identifiers and extents that they contain.

use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use zograph_store::deserialize_counter;

use super::{Extent, Fragment};
use crate::run::{Manifest, ManifestEntry, ManifestLocation, RunDescriptor};
use crate::{FileId, FileNamer, Run, RunId};

#[derive(Deserialize)]
struct LegacyEntry {
    first_key: Bytes,
    last_key: Bytes,
    version: Option<u64>,
    file: FileId,
    file_extent: Extent,
    offset: u64,
    index_extent: Extent,
    #[serde(deserialize_with = "deserialize_counter")]
    row_count: u64,
    max_version: u64,
}

#[derive(Deserialize)]
pub(super) struct LegacyManifest(Vec<LegacyEntry>);

#[derive(Deserialize)]
enum LegacyLocation {
    Inline(LegacyManifest),
    Stored(FileId, Extent),
}

/// A [`Run`] within a checkpoint, record or segment of format 1 or 2.
#[derive(Deserialize)]
pub struct LegacyRun {
    id: RunId,
    namer: FileNamer,
    #[serde(deserialize_with = "deserialize_counter")]
    row_count: u64,
    #[serde(deserialize_with = "deserialize_counter")]
    stored_bytes: u64,
    #[serde(deserialize_with = "deserialize_counter")]
    fragment_count: u64,
    max_version: u64,
    first_key_prefix: Bytes,
    last_key_prefix: Bytes,
    manifest: LegacyLocation,
    version: Option<u64>,
    lower_bound: Bytes,
}

impl From<LegacyManifest> for Manifest {
    fn from(manifest: LegacyManifest) -> Self {
        let convert_entry = |entry: LegacyEntry| {
            let LegacyEntry {
                file, file_extent, offset, index_extent, row_count, max_version, ..
            } = entry;
            let fragment =
                Fragment { file, file_extent, offset, index_extent, row_count, max_version };
            let LegacyEntry { first_key, last_key, version, .. } = entry;
            ManifestEntry { first_key, last_key, version, fragment }
        };
        Self { entries: manifest.0.into_iter().map(convert_entry).collect() }
    }
}

impl From<LegacyRun> for Run {
    fn from(run: LegacyRun) -> Self {
        Self(Arc::new(RunDescriptor {
            id: run.id,
            namer: run.namer,
            row_count: run.row_count,
            stored_bytes: run.stored_bytes,
            fragment_count: run.fragment_count,
            max_version: run.max_version,
            first_key_prefix: run.first_key_prefix,
            last_key_prefix: run.last_key_prefix,
            manifest: match run.manifest {
                LegacyLocation::Inline(it) => ManifestLocation::Inline(Arc::new(it.into())),
                LegacyLocation::Stored(file, extent) => ManifestLocation::Stored(file, extent),
            },
            version: run.version,
            lower_bound: run.lower_bound,
        }))
    }
}
