//! The tagged fields of heads, intents, records, checkpoints and segments.
//!
//! [`Tagged`](zograph_store::Tagged) has the rules for adding a field.

mod checkpoint;
mod control;
mod head;
mod intent;
mod record;
mod record_encoder;
mod reply;

pub(super) use record::RecordList;
pub(super) use record_encoder::encode_records;
