//! The expected content of `main`: the initial rows plus a replay of the log.

use std::collections::{BTreeMap, HashMap};

use crate::dataset::{Dataset, Group, JsonRow, Member};
use crate::workload::Change;

/// The values of one group's rows, by target and ordinal.
type Rows = BTreeMap<(u32, u32), i64>;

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

    pub(crate) fn apply_change(&mut self, change: &Change) {
        let rows = self.track_group(change.get_group());
        match change {
            Change::RequireRevisionBelow(..) => {}
            Change::InsertIfAbsent(_, member) => {
                rows.entry((member.target, member.ordinal)).or_insert(member.value);
            }
            Change::Upsert(_, member) => {
                rows.insert((member.target, member.ordinal), member.value);
            }
            Change::Increment(_) => rows.values_mut().for_each(|value| *value += 1),
            Change::DeleteNode(_) => rows.clear(),
            Change::ReplaceEdges(_, members) => *rows = collect_rows(members),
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
