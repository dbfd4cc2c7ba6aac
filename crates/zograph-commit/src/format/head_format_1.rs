//! The head of format 1, which only the upgrade reads and writes.
//!
//! These fields never change. A field that is added to [`Head`] gets its default in an upgrade. If
//! the encoding of a type that both use changes, this module needs a copy of its former definition.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_store::{
    StoreError, decode_object, deserialize_counter, encode_object_in_format, read_format_version,
};
use zograph_table::TreeId;

use super::{Epoch, Head, IntentIndex, LogState, Role, ShortReply};

#[derive(Serialize, Deserialize)]
struct Format1Head {
    #[serde(deserialize_with = "deserialize_counter")]
    sequence: u64,
    epoch: Epoch,
    role: Role,
    state: LogState,
    tree_versions: BTreeMap<TreeId, u64>,
    intents: IntentIndex,
    #[serde(deserialize_with = "deserialize_counter")]
    next_intent_number: u64,
    replies: VecDeque<(u64, u64, ShortReply)>,
}

impl Head {
    /// Whether the head at `key` has format 1 or staged intents.
    pub(crate) fn needs_upgrade(key: &str, bytes: &[u8]) -> Result<bool, StoreError> {
        Ok(read_format_version(key, bytes)? == 1
            || !decode_object::<Self>(key, bytes)?.staged.is_empty())
    }

    /// Decodes the object at `key`, without a database ID; `None` if it has a later format.
    pub(crate) fn decode_format_1(key: &str, bytes: &[u8]) -> Result<Option<Self>, StoreError> {
        if read_format_version(key, bytes)? > 1 {
            return Ok(None);
        }
        let stored: Format1Head = decode_object(key, bytes)?;
        let head = Self {
            sequence: stored.sequence,
            epoch: stored.epoch,
            role: stored.role,
            state: stored.state,
            tree_versions: stored.tree_versions,
            intents: stored.intents,
            next_intent_number: stored.next_intent_number,
            replies: stored.replies,
            ..Self::default()
        };
        head.check_consistency(key)?;
        Ok(Some(head))
    }

    /// Encodes a vacant head that processes of format 1 leave unclaimed for 800 ms, as they do
    /// with any contended vacancy that has a reply.
    pub(crate) fn encode_format_1_vacancy(self) -> Bytes {
        let mut replies = self.replies;
        if replies.is_empty() {
            replies.push_back((self.sequence, 0, ShortReply::Throttled));
        }
        let stored = Format1Head {
            sequence: self.sequence,
            epoch: self.epoch,
            role: Role::Vacant { is_contended: true },
            state: self.state,
            tree_versions: self.tree_versions,
            intents: self.intents,
            next_intent_number: self.next_intent_number,
            replies,
        };
        encode_object_in_format(1, &stored)
    }
}
