//! The database of `--store`, which this process opens on first use.

use futures::future::BoxFuture;
use tokio::sync::OnceCell;
use zograph::Result;
use zograph_server::Service;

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
