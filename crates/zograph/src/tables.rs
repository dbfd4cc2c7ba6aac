//! The list of a branch's tables.

use zograph_commit::{Result, Snapshot};
use zograph_graph::{IndexSchema, Schema, TableSchema};
use zograph_table::{Layer, TreeId};

use crate::{Database, IndexInfo, TableInfo, TablesRequest, TablesResponse};

impl Database {
    /// Lists the tables of a branch with their definitions and storage.
    pub async fn list_tables(&self, request: TablesRequest) -> Result<TablesResponse> {
        let branch = self.get_branch(&request.branch)?;
        let snapshot = branch.get_exact_snapshot(request.version).await?;
        let schema = Schema::read_snapshot(&snapshot).await?;
        let mut tables = Vec::new();
        for table in schema.list_tables() {
            tables.push(describe_table(&snapshot, &schema, table).await?);
        }
        Ok(TablesResponse { version: snapshot.version(), tables })
    }
}

/// Lists the runs of `tree`, newest first.
fn list_runs(snapshot: &Snapshot, tree: TreeId) -> Vec<&zograph_table::Run> {
    let layers = snapshot.get_layers(tree).iter();
    layers.filter_map(|layer| if let Layer::Run(run) = layer { Some(run) } else { None }).collect()
}

pub(crate) fn describe_indexes(table: &TableSchema) -> Vec<IndexInfo> {
    let describe_index = |index: &IndexSchema| {
        let positions = index.columns.iter().filter_map(|id| table.find_column_by_id(*id));
        let columns = positions.map(|position| table.columns[position].name.to_string()).collect();
        IndexInfo { name: index.name.clone(), columns, state: index.state }
    };
    table.indexes.iter().map(describe_index).collect()
}

async fn describe_table(
    snapshot: &Snapshot,
    schema: &Schema,
    table: &TableSchema,
) -> Result<TableInfo> {
    let definition = schema.describe_table(table)?;
    let version = table.read_change_version(snapshot).await?;
    let primary_runs = list_runs(snapshot, table.get_primary_tree());
    let runs = table.list_trees().into_iter().flat_map(|tree| list_runs(snapshot, tree));
    Ok(TableInfo {
        name: definition.table,
        kind: definition.kind,
        primary_key: definition.primary_key,
        from: definition.from,
        to: definition.to,
        key_columns: table.is_edge().then_some(definition.key_columns),
        columns: definition.columns,
        owner: definition.owner,
        indexes: describe_indexes(table),
        version,
        fragment_count: primary_runs.iter().map(|run| run.fragment_count()).sum(),
        stored_bytes: runs.map(|run| run.stored_bytes()).sum(),
    })
}
