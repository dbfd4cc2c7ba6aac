//! Forks that form a chain, each from the one before.

use zograph::MAIN_BRANCH;

use super::{Change, Session};

/// The branch names of a run with a chain of forks, in the order of the chain.
pub const CHAIN_BRANCHES: [&str; 10] = [
    MAIN_BRANCH,
    "fork",
    "fork/2",
    "fork/3",
    "fork/4",
    "fork/5",
    "fork/6",
    "fork/7",
    "fork/8",
    "fork/9",
];

impl Session {
    fn is_live(&self, branch: &str) -> bool {
        self.cluster.store.inspect_head(branch, |head| head.state.control.is_live) == Some(true)
    }

    /// Extends the chain, or creates a deleted name again. Its source is then any live branch, which
    /// may descend from the earlier branch of that name.
    pub(super) fn generate_chain_fork(&self) -> (&'static str, Change) {
        let (random, store) = (self.random(), &self.cluster.store);
        let used_count =
            CHAIN_BRANCHES.iter().take_while(|name| store.get_version(name) > 0).count();
        let (live_names, deleted_names): (Vec<_>, Vec<_>) =
            CHAIN_BRANCHES.into_iter().take(used_count).partition(|name| self.is_live(name));
        let (branch, source) = match CHAIN_BRANCHES.get(used_count) {
            Some(&name) if deleted_names.is_empty() || random.sample_bool(0.8) => {
                // A deleted branch can be forked too, while its versions are retained.
                let last_name = CHAIN_BRANCHES[used_count - 1];
                (name, random.choose_item(&[last_name, live_names[live_names.len() - 1]]))
            }
            _ if deleted_names.is_empty() => {
                return (random.choose_item(&live_names[1..]), Change::Delete);
            }
            _ => (random.choose_item(&deleted_names), random.choose_item(&live_names)),
        };
        (branch, Change::Fork { source, version: self.choose_version(source) })
    }
}
