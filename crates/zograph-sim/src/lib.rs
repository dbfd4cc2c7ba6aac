//! Deterministic simulation of zograph: the real database code, on a simulated store, network and
//! scheduler, in virtual time.
//!
//! [`run_seed`] derives a cluster, a workload and a mix of faults from one number, records what
//! the clients send and receive, heals the faults, and checks the record against a model.
//!
//! | Module | Job |
//! |---|---|
//! | [`environment`] | Processes, cores, clocks, the store and the network |
//! | [`workload`] | Clients, and the history of their calls |
//! | [`check`] | The model of a graph, and the promises that a history must keep |
//! | [`load`] | Open-loop load on hundreds of servers with finite cores, and its limits |
//! | `configuration`, `faults`, `run` | One randomized run |

pub mod check;
mod configuration;
pub mod environment;
mod faults;
pub mod load;
mod run;
pub mod workload;

pub use configuration::Topology;
pub use run::{Summary, run_seed, run_seeds};
