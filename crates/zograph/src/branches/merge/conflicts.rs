//! Collection and resolution of merge conflicts.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use serde_json::json;
use zograph_commit::{Error, ErrorCode, Result};
use zograph_store::boxed_future;

use super::{changes::KeptSide, policy::Policy};
use crate::{
    Database,
    branches::{ConflictKind, MergeConflict, OnConflict},
    cursor::{CursorCommits, CursorScope, decode_cursor_with_commits, encode_cursor},
    write::WriteOptions,
};

/// The conflicts that one refusal lists by default, and at most.
const DEFAULT_CONFLICT_LIMIT: usize = 100;
const MAX_CONFLICT_LIMIT: usize = 10_000;
/// The most bytes of JSON that a refusal lists by default, and at most, the first conflict aside.
const DEFAULT_LISTED_BYTES: usize = 128 << 10;
const MAX_LISTED_BYTES: usize = 4 << 20;
/// A longer value is truncated to a string of about this many bytes.
const MAX_VALUE_BYTES: usize = 16 << 10;

/// One thing in the merge base, the source and the target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sides<T> {
    pub(super) base: T,
    pub(super) source: T,
    pub(super) target: T,
}

impl<T> Sides<T> {
    pub(super) fn map<U>(self, mut convert: impl FnMut(T) -> U) -> Sides<U> {
        Sides {
            base: convert(self.base),
            source: convert(self.source),
            target: convert(self.target),
        }
    }

    pub(super) fn as_ref(&self) -> Sides<&T> {
        Sides { base: &self.base, source: &self.source, target: &self.target }
    }
}

impl<T: PartialEq> Sides<T> {
    /// Returns the three-way merge, or `None` if the sides changed the base differently.
    pub(super) fn merge(&self) -> Option<&T> {
        if self.source == self.base || self.source == self.target {
            Some(&self.target)
        } else {
            (self.target == self.base).then_some(&self.source)
        }
    }
}

impl MergeConflict {
    pub(super) fn new(
        kind: ConflictKind,
        table: &str,
        property: Option<&str>,
        values: Sides<impl Serialize>,
        message: String,
    ) -> Self {
        let Sides { base, source, target } = values.map(|value| {
            let json = serde_json::to_value(value).unwrap_or_default();
            match json.to_string() {
                text if text.len() <= MAX_VALUE_BYTES => json,
                text => format!("{}...", &text[..text.floor_char_boundary(MAX_VALUE_BYTES)]).into(),
            }
        });
        let (table, property) = (table.to_owned(), property.map(str::to_owned));
        Self { kind, table, key: None, property, base, source, target, message }
    }
}

/// Where a page of conflicts starts. The versions and the kept side determine their order.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PagePosition {
    pub(super) target_version: u64,
    pub(super) source_version: u64,
    /// `None` for the conflicts of schemas.
    pub(super) kept_side: Option<KeptSide>,
    pub(super) offset: u64,
}

/// The target and the digest of a request.
type RequestIdentity = (String, [u8; 16]);

/// The conflicts that a refusal lists.
#[derive(Clone, Default)]
pub(super) struct ConflictPage {
    limit: Option<usize>,
    scope: Option<Arc<CursorScope<RequestIdentity>>>,
    pub(super) position: Option<PagePosition>,
    /// The IDs of the target's and the source's version.
    pub(super) commits: Arc<CursorCommits>,
}

impl ConflictPage {
    #[boxed_future]
    pub(super) async fn from_request(
        database: &Database,
        options: &WriteOptions,
        limit: Option<usize>,
        cursor: Option<&str>,
        is_dry_run: bool,
    ) -> Result<Self> {
        let (code, message) = match limit {
            Some(0) => (ErrorCode::InvalidRequest, "`conflict_limit` must be positive".to_owned()),
            Some(limit) if limit > MAX_CONFLICT_LIMIT => {
                (ErrorCode::LimitExceeded, format!("`conflict_limit` exceeds {MAX_CONFLICT_LIMIT}"))
            }
            _ if cursor.is_some() && !is_dry_run => {
                (ErrorCode::InvalidRequest, "`conflict_cursor` needs `dry_run`".to_owned())
            }
            _ => {
                let scope =
                    database.create_cursor_scope((options.branch.clone(), options.digest)).await?;
                let (position, commits) = decode_cursor_with_commits(&scope, cursor)?.unzip();
                let commits = Arc::new(commits.unwrap_or_default());
                return Ok(Self { limit, position, commits, scope: Some(scope.into()) });
            }
        };
        Err(Error::new(code, message))
    }

    fn get_offset(&self) -> u64 {
        self.position.map_or(0, |position| position.offset)
    }
}

/// Whether `error` is a refusal that [`Conflicts::check`] has created.
pub(super) fn has_conflict_list(error: &Error) -> bool {
    error.get_details()["conflicts"].is_array()
}

/// The conflicts of one merge.
#[derive(Clone, Default)]
pub(super) struct Conflicts {
    policy: Arc<Policy>,
    page: ConflictPage,
    listed: Vec<MergeConflict>,
    listed_bytes: usize,
    /// The unresolved conflicts by table.
    table_counts: BTreeMap<String, u64>,
    unresolved_count: u64,
    has_other_than_constraints: bool,
    pub(super) resolved_count: u64,
}

impl Conflicts {
    pub(super) fn new(on_conflict: OnConflict) -> Self {
        Self::with_policy(Arc::new(on_conflict.into()))
    }

    pub(super) fn with_policy(policy: Arc<Policy>) -> Self {
        Self::with_page(policy, ConflictPage::default())
    }

    pub(super) fn with_page(policy: Arc<Policy>, page: ConflictPage) -> Self {
        Self { policy, page, ..Self::default() }
    }

    /// Returns a collection with the same policy and page, and no conflicts.
    pub(super) fn create_empty(&self) -> Self {
        Self::with_page(Arc::clone(&self.policy), self.page.clone())
    }

    /// Returns the side that the policy selects. With `fail`, records the conflict and returns
    /// the target, so that the merge goes on to find the other conflicts.
    pub(super) fn resolve<T>(
        &mut self,
        sides: Sides<T>,
        describe: impl FnOnce() -> MergeConflict,
    ) -> T {
        let side = match self.policy.find_uniform_side().filter(|side| *side != OnConflict::Fail) {
            Some(side) => side,
            None => {
                let mut conflict = describe();
                let mut table_rule = self.policy.find_table_rule(&conflict.table);
                if table_rule.is_none() && self.policy.unverified_tables.contains(&conflict.table) {
                    conflict.message += ", or only one side changed it: the commits since the merge \
                                         bases are unavailable, so `on_conflict` does not apply; send \
                                         a resolution with its `table`";
                    table_rule = Some(OnConflict::Fail);
                }
                let (side, _) = self.policy.select_rule(self.find_row_rule(&conflict), table_rule);
                if side == OnConflict::Fail {
                    self.report(|| conflict);
                }
                side
            }
        };
        self.resolved_count += u64::from(side != OnConflict::Fail);
        if side == OnConflict::Source { sides.source } else { sides.target }
    }

    /// Like [`Self::resolve`], for a difference whose merge base is unavailable. Only one side may
    /// have changed it, so only a resolution with its key selects a side.
    pub(super) fn resolve_without_base<T>(
        &mut self,
        sides: Sides<T>,
        mut conflict: MergeConflict,
    ) -> T {
        if self.find_row_rule(&conflict).is_some_and(|take| take != OnConflict::Fail) {
            return self.resolve(sides, || conflict);
        }
        conflict.message += ", or only one side changed it: its merge base is unavailable, so \
                             `on_conflict` does not apply; send a resolution with its `key`, or \
                             make it equal on both branches";
        self.report(|| conflict);
        sides.target
    }

    fn find_row_rule(&self, conflict: &MergeConflict) -> Option<OnConflict> {
        self.policy.find_row_rule(&conflict.table, conflict.key.as_ref()?)
    }

    /// Records a conflict that the policy does not resolve.
    pub(super) fn report(&mut self, describe: impl FnOnce() -> MergeConflict) {
        let conflict = describe();
        *self.table_counts.entry(conflict.table.clone()).or_default() += 1;
        self.has_other_than_constraints |= conflict.kind != ConflictKind::Constraint;
        let (limit, max_bytes) = match self.page.limit {
            Some(limit) => (limit, MAX_LISTED_BYTES),
            None => (DEFAULT_CONFLICT_LIMIT, DEFAULT_LISTED_BYTES),
        };
        let has_room = self.listed.len() < limit && self.listed_bytes < max_bytes;
        if has_room && self.unresolved_count >= self.page.get_offset() {
            self.listed_bytes += serde_json::to_string(&conflict).map_or(0, |json| json.len());
            self.listed.push(conflict);
        }
        self.unresolved_count += 1;
    }

    /// Records an error of the constraint check, whose details name a table and a key.
    pub(super) fn report_violation(&mut self, error: Error) {
        self.report(|| {
            let mut details = error.get_details();
            let table = details["table"].as_str().unwrap_or_default();
            let values = Sides { base: (), source: (), target: () };
            let conflict =
                MergeConflict::new(ConflictKind::Constraint, table, None, values, error.message);
            MergeConflict { key: serde_json::from_value(details["key"].take()).ok(), ..conflict }
        });
    }

    pub(super) fn has_unresolved(&self) -> bool {
        self.unresolved_count > 0
    }

    /// Fails, with `conflicts` and their counts in the details, if any conflict is unresolved.
    pub(super) fn check(&self) -> Result<()> {
        if !self.has_unresolved() {
            return Ok(());
        }
        let code = match self.has_other_than_constraints {
            true => ErrorCode::Conflict,
            false => ErrorCode::ConstraintViolation,
        };
        let first = self.listed.first().map_or("", |conflict| &conflict.message);
        let message = match self.unresolved_count {
            1 => format!("merge conflict: {first}"),
            count => format!("{count} merge conflicts; the first: {first}"),
        };
        let offset = self.page.get_offset() + self.listed.len() as u64;
        let is_truncated = offset < self.unresolved_count;
        let position = self.page.position.filter(|_| is_truncated).zip(self.page.scope.as_deref());
        let next_cursor = position.map(|(it, scope)| {
            encode_cursor(scope, &(PagePosition { offset, ..it }, &*self.page.commits))
        });
        Err(Error::new(code, message).with_details(json!({
            "conflicts": self.listed,
            "is_truncated": is_truncated,
            "total_count": self.unresolved_count,
            "table_counts": self.table_counts,
            "next_cursor": next_cursor,
        })))
    }

    /// Like [`Self::check`], for a step that stops at its first conflicts. It asks for a new plan,
    /// whose survey counts them all and resolves dangling references.
    pub(super) fn check_partial(&self) -> Result<()> {
        self.check().map_err(Error::with_new_plan_request)
    }
}
