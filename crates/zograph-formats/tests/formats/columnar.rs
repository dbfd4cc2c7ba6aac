use arrow_array::types::{ArrowPrimitiveType, Float16Type, Int8Type};
use arrow_array::{
    ArrayRef, Decimal128Array, Decimal256Array, DictionaryArray, DurationSecondArray, Float16Array,
    Float64Array, Int32Array, Int64Array, RecordBatch, StringArray, TimestampNanosecondArray,
    UInt64Array,
};
use parquet::arrow::ArrowWriter;
use parquet::data_type::{Int96, Int96Type};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use zograph_graph::Value;

use crate::*;

pub(crate) fn create_batch(values: ArrayRef) -> RecordBatch {
    let keys = Int32Array::from_iter_values(0..values.len() as i32);
    RecordBatch::try_from_iter([("value", values), ("key", Arc::new(keys))]).unwrap()
}

pub(crate) fn encode_parquet(batch: &RecordBatch) -> Vec<u8> {
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(7)).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap()
}

/// Reads `batch` as Arrow and as Parquet, which must agree.
fn read_batch(
    table: &Arc<TableSchema>,
    batch: RecordBatch,
    options: ReadOptions,
) -> Result<Vec<Row>> {
    let from_parquet = read_rows(table, create_input(encode_parquet(&batch), options.clone()));
    let source = Source::Arrow(Box::new([Ok(batch)].into_iter()));
    assert_eq!(read_rows(table, Input { name: "input".into(), source, options }), from_parquet);
    from_parquet
}

fn read_column(type_name: &str, values: impl arrow_array::Array + 'static) -> Result<Vec<Row>> {
    let table = define_table(&[("key", "int64"), ("value", type_name)]);
    read_batch(&table, create_batch(Arc::new(values)), ReadOptions::default())
}

#[test]
fn exact_conversions_are_applied() {
    let dictionary: DictionaryArray<Int8Type> = [Some("x"), None].into_iter().collect();
    let rows = read_column("string?", dictionary).unwrap();
    assert_eq!(rows, [vec![0.into(), "x".into()], vec![1.into(), Value::Null]]);
    assert_eq!(read_column("float64", Int64Array::from(vec![3])).unwrap()[0][1], 3.0.into());
    assert_eq!(
        read_column("date", StringArray::from(vec!["1970-01-02"])).unwrap()[0][1],
        Value::Date(1)
    );
    let times = TimestampNanosecondArray::from(vec![-2_000]).with_timezone("+02:00");
    assert_eq!(read_column("timestamp", times).unwrap()[0][1], Value::Timestamp(-2));
}

#[test]
fn lossy_conversions_name_the_row() {
    let integers = UInt64Array::from_iter_values((0..500).chain([u64::MAX]));
    assert_refused(read_column("int64", integers), &["row 501", "range of int64"]);
    assert_refused(
        read_column("int64", Float64Array::from(vec![1.5])),
        &["row 1", "expected int64"],
    );
    assert_refused(read_column("string", Int64Array::from(vec![1])), &["expected string"]);
    assert_refused(read_column("int64", Int64Array::from(vec![None])), &["required"]);
    let times = TimestampNanosecondArray::from(vec![1]);
    assert_refused(read_column("timestamp", times.clone()), &["--assume-utc"]);
    assert_refused(read_column("timestamp", times.with_timezone("UTC")), &["whole microseconds"]);
}

#[test]
fn a_truncated_parquet_file_is_refused() {
    let table = define_table(&[("key", "int64"), ("value", "int64")]);
    let bytes = encode_parquet(&create_batch(Arc::new(Int64Array::from_iter_values(0..20))));
    for length in (4..bytes.len()).step_by(13) {
        let input = create_input(&bytes[..length], ReadOptions::default());
        assert_refused(read_rows(&table, input), &["not valid Parquet"]);
    }
}

#[test]
fn an_unnamed_column_is_skipped_only_if_it_has_no_values() {
    let table = define_table(&[("key", "int64")]);
    let read_unnamed = |values: ArrayRef, ignore_unknown_columns| {
        let keys: ArrayRef = Arc::new(Int32Array::from(vec![0, 1]));
        let batch = RecordBatch::try_from_iter([("key", keys), ("", values)]).unwrap();
        read_batch(&table, batch, ReadOptions { ignore_unknown_columns, ..Default::default() })
    };
    let expected_rows = [vec![Value::Int(0)], vec![Value::Int(1)]];
    let create_durations = |last| Arc::new(DurationSecondArray::from(vec![None, last]));
    let columns_with_values: [(ArrayRef, &str); 3] = [
        (Arc::new(StringArray::from(vec!["", "x"])), "the value \"x\""),
        (Arc::new(Int64Array::from(vec![None, Some(0)])), "the value \"0\""),
        (create_durations(Some(1)), "Duration"),
    ];
    for (values, expected_text) in columns_with_values {
        let expected_parts = ["row 2", "field 2", expected_text, "--ignore-unknown-columns"];
        assert_refused(read_unnamed(values.clone(), false), &expected_parts);
        assert_eq!(read_unnamed(values, true).unwrap(), expected_rows);
    }
    let empty_columns: [ArrayRef; 2] =
        [Arc::new(StringArray::from(vec![None, Some("")])), create_durations(None)];
    for values in empty_columns {
        assert_eq!(read_unnamed(values, false).unwrap(), expected_rows);
    }
}

#[test]
fn a_page_header_cannot_cause_a_huge_allocation() {
    // The zigzag varint of 2^30.
    const HUGE: [u8; 5] = [0x80, 0x80, 0x80, 0x80, 0x08];
    let table = define_table(&[("key", "int64"), ("value", "int64")]);
    let file = encode_parquet(&create_batch(Arc::new(Int64Array::from(vec![1, 2, 3]))));
    // After the signature: a dictionary page, 24 bytes before and after compression, 3 values.
    assert_eq!(file[4..13], [0x15, 4, 0x15, 48, 0x15, 48, 0x4c, 0x15, 6]);
    for (offset, expected) in
        [(7, "declares 1073741824 bytes"), (12, "1073741824 values in 24 bytes")]
    {
        let mut damaged = file.clone();
        damaged.splice(offset..=offset, HUGE);
        assert_refused(
            read_rows(&table, create_input(damaged, ReadOptions::default())),
            &[expected],
        );
    }
}

#[test]
fn decimals_load_only_if_no_digit_is_lost() {
    let read_decimal = |type_name, unscaled: i128, precision, scale| {
        let values =
            Decimal128Array::from(vec![unscaled]).with_precision_and_scale(precision, scale);
        read_column(type_name, values.unwrap())
    };
    for (type_name, unscaled, precision, scale, expected) in [
        ("int64", 5, 4, 0, Value::Int(5)),
        ("int64", -500, 12, 2, Value::Int(-5)),
        ("int64", 0, 38, 18, Value::Int(0)),
        ("int64", i128::from(i64::MIN) * 10, 38, 1, Value::Int(i64::MIN)),
        ("float64", 500, 9, 2, Value::Float(5.0)),
        ("float64", -5, 9, 2, Value::Float(-0.05)),
        ("float64", 1_999 * 10_i128.pow(16), 38, 18, Value::Float(19.99)),
        ("float64", 1 << 100, 38, 0, Value::Float(2_f64.powi(100))),
    ] {
        assert_eq!(read_decimal(type_name, unscaled, precision, scale).unwrap()[0][1], expected);
    }
    assert_refused(read_decimal("int64", 15, 9, 1), &["row 1", "expected int64, found 1.5"]);
    assert_refused(read_decimal("int64", 1 << 63, 38, 0), &["expected int64"]);
    assert_refused(read_decimal("float64", (1 << 53) + 1, 38, 0), &["would round"]);
    assert_refused(read_decimal("float64", 10_i128.pow(18) + 1, 38, 18), &["1.000000000000000001"]);
    let wide = Decimal256Array::from(vec![arrow_buffer::i256::from(250)]);
    let rows = read_column("float64", wide.with_precision_and_scale(70, 2).unwrap());
    assert_eq!(rows.unwrap()[0][1], Value::Float(2.5));
}

#[test]
fn half_precision_floats_are_widened() {
    let smallest = <Float16Type as ArrowPrimitiveType>::Native::from_bits(1);
    let rows = read_column("float64", Float16Array::from(vec![smallest])).unwrap();
    assert_eq!(rows[0][1], Value::Float(2_f64.powi(-24)));
}

/// Reads a file whose two columns, a scalar and a list, hold one INT96 timestamp.
fn read_int96(julian_day: u32, nanoseconds: i64, assume_utc: bool) -> Result<Vec<Row>> {
    let schema = "message schema { required int96 key; \
        required group times (LIST) { repeated group list { required int96 element; } } }";
    let schema = Arc::new(parse_message_type(schema).unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
    let mut row_group = writer.next_row_group().unwrap();
    let values = [Int96::from(vec![nanoseconds as u32, (nanoseconds >> 32) as u32, julian_day])];
    for (definitions, repetitions) in [(None, None), (Some(&[1][..]), Some(&[0][..]))] {
        let mut column = row_group.next_column().unwrap().unwrap();
        column.typed::<Int96Type>().write_batch(&values, definitions, repetitions).unwrap();
        column.close().unwrap();
    }
    row_group.close().unwrap();
    let table = define_table(&[("key", "timestamp"), ("times", "list<timestamp>")]);
    let options = ReadOptions { assume_utc, ..Default::default() };
    read_rows(&table, create_input(writer.into_inner().unwrap(), options))
}

#[test]
fn int96_timestamps_are_exact_in_every_year() {
    for (julian_day, nanoseconds, expected) in [
        (5_373_484, 86_399_999_999_000, "9999-12-31T23:59:59.999999Z"),
        (1_721_426, 1_000, "0001-01-01T00:00:00.000001Z"),
        (2_440_588, -1_000_000_000, "1969-12-31T23:59:59Z"),
    ] {
        let row = read_int96(julian_day, nanoseconds, true).unwrap().remove(0);
        assert_eq!(row[0].to_string(), expected);
        assert_eq!(row[1], Value::List(vec![row[0].clone()]));
    }
    assert_refused(read_int96(2_440_588, 0, false), &["--assume-utc"]);
    assert_refused(read_int96(5_373_484, 1, true), &["row 1", "whole microseconds"]);
    assert_refused(read_int96(2_457_754, 86_400_000_000_000, true), &["leap second"]);
    assert_refused(read_int96(5_373_485, 0, true), &["expected timestamp"]);
}

#[test]
fn a_leap_second_is_refused_in_every_spelling() {
    let table = define_table(&[("key", "timestamp")]);
    let options = ReadOptions { assume_utc: true, ..Default::default() };
    let read_text = |text: String| read_rows(&table, create_input(text, options.clone()));
    for time in ["T23:59:60Z", " 23:59:60.5+00:00", "t235960z", "T15:59:60-08", "T23:59:60"] {
        let timestamp = format!("2016-12-31{time}");
        assert_refused(read_text(format!("key\n{timestamp}\n")), &["line 2", "leap second"]);
        assert_refused(read_text(format!("{{\"key\": \"{timestamp}\"}}")), &["leap second"]);
        assert!(read_text(format!("key\n{}\n", timestamp.replace("60", "59"))).is_ok());
    }
}

#[test]
fn a_range_index_of_pandas_is_refused_if_it_is_an_omitted_column() {
    let table = define_table(&[("key", "int64"), ("value", "int64"), ("line", "int64?")]);
    let read_with_index = |name: &str| {
        let batch = create_batch(Arc::new(Int64Array::from(vec![7, 8])));
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        let index =
            format!(r#"{{"kind": "range", "name": {name}, "start": 5, "stop": 7, "step": 1}}"#);
        let metadata = format!(r#"{{"index_columns": ["key", {index}], "attributes": NaN}}"#);
        writer.append_key_value_metadata(KeyValue::new("pandas".into(), metadata));
        writer.write(&batch).unwrap();
        read_rows(&table, create_input(writer.into_inner().unwrap(), ReadOptions::default()))
    };
    assert_refused(read_with_index(r#""line""#), &["\"line\"", "RangeIndex", "index=True"]);
    for name in ["null", r#""value""#, r#""unknown""#] {
        assert_eq!(read_with_index(name).unwrap().len(), 2, "{name}");
    }
}
