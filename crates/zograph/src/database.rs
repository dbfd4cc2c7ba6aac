//! Opening and closing a database.

use std::sync::Arc;

use zograph_commit::{Branch, Node, NodeOptions, Result};
use zograph_store::{Runtime, Store, StoreOptions};

use crate::PayloadEvaluator;

/// A handle to one database. Clones share their caches and connections.
///
/// Any number of processes may open the same store at once.
#[derive(Clone)]
pub struct Database {
    node: Node,
    store: Store,
    author: Option<Arc<str>>,
}

impl Database {
    /// Opens the database at `s3://bucket/prefix` or in a directory, and creates it if needed.
    pub async fn open(store_url: &str) -> Result<Self> {
        let store = Store::open(store_url, &StoreOptions::default(), Runtime::system()).await?;
        Self::from_store(store, NodeOptions::default()).await
    }

    /// Opens the database in `store`, and creates it, with the branch `main`, if needed.
    pub async fn from_store(store: Store, options: NodeOptions) -> Result<Self> {
        let database = Self::new(store, options);
        database.create_main().await?;
        Ok(database)
    }

    /// Returns a handle without any request to `store`. If the database may not exist yet, call
    /// [`Self::create_main`] before any other method.
    pub fn new(store: Store, options: NodeOptions) -> Self {
        let node = Node::new(store.clone(), Arc::new(PayloadEvaluator), options);
        Self { node, store, author: None }
    }

    /// Returns a handle whose writes name `author` in the log.
    #[must_use]
    pub fn with_author(&self, author: impl Into<Arc<str>>) -> Self {
        Self { node: self.node.clone(), store: self.store.clone(), author: Some(author.into()) }
    }

    /// Returns the author of this handle's writes.
    pub fn author(&self) -> Option<&str> {
        self.author.as_deref()
    }

    /// Returns this process's participant in the commit protocol.
    pub fn node(&self) -> &Node {
        &self.node
    }

    /// Returns the object store.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Gives up this process's committer roles, so that other processes need not wait for a
    /// timeout. No acknowledged write depends on this call.
    pub async fn close(&self) {
        self.node.shut_down().await;
    }

    pub(crate) fn get_branch(&self, name: &str) -> Result<Branch> {
        self.node.get_branch(name)
    }
}
