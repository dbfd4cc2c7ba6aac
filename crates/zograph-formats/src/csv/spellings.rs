//! CSV fields that are not in the text form of their column's type.

use jiff::civil::Date;
use zograph_commit::Error;
use zograph_graph::{ColumnType, ScalarType, Value};

/// The forms that spreadsheets write and that have one meaning.
const DATE_FORMATS: [&str; 6] =
    ["%Y/%m/%d", "%d %b %Y", "%d %B %Y", "%d-%b-%Y", "%b %d, %Y", "%B %d, %Y"];
/// The parser also takes a year of two digits, whose century is unknown.
const MIN_YEAR: i16 = 1_000;
const MISSING_VALUE_WORDS: [&str; 8] = ["na", "n/a", "#n/a", "nan", "null", "none", "\\n", "-"];

/// Returns the `YYYY-MM-DD` form of a date in another unambiguous spelling.
pub(super) fn normalize_date(column_type: ColumnType, text: &str) -> Option<Value> {
    let formats = DATE_FORMATS.iter().filter(|_| column_type == ScalarType::Date.into());
    let mut dates = formats.filter_map(|format| Date::strptime(format, text).ok());
    dates.find(|date| date.year() >= MIN_YEAR).map(|date| date.to_string().into())
}

/// Adds the usual cause or remedy to the `error` for a field with `text`, if there is one.
pub(super) fn add_advice(mut error: Error, column_type: ColumnType, text: &str) -> Error {
    let is_number = |part: &str| part.parse::<i64>().is_ok();
    let count_numbers = |separators: &[char]| {
        text.split(separators).try_fold(0, |count, part| is_number(part).then_some(count + 1))
    };
    error.message += &match column_type {
        _ if MISSING_VALUE_WORDS.iter().any(|word| text.eq_ignore_ascii_case(word)) => {
            format!("; if it marks a missing value, pass --null-value '{text}'")
        }
        ColumnType::Scalar(ScalarType::Int64) if text.strip_suffix(".0").is_some_and(is_number) => {
            "; write integers without a decimal point, as pandas does for the type Int64".into()
        }
        ColumnType::Scalar(ScalarType::Int64 | ScalarType::Float64)
            if text.contains(',') && count_numbers(&[',', '.']).is_some() =>
        {
            "; a comma may group digits or be the decimal mark, so write numbers without one".into()
        }
        ColumnType::Scalar(ScalarType::Date) if count_numbers(&['/', '.']) == Some(3) => {
            "; the order of day and month in this form depends on the locale".into()
        }
        _ => String::new(),
    };
    error
}
