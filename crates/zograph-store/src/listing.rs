//! Listings in key order, also from a store that lists in no order.

use std::collections::BTreeMap;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};

use crate::backend::MAX_KEYS_PER_REQUEST;
use crate::boxed_future;
use crate::key::check_prefix;
use crate::namespace::restore_prefix;
use crate::store::Shared;
use crate::{ObjectInfo, Result, Store, StoreError};

impl Store {
    /// Lists every key that starts with `prefix`, in ascending order. It is never partial.
    #[boxed_future]
    pub async fn list(&self, prefix: &str) -> Result<Vec<ObjectInfo>> {
        self.list_page(prefix, None, usize::MAX).await
    }

    /// Lists the first `limit` keys above `start_after` that start with `prefix`.
    ///
    /// Fewer than `limit` keys means that no more follow. Where [`Store::scan_unordered`] is
    /// available, every call reads the whole directory of `prefix`.
    #[boxed_future]
    pub async fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<ObjectInfo>> {
        check_prefix(prefix)?;
        if let Some(pages) = self.scan_unordered(prefix) {
            return select_first_objects(pages, start_after, limit).await;
        }
        let Shared { backend, lists, .. } = &*self.shared;
        let stored_prefix = &*self.resolve_key(prefix);
        let start_after = start_after.map(|key| self.resolve_key(key));
        let mut objects: Vec<ObjectInfo> = Vec::new();
        let mut token: Option<String> = None;
        while objects.len() < limit {
            let cursor =
                objects.last().map(|object| object.key.as_str()).or(start_after.as_deref());
            let page_limit = MAX_KEYS_PER_REQUEST.min(limit - objects.len());
            let page = lists
                .send_reliably(prefix, &0.into(), || match &token {
                    Some(token) => {
                        backend.continue_listing(stored_prefix, cursor, page_limit, token)
                    }
                    None => backend.list_page(stored_prefix, cursor, page_limit),
                })
                .await?;
            if token.is_some() && page.continuation_token == token {
                return Err(StoreError::configuration(format!(
                    "the listing of {prefix:?} does not advance: the store repeats its continuation token"
                )));
            }
            token = page.continuation_token;
            objects.extend(page.objects);
            if !page.is_truncated {
                break;
            }
        }
        restore_prefix(&mut objects, stored_prefix, prefix);
        Ok(objects)
    }

    /// Streams the keys that start with `prefix` in no order, or returns `None` if the store lists
    /// in order. A page may be empty.
    pub fn scan_unordered(&self, prefix: &str) -> Option<BoxStream<'_, Result<Vec<ObjectInfo>>>> {
        let Shared { backend, lists, .. } = &*self.shared;
        let lister = backend.get_unordered_lister()?;
        let read_page = move |cursor: Option<(String, Option<String>)>| async move {
            let Some((prefix, token)) = cursor else { return Ok(None) };
            check_prefix(&prefix)?;
            let stored_prefix = self.resolve_key(&prefix).into_owned();
            let directory = &stored_prefix[..stored_prefix.rfind('/').map_or(0, |index| index + 1)];
            let create_request = || lister.list_directory(directory, token.as_deref());
            let (mut objects, token) =
                lists.send_reliably(&prefix, &0.into(), create_request).await?;
            objects.retain(|object| object.key.starts_with(&stored_prefix));
            restore_prefix(&mut objects, &stored_prefix, &prefix);
            Ok(Some((objects, token.map(|token| (prefix, Some(token))))))
        };
        Some(stream::try_unfold(Some((prefix.to_owned(), None)), read_page).boxed())
    }
}

/// Holds at most `limit` objects, however many `pages` has.
async fn select_first_objects(
    mut pages: BoxStream<'_, Result<Vec<ObjectInfo>>>,
    start_after: Option<&str>,
    limit: usize,
) -> Result<Vec<ObjectInfo>> {
    let mut objects = BTreeMap::new();
    while let Some(page) = pages.try_next().await? {
        for object in page.into_iter().filter(|object| Some(object.key.as_str()) > start_after) {
            objects.insert(object.key.clone(), object);
            if objects.len() > limit {
                objects.pop_last();
            }
        }
    }
    Ok(objects.into_values().collect())
}
