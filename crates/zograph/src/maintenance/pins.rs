//! Pins that clients hold. Tags and the pins of forks have other ID prefixes.

use zograph_commit::{Branch, DEFAULT_RETENTION, Error, ErrorCode, Pin, PinHolder, Result};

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

fn describe_pin(pin: &Pin) -> PinInfo {
    PinInfo {
        pin_id: pin.id[PIN_ID_PREFIX.len()..].to_owned(),
        version: pin.version,
        expires_at: format_time(pin.expires_at_ms.unwrap_or(u64::MAX)),
    }
}

async fn get_pin(branch: &Branch, pin_id: &str) -> Result<Pin> {
    let id = &format!("{PIN_ID_PREFIX}{pin_id}");
    let pin =
        branch.read_system_trees(|snapshot| async move { snapshot.get_pin(id).await }).await?;
    pin.ok_or_else(|| {
        let message = format!("branch {:?} has no pin {pin_id:.64}", branch.name().as_str());
        Error::new(ErrorCode::NotFound, message)
    })
}

impl Database {
    /// Keeps a version readable until the returned time, even if its branch is deleted.
    pub async fn create_pin(&self, request: CreatePinRequest) -> Result<PinInfo> {
        let retention = parse_retention(request.retention_s)?.unwrap_or(DEFAULT_RETENTION);
        let branch = self.get_branch(&request.branch)?;
        let id = format!("{PIN_ID_PREFIX}{}", self.generate_write_id());
        let pinned = branch.create_pin(&id, request.version, Some(retention), PinHolder::User);
        Ok(describe_pin(&pinned.await?.0))
    }

    /// Extends a pin that has not been collected.
    pub async fn renew_pin(&self, request: RenewPinRequest) -> Result<PinInfo> {
        let retention = parse_retention(request.retention_s)?.unwrap_or(DEFAULT_RETENTION);
        let branch = self.get_branch(&request.branch)?;
        let pin = get_pin(&branch, &request.pin_id).await?;
        Ok(describe_pin(&branch.renew_pin(&pin, retention).await?))
    }

    /// Removes a pin and returns it. Its version then expires like any other.
    pub async fn release_pin(&self, request: ReleasePinRequest) -> Result<PinInfo> {
        let branch = self.get_branch(&request.branch)?;
        let pin = get_pin(&branch, &request.pin_id).await?;
        if branch.release_pin(&pin).await? {
            return Ok(describe_pin(&pin));
        }
        let message = format!("pin {} was renewed while it was being released", request.pin_id);
        Err(Error::new(ErrorCode::Conflict, message))
    }

    /// Returns a page of the pins of a branch, which may be deleted.
    pub async fn list_pins(&self, request: ListPinsRequest) -> Result<ListPinsResponse> {
        let limit = resolve_page_length(request.limit, DEFAULT_LIST_PAGE_LENGTH)?;
        let scope = ("pins", &request.branch);
        let after = decode_cursor::<String>(&scope, request.cursor.as_deref())?;
        let (branch, after) = (self.get_branch(&request.branch)?, after.as_deref());
        let list = branch.read_system_trees(|snapshot| async move {
            snapshot.list_pins(PIN_ID_PREFIX, after, limit + 1).await
        });
        let pins = list.await?;
        let next_cursor = (pins.len() > limit).then(|| encode_cursor(&scope, &pins[limit - 1].id));
        Ok(ListPinsResponse {
            pins: pins.iter().take(limit).map(describe_pin).collect(),
            next_cursor,
        })
    }
}
