//! How the committer creates, renews and releases pins, and how a snapshot lists them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_store::boxed_future;
use zograph_table::{FileId, KeyRange, ScanOptions};

use crate::format::{PIN_TREE, Pin, encode_row};
use crate::{Error, ErrorCode, Result, Snapshot, Transaction};

const PIN_PAGE_LENGTH: usize = 1000;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PinOperation {
    /// The pin also protects these files of its branch, which hold the memtables of a fork point.
    Create(Pin, Vec<FileId>),
    /// Extends the pin with the same ID and nonce. An expiry, once stated, never moves earlier.
    Renew(Pin),
    /// Removes the pin only if it is unchanged, so that a concurrent renewal wins over expiry.
    Release(Pin),
    /// Makes the pin, if it is unchanged, protect at most these sorted files, and no version.
    Narrow(Pin, Vec<FileId>),
}

pub(super) fn encode_id_key(id: &str) -> Bytes {
    [b"i", id.as_bytes()].concat().into()
}

fn encode_files_key(id: &str) -> Bytes {
    [b"f", id.as_bytes()].concat().into()
}

fn encode_version_prefix(version: u64) -> Vec<u8> {
    [&b"v"[..], &version.to_be_bytes()].concat()
}

fn encode_position_prefix(pin: &Pin) -> Vec<u8> {
    [&encode_version_prefix(pin.version)[..], &pin.position.to_be_bytes()].concat()
}

fn encode_version_key(pin: &Pin) -> Bytes {
    [&encode_position_prefix(pin), pin.id.as_bytes()].concat().into()
}

impl PinOperation {
    /// Answers a renewal with the stored pin, and a release with whether the pin is gone.
    #[boxed_future]
    pub(crate) async fn decide(&self, transaction: &mut Transaction) -> Result<Bytes> {
        let (Self::Create(pin, _) | Self::Renew(pin) | Self::Release(pin) | Self::Narrow(pin, _)) =
            self;
        let key = encode_id_key(&pin.id);
        let existing: Option<Pin> = transaction.get_row(PIN_TREE, &key).await?;
        let is_same_pin = existing.as_ref().is_some_and(|existing| existing.nonce == pin.nonce);
        match self {
            Self::Create(..) if is_same_pin => {}
            Self::Create(..) if existing.is_some() => {
                return Err(Error::new(
                    ErrorCode::Conflict,
                    format!("{:?} already exists", pin.id),
                ));
            }
            Self::Create(_, shared_files) => {
                check_retained(pin, transaction).await?;
                if let Some(sequence) = shared_files.iter().map(|file| file.sequence).min() {
                    transaction.require_files(sequence, None)?;
                    transaction.put(PIN_TREE, encode_files_key(&pin.id), encode_row(shared_files));
                }
                transaction.put(PIN_TREE, key, encode_row(pin));
                transaction.put(PIN_TREE, encode_version_key(pin), encode_row(&pin.position));
            }
            Self::Renew(_) => {
                let message = format!("pin {:?} does not exist", pin.id);
                let mut renewed = (existing.filter(|_| is_same_pin))
                    .ok_or_else(|| Error::new(ErrorCode::NotFound, message))?;
                renewed.expires_at_ms =
                    renewed.expires_at_ms.zip(pin.expires_at_ms).map(|(old, new)| old.max(new));
                let row = encode_row(&renewed);
                transaction.put(PIN_TREE, key, row.clone());
                return Ok(row);
            }
            Self::Release(_) if existing.as_ref() == Some(pin) => {
                transaction.delete(PIN_TREE, key);
                transaction.delete(PIN_TREE, encode_version_key(pin));
                transaction.delete(PIN_TREE, encode_files_key(&pin.id));
            }
            Self::Release(_) => return Ok(encode_row(&!is_same_pin)),
            Self::Narrow(_, files) if existing.as_ref() == Some(pin) => {
                let (files_key, mut files) = (encode_files_key(&pin.id), files.clone());
                if pin.is_narrowed() {
                    let stored: Vec<FileId> =
                        transaction.get_row(PIN_TREE, &files_key).await?.unwrap_or_default();
                    files.retain(|file| stored.binary_search(file).is_ok());
                }
                transaction.put(PIN_TREE, key, encode_row(&pin.to_narrowed()));
                transaction.put(PIN_TREE, files_key, encode_row(&files));
                transaction.delete(PIN_TREE, encode_version_key(pin));
            }
            Self::Narrow(..) => {}
        }
        Ok(encode_row(&true))
    }
}

/// A position below the bounds is still whole only while another pin protects it.
async fn check_retained(pin: &Pin, transaction: &Transaction) -> Result<()> {
    let siblings = KeyRange::with_prefix(&encode_position_prefix(pin));
    if pin.position >= transaction.snapshot().get_control().bounds.min_position
        || !transaction.scan(PIN_TREE, siblings, 1).await?.is_empty()
    {
        return Ok(());
    }
    let message = format!("version {} expired before it could be pinned", pin.version);
    Err(Error::new(ErrorCode::VersionExpired, message))
}

impl Snapshot {
    /// Returns the position of the record that has created or last changed the pin `id`.
    pub async fn find_pin_position(&self, id: &str) -> Result<Option<u64>> {
        Ok(self.get(PIN_TREE, &encode_id_key(id)).await?.map(|cell| cell.version))
    }

    /// Returns the pin with `id`, also if it has expired and is not yet collected.
    pub async fn get_pin(&self, id: &str) -> Result<Option<Pin>> {
        self.get_row(PIN_TREE, &encode_id_key(id)).await
    }

    /// Returns up to `limit` pins whose IDs start with `prefix` and follow `after`, in ID order.
    #[boxed_future]
    pub async fn list_pins(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Pin>> {
        let range = KeyRange::with_prefix(&encode_id_key(prefix));
        let range = after.into_iter().fold(range, |range, id| range.after(&encode_id_key(id)));
        self.scan_rows(PIN_TREE, range, limit).await
    }

    /// Returns every pin, in ID order.
    #[boxed_future]
    pub async fn list_all_pins(&self) -> Result<Vec<Pin>> {
        let mut pins: Vec<Pin> = Vec::new();
        loop {
            let after = pins.last().map(|pin| pin.id.as_str());
            let page = self.list_pins("", after, PIN_PAGE_LENGTH).await?;
            let is_last_page = page.len() < PIN_PAGE_LENGTH;
            pins.extend(page);
            if is_last_page {
                return Ok(pins);
            }
        }
    }

    /// Returns the files that the pin `id` lists: those of its fork point, or all that it protects
    /// if it is narrowed.
    pub async fn list_shared_files(&self, id: &str) -> Result<Vec<FileId>> {
        Ok(self.get_row(PIN_TREE, &encode_files_key(id)).await?.unwrap_or_default())
    }

    pub(crate) async fn find_oldest_pinned_version(&self) -> Result<Option<u64>> {
        let options = ScanOptions { limit_hint: Some(1), ..ScanOptions::default() };
        let entry = self.scan(PIN_TREE, KeyRange::with_prefix(b"v"), options).next().await?;
        Ok(entry.and_then(|entry| Some(u64::from_be_bytes(*entry.key[1..].first_chunk()?))))
    }

    pub(crate) async fn find_pinned_position(&self, version: u64) -> Result<Option<u64>> {
        let range = KeyRange::with_prefix(&encode_version_prefix(version));
        Ok(self.scan_rows(PIN_TREE, range, 1).await?.pop())
    }
}
