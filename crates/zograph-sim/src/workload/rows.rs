//! The contents of a branch, and the reads that fetch them.

use std::collections::BTreeMap;

use zograph::{ReadOperation, Record, Value};

/// Every row of one version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    /// The balance and the label by ID.
    pub accounts: BTreeMap<i64, [i64; 2]>,
    /// The label by source and target.
    pub links: BTreeMap<(i64, i64), [i64; 1]>,
    /// The label that all rows of the large table share, under the key `()`.
    pub filler: BTreeMap<(), [i64; 1]>,
}

/// The reads that together return [`Rows`], and check links in their second sort order.
pub(super) struct RowReader {
    /// The reads that have more pages, each with its index in `records`.
    pub(super) operations: Vec<(usize, ReadOperation)>,
    /// The accounts, the links, the first and the last filler row, and the links to `target`.
    pub(super) records: [Vec<Record>; 5],
    target: i64,
}

impl RowReader {
    pub(super) fn new(target: i64, filler_count: i64, limit: Option<usize>) -> Self {
        let scan_table =
            |table: &str| ReadOperation::Scan { table: table.into(), limit, cursor: None };
        let get_filler = |id: i64| ReadOperation::Get {
            table: "Filler".into(),
            key: Record::default().with("id", id),
        };
        let to = Some(target.into());
        let operations = [
            scan_table("Account"),
            scan_table("Link"),
            get_filler(0),
            get_filler((filler_count - 1).max(0)),
            ReadOperation::Edges { table: "Link".into(), from: None, to, limit, cursor: None },
        ];
        Self {
            operations: operations.into_iter().enumerate().collect(),
            records: Default::default(),
            target,
        }
    }

    /// Fails if the results contradict each other.
    pub(super) fn finish(self) -> Result<Rows, String> {
        let [accounts, links, first_filler, last_filler, incoming] = &self.records;
        let parse_links = |records| {
            parse_rows(records, |row| {
                Some((
                    (get_integer(row, "from")?, get_integer(row, "to")?),
                    [get_integer(row, "label")?],
                ))
            })
        };
        let parse_filler =
            |records| parse_rows(records, |row| Some(((), [get_integer(row, "label")?])));
        let rows = Rows {
            accounts: parse_rows(accounts, |row| {
                Some((
                    get_integer(row, "id")?,
                    [get_integer(row, "balance")?, get_integer(row, "label")?],
                ))
            })?,
            links: parse_links(links)?,
            filler: parse_filler(first_filler)?,
        };
        if parse_filler(last_filler)? != rows.filler {
            return Err(format!("the filler rows {first_filler:?} and {last_filler:?} differ"));
        }
        let expected = rows.links.iter().filter(|((_, to), _)| *to == self.target);
        if !parse_links(incoming)?.iter().eq(expected) {
            return Err(format!(
                "the links to {} are {incoming:?}, but a scan gives {:?}",
                self.target, rows.links
            ));
        }
        Ok(rows)
    }
}

fn get_integer(record: &Record, column: &str) -> Option<i64> {
    record.get(column).and_then(Value::as_i64)
}

fn parse_rows<K: Ord, V>(
    records: &[Record],
    parse_row: impl Fn(&Record) -> Option<(K, V)>,
) -> Result<BTreeMap<K, V>, String> {
    let rows: Option<Vec<_>> = records.iter().map(parse_row).collect();
    let rows = rows.filter(|rows| rows.is_sorted_by(|left, right| left.0 < right.0));
    rows.map(BTreeMap::from_iter)
        .ok_or_else(|| format!("the rows {records:?} are incomplete, repeated or unsorted"))
}
