//! Checks that diffs, the change feed and row histories lead from each state to the other.

use serde_json::{Value as Json, json};

use super::{
    Simulation,
    merge::{Merger, Resolution},
    state::State,
    view::{Diff, View, extract_key, get_text},
    writes::choose_item,
};
use crate::harness::*;

/// Fails with the first difference, since a state can have thousands of rows.
#[track_caller]
pub(super) fn assert_equal_views(actual: &View, expected: &State) {
    let expected = expected.to_view();
    assert_eq!(Vec::from_iter(actual.0.keys()), Vec::from_iter(expected.0.keys()));
    for ((name, actual), expected) in actual.0.iter().zip(expected.0.values()) {
        for key in actual.rows.keys().chain(expected.rows.keys()) {
            assert_eq!(actual.rows.get(key), expected.rows.get(key), "table {name}");
        }
        assert_eq!(actual, expected, "table {name}");
    }
}

impl Simulation {
    /// Returns a limit at which the rows of some version need several pages.
    fn get_page_length(&self) -> usize {
        if self.workload.is_padded { 2_000 } else { 3 }
    }

    async fn read_diff(&self, ids: [usize; 2], merge_base: bool) -> Diff {
        let [old, new] = ids.map(|id| &self.history.commits[id]);
        let request = json!({"from_branch": old.branch, "from_version": old.version, "to_branch": new.branch,
            "to_version": new.version, "merge_base": merge_base, "limit": self.get_page_length()});
        println!("diff {request}");
        Diff::read(&self.harness, request).await
    }

    async fn check_diffs(&self, ids @ [old, new]: [usize; 2]) {
        let diff = self.read_diff(ids, false).await;
        assert_equal_views(&self.get_state(old).to_view().apply_diff(&diff), self.get_state(new));
        let diff = self.read_diff(ids, true).await;
        let Some(base) = self.history.find_base(old, new) else { return };
        let is_ambiguous =
            base.has_conflict || base.has_differing_side || !base.other_states.is_empty();
        let mut merger = Merger::new(Resolution::Fail, false, 0);
        merger.merge_states([&base.state, self.get_state(new), self.get_state(old)]);
        // The merge of the bases is undefined if the sides disagree on which of its objects are one.
        if base.commit_count == 1 || !(is_ambiguous || merger.findings.is_refused) {
            assert_equal_views(&base.state.to_view().apply_diff(&diff), self.get_state(new));
        }
    }

    async fn check_feed(&self, head: usize) {
        let ids = self.history.list_own_commits(head);
        let creation = &self.history.commits[ids[0]];
        let mut request = json!({"branch": creation.branch, "after_version": creation.version,
            "limit": self.get_page_length()});
        let (mut view, mut changes, mut remaining_ids) =
            (creation.state.to_view(), Vec::new(), &ids[1..]);
        while !remaining_ids.is_empty() {
            let page = self.harness.database.get_changes(parse(request.clone())).await.unwrap();
            changes.extend(page.changes.iter().map(to_json));
            for entry in page.commits {
                let expected = &self.history.commits[*remaining_ids.split_off_first().unwrap()];
                println!("feed of {}@{}", expected.branch, expected.version);
                assert_eq!(entry.commit.version, expected.version);
                view = view.apply_diff(&Diff {
                    schema_changes: entry.schema_changes.iter().map(to_json).collect(),
                    index_changes: entry.index_changes.iter().map(to_json).collect(),
                    changes: changes
                        .extract_if(.., |change| change["version"] == expected.version)
                        .collect(),
                });
                assert_equal_views(&view, &expected.state);
            }
            request["cursor"] = page.next_cursor.into();
        }
        assert_eq!(changes, [Json::Null; 0]);
    }

    /// Back to the creation of its table, the history of a row has its changes in the commits' diffs.
    async fn check_row_history(&self, head: usize) -> Option<()> {
        let table = choose_item(&self.random, &self.get_state(head).tables)?;
        let key_length = table.endpoints.map_or(1, |endpoints| endpoints.len());
        let key = vec![self.choose_index(3) as i64; key_length];
        let (mut expected, mut name, mut id) = (Vec::new(), Some(get_text(&table.name)), head);
        while let (Some(table_name), Some(parent)) = (&name, self.history.commits[id].parent) {
            let (commit, diff) =
                (&self.history.commits[id], self.read_diff([parent, id], false).await);
            let old_name = diff.find_old_name(table_name);
            let is_row = |change: &&Json| {
                change["table"] == **table_name && extract_key(&change["key"]) == key
            };
            let change = diff.changes.iter().rfind(is_row);
            (name, id) = (old_name, parent);
            // The deletions of a commit that creates the table are those of another of its name.
            let change = change.filter(|change| name.is_some() || change["before"].is_null());
            expected.extend(
                change.map(|it| json!([commit.branch, commit.version, it["before"], it["after"]])),
            );
        }
        let mut request = json!({"branch": self.history.commits[head].branch, "table": table.name,
            "key": table.describe_key(&key), "limit": 2});
        println!("history {request}");
        let mut changes = Vec::new();
        while changes.len() <= expected.len() {
            let page = self.harness.database.get_row_history(parse(request.clone())).await.unwrap();
            let entries = page.changes.into_iter();
            changes.extend(
                entries.map(|it| json!([it.commit.branch, it.commit.version, it.before, it.after])),
            );
            let Some(cursor) = page.next_cursor else { break };
            request["cursor"] = cursor.into();
        }
        // Any further entry is older than the table or than the model's first commit.
        let (oldest, further) =
            (&self.history.commits[id], changes.split_off(expected.len().min(changes.len())));
        assert_eq!(changes, expected);
        let is_older = |entry: &Json| {
            let commits = oldest.ancestors.iter().map(|id| &self.history.commits[*id]);
            commits
                .map(|commit| json!([commit.branch, commit.version]))
                .any(|it| it == json!([entry[0], entry[1]]))
        };
        assert!(further.iter().all(is_older), "{further:?}");
        Some(())
    }

    pub(super) async fn check_changes(&self) {
        for &head in self.heads.values() {
            self.check_feed(head).await;
            self.check_row_history(head).await;
            for &other in self.heads.values() {
                self.check_diffs([other, head]).await;
                self.check_diffs([(); 2].map(|()| self.choose_index(self.history.commits.len())))
                    .await;
            }
        }
    }
}
