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
    /// That of the first import, or of the last one that pruned.
    project_root: String,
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
        let mut record = self.record.clone();
        let Some(row) = transaction.get(CATALOG_TREE, &self.encode_key(files)).await? else {
            return Ok(record);
        };
        let stored: RepositoryRecord = decode_row("repository", &row)?;
        record.generation_columns.extend(stored.generation_columns);
        let range = files.get_key_prefix_range(&format!("{}/", self.name));
        if stored.project_root == record.project_root
            || transaction.scan(files.get_primary_tree(), range, 1).await?.is_empty()
        {
            return Ok(record);
        }
        if !self.is_name_given {
            let message = format!(
                "repository {:?} has the files of the project root {:?}, but the index has the root \
                 {:?}; pass --repository with that name if it is the same project, or with another \
                 name if it is not",
                self.name, stored.project_root, record.project_root
            );
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        if !self.prunes {
            record.project_root = stored.project_root;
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
