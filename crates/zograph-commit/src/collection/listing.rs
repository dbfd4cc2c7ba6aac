//! Lists the old objects of one branch without listing all its recent ones.

use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use zograph_store::{ObjectInfo, Store};

use crate::{Error, Result};

const PAGE_LENGTH: usize = 1000;

/// File and intent keys continue with one hexadecimal digit and a slash.
const SHARD_COUNT: u32 = 16;

/// Each deleted key counts against the store's 3,500 writes per second and prefix. One page per
/// second and shard leaves most of them to the committer.
const PAGE_INTERVAL: Duration = Duration::from_secs(1);

/// Streams pages of the objects under `prefix`. Within a shard, keys are in order of creation, and
/// the listing stops after a page for which `is_recent` is true.
pub(super) fn scan_pages<'a>(
    store: &'a Store,
    prefix: String,
    is_recent: impl Fn(&[ObjectInfo]) -> bool + Copy + Send + Sync + 'a,
) -> BoxStream<'a, Result<Vec<ObjectInfo>>> {
    let pages = async move {
        // One request is enough for most branches.
        let first_page = store.list_page(&prefix, None, PAGE_LENGTH).await?;
        if first_page.len() < PAGE_LENGTH {
            return Ok::<_, Error>(stream::iter([Ok(first_page)]).boxed());
        }
        let scan = |shard: u32| scan_shard(store, format!("{prefix}{shard:x}/"), is_recent);
        Ok(stream::select_all((0..SHARD_COUNT).map(scan)).boxed())
    };
    stream::once(pages).try_flatten().boxed()
}

fn scan_shard<'a>(
    store: &'a Store,
    prefix: String,
    is_recent: impl Fn(&[ObjectInfo]) -> bool + Copy + Send + Sync + 'a,
) -> BoxStream<'a, Result<Vec<ObjectInfo>>> {
    let read_page = move |cursor: Option<(String, Option<String>)>| async move {
        let Some((prefix, start_after)) = cursor else { return Ok(None) };
        if start_after.is_some() {
            sleep(PAGE_INTERVAL).await;
        }
        let page = store.list_page(&prefix, start_after.as_deref(), PAGE_LENGTH).await?;
        let last = page.last().filter(|_| page.len() == PAGE_LENGTH && !is_recent(&page));
        let cursor = last.map(|object| (prefix, Some(object.key.clone())));
        Ok(Some((page, cursor)))
    };
    stream::try_unfold(Some((prefix, None)), read_page).boxed()
}
