//! Tells the commits of earlier formats from later ones.

use zograph_store::{FORMAT_VERSION, boxed_future, read_format_version};
use zograph_table::KeyRange;

use crate::format::{Head, LOG_TREE, LogEntry, Segment};
use crate::identity::publication::read_optional_object;
use crate::upgrade::format_upgraded_head_key;
use crate::{Branch, Result};

impl Branch {
    /// Returns whether the head that the upgrade has sealed is known to continue `old`.
    #[boxed_future]
    pub async fn has_upgraded_descendant<'a>(&'a self, old: &'a Head) -> Result<bool> {
        let key = format_upgraded_head_key(self.name());
        let object = read_optional_object(self.store(), &key).await?;
        let head = object.and_then(|object| Head::decode(&key, &object.bytes).ok());
        Ok(head.is_some_and(|head| head.descends_from(old.sequence, old.epoch) == Some(true)))
    }

    /// Returns whether the database has been upgraded, and is known to have lacked the commit `version` then.
    #[boxed_future]
    pub async fn is_commit_after_upgrade(&self, version: u64) -> Result<bool> {
        let (stored, snapshot) = self.read_state().await?;
        if !stored.head.had_earlier_format {
            return Ok(false);
        }
        let entry = snapshot.get_row::<LogEntry>(LOG_TREE, &LogEntry::encode_key(version)).await?;
        let Some(LogEntry { position, .. }) = entry else { return Ok(version > 0) };
        let intents = if position > snapshot.get_control().get_checkpoint_position() {
            stored.head.intents.clone()
        } else {
            let keys = KeyRange { start: Segment::encode_key(version, position), end: None };
            match snapshot.find_segment(keys).await? {
                Some(it) if it.base.is_none_or(|base| base.position < position) => it.intents,
                _ => return Ok(false),
            }
        };
        let Some(intent) = intents.list_references().find(|it| it.last_position >= position) else {
            return Ok(false);
        };
        let key = self.name().format_intent_key(intent.epoch, intent.number);
        Ok(match read_optional_object(self.store(), &key).await? {
            Some(object) => read_format_version(&key, &object.bytes)? >= FORMAT_VERSION,
            None => false,
        })
    }
}
