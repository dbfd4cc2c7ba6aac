//! The tables and requests of the load, and the check of their answers.
//!
//! Blocks and caches are [`DATA_SCALE`] times smaller than real ones, and so is the table of items.
//! The numbers of blocks and of cache misses are then the real ones, and the run is quick.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Cursor;

use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use xxhash_rust::xxh3::xxh3_128_with_seed;
use zograph::load::{Input, LoadContent, LoadOptions, LoadRequest, LoadResources, Source};
use zograph::{Database, Error, ErrorCode, Result, WriteResponse};
use zograph_table::TableOptions;

use crate::environment::Simulator;

pub(super) const DATA_SCALE: u64 = 16;

/// The version of `main` that has the items and no event.
const INITIAL_VERSION: u64 = 3;

const READ_ITEM_COUNT: usize = 4;

/// The answer to a scan has about 8 MB.
const SCAN_ROW_COUNT: u64 = 60_000;

/// The texts of items and of small events consist of this many hashes, each of 32 characters.
const SHORT_TEXT_HASH_COUNT: u64 = 3;

/// The text of a large event has 900 KB.
const LONG_TEXT_HASH_COUNT: u64 = 28_000;

/// Generates requests and checks their answers. Each commit inserts the event with its own ID.
pub(super) struct Graph {
    simulator: Simulator,
    item_count: u64,
    /// The event that each acknowledged version has inserted.
    event_ids: Mutex<BTreeMap<u64, u64>>,
}

/// A read of some items, and of the last event that was acknowledged before it was sent.
pub(super) struct Lookup {
    item_ids: [u64; READ_ITEM_COUNT],
    min_version: u64,
    event_id: Option<u64>,
}

#[derive(Deserialize)]
struct Answer {
    version: u64,
    results: Vec<Page>,
}

#[derive(Deserialize)]
struct Page {
    rows: Vec<Row>,
    next_cursor: Option<String>,
}

#[derive(Debug, Deserialize, PartialEq)]
struct Row {
    id: u64,
    text: String,
}

fn format_text(id: u64, hash_count: u64) -> String {
    let format_hash = |seed| format!("{:032x}", xxh3_128_with_seed(&id.to_le_bytes(), seed));
    (0..hash_count).map(format_hash).collect()
}

fn create_row(id: u64) -> Row {
    Row { id, text: format_text(id, SHORT_TEXT_HASH_COUNT) }
}

pub(super) fn parse_json<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T> {
    serde_json::from_slice(json)
        .map_err(|error| Error::new(ErrorCode::InvalidRequest, error.to_string()))
}

pub(super) fn create_table_options() -> TableOptions {
    let options = TableOptions::default();
    TableOptions {
        block_rows: options.block_rows / DATA_SCALE as usize,
        block_bytes: options.block_bytes / DATA_SCALE as usize,
        chunk_bytes: options.chunk_bytes / DATA_SCALE,
        ..options
    }
}

pub(super) async fn create_tables(database: Database, item_count: u64) -> Result<()> {
    let define_node_table = |table| {
        json!({"op": "create_table", "table": table, "kind": "node", "primary_key": "id", "columns": [
            {"name": "id", "type": "int64"},
            {"name": "text", "type": "string"},
            {"name": "value", "type": "int64", "nullable": true}]})
    };
    let request = json!({"mutations": [define_node_table("Item"), define_node_table("Event"),
        {"op": "create_table", "table": "Touches", "kind": "edge", "from": "Event", "to": "Item", "columns": []}]});
    database.create_main().await?;
    database.commit(parse_json(request.to_string().as_bytes())?).await?;
    Box::pin(database.load(create_load_request(item_count))).await?;
    database.close().await;
    Ok(())
}

fn create_load_request(item_count: u64) -> LoadRequest {
    let lines = (0..item_count).map(create_row).map(|Row { id, text }| format!("{id},{text}\n"));
    let text = format!("id,text\n{}", String::from_iter(lines));
    let input = Input::new("items.csv", Source::Reader(Box::new(Cursor::new(text))));
    LoadRequest {
        content: LoadContent::Tables(vec![("Item".to_owned(), input)], LoadOptions::default()),
        resources: LoadResources { thread_count: 2, ..LoadResources::default() },
        ..LoadRequest::default()
    }
}

impl Lookup {
    pub(super) fn format_request(&self) -> String {
        let keys = self.item_ids.iter().map(|id| ("Item", id));
        let keys = keys.chain(self.event_id.iter().map(|id| ("Event", id)));
        let format_get =
            |(table, id)| format!(r#"{{"op":"get","table":"{table}","key":{{"id":{id}}}}}"#);
        format!(r#"{{"requests":[{}]}}"#, Vec::from_iter(keys.map(format_get)).join(","))
    }
}

impl Graph {
    pub(super) fn new(simulator: Simulator, item_count: u64) -> Self {
        Self { simulator, item_count, event_ids: Mutex::default() }
    }

    fn choose_item(&self) -> u64 {
        self.simulator.random().sample_range(0..=self.item_count - 1)
    }

    /// Returns a commit of 10 rows in 3 tables, which reads 9 items.
    pub(super) fn generate_commit(&self, id: u64, is_large: bool) -> String {
        let text =
            format_text(id, if is_large { LONG_TEXT_HASH_COUNT } else { SHORT_TEXT_HASH_COUNT });
        let format_mutation = |index| match (index, self.choose_item()) {
            (0, _) => {
                format!(r#"{{"op":"insert","table":"Event","row":{{"id":{id},"text":"{text}"}}}}"#)
            }
            (1..=3, item_id) => format!(
                r#"{{"op":"update","table":"Item","key":{{"id":{item_id}}},"set":{{"value":{id}}}}}"#
            ),
            (_, item_id) => {
                format!(
                    r#"{{"op":"upsert","table":"Touches","row":{{"from":{id},"to":{item_id}}}}}"#
                )
            }
        };
        let mutations = Vec::from_iter((0..10).map(format_mutation)).join(",");
        format!(r#"{{"write_id":"{}","mutations":[{mutations}]}}"#, format_text(id, 1))
    }

    pub(super) fn generate_lookup(&self) -> Lookup {
        let last_commit =
            self.event_ids.lock().last_key_value().map(|(&version, &id)| (version, id));
        let (min_version, event_id) = last_commit.unzip();
        let item_ids = std::array::from_fn(|_| self.choose_item());
        Lookup { item_ids, min_version: min_version.unwrap_or(INITIAL_VERSION), event_id }
    }

    pub(super) fn format_scan() -> String {
        json!({"requests": [{"op": "scan", "table": "Item", "limit": SCAN_ROW_COUNT}]}).to_string()
    }

    pub(super) fn check_commit(&self, id: u64, version: u64) {
        if let Some(other_id) = self.event_ids.lock().insert(version, id) {
            let message = format!("the commits {id} and {other_id} both have version {version}");
            self.simulator.report_violation(message);
        }
    }

    /// A resent fork must not create its branch twice.
    pub(super) fn check_fork(&self, receipt: &WriteResponse) {
        if receipt.version != 1 {
            self.simulator.report_violation(format!("a new branch has the receipt {receipt:?}"));
        }
    }

    pub(super) fn check_lookup(&self, lookup: &Lookup, response: &[u8]) -> Result<()> {
        let Answer { version, results } = parse_json(response)?;
        let actual = Vec::from_iter(results.into_iter().flat_map(|page| page.rows));
        let expected =
            Vec::from_iter(lookup.item_ids.into_iter().chain(lookup.event_id).map(create_row));
        if version < lookup.min_version || actual != expected {
            self.simulator.report_violation(format!(
                "a read after version {} has {actual:?} at version {version}; expected {expected:?}",
                lookup.min_version
            ));
        }
        Ok(())
    }

    /// Compares only the last row, because parsing all would take most of the run's time.
    pub(super) fn check_scan(&self, response: &[u8]) {
        let suffix = String::from_utf8_lossy(&response[response.len().saturating_sub(1000)..]);
        let last_row = suffix.rsplit_once(r#"{"id":"#).unwrap_or_default().1;
        if !last_row.contains(&create_row(SCAN_ROW_COUNT - 1).text) {
            let message = format!("a scan of {SCAN_ROW_COUNT} items ends with {suffix}");
            self.simulator.report_violation(message);
        }
    }

    /// Requires that `main` has one event for each version, and every acknowledged one.
    pub(super) async fn check_events(&self, database: Database) -> Result<()> {
        let (mut stored_ids, mut cursor) = (BTreeSet::new(), None);
        let version = loop {
            let scan = json!({"op": "scan", "table": "Event", "limit": 100_000, "cursor": cursor});
            let request = parse_json(json!({"requests": [scan]}).to_string().as_bytes())?;
            let Answer { version, mut results } = parse_json(&database.read_json(request).await?)?;
            stored_ids.extend(results.iter().flat_map(|page| &page.rows).map(|row| row.id));
            cursor = results.pop().and_then(|page| page.next_cursor);
            if cursor.is_none() {
                break version;
            }
        };
        let lost_count =
            self.event_ids.lock().values().filter(|id| !stored_ids.contains(id)).count();
        if lost_count > 0 || stored_ids.len() as u64 != version - INITIAL_VERSION {
            self.simulator.report_violation(format!(
                "version {version} has {} events, and lacks {lost_count} acknowledged ones",
                stored_ids.len()
            ));
        }
        Ok(())
    }
}
