//! The blocking file operations of the directory backend.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

use super::claim::{Claim, remove_entry};
use super::mounts::check_file_system;
use crate::key::is_nonce;
use crate::runtime::convert_to_unix_ms;
use crate::{ETag, Object, Runtime, compute_backoff};

/// `@` is not a key character, so these names cannot collide with an object or be listed.
const STAGING_DIRECTORY: &str = "@staging";
const CLAIMS_DIRECTORY: &str = "@claims";
/// The objects in this directory are secrets, which only the owner of their files may read.
const SECRET_PREFIX: &str = "access/";
/// Has the state of a backup, and the parts of its publication, which hold a copy of the tokens.
const PUBLICATION_PREFIX: &str = "backup/";
const SECRET_MODE: u32 = 0o600;
/// Removing the file of a writer that is still alive only makes that write fail.
const ABANDONED_AGE_MS: u64 = 3_600_000;
const MAX_CLAIM_ATTEMPTS: u32 = 32;
const MAX_REMEMBERED_DIRECTORIES: usize = 65_536;

/// What must be true of an object for a put to replace it.
pub(super) enum Condition {
    Always,
    /// `None` means that the object is absent.
    HasETag(Option<ETag>),
}

pub(super) struct Files {
    pub(super) root: PathBuf,
    runtime: Runtime,
    /// Directories whose whole path is known to be on disk. Directories are never removed.
    durable_directories: Mutex<BTreeSet<PathBuf>>,
}

/// Returns whether `error` means that the path does not exist.
pub(super) fn is_missing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// Returns whether `name` is that of a staged file or a claim. Any other file is not zograph's.
fn is_temporary_name(name: &str) -> bool {
    match name.split_once('-') {
        Some((key_hash, nonce)) => is_nonce(key_hash, 32) && is_nonce(nonce, 16),
        None => is_nonce(name, 16),
    }
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

impl Files {
    pub(super) fn open(root: &Path, runtime: Runtime) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        check_file_system(&root)?;
        let missing_count = root.ancestors().take_while(|path| !path.exists()).count();
        for name in [STAGING_DIRECTORY, CLAIMS_DIRECTORY] {
            fs::create_dir_all(root.join(name))?;
        }
        root.ancestors().take(missing_count + 1).try_for_each(sync_directory)?;
        let files = Self { root, runtime, durable_directories: Mutex::default() };
        files.remove_abandoned_files()?;
        files.restrict_secrets();
        Ok(files)
    }

    /// Format 1 wrote secrets with the default mode. Only their owner can change that.
    fn restrict_secrets(&self) {
        for entry in fs::read_dir(self.root.join(SECRET_PREFIX)).into_iter().flatten().flatten() {
            if entry.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o077 != 0)
                && let Err(error) =
                    fs::set_permissions(entry.path(), fs::Permissions::from_mode(SECRET_MODE))
            {
                tracing::warn!(path = %entry.path().display(), %error, "other users can read a secret");
            }
        }
    }

    fn remove_abandoned_files(&self) -> io::Result<()> {
        let now_ms = self.runtime.read_wall_clock_ms();
        for name in [STAGING_DIRECTORY, CLAIMS_DIRECTORY] {
            for entry in fs::read_dir(self.root.join(name))? {
                let entry = entry?;
                // Its owner or another starting process may remove the entry first.
                if entry.file_name().to_str().is_some_and(is_temporary_name)
                    && let Ok(metadata) = entry.metadata()
                    && convert_to_unix_ms(metadata.modified()?) + ABANDONED_AGE_MS < now_ms
                {
                    let _ = remove_entry(&entry.path(), metadata.is_dir());
                }
            }
        }
        Ok(())
    }

    /// Fails if the store was removed or unmounted, which must not look like an empty store.
    pub(super) fn check_root(&self) -> io::Result<()> {
        match fs::metadata(self.root.join(CLAIMS_DIRECTORY)) {
            Err(error) if is_missing(&error) => {
                Err(io::Error::other("the store directory is gone"))
            }
            result => result.map(drop),
        }
    }

    fn open_object(&self, key: &str) -> io::Result<Option<(File, fs::Metadata)>> {
        match File::open(self.root.join(key)) {
            Ok(file) => {
                let metadata = file.metadata()?;
                Ok(metadata.is_file().then_some((file, metadata)))
            }
            Err(error) if is_missing(&error) => self.check_root().map(|()| None),
            Err(error) => Err(error),
        }
    }

    fn read_object(&self, key: &str) -> io::Result<Option<Object>> {
        let Some((mut file, metadata)) = self.open_object(key)? else { return Ok(None) };
        let mut content = Vec::new();
        file.read_to_end(&mut content)?;
        let modified_ms = convert_to_unix_ms(metadata.modified()?);
        Ok(Some(Object { etag: ETag::from_content(&content), bytes: content.into(), modified_ms }))
    }

    /// Reads an object and makes its directory entry durable.
    ///
    /// A rename is visible before its writer has synchronized it. Without this, a reader could
    /// report a commit that a power failure then undoes.
    pub(super) fn read_durable_object(&self, key: &str) -> io::Result<Option<Object>> {
        let object = self.read_object(key)?;
        if object.is_some() {
            sync_directory(&self.get_parent(key))?;
        }
        Ok(object)
    }

    /// Returns the size of the object and the part of `range` that it contains.
    pub(super) fn read_range(
        &self,
        key: &str,
        range: Range<u64>,
    ) -> io::Result<Option<(u64, Bytes)>> {
        let Some((mut file, metadata)) = self.open_object(key)? else { return Ok(None) };
        let (start, end) = (range.start.min(metadata.len()), range.end.min(metadata.len()));
        let mut content = vec![0; end.saturating_sub(start) as usize];
        file.seek(SeekFrom::Start(start))?;
        file.read_exact(&mut content)?;
        Ok(Some((metadata.len(), content.into())))
    }

    /// Reads the clock that sets the modification times of objects, from an empty file.
    pub(super) fn read_clock_ms(&self) -> io::Result<u64> {
        let name = format!("{:016x}", self.runtime.generate_u64());
        let path = self.root.join(STAGING_DIRECTORY).join(name);
        let modified = File::create_new(&path)?.metadata().and_then(|it| it.modified());
        fs::remove_file(path).and(modified).map(convert_to_unix_ms)
    }

    /// Durably writes an object, or returns `false` if `condition` does not hold.
    pub(super) fn write_object(
        &self,
        key: &str,
        content: &[u8],
        condition: &Condition,
    ) -> io::Result<bool> {
        let parent = self.get_parent(key);
        let is_written = self.retry_while_revoked(|nonce| {
            // A writer that has already lost must not revoke the claim of one that can win.
            if !self.check_condition(key, condition)? {
                return Ok(false);
            }
            self.create_durable_directory(&parent)?;
            let staged_path = self.root.join(STAGING_DIRECTORY).join(format!("{nonce:016x}"));
            let claim =
                self.stage_and_claim(key, content, nonce, &staged_path).inspect_err(|_| {
                    let _ = fs::remove_file(&staged_path);
                })?;
            if !self.check_condition(key, condition)? {
                return Ok(false);
            }
            claim.commit(&self.root.join(key)).map(|()| true)
        })?;
        if is_written {
            sync_directory(&parent)?;
        }
        Ok(is_written)
    }

    /// The slow part comes before the claim, so that a claim is held for microseconds.
    fn stage_and_claim(
        &self,
        key: &str,
        content: &[u8],
        nonce: u64,
        staged_path: &Path,
    ) -> io::Result<Claim> {
        let is_part = key.starts_with(PUBLICATION_PREFIX) && !key.ends_with("/state");
        let is_secret = key.starts_with(SECRET_PREFIX) || is_part;
        let mode = if is_secret { SECRET_MODE } else { 0o666 };
        let mut file = File::options().write(true).create_new(true).mode(mode).open(staged_path)?;
        file.write_all(content)?;
        file.sync_all()?;
        Claim::for_put(&self.root.join(CLAIMS_DIRECTORY), key, nonce, staged_path)
    }

    pub(super) fn delete_objects(&self, keys: &[String]) -> io::Result<()> {
        let mut parents = BTreeSet::new();
        for key in keys {
            self.retry_while_revoked(|nonce| {
                if self.open_object(key)?.is_none() {
                    return Ok(());
                }
                parents.insert(self.get_parent(key));
                Claim::for_delete(&self.root.join(CLAIMS_DIRECTORY), key, nonce)?
                    .commit(&self.root.join(key))
            })?;
        }
        parents.iter().try_for_each(|parent| sync_directory(parent))
    }

    /// Calls `attempt` with a new nonce while it fails with `NotFound`, as a revoked claim does.
    fn retry_while_revoked<T>(
        &self,
        mut attempt: impl FnMut(u64) -> io::Result<T>,
    ) -> io::Result<T> {
        for retry_index in 0..MAX_CLAIM_ATTEMPTS {
            match attempt(self.runtime.generate_u64()) {
                Err(error) if error.kind() == ErrorKind::NotFound => self.check_root()?,
                result => return result,
            }
            // The directory may have been removed by hand.
            self.durable_directories.lock().clear();
            let (base, maximum) = (Duration::from_micros(200), Duration::from_millis(50));
            std::thread::sleep(compute_backoff(&self.runtime, retry_index, base, maximum));
        }
        Err(io::Error::other(format!("other writers revoked {MAX_CLAIM_ATTEMPTS} attempts")))
    }

    fn check_condition(&self, key: &str, condition: &Condition) -> io::Result<bool> {
        match condition {
            Condition::Always => Ok(true),
            Condition::HasETag(etag) => Ok(self.read_object(key)?.map(|found| found.etag) == *etag),
        }
    }

    fn get_parent(&self, key: &str) -> PathBuf {
        key.rsplit_once('/').map_or_else(|| self.root.clone(), |(parent, _)| self.root.join(parent))
    }

    fn create_durable_directory(&self, path: &Path) -> io::Result<()> {
        if path == self.root || self.durable_directories.lock().contains(path) {
            return Ok(());
        }
        let parent = path.parent().unwrap_or(&self.root);
        self.create_durable_directory(parent)?;
        match fs::create_dir(path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            // Another process may have created it and not yet synchronized it.
            _ => sync_directory(parent)?,
        }
        let mut directories = self.durable_directories.lock();
        if directories.len() >= MAX_REMEMBERED_DIRECTORIES {
            directories.clear();
        }
        directories.insert(path.to_owned());
        Ok(())
    }
}
