//! Refuses a Parquet file of pandas that has the values of a column only as a range in its metadata.
//!
//! The range is not applied, because other tools keep that metadata when they reorder the rows.

use parquet::file::metadata::FileMetaData;
use zograph_commit::Result;

use crate::columns::Target;
use crate::location::quote_excerpt;

/// Returns the name of each field that holds an index, or an object that describes a range. The rest of
/// the metadata `text` is not parsed, because pandas writes NaN, which is no JSON.
fn parse_indexes(text: &str) -> Option<Vec<serde_json::Value>> {
    let (_, value) = text.split_once("\"index_columns\":")?;
    serde_json::Deserializer::from_str(value).into_iter().next()?.ok()
}

/// Fails if a `RangeIndex` has the name of a column that is not among `given_positions`.
pub(super) fn check_range_index(
    metadata: &FileMetaData,
    given_positions: &[Option<usize>],
    target: &Target,
) -> Result<()> {
    let mut entries = metadata.key_value_metadata().into_iter().flatten();
    let text = entries.find(|entry| entry.key == "pandas").and_then(|entry| entry.value.as_ref());
    let indexes = text.and_then(|text| parse_indexes(text)).filter(|_| metadata.num_rows() > 0);
    let mut names = indexes.iter().flatten().filter_map(|index| index["name"].as_str());
    let is_omitted = |position| !given_positions.contains(&Some(position));
    match names.find(|name| target.find_column(name).is_some_and(is_omitted)) {
        Some(name) => Err(target.locator.reject_input(format!(
            "the file lacks the values of column {}, which is a RangeIndex of pandas; write it \
             with index=True (in pyarrow, preserve_index=True), or with False to omit the column",
            quote_excerpt(name)
        ))),
        None => Ok(()),
    }
}
