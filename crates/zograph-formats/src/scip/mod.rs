//! Maps a SCIP code index to a graph of files and symbols. `docs/scip.md` describes the schema.

mod grammar;
mod index;
mod mapping;
mod measurement;
mod path;
mod schema;
mod symbol;

pub use index::{DocumentLocation, ScipIndex};
pub use mapping::FileGraph;
pub use schema::ScipTable;
