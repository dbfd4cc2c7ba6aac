//! Reads Parquet's INT96 timestamps exactly.
//!
//! The library converts them to 64 bits: nanoseconds wrap outside the years 1677 to 2262, and
//! coarser units drop digits. Their encoding equals that of 12 fixed bytes, so they are read as such.

use std::sync::Arc;

use arrow_schema::{DataType, Field, FieldRef, Fields};
use parquet::basic::Type as PhysicalType;
use parquet::errors::Result;
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};

const INT96_BYTES: i32 = 12;
const JULIAN_DAY_OF_EPOCH: i128 = 2_440_588;
const NANOSECONDS_PER_DAY: i128 = 86_400_000_000_000;
/// Marks a field whose fixed-size values are INT96. Its value says whether they have a time zone.
const METADATA_KEY: &str = "zograph.int96_has_time_zone";

/// Returns `column` with fixed bytes in place of INT96, if it is INT96 or a list of it.
fn convert_column(column: &Type) -> Result<Option<TypePtr>> {
    let converted = match column {
        Type::PrimitiveType { physical_type: PhysicalType::INT96, basic_info, .. } => {
            Type::primitive_type_builder(column.name(), PhysicalType::FIXED_LEN_BYTE_ARRAY)
                .with_repetition(basic_info.repetition())
                .with_length(INT96_BYTES)
                .build()?
        }
        Type::GroupType { basic_info, fields } if fields.len() == 1 => {
            let Some(child) = convert_column(&fields[0])? else { return Ok(None) };
            Type::GroupType { basic_info: basic_info.clone(), fields: vec![child] }
        }
        _ => return Ok(None),
    };
    Ok(Some(Arc::new(converted)))
}

/// Returns `data_type` with fixed bytes in place of a timestamp, and whether that has a time zone.
fn convert_type(data_type: &DataType) -> Option<(DataType, bool)> {
    match data_type {
        DataType::Timestamp(_, zone) => {
            Some((DataType::FixedSizeBinary(INT96_BYTES), zone.is_some()))
        }
        DataType::List(element) => {
            let (element_type, has_time_zone) = convert_type(element.data_type())?;
            let element = element.as_ref().clone().with_data_type(element_type);
            Some((DataType::List(element.into()), has_time_zone))
        }
        _ => None,
    }
}

/// Returns the schema and the fields under which the library leaves INT96 values unconverted.
pub(super) fn expose_int96(
    schema: &SchemaDescriptor,
    fields: &Fields,
) -> Result<(SchemaDescriptor, Fields)> {
    let root = schema.root_schema();
    let mut columns = root.get_fields().to_vec();
    let mut fields: Vec<FieldRef> = fields.to_vec();
    for (column, field) in columns.iter_mut().zip(&mut fields) {
        if let Some((data_type, has_time_zone)) = convert_type(field.data_type())
            && let Some(converted) = convert_column(column)?
        {
            let mut converted_field = Field::new(field.name(), data_type, field.is_nullable());
            converted_field
                .metadata_mut()
                .insert(METADATA_KEY.to_owned(), has_time_zone.to_string());
            (*column, *field) = (converted, converted_field.into());
        }
    }
    let root = Type::GroupType { basic_info: root.get_basic_info().clone(), fields: columns };
    Ok((SchemaDescriptor::new(root.into()), fields.into()))
}

/// Returns whether the values of `field` have a time zone, if they are INT96.
pub(super) fn find_int96_marker(field: &Field) -> Option<bool> {
    field.metadata().get(METADATA_KEY)?.parse().ok()
}

/// Returns the nanoseconds since 1970 of a time of day and a Julian day.
pub(super) fn decode_int96(bytes: &[u8]) -> Result<i128, String> {
    let parts =
        bytes.split_first_chunk().and_then(|(time, day)| Some((*time, day.try_into().ok()?)));
    let (time, day) = parts.ok_or("an INT96 timestamp must have 12 bytes")?;
    let (time_of_day, day) = (i64::from_le_bytes(time).into(), i32::from_le_bytes(day));
    // Before 1970, pyarrow counts the time backwards from the next midnight.
    if i128::abs(time_of_day) >= NANOSECONDS_PER_DAY {
        return Err(format!(
            "the time of day of {time_of_day} ns is a leap second or later, which a timestamp \
             cannot hold"
        ));
    }
    Ok((i128::from(day) - JULIAN_DAY_OF_EPOCH) * NANOSECONDS_PER_DAY + time_of_day)
}
