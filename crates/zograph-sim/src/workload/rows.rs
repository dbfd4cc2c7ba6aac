//! The contents of a branch, and the reads that fetch them.

use std::collections::BTreeMap;

use zograph::{ReadOperation, Record};

/// The values of one row outside its key, by column name.
pub type Values = BTreeMap<String, i64>;

/// The accounts, the links and the filled rows of one version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    /// By ID.
    pub accounts: BTreeMap<i64, Values>,
    /// By source and target.
    pub links: BTreeMap<(i64, i64), Values>,
    /// The values that all rows of a [`Step::Fill`](super::Step::Fill) share, under the key `()`.
    pub filler: BTreeMap<(), Values>,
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
    pub(super) fn new(target: i64, filler_count: i64, limit: usize) -> Self {
        let limit = Some(limit);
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
        let parse_links =
            |records| parse_rows(records, |row| Some((row.remove("from")?, row.remove("to")?)));
        let parse_filler = |records| parse_rows(records, |row| row.remove("id").map(drop));
        let rows = Rows {
            accounts: parse_rows(accounts, |row| row.remove("id"))?,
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

fn parse_rows<K: Ord>(
    records: &[Record],
    remove_key: impl Fn(&mut Values) -> Option<K>,
) -> Result<BTreeMap<K, Values>, String> {
    let parse_row = |record: &Record| {
        let fields = record.0.iter().map(|(name, value)| Some((name.to_string(), value.as_i64()?)));
        let mut values = fields.collect::<Option<Values>>()?;
        Some((remove_key(&mut values)?, values))
    };
    let rows: Option<Vec<_>> = records.iter().map(parse_row).collect();
    let rows = rows.filter(|rows| rows.is_sorted_by(|left, right| left.0 < right.0));
    rows.map(BTreeMap::from_iter)
        .ok_or_else(|| format!("the rows {records:?} are incomplete, repeated or unsorted"))
}
