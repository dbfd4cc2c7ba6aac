//! Pins that clients hold. Tags and the pins of forks have other ID prefixes.

use zograph_commit::{DEFAULT_RETENTION, Pin, PinHolder, Result, Snapshot};
use zograph_store::boxed_future;

use super::retention::parse_retention;
use super::{
    CreatePinRequest, ListPinsRequest, ListPinsResponse, PinInfo, ReleasePinRequest,
    RenewPinRequest,
};
use crate::Database;
use crate::cursor::{decode_cursor, encode_cursor};
use crate::history::format_time;
use crate::limits::{DEFAULT_LIST_PAGE_LENGTH, resolve_page_length};

const PIN_ID_PREFIX: &str = "pin/";

fn format_pin_id(pin_id: &str) -> String {
    format!("{PIN_ID_PREFIX}{pin_id}")
}

fn describe_pin(pin: &Pin) -> PinInfo {
    PinInfo {
        pin_id: pin.id[PIN_ID_PREFIX.len()..].to_owned(),
        version: pin.version,
        expires_at: format_time(pin.expires_at_ms.unwrap_or(u64::MAX)),
    }
}

impl Database {
    /// Keeps a version readable until the returned time, even if its branch is deleted.
    #[boxed_future]
    pub async fn create_pin(&self, request: CreatePinRequest) -> Result<PinInfo> {
        let CreatePinRequest { branch, version, retention_s, write_id } = request;
        let retention = parse_retention(retention_s)?.unwrap_or(DEFAULT_RETENTION);
        let id = self.create_change_id(write_id, &("create pin", version, retention))?;
        let (branch, pin_id) =
            (self.get_branch(&branch)?, format_pin_id(&self.generate_write_id()));
        let pinned = branch.create_pin(&id, &pin_id, version, Some(retention), PinHolder::User);
        Ok(describe_pin(&pinned.await?))
    }

    /// Extends a pin that has not been collected.
    #[boxed_future]
    pub async fn renew_pin(&self, request: RenewPinRequest) -> Result<PinInfo> {
        let RenewPinRequest { branch, pin_id, retention_s, write_id } = request;
        let retention = parse_retention(retention_s)?.unwrap_or(DEFAULT_RETENTION);
        let id = self.create_change_id(write_id, &("renew pin", &pin_id, retention))?;
        let branch = self.get_branch(&branch)?;
        Ok(describe_pin(&branch.renew_pin(&id, &format_pin_id(&pin_id), retention).await?))
    }

    /// Removes a pin and returns it. Its version then expires like any other.
    #[boxed_future]
    pub async fn release_pin(&self, request: ReleasePinRequest) -> Result<PinInfo> {
        let ReleasePinRequest { branch, pin_id, write_id } = request;
        let id = self.create_change_id(write_id, &("release pin", &pin_id))?;
        let branch = self.get_branch(&branch)?;
        Ok(describe_pin(&branch.delete_pin(&id, &format_pin_id(&pin_id), None).await?))
    }

    /// Returns a page of the pins of a branch, which may be deleted.
    #[boxed_future]
    pub async fn list_pins(&self, request: ListPinsRequest) -> Result<ListPinsResponse> {
        let ListPinsRequest { branch, limit, cursor } = request;
        let page = self.list_pin_page("pins", PIN_ID_PREFIX, &branch, limit, cursor.as_deref());
        let (pins, next_cursor) = page.await?;
        Ok(ListPinsResponse { pins: pins.iter().map(describe_pin).collect(), next_cursor })
    }

    /// Returns a page of the pins whose IDs start with `id_prefix`, and the cursor of the next.
    /// A cursor is valid only for the same `listing_name`.
    pub(crate) async fn list_pin_page(
        &self,
        listing_name: &str,
        id_prefix: &str,
        branch: &str,
        limit: Option<usize>,
        cursor: Option<&str>,
    ) -> Result<(Vec<Pin>, Option<String>)> {
        let limit = resolve_page_length(limit, DEFAULT_LIST_PAGE_LENGTH)?;
        let scope = self.create_cursor_scope((listing_name, branch)).await?;
        let after = decode_cursor::<String>(&scope, cursor)?;
        let after = after.as_deref();
        let list_pins = |snapshot: Snapshot| async move {
            snapshot.list_pins(id_prefix, after, limit + 1).await
        };
        let mut pins = self.get_branch(branch)?.read_system_trees(list_pins).await?;
        let next_cursor = (pins.len() > limit).then(|| encode_cursor(&scope, &pins[limit - 1].id));
        pins.truncate(limit);
        Ok((pins, next_cursor))
    }

    /// Returns the pin with the full ID `id`, also on a deleted branch.
    pub(crate) async fn find_pin(&self, branch: &str, id: &str) -> Result<Option<Pin>> {
        let get_pin = |snapshot: Snapshot| async move { snapshot.get_pin(id).await };
        self.get_branch(branch)?.read_system_trees(get_pin).await
    }
}
