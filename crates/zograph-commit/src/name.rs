//! Branch names, and the object keys derived from them.

use std::fmt;
use std::fmt::Write as _;

use zograph_store::{Store, boxed_future};
use zograph_table::OwnerId;

use crate::format::Epoch;
use crate::{Error, ErrorCode, Result, compute_digest};

/// The branch that every database has.
pub const MAIN_BRANCH: &str = "main";

pub(crate) const HEAD_PREFIX: &str = "heads/";
pub(crate) const MARKER_PREFIX: &str = "branch-names/";

/// Leaves room for a temporary suffix within the 255 bytes of a file name.
const MAX_ESCAPED_NAME_BYTES: usize = 220;

/// Intents are spread over this many prefixes, because stores limit requests per prefix.
const INTENT_PREFIX_COUNT: u64 = 16;

/// A validated branch name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BranchName {
    text: String,
    head_key: String,
    owner: OwnerId,
}

impl BranchName {
    /// Validates `text`: any non-empty text without control characters, up to a length limit.
    pub fn new(text: &str) -> Result<Self> {
        if text.is_empty() || text.chars().any(char::is_control) {
            let message = "branch must be non-empty text without control characters";
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        let head_key = Self::format_key(HEAD_PREFIX, text);
        if head_key.len() > HEAD_PREFIX.len() + MAX_ESCAPED_NAME_BYTES {
            let message = format!(
                "branch exceeds {MAX_ESCAPED_NAME_BYTES} bytes, where each byte other than \
                 a-z, 0-9, '-' and '_' counts as 3"
            );
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        }
        Ok(Self { text: text.to_owned(), head_key, owner: OwnerId(compute_digest(text)) })
    }

    /// Escapes upper case too, so that names stay distinct on case-insensitive file systems.
    pub(crate) fn format_key(prefix: &str, text: &str) -> String {
        text.bytes().fold(prefix.to_owned(), |mut key, byte| {
            if matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_') {
                key.push(char::from(byte));
            } else {
                let _ = write!(key, "={byte:02x}");
            }
            key
        })
    }

    /// The inverse of [`head_key`](Self::head_key); `None` for any key that it cannot produce.
    pub fn parse_head_key(key: &str) -> Option<Self> {
        Self::parse_key(HEAD_PREFIX, key)
    }

    /// The inverse of [`format_key`](Self::format_key).
    pub(crate) fn parse_key(prefix: &str, key: &str) -> Option<Self> {
        let escaped_name = key.strip_prefix(prefix)?;
        let mut parts = escaped_name.split('=');
        let mut bytes = parts.next()?.as_bytes().to_vec();
        for part in parts {
            let (digits, rest) = part.split_at_checked(2)?;
            bytes.push(u8::from_str_radix(digits, 16).ok()?);
            bytes.extend(rest.bytes());
        }
        let name = Self::new(str::from_utf8(&bytes).ok()?).ok()?;
        (name.head_key[HEAD_PREFIX.len()..] == *escaped_name).then_some(name)
    }

    /// The name as the user wrote it.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// The owner of the files that this branch writes.
    pub fn owner(&self) -> OwnerId {
        self.owner
    }

    /// The key of the branch's head.
    pub fn head_key(&self) -> &str {
        &self.head_key
    }

    /// The key of the marker, which proves that the name has had a head.
    pub fn format_marker_key(&self) -> String {
        Self::format_key(MARKER_PREFIX, &self.text)
    }

    /// The prefix of all intents of the branch.
    pub fn format_intent_prefix(&self) -> String {
        format_intent_prefix(self.owner)
    }

    /// The key of intent `number` of `epoch`. It is predictable, so a takeover needs no listing.
    pub fn format_intent_key(&self, epoch: Epoch, number: u64) -> String {
        let prefix = self.format_intent_prefix();
        format!("{prefix}{:x}/{epoch}-{number:012}", number % INTENT_PREFIX_COUNT)
    }

    /// The prefix of all requests submitted to the branch through the store.
    pub fn format_submission_prefix(&self) -> String {
        format!("requests/{}/", self.owner)
    }

    /// The prefix of the requests submitted to `epoch`.
    pub fn format_inbox_prefix(&self, epoch: Epoch) -> String {
        format!("{}{epoch}/", self.format_submission_prefix())
    }
}

impl fmt::Display for BranchName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

pub(crate) fn format_intent_prefix(owner: OwnerId) -> String {
    format!("intents/{owner}/")
}

/// The largest page of a store's listing.
pub(crate) const LIST_PAGE_SIZE: usize = 1000;

/// Lists up to `limit` names that have an object under `prefix`, in key order.
#[boxed_future]
pub(crate) async fn list_names(
    store: &Store,
    prefix: &str,
    after: Option<&str>,
    limit: usize,
) -> Result<Vec<BranchName>> {
    let mut start_after = after.map(|name| BranchName::format_key(prefix, name));
    let mut names = Vec::new();
    while names.len() < limit {
        let page_size = limit - names.len();
        let mut page = store.list_page(prefix, start_after.as_deref(), page_size).await?;
        names.extend(page.iter().filter_map(|object| BranchName::parse_key(prefix, &object.key)));
        if page.len() < page_size {
            break;
        }
        start_after = page.pop().map(|object| object.key);
    }
    Ok(names)
}
