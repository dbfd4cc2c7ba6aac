//! Finds the merge bases of two sides, and the bases of those.

use std::collections::BTreeMap;

use zograph_commit::{Error, ErrorCode, Result};
use zograph_graph::{IdTranslator, Identity};
use zograph_store::boxed_future;

use super::{Base, MAX_BASE_DEPTH, inference::OwnCommits, list_table_identities};
use crate::{
    Database,
    branches::{
        ancestry::{AncestryComparison, CommonAncestors},
        state::State,
        table_ancestry::TableAncestry,
    },
    history::Revision,
};

/// Where a base is within the base of a merge.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Scope {
    depth: usize,
    /// The identities of the only table for which it is the base.
    table: Option<Vec<Identity>>,
}

struct BaseOpener<'a> {
    database: &'a Database,
    translator: &'a mut IdTranslator,
    /// By their commits. Many bases of one merge share their own.
    opened_bases: BTreeMap<(Scope, Vec<Revision>), Result<Option<Base>>>,
}

impl Database {
    /// Opens the base whose ancestors are `common`, those of both `state` and `others`. They and the
    /// result have the IDs of `translator`. Returns `None` if there are no common ancestors.
    pub(in crate::branches) async fn open_base(
        &self,
        state: &State,
        others: &[State],
        common: CommonAncestors,
        translator: &mut IdTranslator,
    ) -> Result<Option<Base>> {
        let mut opener = BaseOpener { database: self, translator, opened_bases: BTreeMap::new() };
        opener.open_base(state, others, common, Scope::default()).await
    }
}

impl BaseOpener<'_> {
    #[boxed_future]
    async fn open_base(
        &mut self,
        state: &State,
        others: &[State],
        common: CommonAncestors,
        scope: Scope,
    ) -> Result<Option<Base>> {
        let database = self.database;
        let (shared_bases, ancestry) = futures::try_join!(
            database.find_merge_bases(state, others, common),
            TableAncestry::read(state, others, false)
        )?;
        if ancestry.is_empty() {
            return self.merge_bases_once(shared_bases, scope).await;
        } else if let Some(table) = &scope.table {
            let states = ancestry.find_table_bases(database, &shared_bases, table).await?;
            return self.merge_bases_once(states.unwrap_or(shared_bases), scope).await;
        }
        let default = self.merge_bases_once(shared_bases.clone(), scope.clone()).await?;
        let mut overrides = BTreeMap::new();
        // A table that only a shared base has may have been dropped by a partial merge.
        let mut translated_bases = shared_bases.clone();
        translated_bases.iter_mut().for_each(|base| base.translate_ids(self.translator));
        for (id, table) in
            list_table_identities([state].into_iter().chain(others).chain(&translated_bases))
        {
            if let Some(states) = ancestry.find_table_bases(database, &shared_bases, &table).await?
            {
                let scope = Scope { table: Some(table), ..scope };
                overrides.extend(self.merge_bases_once(states, scope).await?.map(|it| (id, it)));
            }
        }
        Ok(default.map(|base| base.with_overrides(overrides)))
    }

    /// Opens the base of the merge base `state` and the merge bases `others`, which are in `scope`.
    async fn open_nested_base(
        &mut self,
        state: &State,
        others: &[State],
        scope: &Scope,
    ) -> Result<Option<Base>> {
        if scope.depth >= MAX_BASE_DEPTH {
            let message = format!("a merge reads at most {MAX_BASE_DEPTH} levels of their bases");
            return Err(Error::new(ErrorCode::VersionExpired, message));
        }
        let common = AncestryComparison::read(state, others).await?.common;
        self.open_base(state, others, common, Scope { depth: scope.depth + 1, ..scope.clone() })
            .await
    }

    async fn merge_bases_once(&mut self, states: Vec<State>, scope: Scope) -> Result<Option<Base>> {
        let key = (scope, states.iter().map(|state| state.revision.clone()).collect());
        if let Some(base) = self.opened_bases.get(&key) {
            return base.clone();
        }
        let base = self.merge_bases(states, &key.0).await;
        self.opened_bases.insert(key, base.clone());
        base
    }

    #[boxed_future]
    async fn merge_bases(&mut self, states: Vec<State>, scope: &Scope) -> Result<Option<Base>> {
        let mut states = states;
        states.iter_mut().for_each(|state| state.translate_ids(self.translator));
        let Some(first) = states.first() else { return Ok(None) };
        let mut left = Base::State(first.clone());
        for index in 1..states.len() {
            let (merged, right) = (&states[..index], &states[index]);
            let base = match self.open_nested_base(right, merged, scope).await {
                Err(mut error) if error.code == ErrorCode::VersionExpired => {
                    // Only their base tells whether one added a definition or the other dropped it.
                    if *left.get_schema() != *right.schema {
                        let revision = &right.revision;
                        error.message = format!(
                            "the schema of the merge base {revision} differs from that of another, \
                             and their own base is unavailable: {}",
                            error.message
                        );
                        return Err(error);
                    }
                    None
                }
                result => result?,
            };
            let (added, mut own_commits) = (std::slice::from_ref(right), Vec::new());
            // These commits lead from the base of whole states, which need not be that of one table.
            if scope.table.is_none() && !matches!(base, Some(Base::ByTable(_))) {
                let reads = [OwnCommits::read(added, merged), OwnCommits::read(merged, added)];
                own_commits = futures::future::try_join_all(reads).await?;
            }
            left = Base::merge(self.database, base, left, right.clone(), own_commits).await?;
        }
        Ok(Some(left))
    }
}
