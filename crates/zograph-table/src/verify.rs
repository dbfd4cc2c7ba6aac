//! Listing and verifying the files of a run.

use bytes::Bytes;
use zograph_store::{decode_object, encode_object};

use crate::format::{
    Block, BloomFilter, Extent, FileSlice, Fragment, FragmentIndex, create_damage_error, hash_key,
};
use crate::run::{Manifest, ManifestLocation};
use crate::{FileId, Result, Run, TableStore};

/// A file of a run, with the size and the checksum that the run states for it.
#[derive(Clone, Copy, Debug)]
pub struct StoredFile {
    id: FileId,
    extent: Extent,
}

impl StoredFile {
    /// The name of the file.
    pub fn id(&self) -> FileId {
        self.id
    }

    /// The size of the file.
    pub fn byte_count(&self) -> u64 {
        self.extent.length
    }
}

impl TableStore {
    /// Every file that `run` refers to, sorted, including those that its lower bound hides.
    /// Several runs may share a file.
    pub async fn list_files(&self, run: &Run) -> Result<Vec<FileId>> {
        Ok(self.list_stored_files(run).await?.iter().map(StoredFile::id).collect())
    }

    /// Like [`list_files`](Self::list_files), with their sizes and checksums.
    pub async fn list_stored_files(&self, run: &Run) -> Result<Vec<StoredFile>> {
        let manifest = self.load_manifest(run).await?;
        let fragments = manifest.entries.iter().map(|entry| &entry.fragment);
        let mut files: Vec<_> =
            fragments.map(|it| StoredFile { id: it.file, extent: it.file_extent }).collect();
        if let ManifestLocation::Stored(id, extent) = run.0.manifest {
            files.push(StoredFile { id, extent });
        }
        files.sort_unstable_by_key(StoredFile::id);
        files.dedup_by_key(|file| file.id);
        Ok(files)
    }

    /// Reads all of `file` from the store, never from the cache, and checks its checksum.
    pub async fn read_stored_file(&self, file: &StoredFile) -> Result<Bytes> {
        let StoredFile { id, extent } = *file;
        let bytes = self.store().get_range(&id.to_key(), 0..extent.length).await?;
        let slice = FileSlice { file: id, offset: 0, bytes };
        self.runtime()
            .run_blocking(move || slice.verify_extent(&extent).map(drop).map(|()| slice.bytes))
            .await
    }

    /// Reads every file of `run` from the store, never from the cache. Checks the checksums, the
    /// key order, and that the indexes and filters agree with the rows.
    pub async fn verify_run(&self, run: &Run) -> Result<()> {
        self.verify_new_parts(run, |_| true).await
    }

    /// Like [`verify_run`](Self::verify_run), for runs that share files and fragments. `is_new`
    /// records the description of one, and returns false if it has been recorded before.
    pub async fn verify_new_parts(&self, run: &Run, is_new: impl Fn(&[u8]) -> bool) -> Result<()> {
        let manifest = match &run.0.manifest {
            ManifestLocation::Inline(manifest) => manifest.clone(),
            ManifestLocation::Stored(file, extent) => {
                let slice = self.read_file(*file, extent).await?;
                decode_object::<Manifest>(&file.to_key(), slice.verify_extent(extent)?)?.into()
            }
        };
        for fragment in manifest.entries.iter().map(|entry| entry.fragment) {
            let Fragment { file, file_extent, .. } = fragment;
            if !is_new(&encode_object(&fragment)) {
                continue;
            }
            // After an error the whole file is read, so that its damage has one description.
            if !is_new(&encode_object(&(file, file_extent)))
                && self.verify_fragment_range(fragment).await.is_ok()
            {
                continue;
            }
            let slice = self.read_file(file, &file_extent).await?;
            let verify = move || {
                slice.verify_extent(&file_extent)?;
                verify_fragment(&slice, &fragment)
            };
            self.runtime().run_blocking(verify).await?;
        }
        Ok(())
    }

    async fn verify_fragment_range(&self, fragment: Fragment) -> Result<()> {
        let Fragment { file, offset, index_extent, .. } = fragment;
        let end = index_extent.get_range().end;
        if offset >= end || end > fragment.file_extent.length {
            return Err(create_damage_error(file, "a fragment is outside the file"));
        }
        let bytes = self.store().get_range(&file.to_key(), offset..end).await?;
        let slice = FileSlice { file, offset, bytes };
        self.runtime().run_blocking(move || verify_fragment(&slice, &fragment)).await
    }

    async fn read_file(&self, file: FileId, extent: &Extent) -> Result<FileSlice> {
        let bytes = self.store().get(&file.to_key()).await?.bytes;
        if bytes.len() as u64 != extent.length {
            let reason = format!("the size is {} bytes, expected {}", bytes.len(), extent.length);
            return Err(create_damage_error(file, reason));
        }
        Ok(FileSlice { file, offset: 0, bytes })
    }
}

fn verify_fragment(slice: &FileSlice, fragment: &Fragment) -> Result<()> {
    let require = |condition: bool, reason: &str| {
        if condition { Ok(()) } else { Err(create_damage_error(fragment.file, reason)) }
    };
    let index = FragmentIndex::decode(slice, &fragment.index_extent)?;
    let filters = index.filters.iter().map(|it| slice.decode_extent(it, BloomFilter::decode));
    let filters = filters.collect::<Result<Vec<_>>>()?;
    let (mut key, mut previous_key, mut row_count) = (Vec::new(), Vec::new(), 0);
    for (block_index, handle) in index.blocks.iter().enumerate() {
        let block = Block::decode(slice, handle)?;
        for row_index in 0..block.keys.len() {
            previous_key.clone_from(&key);
            block.keys.advance_key(row_index, &mut key);
            let is_ordered =
                if row_count == 0 { index.first_key == key } else { previous_key < key };
            require(is_ordered, "the keys are out of order")?;
            let filter = filters.get(index.filter_keys.count_keys_below(&key));
            require(
                filter.is_some_and(|it| it.may_contain(hash_key(&key))),
                "a filter lacks a key",
            )?;
            row_count += 1;
        }
        let is_indexed = index.block_keys.search(&key) == Ok(block_index)
            && block.get_max_version() == handle.max_version
            && handle.max_version <= fragment.max_version;
        require(is_indexed, "the index disagrees with a block")?;
    }
    require(row_count == fragment.row_count, "the row count disagrees with the blocks")
}
