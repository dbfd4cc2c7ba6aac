//! What all routes share: connections, admission, the caller's rights, bodies and errors.

mod activity;
pub(crate) mod admission;
pub(crate) mod body;
pub(crate) mod caller;
pub(crate) mod connection;
pub(crate) mod error;
pub(crate) mod extract;
mod host;
mod javascript;
mod lingering;
pub(crate) mod openapi;
pub(crate) mod pipeline;
mod response_body;
pub(crate) mod slow_log;
pub(crate) mod start_up;
pub(crate) mod timeout;
