//! Reads the cells of an Arrow array as values, exactly or not at all.

use std::cell::Cell;
use std::fmt::Display;

use arrow_array::cast::AsArray;
use arrow_array::types::{
    Date32Type, Date64Type, Decimal32Type, Decimal64Type, Decimal128Type, Decimal256Type,
    Float16Type, Float32Type, Float64Type, Int8Type, Int16Type, Int32Type, Int64Type,
    TimestampMicrosecondType, TimestampMillisecondType, TimestampNanosecondType,
    TimestampSecondType, UInt8Type, UInt16Type, UInt32Type, UInt64Type,
};
use arrow_array::{Array, ArrayAccessor, ArrowPrimitiveType, GenericListArray, OffsetSizeTrait};
use arrow_schema::{DataType, TimeUnit};
use zograph_graph::Value;

use super::int96::decode_int96;
use crate::memory::MAX_RECORD_BYTES;

const MILLISECONDS_PER_DAY: i64 = 86_400_000;
/// What a list element adds to the size of a record, besides its text or bytes.
const ELEMENT_BYTES: usize = 4;

/// Returns the value at an index, or the reason why no value represents it.
pub(super) type CellReader<'a> = Box<dyn Fn(usize) -> Result<Value, String> + 'a>;

/// How to interpret the values of one column.
#[derive(Clone, Copy)]
pub(super) struct CellOptions {
    pub(super) assume_utc: bool,
    /// Fixed-size binary values are INT96 timestamps.
    pub(super) is_int96: bool,
}

/// The bytes that the cells of one row have copied. A dictionary or a view can repeat a large
/// value in any number of list elements and columns.
#[derive(Default)]
pub(super) struct RowSize(Cell<usize>);

impl RowSize {
    pub(super) fn reset(&self) {
        self.0.set(0);
    }

    pub(super) fn is_exceeded(&self) -> bool {
        self.0.get() > MAX_RECORD_BYTES
    }

    fn add_bytes(&self, byte_count: usize) -> Result<(), String> {
        self.0.set(self.0.get().saturating_add(byte_count));
        match self.is_exceeded() {
            true => Err(format!("the record is longer than the limit of {MAX_RECORD_BYTES} bytes")),
            false => Ok(()),
        }
    }
}

/// Returns a reader of `array`, or the reason why its type is not supported.
pub(super) fn create_cell_reader<'a>(
    array: &'a dyn Array,
    options: CellOptions,
    size: &'a RowSize,
) -> Result<CellReader<'a>, String> {
    let to_string = |text: &str| size.add_bytes(text.len()).map(|()| text.into());
    let to_bytes =
        |bytes: &[u8]| size.add_bytes(bytes.len()).map(|()| Value::Bytes(bytes.to_vec()));
    let read_valid: CellReader<'_> = match array.data_type() {
        DataType::Null => Box::new(|_| Ok(Value::Null)),
        DataType::Boolean => map_cells(array.as_boolean(), |flag| Ok(flag.into())),
        DataType::Int8 => read_integers::<Int8Type>(array),
        DataType::Int16 => read_integers::<Int16Type>(array),
        DataType::Int32 => read_integers::<Int32Type>(array),
        DataType::Int64 => read_integers::<Int64Type>(array),
        DataType::UInt8 => read_integers::<UInt8Type>(array),
        DataType::UInt16 => read_integers::<UInt16Type>(array),
        DataType::UInt32 => read_integers::<UInt32Type>(array),
        DataType::UInt64 => read_integers::<UInt64Type>(array),
        DataType::Decimal32(_, scale) => read_decimals::<Decimal32Type>(array, *scale),
        DataType::Decimal64(_, scale) => read_decimals::<Decimal64Type>(array, *scale),
        DataType::Decimal128(_, scale) => read_decimals::<Decimal128Type>(array, *scale),
        DataType::Decimal256(_, scale) => read_decimals::<Decimal256Type>(array, *scale),
        DataType::Float16 => {
            map_cells(array.as_primitive::<Float16Type>(), |float| Ok(f64::from(float).into()))
        }
        DataType::Float32 => {
            map_cells(array.as_primitive::<Float32Type>(), |float| Ok(f64::from(float).into()))
        }
        DataType::Float64 => {
            map_cells(array.as_primitive::<Float64Type>(), |float| Ok(float.into()))
        }
        DataType::Utf8 => map_cells(array.as_string::<i32>(), to_string),
        DataType::LargeUtf8 => map_cells(array.as_string::<i64>(), to_string),
        DataType::Utf8View => map_cells(array.as_string_view(), to_string),
        DataType::Binary => map_cells(array.as_binary::<i32>(), to_bytes),
        DataType::LargeBinary => map_cells(array.as_binary::<i64>(), to_bytes),
        DataType::BinaryView => map_cells(array.as_binary_view(), to_bytes),
        DataType::FixedSizeBinary(_) if options.is_int96 => {
            require_time_zone(options)?;
            map_cells(array.as_fixed_size_binary(), |bytes| convert_timestamp(decode_int96(bytes)?))
        }
        DataType::FixedSizeBinary(_) => map_cells(array.as_fixed_size_binary(), to_bytes),
        DataType::Date32 => {
            map_cells(array.as_primitive::<Date32Type>(), |days| Ok(Value::Date(days)))
        }
        DataType::Date64 => map_cells(array.as_primitive::<Date64Type>(), convert_date),
        DataType::Timestamp(unit, time_zone) => {
            if time_zone.is_none() {
                require_time_zone(options)?;
            }
            match unit {
                TimeUnit::Second => read_timestamps::<TimestampSecondType>(array, 1_000_000_000),
                TimeUnit::Millisecond => {
                    read_timestamps::<TimestampMillisecondType>(array, 1_000_000)
                }
                TimeUnit::Microsecond => read_timestamps::<TimestampMicrosecondType>(array, 1_000),
                TimeUnit::Nanosecond => read_timestamps::<TimestampNanosecondType>(array, 1),
            }
        }
        DataType::List(_) => read_lists(array.as_list::<i32>(), options, size)?,
        DataType::LargeList(_) => read_lists(array.as_list::<i64>(), options, size)?,
        DataType::FixedSizeList(_, length) => {
            let read_element =
                create_cell_reader(array.as_fixed_size_list().values(), options, size)?;
            let length = *length as usize;
            Box::new(move |index| {
                collect_list(&read_element, index * length..(index + 1) * length, size)
            })
        }
        DataType::Dictionary(..) => {
            let dictionary = array.as_any_dictionary();
            let read_value = create_cell_reader(dictionary.values(), options, size)?;
            let has_values = !dictionary.values().is_empty();
            let keys = if has_values { dictionary.normalized_keys() } else { Vec::new() };
            Box::new(move |index| read_value(keys[index]))
        }
        other => return Err(format!("the type {other} matches no column type; cast it first")),
    };
    if array.null_count() == 0 {
        return Ok(read_valid);
    }
    Ok(Box::new(
        move |index| if array.is_null(index) { Ok(Value::Null) } else { read_valid(index) },
    ))
}

fn map_cells<'a, A: ArrayAccessor + 'a>(
    array: A,
    convert: impl Fn(A::Item) -> Result<Value, String> + 'a,
) -> CellReader<'a> {
    Box::new(move |index| convert(array.value(index)))
}

fn read_integers<T: ArrowPrimitiveType<Native: TryInto<i64> + Display>>(
    array: &dyn Array,
) -> CellReader<'_> {
    map_cells(array.as_primitive::<T>(), |integer| {
        let converted = integer.try_into().map(Value::Int);
        converted.map_err(|_| format!("integer {integer} is outside the range of int64"))
    })
}

fn read_timestamps<T: ArrowPrimitiveType<Native = i64>>(
    array: &dyn Array,
    nanoseconds_per_unit: i128,
) -> CellReader<'_> {
    map_cells(array.as_primitive::<T>(), move |unit_count| {
        convert_timestamp(i128::from(unit_count) * nanoseconds_per_unit)
    })
}

fn require_time_zone(options: CellOptions) -> Result<(), &'static str> {
    let reason = "the timestamps have no time zone; pass --assume-utc if they are UTC";
    options.assume_utc.then_some(()).ok_or(reason)
}

fn convert_timestamp(nanoseconds: i128) -> Result<Value, String> {
    let microseconds = i64::try_from(nanoseconds / 1_000).ok().filter(|_| nanoseconds % 1_000 == 0);
    microseconds.map(Value::Timestamp).ok_or_else(|| {
        format!("the timestamp of {nanoseconds} ns is not a 64-bit count of whole microseconds")
    })
}

fn read_decimals<T: ArrowPrimitiveType<Native: Display>>(
    array: &dyn Array,
    scale: i8,
) -> CellReader<'_> {
    map_cells(array.as_primitive::<T>(), move |unscaled| {
        convert_decimal(&unscaled.to_string(), scale)
    })
}

/// Returns the integer that equals a decimal, or else the float that prints as all its digits.
fn convert_decimal(unscaled: &str, scale: i8) -> Result<Value, String> {
    let (sign, digits) = unscaled.split_at(usize::from(unscaled.starts_with('-')));
    let [fraction_length, zero_count] =
        [scale.max(0), scale.min(0)].map(|n| n.unsigned_abs().into());
    let digits = format!("{digits:0>0$}{1}", fraction_length + 1, "0".repeat(zero_count));
    let (whole, fraction) = digits.split_at(digits.len() - fraction_length);
    let fraction = fraction.trim_end_matches('0');
    let text = format!("{sign}{whole}{}{fraction}", if fraction.is_empty() { "" } else { "." });
    let parse_float = || {
        let float = text.parse::<f64>().ok()?;
        (format!("{float:.*}", fraction.len()) == text).then_some(Value::Float(float))
    };
    text.parse().map(Value::Int).ok().or_else(parse_float).ok_or_else(|| {
        format!("the decimal {text} has more digits than int64 or float64 holds; cast it first")
    })
}

fn convert_date(milliseconds: i64) -> Result<Value, String> {
    let days = i32::try_from(milliseconds / MILLISECONDS_PER_DAY).ok();
    let date = days.filter(|_| milliseconds % MILLISECONDS_PER_DAY == 0).map(Value::Date);
    date.ok_or_else(|| format!("the date of {milliseconds} ms is not a 32-bit count of whole days"))
}

fn read_lists<'a, O: OffsetSizeTrait>(
    lists: &'a GenericListArray<O>,
    options: CellOptions,
    size: &'a RowSize,
) -> Result<CellReader<'a>, String> {
    let read_element = create_cell_reader(lists.values(), options, size)?;
    let offsets = lists.value_offsets();
    Ok(Box::new(move |index| {
        collect_list(&read_element, offsets[index].as_usize()..offsets[index + 1].as_usize(), size)
    }))
}

fn collect_list(
    read_element: &CellReader<'_>,
    indexes: std::ops::Range<usize>,
    size: &RowSize,
) -> Result<Value, String> {
    size.add_bytes(indexes.len().saturating_mul(ELEMENT_BYTES))?;
    indexes.map(read_element).collect::<Result<_, _>>().map(Value::List)
}
