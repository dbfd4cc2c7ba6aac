//! Inputs that decode to far more than their size.

use std::io::Read;
use std::sync::mpsc;
use std::time::Duration;

use arrow_array::types::Int32Type;
use arrow_array::{
    ArrayRef, BooleanArray, DictionaryArray, FixedSizeBinaryArray, Int32Array, ListArray,
    StringArray,
};
use arrow_buffer::OffsetBuffer;
use arrow_schema::Field;
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ARROW_SCHEMA_META_KEY, ArrowWriter};
use parquet::basic::{Compression, Encoding};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{WriterProperties, WriterPropertiesBuilder, WriterVersion};
use zograph_commit::ErrorCode;
use zograph_formats::scip::ScipIndex;
use zograph_graph::Value;
use zograph_table::encoding::{write_varint, write_zigzag};
use zograph_table::{MemoryBudget, MemoryClass};

use crate::columnar::create_batch;
use crate::*;

const MIB: usize = 1 << 20;

fn list_codecs() -> [Compression; 6] {
    [
        Compression::SNAPPY,
        Compression::GZIP(Default::default()),
        Compression::BROTLI(Default::default()),
        Compression::ZSTD(Default::default()),
        Compression::LZ4,
        Compression::LZ4_RAW,
    ]
}

fn configure_zstd() -> WriterPropertiesBuilder {
    WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()))
}

fn configure_encoding(encoding: Encoding) -> WriterPropertiesBuilder {
    configure_zstd().set_dictionary_enabled(false).set_column_encoding("value".into(), encoding)
}

/// Returns a file without an Arrow schema, whose first column is `value` and second is `key`.
fn encode_column(values: ArrayRef, properties: WriterPropertiesBuilder) -> Vec<u8> {
    let batch = create_batch(values);
    let options = ArrowWriterOptions::new()
        .with_skip_arrow_metadata(true)
        .with_properties(properties.build());
    let mut writer =
        ArrowWriter::try_new_with_options(Vec::new(), batch.schema(), options).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

fn repeat_string(byte_count: usize, value_count: usize) -> ArrayRef {
    let values = Arc::new(StringArray::from(vec!["x".repeat(byte_count)]));
    Arc::new(DictionaryArray::<Int32Type>::new(Int32Array::from(vec![0; value_count]), values))
}

fn create_lists(elements: ArrayRef, lengths: impl IntoIterator<Item = usize>) -> ArrayRef {
    let field = Arc::new(Field::new_list_field(elements.data_type().clone(), true));
    Arc::new(ListArray::new(field, OffsetBuffer::from_lengths(lengths), elements, None))
}

fn create_flags(value_count: usize) -> ArrayRef {
    Arc::new(BooleanArray::from(vec![true; value_count]))
}

/// Passes the value of each row to `visit`, and checks that the keys count up from 0.
fn visit_values(
    file: &[u8],
    type_name: &str,
    memory: &Arc<DecodeMemory>,
    mut visit: impl FnMut(&Value),
) -> Result<()> {
    let table = define_table(&[("key", "int64"), ("value", type_name)]);
    let input = create_input(file, ReadOptions::default());
    let mut reader = input.open(table, &std::env::temp_dir(), memory.clone(), false)?;
    let mut expected_key = 0;
    while let Some(chunk) = reader.read_chunk(MIB)? {
        chunk.decode_rows(&mut |row_number, row, _| {
            assert_eq!((row_number, &row[0]), (expected_key as u64 + 1, &Value::Int(expected_key)));
            expected_key += 1;
            visit(&row[1]);
            Ok(())
        })?;
    }
    Ok(())
}

/// Returns the length of each row's string or list.
fn read_lengths(file: &[u8], type_name: &str, limit_bytes: usize) -> Result<Vec<usize>> {
    let mut lengths = Vec::new();
    visit_values(
        file,
        type_name,
        &DecodeMemory::new(limit_bytes, &MemoryBudget::new(1 << 30)),
        |value| {
            lengths.push(match value {
                Value::String(text) => text.len(),
                Value::List(elements) => elements.len(),
                _ => 0,
            });
        },
    )?;
    Ok(lengths)
}

#[track_caller]
fn assert_error(result: Result<Vec<usize>>, expected_code: ErrorCode, expected_parts: &[&str]) {
    let error = result.unwrap_err();
    assert_eq!(error.code, expected_code, "{}", error.message);
    assert_refused(Err(error), expected_parts);
}

#[test]
fn every_codec_encoding_and_page_version_is_read() {
    let texts = (0..700).map(|index| (index % 5 > 0).then(|| "ab".repeat(index * 7 % 90)));
    let texts = StringArray::from_iter(texts);
    let expected: Vec<Value> =
        texts.iter().map(|text| text.map_or(Value::Null, Into::into)).collect();
    let encodings =
        [Encoding::PLAIN, Encoding::DELTA_LENGTH_BYTE_ARRAY, Encoding::DELTA_BYTE_ARRAY];
    for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
        for codec in list_codecs() {
            for properties in
                encodings.map(configure_encoding).into_iter().chain([configure_zstd()])
            {
                let properties = properties.set_compression(codec).set_writer_version(version);
                let properties =
                    properties.set_write_batch_size(300).set_data_page_row_count_limit(1);
                let file = encode_column(Arc::new(texts.clone()), properties);
                let mut values = Vec::new();
                visit_values(&file, "string?", &create_memory(), |value| {
                    values.push(value.clone())
                })
                .unwrap();
                assert_eq!(values, expected, "{version:?}, {codec}");
            }
        }
    }
}

#[test]
fn a_page_over_the_limit_is_refused() {
    let properties = configure_encoding(Encoding::PLAIN).set_data_page_size_limit(usize::MAX);
    let file = encode_column(Arc::new(StringArray::from(vec!["x".repeat(99_996); 30])), properties);
    assert_eq!(read_lengths(&file, "string", 4 * MIB).unwrap(), [99_996; 30]);
    let expected_parts =
        ["limit is 2097152", "\"value\"", "declares 3000000 bytes", "--memory-mib"];
    assert_error(read_lengths(&file, "string", 2 * MIB), ErrorCode::LimitExceeded, &expected_parts);
}

#[test]
fn a_page_is_not_decompressed_past_its_declared_size() {
    for codec in list_codecs() {
        let properties = configure_encoding(Encoding::PLAIN).set_compression(codec);
        let mut file = encode_column(Arc::new(StringArray::from(vec!["x".repeat(56)])), properties);
        // After the signature: a data page of 60 bytes.
        assert_eq!(file[4..8], [0x15, 0, 0x15, 120]);
        file[7] = 20;
        let result = read_lengths(&file, "string", MIB);
        assert_error(result, ErrorCode::InvalidRequest, &["not valid Parquet"]);
    }
}

#[test]
fn a_repeated_value_is_not_copied_for_a_whole_batch() {
    // A batch of these rows would take 40 MB.
    let (values, expected) = (repeat_string(40_000, 1_024), [40_000; 1_024]);
    let file = encode_column(values.clone(), configure_zstd());
    assert_eq!(read_lengths(&file, "string", MIB).unwrap(), expected);
    let file = encode_column(values, configure_encoding(Encoding::DELTA_BYTE_ARRAY));
    assert_eq!(read_lengths(&file, "string", 8 * MIB).unwrap(), expected);
}

#[test]
fn batches_shrink_when_rows_grow_and_no_row_is_repeated() {
    let lengths = [vec![1; 2_500], vec![2_000; 100], vec![0; 10], vec![50_000; 10]].concat();
    let lists = create_lists(create_flags(lengths.iter().sum()), lengths.clone());
    for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
        let properties = configure_zstd().set_writer_version(version);
        let properties = properties.set_write_batch_size(100).set_data_page_row_count_limit(100);
        let file = encode_column(lists.clone(), properties);
        assert_eq!(read_lengths(&file, "list<bool>", 10 * MIB).unwrap(), lengths);
    }
}

#[test]
fn a_row_that_decodes_to_more_than_the_limit_is_refused() {
    let long_list = create_lists(create_flags(100_000), [100_000]);
    let wide_nulls = Arc::new(FixedSizeBinaryArray::new_null(2 << 20, 1));
    let shared_prefixes = create_lists(repeat_string(10_000, 300), [300]);
    let delta = configure_zstd().set_dictionary_enabled(false);
    let delta = delta.set_writer_version(WriterVersion::PARQUET_2_0);
    for (file, type_name, expected) in [
        (encode_column(long_list, configure_zstd()), "list<bool>", "a row has 100000 values"),
        (encode_column(wide_nulls, configure_zstd()), "bytes?", "values of up to 20972"),
        (encode_column(shared_prefixes, delta), "list<string>", "300 values of up to 200"),
    ] {
        assert_error(read_lengths(&file, type_name, MIB), ErrorCode::LimitExceeded, &[expected]);
    }
}

#[test]
fn a_list_cannot_repeat_a_value_past_the_limit_of_a_record() {
    let lists = create_lists(repeat_string(100_000, 100), [10, 90]);
    let expected_parts = ["row 2", "longer than the limit of 8388608 bytes"];
    let result = read_lengths(&encode_column(lists.clone(), configure_zstd()), "list<string>", MIB);
    assert_error(result, ErrorCode::LimitExceeded, &expected_parts);
    let table = define_table(&[("key", "int64"), ("value", "list<string>")]);
    let source = Source::Arrow(Box::new([Ok(create_batch(lists))].into_iter()));
    assert_refused(read_rows(&table, Input::new("input", source)), &expected_parts);
}

#[test]
fn a_page_cannot_declare_more_lengths_than_values() {
    for encoding in [Encoding::DELTA_LENGTH_BYTE_ARRAY, Encoding::DELTA_BYTE_ARRAY] {
        let properties = configure_encoding(encoding).set_compression(Compression::UNCOMPRESSED);
        let file = encode_column(Arc::new(StringArray::from(vec!["a", "b", "c"])), properties);
        // Blocks of 128 lengths in 4 parts, and 3 lengths.
        let offsets = memchr::memmem::find_iter(&file, &[0x80, 1, 4, 3]).collect::<Vec<_>>();
        assert_eq!(offsets.len(), 1 + usize::from(encoding == Encoding::DELTA_BYTE_ARRAY));
        for offset in offsets {
            let mut damaged = file.clone();
            damaged[offset + 3] = 100;
            let result = read_lengths(&damaged, "string", MIB);
            assert_error(result, ErrorCode::InvalidRequest, &["invalid lengths"]);
        }
    }
}

#[test]
fn a_footer_over_the_limit_is_refused() {
    let properties = configure_zstd().set_max_row_group_row_count(Some(1));
    let file = encode_column(repeat_string(1, 500), properties);
    assert_eq!(read_lengths(&file, "string", 8 * MIB).unwrap().len(), 500);
    let expected_parts = ["the footer has", "limit is 32768"];
    assert_error(read_lengths(&file, "string", MIB), ErrorCode::LimitExceeded, &expected_parts);
}

/// Returns a file whose footer has a schema of `elements`, each a name and a number of children.
fn encode_schema(elements: &[(&str, usize)]) -> Vec<u8> {
    let mut footer = vec![0x15, 2, 0x19, 0xfc];
    write_varint(&mut footer, elements.len() as u64);
    for &(name, child_count) in elements {
        footer.extend([0x35, 0, 0x18]);
        write_varint(&mut footer, name.len() as u64);
        footer.extend(name.bytes().chain([0x15]));
        write_zigzag(&mut footer, child_count as i64);
        footer.push(0);
    }
    [b"PAR1", &footer[..], &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat()
}

#[test]
fn a_deep_or_expanding_schema_is_refused() {
    let deep_schema = encode_schema(&[vec![("a", 1); 100_000], vec![("a", 0)]].concat());
    let long_name = "a".repeat(10_000);
    let long_paths = [vec![("a", 1), (&long_name[..], 1_000)], vec![("a", 0); 1_000]].concat();
    // The name is stated to be an integer, and the library would read it as a string.
    let mut wrong_type = encode_schema(&[("", 0)]);
    wrong_type[11] = 0x15;
    for (file, expected) in [
        (deep_schema, "limit of 64 levels"),
        (encode_schema(&long_paths), "the limit is 2097152"),
        (wrong_type, "the schema does not parse"),
    ] {
        assert_error(
            read_lengths(&file, "string", 64 * MIB),
            ErrorCode::InvalidRequest,
            &[expected],
        );
    }
}

#[test]
fn an_arrow_schema_whose_fields_share_a_long_name_is_refused() {
    let mut builder = flatbuffers::FlatBufferBuilder::new();
    let name = Some(builder.create_string(&"a".repeat(10_000)));
    let field = arrow_ipc::Field::create(
        &mut builder,
        &arrow_ipc::FieldArgs { name, ..Default::default() },
    );
    let fields = Some(builder.create_vector(&[field; 1_000]));
    let schema = arrow_ipc::SchemaArgs { fields, ..Default::default() };
    let header = Some(arrow_ipc::Schema::create(&mut builder, &schema).as_union_value());
    let header_type = arrow_ipc::MessageHeader::Schema;
    let message = arrow_ipc::MessageArgs { header_type, header, ..Default::default() };
    let message = arrow_ipc::Message::create(&mut builder, &message);
    builder.finish(message, None);
    let encoded = BASE64_STANDARD.encode(builder.finished_data());
    let property = KeyValue::new(ARROW_SCHEMA_META_KEY.into(), encoded);
    let file = encode_column(
        repeat_string(1, 1),
        configure_zstd().set_key_value_metadata(Some(vec![property])),
    );
    let expected_parts = ["the Arrow schema", "over 2097152 bytes", "Apparent size"];
    assert_error(
        read_lengths(&file, "string", 64 * MIB),
        ErrorCode::InvalidRequest,
        &expected_parts,
    );
}

#[test]
fn a_thread_waits_for_the_memory_that_another_holds() {
    let text = "x".repeat(600_000);
    let parquet = encode_column(Arc::new(StringArray::from(vec![&text[..]])), configure_zstd());
    let json_lines = format!("{{\"key\": 0, \"value\": \"{text}\"}}").into_bytes();
    for file in [&parquet, &json_lines] {
        let memory = DecodeMemory::new(MIB, &MemoryBudget::new(1 << 30));
        let (sender, receiver) = mpsc::channel();
        let read_file = || visit_values(file, "string", &memory, |_| sender.send(()).unwrap());
        std::thread::scope(|scope| {
            let start_second_reader = |_: &Value| {
                scope.spawn(|| read_file().unwrap());
                assert!(receiver.recv_timeout(Duration::from_millis(100)).is_err());
            };
            visit_values(file, "string", &memory, start_second_reader).unwrap();
        });
        assert_eq!(receiver.try_iter().count(), 1);
    }
}

/// Returns a Parquet file whose footer has 50,000 properties, and JSON Lines whose second zstd frame
/// has a window of 32 MiB.
fn create_files_with_large_readers() -> [Vec<u8>; 2] {
    let properties = vec![KeyValue::new("key".into(), "value".to_owned()); 50_000];
    let options = configure_zstd().set_key_value_metadata(Some(properties));
    let first_frame = zstd::encode_all(&b"{\"key\": 0, \"value\": \"x\"}\n"[..], 1).unwrap();
    let mut encoder = zstd::Encoder::new(first_frame, 1).unwrap();
    encoder.window_log(25).unwrap();
    for key in 1..200_000 {
        std::io::Write::write_all(
            &mut encoder,
            format!("{{\"key\": {key}, \"value\": \"x\"}}\n").as_bytes(),
        )
        .unwrap();
    }
    [encode_column(repeat_string(1, 1), options), encoder.finish().unwrap()]
}

#[test]
fn large_footers_and_windows_are_reserved_for_one_input_at_a_time() {
    for (file, input_mib) in create_files_with_large_readers().iter().zip([19, 32]) {
        let budget = MemoryBudget::new(1 << 30);
        let memory = DecodeMemory::new(64 * MIB, &budget);
        let open_input = || {
            let table = define_table(&[("key", "int64"), ("value", "string")]);
            let input = create_input(&file[..], ReadOptions::default());
            let mut reader = input.open(table, &std::env::temp_dir(), memory.clone(), false)?;
            reader.read_chunk(MIB).map(|_| reader)
        };
        let first_reader = open_input().unwrap();
        assert!(budget.get_used_bytes(MemoryClass::Job) >= input_mib * MIB);
        let (sender, receiver) = mpsc::channel();
        std::thread::scope(|scope| {
            scope.spawn(|| sender.send(open_input().is_ok()).unwrap());
            assert!(receiver.recv_timeout(Duration::from_millis(100)).is_err());
            drop(first_reader);
        });
        assert_eq!(receiver.recv(), Ok(true));
        visit_values(file, "string", &memory, |_| {}).unwrap();
        assert_eq!(budget.get_used_bytes(MemoryClass::Job), 0);
    }
}

#[test]
fn large_footers_and_windows_are_read_while_other_requests_hold_memory() {
    for file in &create_files_with_large_readers() {
        let budget = MemoryBudget::new(1 << 30);
        let memory = DecodeMemory::new(768 * MIB, &budget);
        let request_bytes = budget.compute_available_bytes(MemoryClass::Request) - 100 * MIB;
        let reservation = budget.try_reserve(MemoryClass::Request, request_bytes).unwrap();
        let (sender, receiver) = mpsc::channel();
        let result = std::thread::scope(|scope| {
            scope.spawn(|| sender.send(visit_values(file, "string", &memory, |_| {})).unwrap());
            let result = receiver.recv_timeout(Duration::from_secs(60));
            drop(reservation);
            result
        });
        result.expect("the input waited although 100 MiB were free").unwrap();
        assert_eq!(budget.get_used_bytes(MemoryClass::Job), 0);
    }
}

/// An empty stream that sends the reserved bytes of class `Job` when it is read.
struct UsageProbe(MemoryBudget, mpsc::Sender<usize>);

impl Read for UsageProbe {
    fn read(&mut self, _: &mut [u8]) -> std::io::Result<usize> {
        self.1.send(self.0.get_used_bytes(MemoryClass::Job)).unwrap();
        Ok(0)
    }
}

/// Returns a SCIP index with a zstd window of 128 MiB.
fn encode_large_window_index() -> Vec<u8> {
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.window_log(27).unwrap();
    // An index with only a project root.
    std::io::Write::write_all(&mut encoder, b"\x0a\x11\x1a\x0ffile:///project").unwrap();
    encoder.finish().unwrap()
}

/// Opens that index with 72 MiB of idle buffers while `free_bytes` are unreserved.
/// Returns `None` if it waits for `timeout`.
fn open_large_window_index(
    free_bytes: usize,
    timeout: Duration,
) -> Option<zograph_commit::Result<()>> {
    let budget = MemoryBudget::new(640 * MIB);
    let memory = DecodeMemory::new(384 * MIB, &budget);
    let request_bytes = budget.compute_available_bytes(MemoryClass::Request) - free_bytes;
    let reservation = budget.try_reserve(MemoryClass::Request, request_bytes).unwrap();
    let (sender, receiver) = mpsc::channel();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let reader = std::io::Cursor::new(encode_large_window_index());
            let input = Input::new("index.scip.zst", Source::Reader(Box::new(reader)));
            let result = ScipIndex::open(input, None, &std::env::temp_dir(), &memory, 72 * MIB);
            sender.send(result.map(drop)).unwrap();
        });
        let result = receiver.recv_timeout(timeout).ok();
        drop(reservation);
        result
    })
}

#[test]
fn scip_index_is_charged_only_its_window() {
    let result = open_large_window_index(60 * MIB, Duration::from_secs(60));
    result.expect("the index waited although 60 MiB were free").unwrap();
}

#[test]
fn scip_index_is_throttled_if_its_window_does_not_fit() {
    let result = open_large_window_index(40 * MIB, Duration::from_secs(2));
    let error = result.expect("the index waited for the memory of other requests").unwrap_err();
    assert_eq!(error.code, ErrorCode::Throttled);
}

#[test]
fn large_window_of_scip_index_is_reserved() {
    let (index, budget) = (encode_large_window_index(), MemoryBudget::new(1 << 30));
    let (sender, receiver) = mpsc::channel();
    let create_input = || {
        let reader =
            std::io::Cursor::new(index.clone()).chain(UsageProbe(budget.clone(), sender.clone()));
        Input::new("index.scip.zst", Source::Reader(Box::new(reader)))
    };
    let memory = DecodeMemory::new(768 * MIB, &budget);
    ScipIndex::open(create_input(), None, &std::env::temp_dir(), &memory, 0).unwrap();
    assert!(receiver.try_iter().max() >= Some(128 * MIB));
    assert_eq!(budget.get_used_bytes(MemoryClass::Job), 0);
    // An import without a job has no reservation for a window.
    assert_eq!(create_input().measure_content(MIB), None);
}

/// A tenth of 1,550,000 references, in a tenth of the default memory for decoding.
#[test]
fn scip_document_with_many_references_is_accepted() {
    let encode_field = |tag: u8, content: &[u8]| {
        let mut field = vec![tag];
        write_varint(&mut field, content.len() as u64);
        [&field, content].concat()
    };
    let symbol = b"scip-python python generated 1.0 `generated.tables`/Entry#value.";
    let occurrence = [encode_field(0x0a, b"\x80\x80\x01\x00\x05"), encode_field(0x12, symbol)];
    let occurrences = encode_field(0x12, &occurrence.concat()).repeat(155_000);
    let document = encode_field(0x12, &[encode_field(0x0a, b"table_0.py"), occurrences].concat());
    let index = [&b"\x0a\x0b\x1a\x09file:///a"[..], &document].concat();
    let memory = DecodeMemory::new(768 * MIB / 10, &MemoryBudget::new(1 << 30));
    let input = create_input(index, ReadOptions::default());
    ScipIndex::open(input, None, &std::env::temp_dir(), &memory, 0).unwrap();
}
