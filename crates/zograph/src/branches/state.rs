//! One version of one branch, opened for diffs and merges.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use zograph_commit::{Error, ErrorCode, Result, Snapshot};
use zograph_graph::{Direction, IdTranslator, Identity, Schema, TableId, TableSchema, Translation};
use zograph_store::Task;
use zograph_table::TreeId;

use super::lineage::{Ancestor, Incarnation, Lineage, Origin};
use crate::load::RepositoryRecords;
use crate::{Database, MAIN_BRANCH, history::Revision, load::TreeView};

/// A snapshot with its schema and lineage.
#[derive(Clone)]
pub(super) struct State {
    pub(super) revision: Revision,
    pub(super) snapshot: Snapshot,
    /// After [`Self::translate_ids`], its IDs can differ from those in `snapshot`.
    pub(super) schema: Arc<Schema>,
    pub(super) lineage: Lineage,
    translation: Option<Arc<Translation>>,
    /// In the source of a partial merge: the selected tables, and the state that has all others.
    selection: Option<Arc<(BTreeSet<TableId>, State)>>,
}

impl State {
    pub(super) async fn from_snapshot(branch: &str, snapshot: Snapshot) -> Result<Self> {
        let (schema, lineage) = futures::try_join!(
            Schema::read_snapshot(&snapshot),
            Lineage::read_snapshot(&snapshot)
        )?;
        let revision = Revision { branch: branch.to_owned(), version: snapshot.version() };
        Ok(Self { revision, snapshot, schema, lineage, translation: None, selection: None })
    }

    /// Returns a state without tables, for a version at which the branch does not exist.
    pub(super) fn create_empty(database: &Database, revision: Revision) -> Self {
        let snapshot = Snapshot::empty(database.node().tables().clone());
        Self {
            revision,
            snapshot,
            schema: Arc::default(),
            lineage: Lineage::default(),
            translation: None,
            selection: None,
        }
    }

    /// Returns this state with `snapshot`, a later version that has the same schema and lineage.
    pub(super) fn with_snapshot(&self, snapshot: Snapshot) -> Self {
        let revision = Revision { version: snapshot.version(), ..self.revision.clone() };
        Self { revision, snapshot, ..self.clone() }
    }

    /// Gives `schema`, and the rows of [`Self::get_value`], the IDs that `translator` assigns.
    pub(super) fn translate_ids(&mut self, translator: &mut IdTranslator) {
        let translation = translator.translate_schema(self.get_stored_schema());
        self.schema = Arc::clone(&translation.schema);
        self.translation = Some(Arc::new(translation));
    }

    /// Replaces all tables but `selected_ids` with those of `target`. No translation may follow.
    pub(super) fn replace_omitted_tables(&mut self, selected_ids: BTreeSet<TableId>, target: Self) {
        let selected = self.schema.list_tables().iter().filter(|it| selected_ids.contains(&it.id));
        let others = target.schema.list_tables().iter().filter(|it| !selected_ids.contains(&it.id));
        self.schema = Arc::new(Schema::from_tables(selected.chain(others).cloned().collect()));
        self.selection = Some(Arc::new((selected_ids, target)));
    }

    pub(super) fn is_table_omitted(&self, id: TableId) -> bool {
        self.selection.as_ref().is_some_and(|selection| !selection.0.contains(&id))
    }

    /// Returns the state whose `snapshot` has the rows of the table `id`.
    pub(super) fn get_table_state(&self, id: TableId) -> &Self {
        self.selection.as_ref().filter(|_| self.is_table_omitted(id)).map_or(self, |it| &it.1)
    }

    /// Returns the snapshot and the tree that have the rows of the table `id`.
    pub(super) fn locate_rows(&self, id: TableId) -> (&Snapshot, TreeId) {
        let state = self.get_table_state(id);
        (&state.snapshot, state.get_stored_id(id).get_tree(Direction::Outgoing))
    }

    /// Returns the schema with the IDs of `snapshot`.
    pub(super) fn get_stored_schema(&self) -> &Arc<Schema> {
        self.translation.as_ref().map_or(&self.schema, |translation| &translation.stored_schema)
    }

    /// Reads the records of the SCIP repositories in the table `id`, with the IDs of `schema`.
    pub(super) async fn read_repositories(&self, id: TableId) -> Result<RepositoryRecords> {
        let stored = self.get_stored_schema().find_table_by_id(self.get_stored_id(id));
        let tables = Vec::from_iter(stored.zip(self.find_table(id)).map(|(a, b)| [&**a, b]));
        let transaction = zograph_commit::Transaction::read_only(self.snapshot.clone());
        RepositoryRecords::read_records(&transaction, &tables).await
    }

    /// Returns the ID that the table `id` of `schema` has in `snapshot`.
    pub(super) fn get_stored_id(&self, id: TableId) -> TableId {
        self.translation.as_ref().map_or(id, |translation| translation.get_stored_id(id))
    }

    /// Returns the names of a table or column that the translation could not match one to one.
    pub(super) fn find_ambiguous_object(&self) -> Option<&(String, Option<String>)> {
        self.translation.as_ref()?.ambiguous_object.as_ref()
    }

    pub(super) fn find_table(&self, id: TableId) -> Option<&TableSchema> {
        self.schema.find_table_by_id(id).map(|table| &**table)
    }

    /// Returns the first table that has one of `identities`.
    pub(super) fn find_table_by_identities(&self, identities: &[Identity]) -> Option<&TableSchema> {
        let mut tables = self.schema.list_tables().iter().map(|table| &**table);
        tables.find(|table| table.identities.iter().any(|it| identities.contains(it)))
    }

    /// Returns the encoded row `key` of the table `id`. A table that does not exist has no rows.
    pub(super) async fn get_value(&self, id: TableId, key: &[u8]) -> Result<Option<Bytes>> {
        let (snapshot, tree) = self.locate_rows(id);
        self.get_table_state(id)
            .translate_value(id, snapshot.get(tree, key).await?.and_then(|cell| cell.value))
    }

    /// Starts to read [`Self::get_value`] of each of the strictly ascending `keys`, on any thread.
    pub(super) fn start_read(
        &self,
        id: TableId,
        keys: &Arc<[Bytes]>,
    ) -> Task<Result<Vec<Option<Bytes>>>> {
        let (state, keys) = (self.get_table_state(id).clone(), Arc::clone(keys));
        self.snapshot.tables().store().runtime().spawn(async move {
            let tree = state.get_stored_id(id).get_tree(Direction::Outgoing);
            let keys = Vec::from_iter(keys.iter().map(|key| &key[..]));
            let entries = TreeView::from_snapshot(&state.snapshot, tree).get_entries(&keys).await?;
            entries.into_iter().map(|entry| state.translate_value(id, entry.flatten())).collect()
        })
    }

    /// Gives a stored row of the table `id` the IDs of `schema`.
    fn translate_value(&self, id: TableId, value: Option<Bytes>) -> Result<Option<Bytes>> {
        match (&self.translation, value) {
            (Some(translation), Some(value)) => translation.translate_row(id, value).map(Some),
            (_, value) => Ok(value),
        }
    }

    /// Returns this state as an element of a version vector.
    pub(super) fn to_ancestor(&self) -> (Incarnation, Ancestor) {
        self.lineage.to_ancestor(&self.revision)
    }
}

impl Database {
    /// Opens `version`, or the latest version, at which the branch must exist.
    pub(super) async fn open_state(&self, branch: &str, version: Option<u64>) -> Result<State> {
        State::from_snapshot(branch, self.get_branch(branch)?.get_snapshot(version).await?).await
    }

    /// Like [`Self::open_state`], for the first state of `branch` that a request opens.
    pub(super) async fn open_requested_state(
        &self,
        branch: &str,
        version: Option<u64>,
    ) -> Result<State> {
        self.get_branch(branch)?.confirm_cached_version(version).await?;
        self.open_state(branch, version).await
    }

    /// Opens `revision` of `main` from the runs that the creation of a fork lists, instead of replaying
    /// the log of `main`. Returns `None` if it is cached, or unless `sides` are `main` and that fork.
    /// Another source can have a [`DIVERGENCE_TREE`](super::lineage::DIVERGENCE_TREE), which a fork omits.
    pub(super) async fn open_forked_state(
        &self,
        revision: &Revision,
        mut sides: [&State; 2],
    ) -> Result<Option<State>> {
        sides.sort_by_key(|side| side.revision.branch != MAIN_BRANCH);
        let ([main, fork], source) = (sides, self.get_branch(MAIN_BRANCH)?);
        let created_version = fork.lineage.created_version;
        let is_forked_state =
            |it: &Origin| it.revision == *revision && it.adopted_version == created_version;
        let is_later_restore = |it: &Origin| it.adopted_version > revision.version;
        if [revision, &main.revision].iter().any(|it| it.branch != MAIN_BRANCH)
            || !fork.lineage.origin.as_ref().is_some_and(is_forked_state)
            || main.lineage.origin.as_ref().is_some_and(is_later_restore)
            || source.is_version_cached(revision.version)
        {
            return Ok(None);
        }
        let fork = self.get_branch(&fork.revision.branch)?;
        match fork.read_forked_snapshot(created_version, revision.version).await? {
            Some(snapshot) => State::from_snapshot(MAIN_BRANCH, snapshot).await.map(Some),
            None => Ok(None),
        }
    }

    /// Like [`Self::open_revision`], for a commit that another state descends from. Only a restore removes one.
    pub(super) async fn open_ancestor(&self, revision: &Revision) -> Result<State> {
        self.open_revision(revision).await.map_err(|error| {
            if error.code != ErrorCode::NotFound {
                return error;
            }
            let message = format!(
                "the store no longer has {revision}: a restore of an earlier copy has left the \
                 branches that descend from it behind. Export the rows that you need from them, \
                 and delete them"
            );
            Error::new(ErrorCode::Damaged, message)
        })
    }

    /// Opens a commit that a log or a lineage names. Those of a given-up branch count as expired.
    pub(super) async fn open_revision(&self, revision: &Revision) -> Result<State> {
        let result = self.open_state(&revision.branch, Some(revision.version)).await;
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::NotFound)
            && Box::pin(self.get_branch(&revision.branch)?.read_head()).await?.is_none()
        {
            let message =
                format!("{revision} is unavailable, because its branch was lost and given up");
            return Err(Error::new(ErrorCode::VersionExpired, message));
        }
        result
    }
}
