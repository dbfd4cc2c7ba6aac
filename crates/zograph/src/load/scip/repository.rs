//! What a branch remembers of the imports of one repository.
//!
//! The record is a row of the catalog, so that forks have it too. An import writes it only if it
//! changes, because running jobs then treat the commit as a change of the schema.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::format::{decode_row, encode_row};
use zograph_commit::{CATALOG_TREE, Error, ErrorCode, Result, Transaction};
use zograph_graph::{Precondition, TableSchema};

use super::ScipImport;

const KEY_PREFIX: &[u8] = b"repository/";

/// Returns whether `key` of the catalog is that of a repository's record, which only imports write.
pub(crate) fn is_repository_key(key: &[u8]) -> bool {
    key.starts_with(KEY_PREFIX)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RepositoryRecord {
    /// That of the first import.
    project_root: String,
    /// Another root whose files have replaced those. It stays, because a revert or a restore can bring
    /// back the files of either root without changing the record.
    other_root: Option<String>,
    /// The columns that the `less_than` guards of imports have named.
    pub(super) generation_columns: BTreeSet<String>,
}

/// What one import adds to the record of its repository.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::load) struct RepositoryUpdate {
    pub(super) name: String,
    /// Whether the request has the name, which is otherwise that of the project root.
    is_name_given: bool,
    /// Whether the files that the index lacks are deleted.
    pub(super) prunes: bool,
    record: RepositoryRecord,
}

/// Lists the columns that the `less_than` guards among `preconditions` name.
pub(in crate::load) fn list_generation_columns(preconditions: &[Precondition]) -> BTreeSet<String> {
    let bounds = preconditions.iter().flat_map(|it| &it.less_than).flat_map(|bounds| &bounds.0);
    bounds.map(|(name, _)| name.to_string()).collect()
}

impl RepositoryUpdate {
    pub(super) fn new(
        ScipImport { index, options }: &ScipImport,
        preconditions: &[Precondition],
    ) -> Self {
        Self {
            name: index.repository.clone(),
            is_name_given: options.repository.is_some(),
            prunes: options.prune,
            record: RepositoryRecord {
                project_root: index.project_root.clone(),
                other_root: None,
                generation_columns: list_generation_columns(preconditions),
            },
        }
    }

    fn encode_key(&self, files: &TableSchema) -> Bytes {
        [KEY_PREFIX, &files.id.0.to_be_bytes()[..], self.name.as_bytes()].concat().into()
    }

    /// Returns the record as the import leaves it. Fails if the import would write the `files` of
    /// another project whose directory has the same name.
    pub(super) async fn compute_record(
        &self,
        files: &TableSchema,
        transaction: &Transaction,
    ) -> Result<RepositoryRecord> {
        let Some(row) = transaction.get(CATALOG_TREE, &self.encode_key(files)).await? else {
            return Ok(self.record.clone());
        };
        let mut record: RepositoryRecord = decode_row("repository", &row)?;
        record.generation_columns.extend(self.record.generation_columns.iter().cloned());
        let root = &self.record.project_root;
        let known_roots = [Some(record.project_root.clone()), record.other_root.clone()];
        let Some(foreign_root) = known_roots.into_iter().flatten().find(|known| known != root)
        else {
            return Ok(record);
        };
        let range = files.get_key_prefix_range(&format!("{}/", self.name));
        let is_empty = transaction.scan(files.get_primary_tree(), range, 1).await?.is_empty();
        if !self.is_name_given && !is_empty {
            let message = format!(
                "repository {:?} has been imported from the project root {foreign_root:?}, but the \
                 index has the root {root:?}; pass --repository with that name if it is the same \
                 project, or with another name if it is not",
                self.name
            );
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        if self.prunes || is_empty {
            record.other_root.get_or_insert_with(|| root.clone());
        }
        Ok(record)
    }

    /// Stores the result of [`Self::compute_record`]. It must precede the import's writes of `files`.
    pub(in crate::load) async fn store_record(
        &self,
        files: &TableSchema,
        transaction: &mut Transaction,
    ) -> Result<()> {
        let row = encode_row(&self.compute_record(files, transaction).await?);
        let key = self.encode_key(files);
        if transaction.get(CATALOG_TREE, &key).await?.as_ref() != Some(&row) {
            transaction.put(CATALOG_TREE, key, row);
        }
        Ok(())
    }
}
