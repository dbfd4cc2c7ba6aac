//! Exhaustive checks of small models of the protocol.
//!
//! No model has crashes, pauses or timeouts: a process that takes no further step has crashed, and
//! any step may happen at any time. Each safeguard can be omitted, to show that a property needs it.

mod collection;
mod commit;
mod finalization;
mod name_catalog;
mod pin_chains;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// Explores every state, and requires that all properties hold and all examples are reachable.
fn verify_model<M>(model: M)
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Hash + Debug + Clone + PartialEq + Send + Sync,
    M::Action: Debug + Clone + PartialEq,
{
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{} states of {:?}", checker.unique_state_count(), checker.model());
    checker.assert_properties();
}

/// Returns the name of the first invariant that a breadth-first search finds violated.
fn find_violated_property<M>(model: M) -> Option<&'static str>
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Hash + Clone + PartialEq + Send + Sync,
    M::Action: Clone + PartialEq,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let mut invariants = checker.model().properties();
    invariants.retain(|property| property.expectation == Expectation::Always);
    invariants.iter().find_map(|property| {
        let step_count = checker.discovery(property.name)?.into_actions().len();
        println!("{:?} breaks {:?} in {step_count} steps", checker.model(), property.name);
        Some(property.name)
    })
}
