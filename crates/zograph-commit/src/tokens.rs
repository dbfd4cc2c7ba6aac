//! The object that holds the server's tokens, and the marker that proves a loss of it.
//!
//! A loopback server is open while the database has never had a token, so a missing object must not
//! be taken for that.

use zograph_store::{Object, StoreError, boxed_future, encode_object, read_format_version};

use crate::identity::publication::{
    PendingObjects, complete_publication, read_optional_object, read_publication, read_state,
};
use crate::{Node, Result};

/// The server's list of tokens. A copy without it would be open to every local user.
pub const TOKENS_KEY: &str = "access/tokens";

/// Written after the first tokens. It is outside `access/`, so a loss of that prefix leaves it.
const MARKER_KEY: &str = "has-tokens";

impl Node {
    /// Returns the object `access/tokens`, or `None` if the database has never had a token, and whether
    /// the marker is known to exist. If the object is lost or fails its checksum, the error is `Damaged`.
    #[boxed_future]
    pub async fn read_tokens_object(&self) -> Result<(Option<Object>, bool)> {
        let store = self.store();
        let read_object = |pending: PendingObjects| async move {
            let stored = read_optional_object(store, TOKENS_KEY).await;
            stored.map(|stored| pending.resolve_object(TOKENS_KEY, stored))
        };
        let copy_status = &self.context.identity.copy_status;
        // Finds a killed backup, whose tokens may not be stored yet.
        copy_status.confirm_backup(store).await?;
        let pending = copy_status.get_pending_objects();
        let (object, marker) =
            futures::join!(read_object(pending), read_optional_object(store, MARKER_KEY));
        let (mut object, has_marker) = (object?, matches!(marker, Ok(Some(_))));
        if object.is_none() && (marker?.is_some() || self.has_backed_up_tokens().await?) {
            let (_, pending) = read_publication(store).await?;
            // The first token may have been created between the reads.
            let reason = "it is missing, although the database has had tokens; copy it from a \
                          backup, or from a new database with new tokens";
            object =
                Some(read_object(pending).await?.ok_or(StoreError::damaged(TOKENS_KEY, reason))?);
        }
        object.as_ref().map(|object| read_format_version(TOKENS_KEY, &object.bytes)).transpose()?;
        Ok((object, has_marker))
    }

    /// Records that `access/tokens` exists.
    pub async fn store_token_marker(&self) -> Result<()> {
        Ok(self.store().put_immutable(MARKER_KEY, encode_object(&())).await?)
    }

    /// Stores the tokens of a killed backup, which readers take from its parts. It must precede a
    /// change of the tokens.
    #[boxed_future]
    pub async fn store_pending_tokens(&self) -> Result<()> {
        if self.may_be_copy() {
            complete_publication(self.store()).await?;
        }
        Ok(())
    }

    fn may_be_copy(&self) -> bool {
        self.context.identity.get_database_id().is_none_or(|id| id.is_copy())
    }

    /// Returns whether a backup has written tokens to this store, which then needs no marker.
    async fn has_backed_up_tokens(&self) -> Result<bool> {
        Ok(self.may_be_copy()
            && read_state(self.store()).await?.is_some_and(|state| state.tokens_hash.is_some()))
    }
}
