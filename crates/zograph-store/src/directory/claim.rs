//! Mutual exclusion between processes that a paused or killed process cannot block.
//!
//! A writer creates a *claim* on a key, revokes all other claims on that key, checks its condition,
//! and then makes its change with one `rename` that involves the claim. Revoking removes the claim,
//! so the rename of a revoked writer fails, however late it runs.
//!
//! Of two writers whose claims overlap, the later one lists the claims after the earlier claim
//! exists, and revokes it unless its rename has already happened. So no change to the key can fall
//! between a writer's check and its successful rename.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_128;

/// A revocable right to change one key. Dropping it removes it.
pub(super) struct Claim {
    path: PathBuf,
    /// A put's claim is the new file. A delete's claim is an empty directory that receives the
    /// old file.
    is_directory: bool,
}

impl Claim {
    /// Claims `key` for a put of the file at `staged_path`, which is moved.
    pub(super) fn for_put(
        directory: &Path,
        key: &str,
        nonce: u64,
        staged_path: &Path,
    ) -> io::Result<Self> {
        Self::create(directory, key, nonce, false, |path| fs::rename(staged_path, path))
    }

    /// Claims `key` for a delete.
    pub(super) fn for_delete(directory: &Path, key: &str, nonce: u64) -> io::Result<Self> {
        Self::create(directory, key, nonce, true, |path| fs::create_dir(path))
    }

    fn create(
        directory: &Path,
        key: &str,
        nonce: u64,
        is_directory: bool,
        create_entry: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<Self> {
        let key_hash = format!("{:032x}", xxh3_128(key.as_bytes()));
        let path = directory.join(format!("{key_hash}-{nonce:016x}"));
        create_entry(&path)?;
        let claim = Self { path, is_directory };
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(key_hash.as_bytes())
                && entry.path() != claim.path
            {
                revoke_claim(&entry)?;
            }
        }
        Ok(claim)
    }

    /// Replaces or deletes the object at `object_path`. It fails with `NotFound`, and changes
    /// nothing, if the claim was revoked or if there is no object to delete.
    pub(super) fn commit(self, object_path: &Path) -> io::Result<()> {
        if self.is_directory {
            fs::rename(object_path, self.path.join("deleted"))
        } else {
            fs::rename(&self.path, object_path)
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        // A claim that is left behind blocks nobody, and a later start-up removes it.
        let _ = remove_entry(&self.path, self.is_directory);
    }
}

pub(super) fn remove_entry(path: &Path, is_directory: bool) -> io::Result<()> {
    if is_directory { fs::remove_dir_all(path) } else { fs::remove_file(path) }
}

fn revoke_claim(entry: &fs::DirEntry) -> io::Result<()> {
    let result = entry.file_type().and_then(|file_type| {
        if file_type.is_dir() {
            fs::remove_dir(entry.path())
        } else {
            fs::remove_file(entry.path())
        }
    });
    match result {
        // In both cases the claim can no longer be committed: it is gone or was already used.
        Err(error)
            if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::DirectoryNotEmpty) =>
        {
            Ok(())
        }
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_put_claim(root: &Path, key: &str, nonce: u64) -> Claim {
        fs::create_dir_all(root.join("claims")).unwrap();
        fs::write(root.join("staged"), nonce.to_string()).unwrap();
        Claim::for_put(&root.join("claims"), key, nonce, &root.join("staged")).unwrap()
    }

    #[test]
    fn paused_writers_cannot_commit_after_a_later_claim() {
        let directory = tempfile::tempdir().unwrap();
        let (root, object_path) = (directory.path(), directory.path().join("head"));
        let other_key = create_put_claim(root, "other", 1);
        let paused_put = create_put_claim(root, "head", 2);
        let paused_delete = Claim::for_delete(&root.join("claims"), "head", 3).unwrap();
        create_put_claim(root, "head", 4).commit(&object_path).unwrap();

        for claim in [paused_put, paused_delete] {
            assert_eq!(claim.commit(&object_path).unwrap_err().kind(), ErrorKind::NotFound);
        }
        assert_eq!(fs::read_to_string(&object_path).unwrap(), "4");
        other_key.commit(&root.join("other")).unwrap();
        assert_eq!(fs::read_dir(root.join("claims")).unwrap().count(), 0);
    }
}
