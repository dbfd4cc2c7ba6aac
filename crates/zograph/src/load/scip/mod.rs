//! Imports a SCIP index as the difference between its rows and those that the branch has.
//!
//! | Module | Job |
//! |---|---|
//! | `tables` | Creates or upgrades the tables of the code graph |
//! | `commit` | Imports a few files as an ordinary commit |
//! | `rows` | Encodes the rows of such a commit |
//! | `job` | Builds the runs of a larger import |
//! | `pruning` | Selects the files to prune, and encodes their deletion markers |
//! | `repository` | Keeps the project root and the generation columns of each repository |

mod commit;
mod job;
mod pruning;
mod repository;
mod rows;
mod tables;

pub(crate) use repository::{RepositoryChanges, RepositoryRecords, is_repository_key};
pub(crate) use tables::is_cleanup_pending;

use std::sync::Arc;

use bytes::Bytes;
use zograph_commit::{Error, ErrorCode, Result};
use zograph_formats::scip::{FileGraph, ScipIndex, ScipTable};
use zograph_formats::{DecodeMemory, Input};
use zograph_graph::{Direction, Record, TableSchema};
use zograph_store::boxed_future;

pub(super) use self::commit::FileCommit;
pub use self::commit::MAX_SMALL_INDEX_BYTES;
pub(super) use self::job::build_import_plan;
pub(super) use self::pruning::{is_deletion_marker, is_prunable};
pub(super) use self::repository::{RepositoryUpdate, list_generation_columns};
pub(super) use self::tables::find_preparation;
use super::{LoadResources, ScipOptions};
use crate::Database;

/// An open index, and the rules of its import.
pub(super) struct ScipImport {
    pub(super) index: ScipIndex,
    pub(super) options: ScipOptions,
}

impl ScipImport {
    #[boxed_future]
    pub(super) async fn open(
        database: &Database,
        input: Input,
        options: ScipOptions,
        resources: &LoadResources,
    ) -> Result<Arc<Self>> {
        let own_columns = ScipTable::File.define_table("").columns;
        if let Some(column) =
            own_columns.iter().find(|it| options.file_values.contains_key(&it.name))
        {
            let message = format!("`file_values` has {:?}, which the index supplies", column.name);
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        let (repository, directory) =
            (options.repository.clone(), resources.temporary_directory.clone());
        let memory =
            DecodeMemory::new(resources.decode_memory_bytes, database.node().tables().memory());
        let buffer_bytes = resources.memory_bytes;
        let open_index =
            move || ScipIndex::open(input, repository, &directory, &memory, buffer_bytes);
        let index = database.store().runtime().run_blocking(open_index).await?;
        if options.prune && index.documents.is_empty() {
            let message = format!(
                "the index has no documents, so `prune` would delete every file of repository {:?}; \
                 check that the indexer succeeded",
                index.repository
            );
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        Ok(Arc::new(Self { index, options }))
    }

    /// Maps the document at `position` to its rows.
    fn read_file_graph(&self, position: usize) -> Result<FileGraph> {
        let mut graph = self.index.read_file_graph(&self.index.documents[position])?;
        graph.file.0.extend(
            self.options.file_values.iter().map(|(name, value)| (name.into(), value.clone())),
        );
        Ok(graph)
    }
}

/// Encodes the `File` row `file`, or returns `None` if the `stored` row equals it. Columns that
/// users have added to the table keep their values.
fn encode_changed_file(
    files: &TableSchema,
    key: &[u8],
    mut file: Record,
    stored: Option<&[u8]>,
) -> Result<Option<Bytes>> {
    let stored =
        stored.map(|value| files.decode_row(Direction::Outgoing, key, value)).transpose()?;
    let fields = stored.iter().flat_map(|row| files.to_record(row.clone()).0);
    let added_fields: Vec<_> = fields.filter(|(name, _)| file.get(name).is_none()).collect();
    file.0.extend(added_fields);
    let row = files.convert_row(file)?;
    (Some(&row) != stored.as_ref()).then(|| files.encode_value(&row)).transpose()
}
