//! Bulk loads and exports.
//!
//! A load is a job. It sorts its inputs in bounded memory, uploads one run per tree, checks them
//! against the commits that arrived meanwhile, and publishes them by reference as one commit.
//!
//! | Module | Job |
//! |---|---|
//! | `ingest`, `scip` | Turn inputs into sorted segments |
//! | `build` | Writes the runs and checks them against the base snapshot |
//! | `partial` | Takes the columns that a row omits from the existing row |
//! | `reconcile` | Checks them against later commits |
//! | `publish` | Applies them in the committer |
//! | `job` | Runs those steps |
//! | `budget` | Divides the memory among them |
//! | `upload` | Inputs that arrive in parts through servers |

mod api;
mod budget;
mod build;
mod context;
mod export;
mod ingest;
mod job;
mod merge;
mod partial;
mod plan;
mod progress;
mod publish;
mod reconcile;
mod scip;
mod sort;
mod upload;
mod view;

pub use api::*;
pub use export::{ExportRequest, ExportSummary, TableExporter};
pub use progress::LoadProgress;
pub(crate) use publish::evaluate;
pub use upload::*;
pub use zograph_formats::{Format, Input, PART_BYTES, PartId, ReadOptions, Source, WriteOptions};
