//! Requests and responses of the branch operations. Their JSON is the body of the HTTP endpoints.

mod changes;
mod lifecycle;
mod merge;

pub use self::{changes::*, lifecycle::*, merge::*};
