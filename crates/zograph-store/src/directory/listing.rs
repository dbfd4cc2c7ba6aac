//! A directory walk in key order.

use std::path::Path;
use std::{fs, io};

use super::files::is_missing;
use crate::key::is_valid_key;
use crate::runtime::convert_to_unix_ms;
use crate::{ListPage, ObjectInfo};

/// No key has this character.
const SEPARATOR: char = '\n';

/// Lists the first `limit` keys above `start_after` that start with `prefix`. `token` is that of the
/// previous page: the entries that the walk has read and not yet visited, so no directory is read twice.
pub(super) fn list_page(
    root: &Path,
    prefix: &str,
    start_after: &str,
    limit: usize,
    token: Option<String>,
) -> io::Result<ListPage> {
    let mut objects = Vec::new();
    // A stack whose top is the smallest entry. A directory ends with `/`, and so sorts exactly
    // where its keys do.
    let first_directory = &prefix[..prefix.rfind('/').map_or(0, |index| index + 1)];
    let mut pending = token.unwrap_or_else(|| format!("{SEPARATOR}{first_directory}"));
    while let Some(index) = pending.rfind(SEPARATOR) {
        let is_directory = pending.ends_with(['/', SEPARATOR]);
        if !is_directory && objects.len() == limit {
            return Ok(ListPage { objects, is_truncated: true, continuation_token: Some(pending) });
        }
        let key = pending.drain(index..).skip(1).collect::<String>();
        let result = if is_directory {
            let children = list_children(root, &key, prefix, start_after);
            children.map(|children| {
                pending.extend(children.iter().map(|it| format!("{SEPARATOR}{it}")))
            })
        } else {
            read_object_info(root, key).map(|object| objects.push(object))
        };
        // The prefix may not exist, and an object may be deleted during the walk.
        result.or_else(|error| if is_missing(&error) { Ok(()) } else { Err(error) })?;
    }
    Ok(ListPage { objects, is_truncated: false, continuation_token: None })
}

/// Returns the children of `directory` that can hold a matching key, in descending order.
fn list_children(
    root: &Path,
    directory: &str,
    prefix: &str,
    start_after: &str,
) -> io::Result<Vec<String>> {
    let mut children = Vec::new();
    for entry in fs::read_dir(root.join(directory))? {
        let entry = entry?;
        let mut key = format!("{directory}{}", entry.file_name().to_string_lossy());
        if !is_valid_key(&key) || !key.starts_with(prefix) {
            continue;
        }
        let is_directory = match entry.file_type() {
            Err(error) if is_missing(&error) => continue,
            file_type => file_type?.is_dir(),
        };
        if is_directory {
            key.push('/');
        }
        if key.as_str() > start_after || (is_directory && start_after.starts_with(&key)) {
            children.push(key);
        }
    }
    children.sort_unstable_by(|left, right| right.cmp(left));
    // A file that is replaced during the scan may be returned twice.
    children.dedup();
    Ok(children)
}

fn read_object_info(root: &Path, key: String) -> io::Result<ObjectInfo> {
    let metadata = fs::metadata(root.join(&key))?;
    Ok(ObjectInfo {
        key,
        size: metadata.len(),
        modified_ms: convert_to_unix_ms(metadata.modified()?),
    })
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;

    use super::*;
    use crate::{Runtime, Store, StoreOptions};

    /// A file that is created during a listing shows whether a later page reads its directory again.
    #[tokio::test]
    async fn a_listing_reads_each_directory_once() {
        let root = tempfile::tempdir().unwrap();
        let (path, options) = (root.path().to_str().unwrap(), StoreOptions::default());
        let store = Store::open(path, &options, Runtime::system()).await.unwrap();
        let keys = Vec::from_iter((0..2500).map(|index| format!("a/{}/{index:04}", index / 2100)));
        for key in &keys {
            fs::create_dir_all(root.path().join(&key[..3])).unwrap();
            fs::write(root.path().join(key), "").unwrap();
        }
        let mut pages = store.scan_ordered("a/", None, usize::MAX);
        let mut objects = pages.try_next().await.unwrap().unwrap();
        fs::write(root.path().join("a/0/later"), "").unwrap();
        objects.extend(pages.try_concat().await.unwrap());
        assert_eq!(Vec::from_iter(objects.into_iter().map(|object| object.key)), keys);
    }
}
