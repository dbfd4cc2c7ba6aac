//! Pins, jobs, compaction, garbage collection and verification.

use super::OpenApiRouter;

pub(super) fn build_router() -> OpenApiRouter {
    OpenApiRouter::new()
}
