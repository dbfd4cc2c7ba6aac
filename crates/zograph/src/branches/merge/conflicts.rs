//! Collection and resolution of merge conflicts.

use serde::Serialize;
use serde_json::json;
use zograph_commit::{Error, ErrorCode, Result};

use crate::branches::{ConflictKind, MergeConflict, OnConflict};

/// The most conflicts that one refusal lists.
const MAX_LISTED_CONFLICT_COUNT: usize = 100;
/// The most bytes of JSON that one refusal lists, the first conflict aside.
const MAX_LISTED_BYTES: usize = 128 << 10;
/// A longer value is truncated to a string of about this many bytes.
const MAX_VALUE_BYTES: usize = 16 << 10;

/// One thing in the merge base, the source and the target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, serde::Deserialize)]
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

/// The conflicts of one merge.
pub(super) struct Conflicts {
    on_conflict: OnConflict,
    listed: Vec<MergeConflict>,
    listed_bytes: usize,
    unresolved_count: u64,
    pub(super) resolved_count: u64,
}

impl Conflicts {
    pub(super) fn new(on_conflict: OnConflict) -> Self {
        Self {
            on_conflict,
            listed: Vec::new(),
            listed_bytes: 0,
            unresolved_count: 0,
            resolved_count: 0,
        }
    }

    /// Returns the side that `on_conflict` selects. With `fail`, records the conflict and returns
    /// the target, so that the merge goes on to find the other conflicts.
    pub(super) fn resolve<T>(
        &mut self,
        sides: Sides<T>,
        describe: impl FnOnce() -> MergeConflict,
    ) -> T {
        match self.on_conflict {
            OnConflict::Fail => self.report(describe),
            OnConflict::Source | OnConflict::Target => self.resolved_count += 1,
        }
        if self.on_conflict == OnConflict::Source { sides.source } else { sides.target }
    }

    /// Records a conflict that `on_conflict` does not resolve.
    pub(super) fn report(&mut self, describe: impl FnOnce() -> MergeConflict) {
        self.unresolved_count += 1;
        if !self.is_full() {
            let conflict = describe();
            self.listed_bytes += serde_json::to_string(&conflict).map_or(0, |json| json.len());
            self.listed.push(conflict);
        }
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

    /// Returns whether further conflicts would not be listed.
    pub(super) fn is_full(&self) -> bool {
        self.listed.len() >= MAX_LISTED_CONFLICT_COUNT || self.listed_bytes >= MAX_LISTED_BYTES
    }

    /// Fails, with `conflicts` in the details, if any conflict is unresolved.
    pub(super) fn check(&self) -> Result<()> {
        let Some(first) = self.listed.first() else { return Ok(()) };
        let is_constraint = |conflict: &MergeConflict| conflict.kind == ConflictKind::Constraint;
        let code = match self.listed.iter().all(is_constraint) {
            true => ErrorCode::ConstraintViolation,
            false => ErrorCode::Conflict,
        };
        let message = match (self.unresolved_count, self.is_full()) {
            (1, false) => format!("merge conflict: {}", first.message),
            (count, false) => format!("{count} merge conflicts; the first: {}", first.message),
            (count, true) => {
                format!("{count} or more merge conflicts; the first: {}", first.message)
            }
        };
        let details = json!({ "conflicts": self.listed, "is_truncated": self.is_full() });
        Err(Error::new(code, message).with_details(details))
    }
}
