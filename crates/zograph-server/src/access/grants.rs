//! Rights by branch pattern.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wildmatch::WildMatch;
use zograph_commit::{Error, ErrorCode, Result};

use super::tokens::SecretHash;

/// What a caller may do on a branch. Each right includes the lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Right {
    /// Reads, queries, logs, diffs and exports.
    Read,
    /// Commits, loads, merges, write status, and creating or deleting the branch.
    Write,
    /// Compaction, garbage collection and retention.
    Admin,
}

/// The branch patterns of each right. `*` matches any characters, `/` included; `?` matches one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Grants {
    /// Branches that the token may read.
    pub read: Vec<String>,
    /// Branches that the token may read and write.
    pub write: Vec<String>,
    /// Branches that the token may read, write and maintain. `*` also allows managing tokens.
    pub admin: Vec<String>,
}

impl Grants {
    pub(super) fn list_patterns(&self) -> impl Iterator<Item = (Right, &str)> {
        [(Right::Read, &self.read), (Right::Write, &self.write), (Right::Admin, &self.admin)]
            .into_iter()
            .flat_map(|(right, patterns)| patterns.iter().map(move |text| (right, text.as_str())))
    }
}

/// The holder of a valid token.
pub(crate) struct Principal {
    /// The token's name, which is the author of its commits.
    pub(crate) name: Arc<str>,
    pub(super) secret_hash: SecretHash,
    patterns: Vec<(Right, WildMatch)>,
}

impl Principal {
    pub(super) fn new(name: &str, secret_hash: SecretHash, grants: &Grants) -> Self {
        let patterns = grants.list_patterns().map(|(right, text)| (right, WildMatch::new(text)));
        Self { name: name.into(), secret_hash, patterns: patterns.collect() }
    }

    /// Returns whether the token has `right` on `branch`, or on every branch if that is `None`.
    pub(crate) fn has_right(&self, right: Right, branch: Option<&str>) -> bool {
        let mut patterns = self.patterns.iter().filter(|(granted, _)| *granted >= right);
        patterns.any(|(_, pattern)| match branch {
            Some(branch) => pattern.matches(branch),
            None => pattern.pattern_chars() == ['*'],
        })
    }

    /// Returns a `forbidden` error unless `has_right` is true.
    pub(crate) fn check_right(&self, right: Right, branch: Option<&str>) -> Result<()> {
        if self.has_right(right, branch) {
            return Ok(());
        }
        let scope = match branch {
            Some(branch) => format!("branch {branch:.256}"),
            None => "all branches (pattern *)".to_owned(),
        };
        let right = format!("{right:?}").to_lowercase();
        let message = format!("token {} lacks the {right} right on {scope}", self.name);
        Err(Error::new(ErrorCode::Forbidden, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rights_follow_patterns_and_include_lower_rights() {
        let grants = Grants {
            read: vec!["main".into()],
            write: vec!["agent/*".into()],
            admin: vec!["?".into()],
        };
        let principal = Principal::new("agent", [0; 32], &grants);
        for (branch, expected) in [
            (Some("main"), Some(Right::Read)),
            (Some("main2"), None),
            (Some("agent/a/b"), Some(Right::Write)),
            (Some("agent"), None),
            (Some("x/agent/a"), None),
            (Some("x"), Some(Right::Admin)),
            (None, None),
        ] {
            for right in [Right::Read, Right::Write, Right::Admin] {
                let is_allowed = principal.has_right(right, branch);
                assert_eq!(is_allowed, Some(right) <= expected, "{right:?} on {branch:?}");
            }
        }
    }
}
