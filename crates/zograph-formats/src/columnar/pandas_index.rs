//! Refuses a Parquet file of pandas that has the values of a column only as a range in its metadata.
//!
//! The range is not applied, because other tools keep that metadata when they reorder the rows.

use parquet::file::metadata::FileMetaData;
use serde::Deserialize;
use zograph_commit::Result;

use crate::columns::Target;
use crate::location::quote_excerpt;

#[derive(Deserialize)]
struct PandasMetadata {
    /// The name of each field that holds an index, or an object that describes a range.
    index_columns: Vec<serde_json::Value>,
}

/// Fails if a `RangeIndex` has the name of a column that is not among `given_positions`.
pub(super) fn check_range_index(
    metadata: &FileMetaData,
    given_positions: &[Option<usize>],
    target: &Target,
) -> Result<()> {
    let mut entries = metadata.key_value_metadata().into_iter().flatten();
    let text = entries.find(|entry| entry.key == "pandas").and_then(|entry| entry.value.as_ref());
    let pandas = text.and_then(|text| serde_json::from_str::<PandasMetadata>(text).ok());
    let indexes = pandas.iter().flat_map(|pandas| &pandas.index_columns);
    let mut names = indexes.filter_map(|index| index["name"].as_str());
    let is_omitted = |position| !given_positions.contains(&Some(position));
    match names.find(|name| target.find_column(name).is_some_and(is_omitted)) {
        Some(name) => Err(target.locator.reject_input(format!(
            "the file lacks the values of column {}, which is a RangeIndex of pandas; write it \
             with to_parquet(index=True), or with index=False to omit the column",
            quote_excerpt(name)
        ))),
        None => Ok(()),
    }
}
