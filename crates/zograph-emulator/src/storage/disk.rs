//! The layout of the data directory: `NAME.bucket/SHARD/HASH.object`, one file per object.
//!
//! A file holds the content, a JSON footer with the key and the description, and the footer's length
//! as a little-endian `u32`. Its name is a hash, so no key can act as a path or be too long for one.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use s3s::S3Result;
use tempfile::{NamedTempFile, TempPath};

use super::{Description, Reader, convert_io_error};

const BUCKET_SUFFIX: &str = ".bucket";
const OBJECT_EXTENSION: &str = "object";
const STAGED_EXTENSION: &str = "staged";
const COPY_CHUNK_BYTES: u64 = 8 << 20;
/// A footer holds request headers, which the HTTP server limits to less than half of this.
const MAX_FOOTER_BYTES: u32 = 4 << 20;
/// Creating or renaming a file locks its directory, and waiting threads spin on that lock.
const SHARD_COUNT: u8 = 64;

/// The root directory, locked against a second emulator.
pub(super) struct DataDirectory {
    path: PathBuf,
    locked_handle: File,
}

impl DataDirectory {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        let path = path.canonicalize()?;
        if let Some(parent) = path.parent() {
            File::open(parent)?.sync_all()?;
        }
        let locked_handle = File::open(&path)?;
        locked_handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another emulator is using it"),
            TryLockError::Error(error) => error,
        })?;
        Ok(Self { path, locked_handle })
    }

    pub(super) fn list_buckets(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let file_name = entry?.file_name();
            let name = file_name.to_str().and_then(|name| name.strip_suffix(BUCKET_SUFFIX));
            names.extend(name.map(str::to_owned));
        }
        Ok(names)
    }

    /// Opens or creates the directory of a bucket. `s3s` has validated `name`, so it has no slash.
    pub(super) fn open_bucket(&self, name: &str) -> io::Result<BucketDirectory> {
        let path = self.path.join(format!("{name}{BUCKET_SUFFIX}"));
        let shards: Vec<_> =
            (0..SHARD_COUNT).map(|index| path.join(format!("{index:02}"))).collect();
        shards.iter().try_for_each(fs::create_dir_all)?;
        File::open(&path)?.sync_all()?;
        self.locked_handle.sync_all()?;
        Ok(BucketDirectory { shards })
    }
}

pub(super) struct BucketDirectory {
    shards: Vec<PathBuf>,
}

impl BucketDirectory {
    /// Reads the footer of every object, and removes the staged files of an earlier process.
    pub(super) fn load_descriptions(&self) -> io::Result<Vec<(String, Description)>> {
        std::thread::scope(|scope| {
            let threads: Vec<_> =
                self.shards.iter().map(|shard| scope.spawn(|| load_shard(shard))).collect();
            let mut descriptions = Vec::new();
            for thread in threads {
                descriptions.extend(
                    thread.join().map_err(|_| io::Error::other("a loading thread panicked"))??,
                );
            }
            Ok(descriptions)
        })
    }

    fn get_shard_path(&self, key: &str) -> &Path {
        &self.shards[usize::from(blake3::hash(key.as_bytes()).as_bytes()[0] % SHARD_COUNT)]
    }

    fn get_object_path(&self, key: &str) -> PathBuf {
        let hash = blake3::hash(key.as_bytes()).to_hex();
        self.get_shard_path(key).join(format!("{}.{OBJECT_EXTENSION}", &hash[..32]))
    }

    fn create_staged_file(&self, key: &str) -> io::Result<NamedTempFile> {
        let suffix = format!(".{STAGED_EXTENSION}");
        tempfile::Builder::new()
            .prefix("")
            .rand_bytes(16)
            .suffix(&suffix)
            .tempfile_in(self.get_shard_path(key))
    }

    pub(super) fn write_part(&self, key: &str, bytes: &[u8]) -> io::Result<TempPath> {
        let mut file = self.create_staged_file(key)?;
        file.write_all(bytes)?;
        Ok(file.into_temp_path())
    }

    /// Writes and syncs a complete object file under a temporary name.
    pub(super) fn stage_file(
        &self,
        key: &str,
        description: &Description,
        sources: &[Reader],
    ) -> S3Result<TempPath> {
        let mut file = self.create_staged_file(key).map_err(convert_io_error)?;
        for source in sources {
            let size = source.get_size();
            for start in (0..size).step_by(COPY_CHUNK_BYTES as usize) {
                let chunk = source.read_range(start..size.min(start + COPY_CHUNK_BYTES))?;
                file.write_all(&chunk).map_err(convert_io_error)?;
            }
        }
        write_footer(file.as_file_mut(), key, description).map_err(convert_io_error)?;
        Ok(file.into_temp_path())
    }

    pub(super) fn publish_file(&self, staged_path: TempPath, key: &str) -> io::Result<()> {
        Ok(staged_path.persist(self.get_object_path(key))?)
    }

    pub(super) fn open_file(&self, key: &str) -> io::Result<File> {
        File::open(self.get_object_path(key))
    }

    pub(super) fn remove_file(&self, key: &str) -> io::Result<()> {
        fs::remove_file(self.get_object_path(key))
    }

    /// Makes all earlier renames and removals of `keys` durable.
    pub(super) fn sync_keys(&self, keys: &[&str]) -> io::Result<()> {
        let shards: BTreeSet<_> = keys.iter().map(|key| self.get_shard_path(key)).collect();
        shards.into_iter().try_for_each(|shard| File::open(shard)?.sync_all())
    }
}

fn load_shard(shard: &Path) -> io::Result<Vec<(String, Description)>> {
    let mut descriptions = Vec::new();
    for entry in fs::read_dir(shard)? {
        let path = entry?.path();
        match path.extension().and_then(|extension| extension.to_str()) {
            Some(OBJECT_EXTENSION) => descriptions.push(read_footer(&path).map_err(|error| {
                io::Error::other(format!("cannot read the footer of {}: {error}", path.display()))
            })?),
            Some(STAGED_EXTENSION) => fs::remove_file(path)?,
            _ => {}
        }
    }
    Ok(descriptions)
}

fn write_footer(file: &mut File, key: &str, description: &Description) -> io::Result<()> {
    let mut footer = serde_json::to_vec(&(key, description))?;
    footer.extend((footer.len() as u32).to_le_bytes());
    file.write_all(&footer)?;
    file.sync_all()
}

fn read_footer(path: &Path) -> io::Result<(String, Description)> {
    let build_error = || io::Error::other("the file is truncated or is not an object file");
    let file = File::open(path)?;
    let footer_end = file.metadata()?.len().checked_sub(4).ok_or_else(build_error)?;
    let mut length = [0; 4];
    file.read_exact_at(&mut length, footer_end)?;
    let length = u32::from_le_bytes(length);
    let footer_start = footer_end.checked_sub(length.into()).filter(|_| length <= MAX_FOOTER_BYTES);
    let footer_start = footer_start.ok_or_else(build_error)?;
    let mut footer = vec![0; length as usize];
    file.read_exact_at(&mut footer, footer_start)?;
    let (key, description): (String, Description) = serde_json::from_slice(&footer)?;
    if description.size != footer_start {
        return Err(build_error());
    }
    Ok((key, description))
}
