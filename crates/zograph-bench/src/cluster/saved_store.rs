//! An emulator's data directory that many runs start from, and none changes.

use std::fs;
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use tempfile::TempDir;

/// Creates an empty directory beside `path`, and therefore on its file system.
pub(crate) fn create_sibling_directory(path: &Path) -> Result<TempDir> {
    let path = std::path::absolute(path)?;
    let parent = path.parent().with_context(|| format!("{} has no parent", path.display()))?;
    fs::create_dir_all(parent)
        .and_then(|()| tempfile::Builder::new().prefix("zograph-bench-store-").tempdir_in(parent))
        .with_context(|| format!("cannot create a directory in {}", parent.display()))
}

/// Copies `saved_directory` with hard links. The emulator replaces a file by renaming and never
/// writes into one, so changes to the copy do not reach the original.
pub(super) fn link_saved_store(saved_directory: &Path) -> Result<TempDir> {
    let copy = create_sibling_directory(saved_directory)?;
    link_files(saved_directory, copy.path())
        .with_context(|| format!("cannot link the files of {}", saved_directory.display()))?;
    Ok(copy)
}

fn link_files(source: &Path, destination: &Path) -> io::Result<()> {
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let path = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            fs::create_dir(&path)?;
            link_files(&entry.path(), &path)?;
        } else {
            fs::hard_link(entry.path(), path)?;
        }
    }
    Ok(())
}
