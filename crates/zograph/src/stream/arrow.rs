//! A result as an Arrow IPC stream.

use std::sync::Arc;

use arrow_array::{ArrayRef, ListArray, NullArray, RecordBatch, RecordBatchOptions, StructArray};
use arrow_buffer::{NullBuffer, OffsetBuffer};
use arrow_schema::{ArrowError, Field, Schema};
use bytes::Bytes;
use futures::{Stream, stream};
use zograph_commit::{Error, ErrorCode, Result};
use zograph_formats::{ArrowStreamEncoder, build_scalar_array};
use zograph_graph::{ScalarType, Value as Stored};
use zograph_query::{ResultType, Value};
use zograph_store::boxed_future;

use super::{EncodedStream, QueryStream, assemble_stream, describe_error};
use crate::Database;

/// The metadata of a batch that holds its cursor.
pub const ARROW_CURSOR_KEY: &str = "zograph.cursor";
/// The metadata of the last, empty batch of a stream that has failed: the error as JSON.
pub const ARROW_ERROR_KEY: &str = "zograph.error";
/// The metadata of the schema that holds the version.
const VERSION_KEY: &str = "zograph.version";

pub(super) fn convert_error(error: ArrowError) -> Error {
    Error::new(ErrorCode::InvalidRequest, format!("cannot encode the result as Arrow: {error}"))
}

/// Converts values to the arrays of their types.
#[derive(Clone, Copy)]
struct ArrayBuilder {
    /// Whether bytes, dates and timestamps have their Arrow types, or else are strings.
    is_typed: bool,
}

/// Fails unless `is_valid`. Types are inferred in an earlier run, whose rows `rand()` can change.
fn check_type(is_valid: bool, name: &str) -> Result<(), ArrowError> {
    is_valid.then_some(()).ok_or_else(|| {
        ArrowError::InvalidArgumentError(format!("the type of {name:?} differs between two runs"))
    })
}

impl ArrayBuilder {
    fn build_column(
        self,
        name: &str,
        result_type: &ResultType,
        values: &[&Value],
    ) -> Result<(Field, ArrayRef), ArrowError> {
        let list_validity = || NullBuffer::from_iter(values.iter().map(|value| !value.is_null()));
        let array: ArrayRef = match result_type {
            ResultType::Null => {
                check_type(values.iter().all(|value| value.is_null()), name)?;
                Arc::new(NullArray::new(values.len()))
            }
            ResultType::SmallInteger => self.build_scalars(name, ScalarType::Int64, values)?,
            ResultType::Scalar(scalar) => self.build_scalars(name, *scalar, values)?,
            ResultType::List(element_type) => {
                let (mut lengths, mut elements) = (Vec::with_capacity(values.len()), Vec::new());
                for value in values {
                    let list = if let Value::List(list) = value { &list[..] } else { &[] };
                    check_type(matches!(value, Value::Null | Value::List(_)), name)?;
                    lengths.push(list.len());
                    elements.extend(list);
                }
                let (field, elements) = self.build_column("item", element_type, &elements)?;
                let offsets = OffsetBuffer::from_lengths(lengths);
                Arc::new(ListArray::try_new(
                    field.into(),
                    offsets,
                    elements,
                    Some(list_validity()),
                )?)
            }
            ResultType::Record(field_types) => {
                let names: Vec<_> = field_types.keys().map(String::as_str).collect();
                let mut columns = vec![vec![Value::Null; values.len()]; names.len()];
                for (index, value) in values.iter().enumerate() {
                    let mut is_valid = value.is_null() || value.has_fields();
                    value.visit_fields(|name, value| match names.binary_search(&name) {
                        Ok(field_index) => columns[field_index][index] = value.clone(),
                        Err(_) => is_valid = false,
                    });
                    check_type(is_valid, name)?;
                }
                let build_field = |((name, field_type), column): ((&String, _), &Vec<Value>)| {
                    self.build_column(name, field_type, &Vec::from_iter(column))
                };
                let (fields, arrays): (Vec<_>, _) =
                    field_types.iter().zip(&columns).map(build_field).collect::<Result<_, _>>()?;
                let (validity, length) = (Some(list_validity()), values.len());
                Arc::new(StructArray::try_new_with_length(fields.into(), arrays, validity, length)?)
            }
            ResultType::Mixed => {
                let encode = |value: &&Value| match value {
                    Value::Null => Stored::Null,
                    value => Stored::String(value.to_json().to_string()),
                };
                let array = build_scalar_array(ScalarType::String, values.iter().map(encode));
                let extension =
                    [("ARROW:extension:name", "arrow.json"), ("ARROW:extension:metadata", "")];
                let field = Field::new(name, array.data_type().clone(), true);
                return Ok((field.with_metadata(extension), array));
            }
        };
        Ok((Field::new(name, array.data_type().clone(), true), array))
    }

    fn build_scalars(
        self,
        name: &str,
        scalar: ScalarType,
        values: &[&Value],
    ) -> Result<ArrayRef, ArrowError> {
        use ScalarType::{Bytes, Date, Float64, String, Timestamp};
        let is_text = !self.is_typed && matches!(scalar, Bytes | Date | Timestamp);
        let (array_type, mut is_valid) = (if is_text { String } else { scalar }, true);
        let convert = |value: &&Value| match value {
            Value::Null => Stored::Null,
            Value::Integer(integer) if scalar == Float64 => Stored::Float(*integer as f64),
            value => {
                is_valid &= value.get_result_scalar() == Some(scalar);
                match value.to_stored_scalar() {
                    Some(stored) if !is_text => stored,
                    _ => Stored::from_json(&value.to_json()).unwrap_or_default(),
                }
            }
        };
        let array = build_scalar_array(array_type, values.iter().map(convert));
        check_type(is_valid, name).map(|()| array)
    }

    fn build_batch(
        self,
        columns: &[(String, ResultType)],
        rows: &[Vec<Value>],
    ) -> Result<RecordBatch> {
        let build_column = |(index, (name, result_type)): (usize, &(String, _))| {
            self.build_column(
                name,
                result_type,
                &Vec::from_iter(rows.iter().map(|row| &row[index])),
            )
        };
        let columns = columns.iter().enumerate().map(build_column).collect::<Result<_, _>>();
        let (fields, arrays): (Vec<_>, _) = columns.map_err(convert_error)?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        RecordBatch::try_new_with_options(Schema::new(fields).into(), arrays, &options)
            .map_err(convert_error)
    }
}

/// Encodes batches that have the schema of one prototype.
#[derive(Clone)]
pub(super) struct BatchEncoder {
    encoder: ArrowStreamEncoder,
    header: Bytes,
}

impl BatchEncoder {
    pub(super) fn create(prototype: &RecordBatch, version: u64) -> Result<Self> {
        let schema = Schema::new(prototype.schema().fields().clone());
        let schema = schema.with_metadata([(VERSION_KEY, version.to_string())]);
        let (encoder, header) = ArrowStreamEncoder::create(schema.into()).map_err(convert_error)?;
        Ok(Self { encoder, header: header.into() })
    }

    pub(super) fn encode_batch(&self, batch: RecordBatch, cursor: &str) -> Result<Bytes> {
        self.encoder.encode_batch(Some(batch), (ARROW_CURSOR_KEY, cursor)).map_err(convert_error)
    }

    /// Returns the stream whose `batches` come from [`Self::encode_batch`].
    pub(super) async fn assemble_stream(
        self,
        database: &Database,
        batches: impl Stream<Item = Result<Bytes>> + Send + 'static,
    ) -> Result<EncodedStream> {
        let encode_end = move |error: Option<&Error>| match error.map(describe_error) {
            Some(error) => {
                let metadata = (ARROW_ERROR_KEY, &*error.to_string());
                self.encoder.encode_batch(None, metadata).unwrap_or_default()
            }
            None => Bytes::from_static(&ArrowStreamEncoder::LAST_CHUNK),
        };
        let memory = database.node().tables().memory().clone();
        assemble_stream(memory, self.header, batches, encode_end).await
    }
}

#[boxed_future]
pub(super) async fn encode_rows(mut rows: QueryStream, is_typed: bool) -> Result<EncodedStream> {
    let columns: Arc<[_]> =
        rows.list_columns().into_iter().zip(rows.infer_column_types().await?).collect();
    let (builder, database) = (ArrayBuilder { is_typed }, rows.database.clone());
    let encoder = BatchEncoder::create(&builder.build_batch(&columns, &[])?, rows.get_version())?;
    let batch_encoder = encoder.clone();
    let encode = move |rows: &[Vec<Value>], cursor: &str| {
        batch_encoder.encode_batch(builder.build_batch(&columns, rows)?, cursor)
    };
    let batches = stream::try_unfold((rows, encode), |(mut rows, encode)| async move {
        Ok(rows.encode_next_batch(encode.clone()).await?.map(|chunk| (chunk, (rows, encode))))
    });
    encoder.assemble_stream(&database, batches).await
}
