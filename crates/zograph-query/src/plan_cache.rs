//! The plans of a statement, and the bound on the schemas that all cached plans keep allocated.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use zograph_graph::{ColumnSchema, Schema, TableSchema};

use crate::catalog::Catalog;
use crate::limits::MEBIBYTE;
use crate::plan::Plan;

/// The plans kept per statement: branches with different schemas run the same queries.
const CACHED_PLAN_COUNT: usize = 4;
const MAX_CATALOG_COUNT: usize = 32;
/// The estimated memory of the schemas of all cached catalogs.
const CATALOG_CACHE_BYTES: usize = 64 * MEBIBYTE;

/// The plans of one statement, newest first.
#[derive(Default)]
pub(crate) struct StatementPlans(Mutex<Vec<Arc<Plan>>>);

/// A plan is cached only as long as its catalog, because it keeps the schema allocated.
pub(crate) struct CachedCatalog {
    pub(crate) catalog: Arc<Catalog>,
    /// The statements that may have a plan for `catalog`.
    statements: Mutex<Vec<Weak<StatementPlans>>>,
}

#[derive(Clone)]
struct SchemaWeighter;

/// The catalogs by the address of their schema, which each keeps allocated.
pub(crate) struct CatalogCache(Cache<usize, Arc<CachedCatalog>, SchemaWeighter>);

impl StatementPlans {
    pub(crate) fn find_plan(
        &self,
        schema: &Arc<Schema>,
        typed_parameters: &[String],
    ) -> Option<Arc<Plan>> {
        let is_match = |plan: &&Arc<Plan>| {
            Arc::ptr_eq(&plan.catalog.schema, schema) && plan.typed_parameters == typed_parameters
        };
        self.0.lock().iter().find(is_match).cloned()
    }
}

impl CachedCatalog {
    /// Adds `plan`, which has this catalog, to `plans`.
    pub(crate) fn insert_plan(&self, plans: &Arc<StatementPlans>, plan: Arc<Plan>) {
        let mut statements = self.statements.lock();
        if statements.len() == statements.capacity() {
            statements.retain(|statement| statement.strong_count() > 0);
            statements.sort_unstable_by_key(Weak::as_ptr);
            statements.dedup_by_key(|statement| statement.as_ptr());
            let count = statements.len();
            statements.reserve(count);
        }
        statements.push(Arc::downgrade(plans));
        let mut plans = plans.0.lock();
        plans.truncate(CACHED_PLAN_COUNT - 1);
        plans.insert(0, plan);
    }
}

impl Drop for CachedCatalog {
    fn drop(&mut self) {
        for plans in self.statements.get_mut().iter().filter_map(Weak::upgrade) {
            plans.0.lock().retain(|plan| !Arc::ptr_eq(&plan.catalog, &self.catalog));
        }
    }
}

fn estimate_table_bytes(table: &TableSchema) -> usize {
    // Each name and each list of identities is an allocation.
    2 * (size_of::<TableSchema>() + table.columns.len() * size_of::<ColumnSchema>())
}

impl Weighter<usize, Arc<CachedCatalog>> for SchemaWeighter {
    fn weight(&self, _address: &usize, entry: &Arc<CachedCatalog>) -> u64 {
        let tables = entry.catalog.schema.list_tables().iter();
        let byte_count: usize = tables.map(|table| estimate_table_bytes(table)).sum();
        byte_count.max(CATALOG_CACHE_BYTES / MAX_CATALOG_COUNT) as u64
    }
}

impl CatalogCache {
    pub(crate) fn new() -> Self {
        Self(Cache::with_weighter(MAX_CATALOG_COUNT, CATALOG_CACHE_BYTES as u64, SchemaWeighter))
    }

    /// Returns the catalog of `schema`. Unless that `is_committed`, no later request can use it, so it
    /// is not cached.
    pub(crate) fn get_catalog(
        &self,
        schema: &Arc<Schema>,
        is_committed: bool,
    ) -> Arc<CachedCatalog> {
        let address = Arc::as_ptr(schema).addr();
        self.0.get(&address).unwrap_or_else(|| {
            let catalog = Arc::new(Catalog::new(Arc::clone(schema)));
            let entry = Arc::new(CachedCatalog { catalog, statements: Mutex::default() });
            if is_committed {
                self.0.insert(address, Arc::clone(&entry));
            }
            entry
        })
    }
}
