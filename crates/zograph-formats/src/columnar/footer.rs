//! Decodes a Parquet footer, after checking the parts that the library expands without a limit.

use std::sync::Arc;

use arrow_schema::{DataType, FieldRef, Fields};
use base64::prelude::{BASE64_STANDARD, Engine};
use flatbuffers::VerifierOptions;
use parquet::arrow::{ARROW_SCHEMA_META_KEY, parquet_to_arrow_schema};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{
    ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader, ParquetStatisticsPolicy,
};
use zograph_table::encoding::{read_varint, read_zigzag};

/// The library recurses once for each level of a schema.
const MAX_SCHEMA_DEPTH: usize = 64;
/// The memory of a decoded field, without its names.
const FIELD_BYTES: usize = 256;

/// The types of Thrift's compact protocol that occur in a schema. 1 and 2 are the booleans.
const BYTE: u8 = 3;
const I32: u8 = 5;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const STRUCT: u8 = 12;

/// Removes a field's header from `input`, and returns its ID and its type, which is 0 at the end
/// of a struct.
fn read_field_header(input: &mut &[u8], previous_id: i16) -> Option<(i16, u8)> {
    let tag = *input.split_off_first()?;
    let id = match tag >> 4 {
        0 if tag != 0 => read_zigzag(input)?.try_into().ok()?,
        difference => previous_id.checked_add(difference.into())?,
    };
    Some((id, tag & 0xf))
}

/// Returns whether the field of a `SchemaElement` with the IDs `path` may have `field_type`. The
/// library ignores the stated type of a known field, so with another it would parse other bytes.
fn is_expected_type(path: &[i16], field_type: u8) -> bool {
    match path {
        [4] | [10, 17 | 18, 1] => field_type == BINARY,
        [1..=9] | [10, 5, 1 | 2] | [10, 18, 2] => field_type == I32,
        [10, 10 | 16, 1] => field_type == BYTE,
        [10] | [10, _] | [10, 7 | 8, 2] | [10, 7 | 8, 2, _] => field_type == STRUCT,
        _ => path.len() < MAX_SCHEMA_DEPTH,
    }
}

#[derive(Default)]
struct SchemaElement {
    name_bytes: usize,
    child_count: u32,
}

impl SchemaElement {
    /// Removes the struct at `path` from `input`.
    fn read_struct(&mut self, input: &mut &[u8], path: &[i16]) -> Option<()> {
        let (mut id, mut field_type) = read_field_header(input, 0)?;
        while field_type != 0 {
            let path = [path, &[id]].concat();
            match field_type {
                _ if !is_expected_type(&path, field_type) => return None,
                1 | 2 => {}
                BYTE => _ = input.split_off_first()?,
                I32 if path == [5] => self.child_count = read_zigzag(input)?.try_into().ok()?,
                4..=6 => _ = read_varint(input)?,
                BINARY => {
                    let length = read_varint(input)? as usize;
                    self.name_bytes += input.split_off(..length)?.len();
                }
                STRUCT => self.read_struct(input, &path)?,
                _ => return None,
            }
            (id, field_type) = read_field_header(input, id)?;
        }
        Some(())
    }
}

/// Returns the depth of the schema in `footer` and the memory of its decoded form, in which each
/// column has a copy of its ancestors' names. Stops at the first field past [`MAX_SCHEMA_DEPTH`].
fn measure_schema(mut footer: &[u8]) -> Option<(usize, usize)> {
    let input = &mut footer;
    let (version_field, _version) = (read_field_header(input, 0)?, read_varint(input)?);
    if (version_field, read_field_header(input, 1)?) != ((1, I32), (2, LIST)) {
        return None;
    }
    let element_count = match *input.split_off_first()? >> 4 {
        15 => read_varint(input)?,
        element_count => element_count.into(),
    };
    // The unread children and the path's bytes of each ancestor of the next element.
    let mut ancestors: Vec<(u32, usize)> = Vec::new();
    let (mut depth, mut byte_count) = (0, 0_usize);
    for _ in 0..element_count {
        let mut element = SchemaElement::default();
        element.read_struct(input, &[])?;
        let mut path_bytes = element.name_bytes + size_of::<String>();
        while ancestors.pop_if(|(child_count, _)| *child_count == 0).is_some() {}
        if let Some((child_count, parent_path_bytes)) = ancestors.last_mut() {
            *child_count -= 1;
            path_bytes += *parent_path_bytes;
        }
        depth = depth.max(ancestors.len());
        byte_count = byte_count.saturating_add(FIELD_BYTES + path_bytes);
        if depth > MAX_SCHEMA_DEPTH {
            break;
        }
        ancestors.push((element.child_count, path_bytes));
    }
    Some((depth, byte_count))
}

/// Fails if the Arrow schema `encoded` is invalid or decodes to more than about `max_bytes`, which
/// a short one can, because its fields may share their names and children.
fn check_arrow_schema(encoded: &str, max_bytes: usize) -> Result<()> {
    let reject = |reason: String| ParquetError::General(format!("the Arrow schema {reason}"));
    let bytes = BASE64_STANDARD.decode(encoded).map_err(|_| reject("is not Base64".into()))?;
    let message = match &bytes[..] {
        [0xff, 0xff, 0xff, 0xff, _, _, _, _, message @ ..] | message => message,
    };
    let options = VerifierOptions { max_apparent_size: max_bytes, ..Default::default() };
    let result = arrow_ipc::root_as_message_with_opts(&options, message);
    result
        .map(drop)
        .map_err(|error| reject(format!("is invalid or over {max_bytes} bytes: {error}")))
}

/// Returns `field` with types whose arrays refer to the pages instead of copying from them, so
/// that a value that a dictionary repeats takes its memory once.
fn convert_to_views(field: &FieldRef) -> FieldRef {
    fn convert_type(data_type: &DataType) -> DataType {
        match data_type {
            DataType::Utf8 | DataType::LargeUtf8 => DataType::Utf8View,
            DataType::Binary | DataType::LargeBinary => DataType::BinaryView,
            DataType::Dictionary(_, value_type) => convert_type(value_type),
            // A null in a list of fixed size would take the memory of all elements.
            DataType::List(element)
            | DataType::LargeList(element)
            | DataType::FixedSizeList(element, _) => DataType::List(convert_to_views(element)),
            DataType::ListView(element) | DataType::LargeListView(element) => {
                DataType::ListView(convert_to_views(element))
            }
            DataType::Map(entry, is_sorted) => DataType::Map(convert_to_views(entry), *is_sorted),
            DataType::Struct(fields) => {
                DataType::Struct(fields.iter().map(convert_to_views).collect())
            }
            other => other.clone(),
        }
    }
    Arc::new(field.as_ref().clone().with_data_type(convert_type(field.data_type())))
}

/// Returns the metadata in `footer`, and the Arrow fields to read the columns as. Fails if a
/// schema decodes to more than `max_bytes`.
pub(super) fn decode_footer(footer: &[u8], max_bytes: usize) -> Result<(ParquetMetaData, Fields)> {
    let reject = |reason: String| Err(ParquetError::General(format!("the schema {reason}")));
    match measure_schema(footer) {
        None => return reject("does not parse".into()),
        Some((depth, _)) if depth > MAX_SCHEMA_DEPTH => {
            return reject(format!("is nested deeper than the limit of {MAX_SCHEMA_DEPTH} levels"));
        }
        Some((_, byte_count)) if byte_count > max_bytes => {
            return reject(format!("decodes to {byte_count} bytes; the limit is {max_bytes}"));
        }
        Some(_) => {}
    }
    let options = ParquetMetaDataOptions::new()
        .with_column_stats_policy(ParquetStatisticsPolicy::SkipAll)
        .with_encoding_stats_policy(ParquetStatisticsPolicy::SkipAll)
        .with_size_stats_policy(ParquetStatisticsPolicy::SkipAll);
    let metadata = ParquetMetaDataReader::decode_metadata_with_options(footer, Some(&options))?;
    let properties = metadata.file_metadata().key_value_metadata();
    let arrow_schemas =
        properties.into_iter().flatten().filter(|property| property.key == ARROW_SCHEMA_META_KEY);
    if let Some(encoded) = arrow_schemas.filter_map(|property| property.value.as_ref()).next_back()
    {
        check_arrow_schema(encoded, max_bytes)?;
    }
    let schema = parquet_to_arrow_schema(metadata.file_metadata().schema_descr(), properties)?;
    Ok((metadata, schema.fields().iter().map(convert_to_views).collect()))
}
