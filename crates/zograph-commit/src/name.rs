//! Branch names, and the object keys derived from them.

use std::fmt;
use std::fmt::Write as _;

use zograph_store::{ObjectInfo, Store, boxed_future};
use zograph_table::OwnerId;

use crate::format::{DatabaseId, Epoch};
use crate::{Error, ErrorCode, Result, compute_digest};

/// The branch that every database has.
pub const MAIN_BRANCH: &str = "main";

/// The keys of one object of each branch name.
pub struct KeySpace {
    /// Holds the object of `main`, and in formats 1 and 2 those of all names.
    pub(crate) flat_prefix: &'static str,
    /// Holds the others, under one more digit, because stores limit the requests per prefix.
    pub(crate) sharded_prefix: &'static str,
}

pub const HEADS: KeySpace = KeySpace { flat_prefix: "heads/", sharded_prefix: "branch-heads/" };
pub const MARKERS: KeySpace =
    KeySpace { flat_prefix: "branch-names/", sharded_prefix: "branch-markers/" };

impl KeySpace {
    fn format_key(&self, name: &str, owner: OwnerId) -> String {
        if name == MAIN_BRANCH {
            return BranchName::format_key(self.flat_prefix, name);
        }
        BranchName::format_key(&format!("{}{:x}/", self.sharded_prefix, owner.0[0] >> 4), name)
    }

    /// The inverse of [`format_key`](Self::format_key).
    fn parse_key(&self, key: &str) -> Option<BranchName> {
        let name = BranchName::parse_key("", key.rsplit_once('/')?.1)?;
        (self.format_key(&name.text, name.owner) == key).then_some(name)
    }

    /// Lists the object of each name.
    #[boxed_future]
    pub async fn list_objects(&self, store: &Store) -> Result<Vec<(BranchName, ObjectInfo)>> {
        let main_key = BranchName::format_key(self.flat_prefix, MAIN_BRANCH);
        let (main, others) = futures::try_join!(
            store.list_page(&main_key, None, 1),
            store.list(self.sharded_prefix)
        )?;
        let objects = main.into_iter().chain(others);
        Ok(objects.filter_map(|it| Some((self.parse_key(&it.key)?, it))).collect())
    }

    /// Lists the names that have an object, in the order of [`BranchName::get_escaped_name`].
    #[boxed_future]
    pub async fn list_names(&self, store: &Store) -> Result<Vec<BranchName>> {
        let mut names =
            Vec::from_iter(self.list_objects(store).await?.into_iter().map(|(name, _)| name));
        names.sort_by(|left, right| left.get_escaped_name().cmp(right.get_escaped_name()));
        Ok(names)
    }

    /// Lists the names that have an object at the key of formats 1 and 2.
    pub async fn list_old_names(&self, store: &Store) -> Result<Vec<BranchName>> {
        list_names(store, self.flat_prefix).await
    }

    /// Returns the key of some name's object, in any format and of any copy.
    pub(crate) async fn find_any_key(&self, store: &Store) -> Result<Option<String>> {
        let list_first = |prefix| store.list_page(prefix, None, 1);
        let (flat, sharded) =
            futures::try_join!(list_first(self.flat_prefix), list_first(self.sharded_prefix))?;
        let copy_prefix = [self.sharded_prefix, DatabaseId::SEGMENT_PREFIX].concat();
        let is_valid = |key: &String| {
            key.starts_with(&copy_prefix)
                || BranchName::parse_key(self.flat_prefix, key).is_some()
                || self.parse_key(key).is_some()
        };
        Ok(flat.into_iter().chain(sharded).map(|object| object.key).find(is_valid))
    }
}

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
        let owner = OwnerId(compute_digest(text));
        let name = Self { text: text.to_owned(), head_key: HEADS.format_key(text, owner), owner };
        if name.get_escaped_name().len() > MAX_ESCAPED_NAME_BYTES {
            let message = format!(
                "branch exceeds {MAX_ESCAPED_NAME_BYTES} bytes, where each byte other than \
                 a-z, 0-9, '-' and '_' counts as 3"
            );
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        }
        Ok(name)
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
        HEADS.parse_key(key)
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
        (name.get_escaped_name() == escaped_name).then_some(name)
    }

    /// The name as the user wrote it.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// The name as the last segment of a key. Listings are in this order.
    pub(crate) fn get_escaped_name(&self) -> &str {
        self.head_key.rsplit('/').next().unwrap_or_default()
    }

    /// The owner of the files that this branch writes.
    pub fn owner(&self) -> OwnerId {
        self.owner
    }

    /// The key of the branch's head.
    pub fn head_key(&self) -> &str {
        &self.head_key
    }

    /// The key of the branch's head in formats 1 and 2.
    pub fn format_old_head_key(&self) -> String {
        Self::format_key(HEADS.flat_prefix, &self.text)
    }

    /// The key of the marker, which proves that the name has had a head.
    pub fn format_marker_key(&self) -> String {
        MARKERS.format_key(&self.text, self.owner)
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

/// Lists the names that have an object directly under `prefix`, in key order.
#[boxed_future]
pub async fn list_names(store: &Store, prefix: &str) -> Result<Vec<BranchName>> {
    let objects = store.list(prefix).await?;
    Ok(objects.iter().filter_map(|object| BranchName::parse_key(prefix, &object.key)).collect())
}
