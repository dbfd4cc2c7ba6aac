//! Random requests on a graph that is small enough for writers to conflict all the time.

use rand::RngExt;
use rand::rngs::SmallRng;
use serde_json::{Value, json};

pub(super) const ACCOUNT_COUNT: u32 = 12;
const ITEM_COUNT: u32 = 20;

/// Accounts are never deleted. Items are inserted and deleted. Links lead from accounts to items.
pub(super) struct Tables {
    pub account: String,
    pub item: String,
    pub link: String,
}

/// Builds the requests of one write. Every written row names `writer`, so that no two are equal.
pub(super) struct Payloads<'a> {
    pub tables: &'a Tables,
    pub random: &'a mut SmallRng,
    pub writer: &'a str,
}

impl Tables {
    pub(super) fn new(run_id: &str) -> Self {
        let [account, item, link] =
            ["Account", "Item", "Link"].map(|name| format!("{name}_{run_id}"));
        Self { account, item, link }
    }

    pub(super) fn build_setup_commit(&self) -> Value {
        let columns = [
            json!({"name": "value", "type": "int64"}),
            json!({"name": "writer", "type": "string"}),
        ];
        let create_node_table = |table| {
            json!({"op": "create_table", "table": table, "kind": "node", "primary_key": "id",
                   "columns": [{"name": "id", "type": "string"}, columns[0], columns[1]]})
        };
        let mut mutations = vec![
            create_node_table(&self.account),
            create_node_table(&self.item),
            json!({"op": "create_table", "table": self.link, "kind": "edge",
                   "from": self.account, "to": self.item, "columns": columns}),
        ];
        mutations.extend((0..ACCOUNT_COUNT).map(|index| {
            let row = json!({"id": format!("a{index}"), "value": 1000, "writer": "setup"});
            json!({"op": "insert", "table": self.account, "row": row})
        }));
        json!({"mutations": mutations})
    }

    pub(super) fn build_scans(&self) -> Vec<Value> {
        [&self.account, &self.item, &self.link]
            .map(|table| json!({"op": "scan", "table": table, "limit": 10_000}))
            .into()
    }
}

impl Payloads<'_> {
    pub(super) fn choose_account(&mut self) -> String {
        format!("a{}", self.random.random_range(0..ACCOUNT_COUNT))
    }

    /// Some item keys are prefixes of others, and all contain characters that need escaping somewhere.
    fn choose_item(&mut self) -> String {
        format!("item/`é #{}", self.random.random_range(0..ITEM_COUNT))
    }

    /// Returns two different accounts and an amount.
    pub(super) fn choose_transfer(&mut self) -> (String, String, i64) {
        let from = self.random.random_range(0..ACCOUNT_COUNT);
        let to = (from + self.random.random_range(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT;
        (format!("a{from}"), format!("a{to}"), self.random.random_range(1..1000))
    }

    pub(super) fn build_transfer(&self, (from, to, amount): &(String, String, i64)) -> Vec<Value> {
        let update = |id, amount: i64| {
            json!({"op": "update", "table": self.tables.account, "key": {"id": id},
                   "set": {"writer": self.writer}, "increment": {"value": amount}})
        };
        vec![update(from, -amount), update(to, *amount)]
    }

    fn complete_row(&mut self, mut key: Value) -> Value {
        key["value"] = self.random.random_range(0..1_000_000).into();
        key["writer"] = self.writer.into();
        key
    }

    fn write_item(&mut self, operation: &str, id: &str) -> Value {
        json!({"op": operation, "table": self.tables.item, "row": self.complete_row(json!({"id": id}))})
    }

    fn write_link(&mut self, operation: &str, from: &str, to: &str) -> Value {
        json!({"op": operation, "table": self.tables.link, "row": self.complete_row(json!({"from": from, "to": to}))})
    }

    /// Returns a commit that may be valid or not, depending on the state that it meets.
    pub(super) fn generate_commit(&mut self) -> Value {
        let (account, item, tables) = (self.choose_account(), self.choose_item(), self.tables);
        let mut preconditions = Vec::new();
        let mut mutations = match self.random.random_range(0..13) {
            0..3 => Vec::new(),
            3 => vec![self.write_item("insert", &item)],
            4 => vec![
                self.write_link("upsert", &account, &item),
                self.write_item("insert_if_absent", &item),
            ],
            5 => vec![self.write_item("upsert", &item), self.write_link("insert", &account, &item)],
            6 | 7 => vec![self.write_link("upsert", &account, &item)],
            8 => vec![
                json!({"op": "delete", "table": tables.item, "key": {"id": item}, "detach": self.random.random_bool(0.5)}),
            ],
            9 => vec![
                json!({"op": "delete", "table": tables.link, "key": {"from": account, "to": item}}),
            ],
            10 => vec![
                json!({"op": "update", "table": tables.item, "key": {"id": item}, "set": {}, "increment": {"value": 1}}),
            ],
            11 => {
                let rows = vec![self.complete_row(json!({"to": item}))];
                vec![
                    json!({"op": "replace_edges", "table": tables.link, "from": account, "rows": rows}),
                ]
            }
            _ => {
                // Write skew: the guard is on another row than the write.
                preconditions.push(json!({"table": tables.item, "key": {"id": self.choose_item()}, "exists": false}));
                vec![self.write_item("upsert", &item)]
            }
        };
        // The transfer comes first, so that a refused commit which is partly applied changes a row.
        let transfer = self.choose_transfer();
        mutations.splice(0..0, self.build_transfer(&transfer));
        json!({"mutations": mutations, "preconditions": preconditions})
    }

    /// Returns a commit that is valid only if `account`, as read at `version`, has not changed.
    pub(super) fn generate_guarded_commit(&mut self, account: &Value, version: u64) -> Value {
        let (table, key) = (&self.tables.account, json!({"id": account["id"]}));
        let written_id =
            if self.random.random() { account["id"].clone() } else { self.choose_account().into() };
        let row = json!({"id": written_id, "value": account["value"].as_i64().map(|value| value + 1), "writer": self.writer});
        let mut body = json!({"mutations": [{"op": "upsert", "table": table, "row": row}]});
        match self.random.random_range(0..3) {
            0 => body["expected_version"] = version.into(),
            1 => {
                body["preconditions"] =
                    json!([{"table": table, "key": key, "unchanged_since": version}])
            }
            _ => {
                body["preconditions"] =
                    json!([{"table": table, "key": key, "equals": {"value": account["value"]}}])
            }
        }
        body
    }

    /// Returns a commit on rows that only `owner` writes, so that merging it rarely conflicts.
    pub(super) fn generate_private_commit(&mut self, owner: &str) -> Value {
        let item = format!("{owner}/{}", self.random.random_range(0..3));
        let account = self.choose_account();
        let mutations = match self.random.random_range(0..6) {
            0 => vec![
                json!({"op": "delete", "table": self.tables.item, "key": {"id": item}, "detach": true}),
            ],
            // Other writers increment `value`, so this needs a merge by property.
            1 => vec![
                json!({"op": "update", "table": self.tables.item, "key": {"id": self.choose_item()}, "set": {"writer": self.writer}}),
            ],
            _ => vec![self.write_item("upsert", &item), self.write_link("upsert", &account, &item)],
        };
        json!({"mutations": mutations})
    }

    /// Returns upserts of distinct items and links. The last link's item may be missing.
    pub(super) fn generate_load(&mut self) -> Vec<Value> {
        let mut items: Vec<String> = (0..5).map(|_| self.choose_item()).collect();
        items.sort_unstable();
        items.dedup();
        let mut mutations = Vec::new();
        for (position, item) in items.iter().enumerate() {
            if position == 0 || position + 1 < items.len() {
                mutations.push(self.write_item("upsert", item));
            }
            let account = self.choose_account();
            mutations.push(self.write_link("upsert", &account, item));
        }
        mutations
    }

    pub(super) fn generate_read_requests(&mut self) -> Vec<Value> {
        let (account, item, tables) = (self.choose_account(), self.choose_item(), self.tables);
        let mut requests = vec![
            json!({"op": "get", "table": tables.account, "key": {"id": account}}),
            json!({"op": "get", "table": tables.item, "key": {"id": item}}),
            json!({"op": "edges", "table": tables.link, "from": account, "limit": 10_000}),
            json!({"op": "edges", "table": tables.link, "to": item, "limit": 10_000}),
        ];
        if self.random.random_bool(0.3) {
            requests.extend(tables.build_scans());
        }
        requests
    }
}
