//! A directory walk in key order.

use std::path::Path;
use std::{fs, io};

use super::files::is_missing;
use crate::key::is_valid_key;
use crate::runtime::convert_to_unix_ms;
use crate::{ListPage, ObjectInfo};

/// Lists the first `limit` keys above `start_after` that start with `prefix`.
pub(super) fn list_page(
    root: &Path,
    prefix: &str,
    start_after: &str,
    limit: usize,
) -> io::Result<ListPage> {
    let mut objects = Vec::new();
    // A stack whose top is the smallest entry. A directory ends with `/`, and so sorts exactly
    // where its keys do.
    let mut pending = vec![prefix[..prefix.rfind('/').map_or(0, |index| index + 1)].to_owned()];
    while let Some(key) = pending.pop() {
        let result = if key.is_empty() || key.ends_with('/') {
            list_children(root, &key, prefix, start_after).map(|children| pending.extend(children))
        } else if objects.len() == limit {
            return Ok(ListPage { objects, is_truncated: true, continuation_token: None });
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
    use std::time::Duration;

    use tokio::time::Instant;

    use super::*;

    /// Returns the shortest of 50 listings of the first key among `file_count`.
    fn measure_first_page(file_count: usize) -> Duration {
        let root = tempfile::tempdir().unwrap();
        for index in 0..file_count {
            fs::write(root.path().join(index.to_string()), "").unwrap();
        }
        let measure_listing = |_| {
            let start = Instant::now();
            assert_eq!(list_page(root.path(), "", "", 1).unwrap().objects.len(), 1);
            start.elapsed()
        };
        (0..50).map(measure_listing).min().unwrap()
    }

    /// A known issue: each page reads and sorts the whole directory.
    #[test]
    #[should_panic(expected = "depends on the size of the directory")]
    fn cost_of_a_page_is_independent_of_the_size_of_its_directory() {
        let [small, large] = [2, 4000].map(measure_first_page);
        assert!(
            large < small * 10,
            "the time of a page depends on the size of the directory: {small:?}, {large:?}"
        );
    }
}
