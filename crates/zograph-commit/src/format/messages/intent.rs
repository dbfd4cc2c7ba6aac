//! Intents, and the indexes that name them.

use bytes::Bytes;
use prost::Message;
use zograph_store::{Tagged, check_counter};

use crate::format::{EncodedBatch, Epoch, Intent, IntentIndex};

#[derive(Message)]
pub struct IntentMessage {
    #[prost(message, required, tag = "2")]
    epoch: EpochMessage,
    #[prost(uint64, tag = "3")]
    number: u64,
    #[prost(uint64, tag = "4")]
    time_ms: u64,
    #[prost(message, repeated, tag = "5")]
    batches: Vec<BatchMessage>,
}

#[derive(Message)]
pub struct EpochMessage {
    #[prost(uint64, tag = "1")]
    sequence: u64,
    #[prost(fixed64, tag = "2")]
    nonce: u64,
}

#[derive(Message)]
pub struct BatchMessage {
    #[prost(uint64, tag = "1")]
    previous_position: u64,
    #[prost(uint64, tag = "2")]
    last_position: u64,
    #[prost(bytes = "bytes", tag = "3")]
    body: Bytes,
}

/// Flat lists, because an index in a head may have hundreds of epochs.
#[derive(Message)]
pub struct IntentIndexMessage {
    #[prost(uint64, tag = "1")]
    previous_position: u64,
    /// The sequence, the nonce and the number of intents of each epoch.
    #[prost(uint64, repeated, tag = "2")]
    epochs: Vec<u64>,
    /// The number and the last position of each intent.
    #[prost(uint64, repeated, tag = "3")]
    intents: Vec<u64>,
}

/// Divides a flat list into its tuples; `None` if the last is incomplete.
pub(super) fn split_tuples<const N: usize>(numbers: &[u64]) -> Option<&[[u64; N]]> {
    let (tuples, remainder) = numbers.as_chunks();
    remainder.is_empty().then_some(tuples)
}

impl Tagged for Intent {
    type Message = IntentMessage;

    fn to_message(&self) -> IntentMessage {
        let Self { epoch, number, time_ms, ref batches } = *self;
        let batches = EncodedBatch::to_messages(batches);
        IntentMessage { epoch: epoch.to_message(), number, time_ms, batches }
    }

    fn from_message(message: IntentMessage) -> Option<Self> {
        let IntentMessage { epoch, number, time_ms, batches } = message;
        let batches = EncodedBatch::from_messages(batches)?;
        Some(Self { epoch: Epoch::from_message(epoch)?, number, time_ms, batches })
    }
}

impl Tagged for Epoch {
    type Message = EpochMessage;

    fn to_message(&self) -> EpochMessage {
        EpochMessage { sequence: self.sequence, nonce: self.nonce }
    }

    fn from_message(EpochMessage { sequence, nonce }: EpochMessage) -> Option<Self> {
        Some(Self { sequence, nonce })
    }
}

impl Tagged for EncodedBatch {
    type Message = BatchMessage;

    fn to_message(&self) -> BatchMessage {
        let Self { previous_position, last_position, ref body, is_legacy } = *self;
        assert!(!is_legacy, "a batch of an earlier format is put again");
        BatchMessage { previous_position, last_position, body: body.clone() }
    }

    fn from_message(message: BatchMessage) -> Option<Self> {
        let BatchMessage { previous_position, last_position, body } = message;
        let last_position = check_counter(last_position)?;
        Some(Self { previous_position, last_position, body, is_legacy: false })
    }
}

impl Tagged for IntentIndex {
    type Message = IntentIndexMessage;

    fn to_message(&self) -> IntentIndexMessage {
        let epochs = self.epochs.iter();
        let epochs = epochs.flat_map(|(it, intents)| [it.sequence, it.nonce, intents.len() as u64]);
        IntentIndexMessage {
            previous_position: self.previous_position,
            epochs: epochs.collect(),
            intents: self.list_references().flat_map(|it| [it.number, it.last_position]).collect(),
        }
    }

    fn from_message(message: IntentIndexMessage) -> Option<Self> {
        let (mut remainder, mut epochs) = (split_tuples::<2>(&message.intents)?, Vec::new());
        for &[sequence, nonce, count] in split_tuples(&message.epochs)? {
            let intents = remainder.split_off(..usize::try_from(count).ok()?)?;
            epochs.push((Epoch { sequence, nonce }, intents.iter().map(|&it| it.into()).collect()));
        }
        remainder
            .is_empty()
            .then_some(Self { previous_position: message.previous_position, epochs })
    }
}
