//! The database of `--store`, which this process opens on first use.

use futures::future::BoxFuture;
use tokio::sync::OnceCell;
use zograph::{Database, Result};
use zograph_server::Service;

use super::Client;

/// What to do if the store has no database.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfMissing {
    /// Fail with `not_found`, because `--store` is probably mistyped.
    Fail,
    /// Create it, for a command that is meaningful as the first on an empty database.
    Create,
}

type Opener = Box<dyn Fn(IfMissing) -> BoxFuture<'static, Result<Service>> + Send + Sync>;

pub(super) struct LocalService {
    open: Opener,
    service: OnceCell<Service>,
}

impl LocalService {
    pub(super) fn new(open: Opener) -> Self {
        Self { open, service: OnceCell::new() }
    }

    pub(super) async fn open_service(&self, if_missing: IfMissing) -> Result<&Service> {
        self.service.get_or_try_init(|| (self.open)(if_missing)).await
    }

    pub(super) fn get_opened_service(&self) -> Option<&Service> {
        self.service.get()
    }
}

impl Client {
    /// Like [`Self::open_local_database`], for a load into `branch`, within the rights of the token.
    pub async fn open_database_for_load(
        &self,
        if_missing: IfMissing,
        branch: &str,
    ) -> Result<Option<Database>> {
        let Some(local) = self.get_local_service() else { return Ok(None) };
        let service = local.open_service(if_missing).await?;
        let Some(header) = &self.authorization else {
            return Ok(Some(service.get_database().clone()));
        };
        let secret = header.to_str().unwrap_or_default().trim_start_matches("Bearer ");
        service.authorize_load(secret, branch).await.map(Some)
    }
}
