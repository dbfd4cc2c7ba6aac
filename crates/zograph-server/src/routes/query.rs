//! Queries.

use super::OpenApiRouter;

pub(super) fn build_router() -> OpenApiRouter {
    OpenApiRouter::new()
}
