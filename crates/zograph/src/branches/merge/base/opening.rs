//! Finds the merge bases of two sides, and the bases of those.

use std::{cmp::Reverse, collections::BTreeMap, slice, sync::Arc};

use zograph_commit::{Error, ErrorCode, Result};
use zograph_graph::{IdTranslator, Identity, TableId};
use zograph_store::boxed_future;

use super::{
    Base, MAX_BASE_DEPTH,
    by_table::list_table_identities,
    orders::{MAX_PERMUTED_BASE_COUNT, list_orders},
    own_commits::OwnCommits,
    verification::MergeSides,
};
use crate::{
    Database,
    branches::{
        ancestry::{AncestryComparison, CommonAncestors},
        state::State,
        table_ancestry::TableAncestry,
    },
    history::Revision,
};

/// The identities of some tables.
type TableGroup = BTreeMap<TableId, Vec<Identity>>;

/// Where a base is within the base of a merge.
#[derive(Clone, Default)]
struct Scope {
    depth: usize,
    /// The only tables for which it is the base.
    tables: Option<Arc<TableGroup>>,
}

impl Scope {
    /// Returns whether a base that was opened in this scope can serve `other`, of the same depth.
    fn includes_scope(&self, other: &Self) -> bool {
        match (&self.tables, &other.tables) {
            (Some(own), Some(other)) => other.iter().all(|(id, table)| own.get(id) == Some(table)),
            (own, other) => own == other,
        }
    }
}

type OpenedBase = (Scope, Result<Option<Base>>);

struct BaseOpener<'a> {
    database: &'a Database,
    translator: &'a mut IdTranslator,
    /// By their depth and their commits. Many bases of one merge share their own.
    opened_bases: BTreeMap<(usize, Vec<Revision>), Vec<OpenedBase>>,
}

impl Database {
    /// Opens the base whose ancestors are `common`, those of both `sides`. They and the result have the
    /// IDs of `translator`. Returns `None` if there are no common ancestors.
    pub(in crate::branches) async fn open_base(
        &self,
        sides @ [state, other]: [&State; 2],
        common: CommonAncestors,
        translator: &mut IdTranslator,
    ) -> Result<Option<Base>> {
        let mut opener = BaseOpener { database: self, translator, opened_bases: BTreeMap::new() };
        let base =
            opener.open_base(state, slice::from_ref(other), common, Scope::default()).await?;
        match base {
            Some(base @ Base::State(_)) => Ok(Some(base)),
            Some(base) => {
                base.with_verification(&MergeSides::new(self, sides), translator).await.map(Some)
            }
            None => Ok(None),
        }
    }
}

fn list_revisions(states: &[State]) -> Vec<Revision> {
    let mut revisions = Vec::from_iter(states.iter().map(|state| state.revision.clone()));
    revisions.sort_unstable();
    revisions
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
        }
        let (mut default, mut overrides) = (None, BTreeMap::new());
        let tables = match &scope.tables {
            Some(tables) => TableGroup::clone(tables),
            None => {
                default = self.merge_bases_once(shared_bases.clone(), scope.clone()).await?;
                // A table that only a shared base has may have been dropped by a partial merge.
                let mut translated_bases = shared_bases.clone();
                translated_bases.iter_mut().for_each(|base| base.translate_ids(self.translator));
                list_table_identities([state].into_iter().chain(others).chain(&translated_bases))
            }
        };
        // The tables that have the same merge bases share the merge of those.
        let mut groups = BTreeMap::<_, (Vec<State>, TableGroup)>::new();
        for (id, table) in tables {
            let states = ancestry.find_table_bases(database, &shared_bases, &table).await?;
            let states = states.or_else(|| scope.tables.is_some().then(|| shared_bases.clone()));
            if let Some(states) = states {
                let group = groups.entry(list_revisions(&states));
                group.or_insert((states, TableGroup::new())).1.insert(id, table);
            }
        }
        for (states, tables) in groups.into_values() {
            let tables = Arc::new(tables);
            let group_scope = Scope { tables: Some(Arc::clone(&tables)), ..scope };
            let Some(base) = self.merge_bases_once(states, group_scope).await? else { continue };
            match default {
                None if scope.tables.is_some() => default = Some(base),
                _ => overrides.extend(tables.keys().map(|id| (*id, base.clone()))),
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
        let key = (scope.depth, list_revisions(&states));
        let mut opened = self.opened_bases.get(&key).into_iter().flatten();
        if let Some((_, base)) = opened.find(|(other, _)| other.includes_scope(&scope)) {
            return base.clone();
        }
        let base = self.merge_bases(states, &scope).await;
        self.opened_bases.entry(key).or_default().push((scope, base.clone()));
        base
    }

    #[boxed_future]
    async fn merge_bases(&mut self, mut states: Vec<State>, scope: &Scope) -> Result<Option<Base>> {
        self.sort_bases(&mut states).await?;
        states.iter_mut().for_each(|state| state.translate_ids(self.translator));
        let mut results = Vec::new();
        for order in list_orders(states.len()) {
            let states = order.into_iter().map(|index| states[index].clone()).collect();
            results.extend(self.merge_in_order(states, scope).await?);
        }
        Ok(Base::unite_orders(results))
    }

    /// Sorts by the number of ancestors. If only some orders of `states` are merged, it sorts by the
    /// time of their commits first, so that those orders depend on no name.
    async fn sort_bases(&self, states: &mut [State]) -> Result<()> {
        let mut times = BTreeMap::new();
        if states.len() > MAX_PERMUTED_BASE_COUNT {
            for State { revision, .. } in &*states {
                let branch = self.database.get_branch(&revision.branch)?;
                let entry = branch.read_log_entry(revision.version).await?;
                times.insert(revision.clone(), entry.time_ms);
            }
        }
        states.sort_by_cached_key(|state| {
            let (incarnation, ancestor) = state.to_ancestor();
            Reverse((times.get(&state.revision), ancestor.commit_count, incarnation))
        });
        Ok(())
    }

    async fn merge_in_order(
        &mut self,
        states: Arc<[State]>,
        scope: &Scope,
    ) -> Result<Option<Base>> {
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
            let own_commits = OwnCommits::create_pair(&states, index);
            left = Base::merge(self.database, base, left, right.clone(), own_commits).await?;
        }
        Ok(Some(left))
    }
}
