//! Intents: the immutable objects that hold the log, and the head's index of them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_store::{
    Runtime, StoreError, decode_tagged_body, decode_tagged_or_legacy, deserialize_counter,
};
use zstd::zstd_safe;

use super::legacy::{self, LegacyIntent};
use super::messages::{RecordList, encode_records};
use super::{Epoch, Record};
use crate::Result;

/// Keys repeat heavily within a batch, so the fastest standard level already gains the most.
const COMPRESSION_LEVEL: i32 = 1;

/// Consecutive records of the log.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// The position of the record before the first one.
    pub previous_position: u64,
    pub records: Vec<Record>,
}

/// A compressed [`Batch`], as intents and peer messages carry it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedBatch {
    pub previous_position: u64,
    #[serde(deserialize_with = "deserialize_counter")]
    pub last_position: u64,
    pub body: Bytes,
    /// Whether `body` has format 1 or 2.
    pub is_legacy: bool,
}

/// One or more consecutive batches. An intent repeats earlier batches that are not yet durable, so
/// that one slow put delays nothing. It has no effect until a head refers to it.
#[derive(Clone, Debug)]
pub struct Intent {
    pub epoch: Epoch,
    pub number: u64,
    /// When the oldest batch was evaluated, on the store's clock.
    pub time_ms: u64,
    pub batches: Vec<EncodedBatch>,
}

/// Names a published intent. It supplies the positions after the previous reference's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IntentRef {
    pub epoch: Epoch,
    pub number: u64,
    pub last_position: u64,
}

/// The intents that hold a range of the log, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntentIndex {
    /// The index covers the positions after this one.
    pub(super) previous_position: u64,
    /// Grouped by epoch for size: the number and last position of each intent.
    pub(super) epochs: Vec<(Epoch, Vec<(u64, u64)>)>,
}

impl Batch {
    pub(crate) fn get_last_position(&self) -> u64 {
        self.previous_position + self.records.len() as u64
    }

    /// The records after `position`, each with its own position.
    pub fn list_records_after(&self, position: u64) -> impl Iterator<Item = (u64, &Record)> {
        let records = (self.previous_position + 1..).zip(&self.records);
        records.skip(position.saturating_sub(self.previous_position) as usize)
    }

    pub(crate) fn encode(&self) -> EncodedBatch {
        let body = zstd::bulk::compress(&encode_records(&self.records), COMPRESSION_LEVEL)
            .unwrap_or_else(|error| panic!("zstd cannot compress a batch in memory: {error}"));
        EncodedBatch {
            previous_position: self.previous_position,
            last_position: self.get_last_position(),
            // The buffer has the capacity of the uncompressed size.
            body: Bytes::copy_from_slice(&body),
            is_legacy: false,
        }
    }
}

impl EncodedBatch {
    /// The size of the decompressed body, or 0 if its frame is malformed.
    pub(crate) fn get_decoded_bytes(&self) -> usize {
        // A block of a frame has at least 4 bytes, and expands to at most 128 KiB.
        let length = zstd_safe::get_frame_content_size(&self.body).ok().flatten();
        length.filter(|length| length >> 15 <= self.body.len() as u64).unwrap_or(0) as usize
    }

    /// Decompresses and decodes the batch; `source` names it in an error.
    pub fn decode(&self, source: &str) -> Result<Batch, StoreError> {
        // No bound on the size: the checksum has shown that these are the bytes that were written,
        // and format 1 had no bound on a batch.
        let (mut buffer, byte_count) = (Vec::new(), self.get_decoded_bytes());
        buffer.try_reserve_exact(byte_count).map_err(|_| StoreError::Overloaded {
            message: format!("cannot allocate {byte_count} bytes for a batch of {source}"),
        })?;
        zstd_safe::decompress(&mut buffer, &self.body)
            .map_err(|code| StoreError::damaged(source, zstd_safe::get_error_name(code)))?;
        let buffer = Bytes::from(buffer);
        let records = match self.is_legacy {
            true => legacy::decode_records(source, &buffer)?,
            false => decode_tagged_body::<RecordList>(source, buffer)?.0,
        };
        if self.last_position.checked_sub(self.previous_position) != Some(records.len() as u64) {
            return Err(StoreError::damaged(source, "a batch has the wrong number of records"));
        }
        Ok(Batch { previous_position: self.previous_position, records })
    }
}

/// Batches above this size are encoded and decoded off the async threads.
pub(crate) const BLOCKING_BATCH_BYTES: usize = 128 * 1024;

/// Decodes those of `batches` that have records after `after_position`.
pub(crate) async fn decode_batches(
    runtime: &Runtime,
    source: String,
    mut batches: Vec<EncodedBatch>,
    after_position: u64,
) -> Result<Vec<Batch>> {
    batches.retain(|batch| batch.last_position > after_position);
    let byte_count: usize = batches.iter().map(EncodedBatch::get_decoded_bytes).sum();
    let decode = move || batches.iter().map(|batch| Ok(batch.decode(&source)?)).collect();
    if byte_count > 4 * BLOCKING_BATCH_BYTES {
        runtime.run_blocking(decode).await
    } else {
        decode()
    }
}

impl Intent {
    /// Decodes the object at `key`, which must be the intent `number` of `epoch`.
    pub(crate) fn decode(key: &str, bytes: &[u8], epoch: Epoch, number: u64) -> Result<Self> {
        let intent = decode_tagged_or_legacy::<Self, LegacyIntent>(key, bytes)?;
        if (intent.epoch, intent.number) != (epoch, number) {
            return Err(StoreError::damaged(key, "it holds another intent").into());
        }
        Ok(intent)
    }

    /// The position of the last record, if the intent holds the record after `position`.
    pub(crate) fn find_extension(&self, position: u64) -> Option<u64> {
        let (first, last) = (self.batches.first()?, self.batches.last()?);
        (first.previous_position <= position && position < last.last_position)
            .then_some(last.last_position)
    }
}

impl IntentIndex {
    /// The index of a log that has no record after `position`.
    pub(crate) fn starting_after(position: u64) -> Self {
        Self { previous_position: position, epochs: Vec::new() }
    }

    /// The references in log order.
    pub fn list_references(&self) -> impl Iterator<Item = IntentRef> + '_ {
        self.epochs.iter().flat_map(|(epoch, intents)| {
            intents.iter().map(|&(number, last_position)| IntentRef {
                epoch: *epoch,
                number,
                last_position,
            })
        })
    }

    /// The position before the first one covered.
    pub fn get_previous_position(&self) -> u64 {
        self.previous_position
    }

    /// The number of intents that hold positions after `position`.
    pub fn count_after(&self, position: u64) -> usize {
        self.list_references().filter(|intent| intent.last_position > position).count()
    }

    pub(crate) fn push(&mut self, intent: IntentRef) {
        let entry = (intent.number, intent.last_position);
        match self.epochs.last_mut() {
            Some((epoch, intents)) if *epoch == intent.epoch => intents.push(entry),
            _ => self.epochs.push((intent.epoch, vec![entry])),
        }
    }

    /// The part of the index that holds the positions after `after` up to `through`.
    pub fn select(&self, after: u64, through: u64) -> Self {
        let mut selection = Self { previous_position: self.previous_position, epochs: Vec::new() };
        let mut previous_position = self.previous_position;
        for intent in self.list_references() {
            if intent.last_position <= after {
                selection.previous_position = intent.last_position;
            } else if previous_position < through {
                selection.push(intent);
            }
            previous_position = intent.last_position;
        }
        selection
    }
}
