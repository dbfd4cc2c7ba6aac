//! The expected content of `main`: the initial rows plus a replay of the log.

use std::collections::{BTreeMap, HashMap};

use crate::dataset::{Dataset, Group, JsonRow, Member};
use crate::workload::Change;

/// The values of one group's rows, by target and ordinal.
type Rows = BTreeMap<(u32, u32), i64>;

const NODE_ROW_KEY: (u32, u32) = (0, 0);

/// The value of one row before and after a change; `None` if the row is absent.
#[derive(Clone, Copy)]
pub(crate) struct RowChange {
    pub group: Group,
    pub target: u32,
    pub ordinal: u32,
    pub before: Option<i64>,
    pub after: Option<i64>,
}

pub(crate) struct Model<'a> {
    dataset: &'a Dataset,
    changed_groups: HashMap<Group, Rows>,
}

fn collect_rows(members: &[Member]) -> Rows {
    members.iter().map(|member| ((member.target, member.ordinal), member.value)).collect()
}

impl<'a> Model<'a> {
    pub(crate) fn new(dataset: &'a Dataset) -> Self {
        Self { dataset, changed_groups: HashMap::new() }
    }

    /// Marks `group` as one to read back, and returns its rows.
    pub(crate) fn track_group(&mut self, group: Group) -> &mut Rows {
        let generate_rows = || collect_rows(&self.dataset.generate_members(group));
        self.changed_groups.entry(group).or_insert_with(generate_rows)
    }

    /// Whether `change` is a guard that does not hold.
    pub(crate) fn is_failed_guard(&self, change: &Change) -> bool {
        let Change::RequireRevisionBelow(group, revision) = *change else { return false };
        self.list_members(group, 1).iter().any(|member| member.value >= revision)
    }

    /// Applies `change`, and passes each row whose value it changes to `observe_row`.
    pub(crate) fn apply_change(&mut self, change: &Change, mut observe_row: impl FnMut(RowChange)) {
        let group = change.get_group();
        let rows = self.track_group(group);
        let mut set_value = |rows: &mut Rows, key @ (target, ordinal), after| {
            let before = match after {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            };
            if before != after {
                observe_row(RowChange { group, target, ordinal, before, after });
            }
        };
        match change {
            Change::RequireRevisionBelow(..) => {}
            Change::InsertIfAbsent(_, member)
                if rows.contains_key(&(member.target, member.ordinal)) => {}
            Change::Upsert(_, member) | Change::InsertIfAbsent(_, member) => {
                set_value(rows, (member.target, member.ordinal), Some(member.value));
            }
            Change::Increment(_) => {
                let value = rows.get(&NODE_ROW_KEY).map(|value| value + 1);
                set_value(rows, NODE_ROW_KEY, value);
            }
            Change::DeleteNode(_) => set_value(rows, NODE_ROW_KEY, None),
            Change::ReplaceEdges(_, members) => {
                let new_rows = collect_rows(members);
                let keys: Vec<_> = rows.keys().chain(new_rows.keys()).copied().collect();
                for key in keys {
                    set_value(rows, key, new_rows.get(&key).copied());
                }
            }
        }
    }

    /// Lists the tracked groups with their row counts, in no particular order.
    pub(crate) fn list_tracked_groups(&self) -> impl Iterator<Item = (Group, usize)> {
        self.changed_groups.iter().map(|(group, rows)| (*group, rows.len()))
    }

    /// Returns the first `limit` rows of `group` in key order.
    pub(crate) fn list_members(&self, group: Group, limit: usize) -> Vec<Member> {
        let Some(rows) = self.changed_groups.get(&group) else {
            return self.dataset.generate_members(group).into_iter().take(limit).collect();
        };
        let build_member = |(&(target, ordinal), &value)| Member { target, ordinal, value };
        rows.iter().take(limit).map(build_member).collect()
    }

    pub(crate) fn build_rows(&self, group: Group, limit: usize) -> Vec<JsonRow> {
        let members = self.list_members(group, limit).into_iter();
        members.map(|member| self.dataset.build_row(group, member)).collect()
    }
}
