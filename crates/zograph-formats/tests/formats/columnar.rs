use arrow_array::types::Int8Type;
use arrow_array::{
    ArrayRef, DictionaryArray, DurationSecondArray, Float64Array, Int32Array, Int64Array,
    RecordBatch, StringArray, TimestampNanosecondArray, UInt64Array,
};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use zograph_graph::Value;

use crate::*;

pub(crate) fn create_batch(values: ArrayRef) -> RecordBatch {
    let keys = Int32Array::from_iter_values(0..values.len() as i32);
    RecordBatch::try_from_iter([("value", values), ("key", Arc::new(keys))]).unwrap()
}

fn encode_parquet(batch: &RecordBatch) -> Vec<u8> {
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
