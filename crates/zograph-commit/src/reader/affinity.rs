//! Chooses the followers for a read: by rendezvous hash of its key, so that their caches add up.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::peer::Roster;

/// A key that no follower has called hot for this long is spread over half as many.
const SPREAD_PERIOD: Duration = Duration::from_secs(10);
/// The load of a key's followers is measured anew before it is spread further.
const MIN_SPREAD_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SPREAD: usize = 32;
const MAX_HOT_KEY_COUNT: usize = 256;

/// Followers have about this many of the latest versions in memory.
const RECENT_VERSION_COUNT: u64 = 8192;
/// About the number of versions between two checkpoints of a busy branch.
const VERSIONS_PER_GROUP: u64 = 2048;

/// Reconstructing an old `version` costs more than any block, so such a read goes to the follower
/// that has reconstructed its neighbours.
pub(super) fn choose_affinity(roster: &Roster, version: Option<u64>, key_affinity: u64) -> u64 {
    let old_version =
        version.filter(|it| roster.version.saturating_sub(*it) > RECENT_VERSION_COUNT);
    old_version.map_or(key_affinity, |version| version / VERSIONS_PER_GROUP)
}

/// The keys that one follower cannot serve alone.
#[derive(Default)]
pub(super) struct HotKeys {
    /// By key, the number of followers that share it, and when that last changed.
    spreads: BTreeMap<u64, (usize, Instant)>,
}

impl HotKeys {
    pub(super) fn record_hot_key(&mut self, affinity: u64, now: Instant) {
        if self.spreads.len() >= MAX_HOT_KEY_COUNT {
            self.spreads.retain(|_, (_, time)| now - *time < SPREAD_PERIOD);
        }
        let has_room = self.spreads.len() < MAX_HOT_KEY_COUNT;
        match self.spreads.get_mut(&affinity) {
            Some((spread, time)) if now - *time >= MIN_SPREAD_INTERVAL => {
                (*spread, *time) = (MAX_SPREAD.min(*spread * 2), now);
            }
            None if has_room => drop(self.spreads.insert(affinity, (2, now))),
            _ => {}
        }
    }

    /// The number of followers that share the reads of `affinity`.
    pub(super) fn get_spread(&mut self, affinity: u64, now: Instant) -> usize {
        let Some((spread, time)) = self.spreads.get_mut(&affinity) else { return 1 };
        if now - *time >= SPREAD_PERIOD {
            (*spread, *time) = (*spread / 2, now);
        }
        let spread = *spread;
        if spread == 1 {
            self.spreads.remove(&affinity);
        }
        spread
    }
}

/// Lists the followers in the order in which to try them. Those that serve no reads come last, and
/// `random` chooses the first among `spread`.
pub(super) fn rank_followers(
    roster: &Roster,
    affinity: u64,
    spread: usize,
    random: u64,
) -> Vec<&str> {
    let mut ranked: Vec<_> = (roster.followers.iter())
        .map(|it| {
            (!it.serves_reads, xxh3_64_with_seed(it.address.as_bytes(), affinity), &*it.address)
        })
        .collect();
    ranked.sort_unstable();
    let spread = spread.min(ranked.partition_point(|(is_spare, ..)| !is_spare));
    if spread > 1 {
        ranked[..spread].rotate_left(random as usize % spread);
    }
    ranked.into_iter().map(|(.., address)| address).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::FollowerInfo;

    fn create_roster(count: usize) -> Roster {
        let create_follower = |index: usize| FollowerInfo {
            address: format!("host{index}:1"),
            serves_reads: index > 0,
            ..FollowerInfo::default()
        };
        Roster { followers: (0..count).map(create_follower).collect(), ..Roster::default() }
    }

    #[test]
    fn a_new_follower_takes_its_share_of_the_keys_and_no_other_key_moves() {
        let (before, after) = (create_roster(5), create_roster(6));
        let owners =
            (0..5000).map(|key| [&before, &after].map(|it| rank_followers(it, key, 1, 0)[0]));
        let moved: Vec<_> = owners.filter(|[old, new]| old != new).collect();
        assert!(moved.iter().all(|[_, new]| *new == "host5:1"));
        assert!((900..1100).contains(&moved.len()), "{}", moved.len());
    }

    #[test]
    fn a_hot_key_spreads_over_the_serving_followers_and_contracts_again() {
        let (roster, mut hot_keys, mut now) =
            (create_roster(7), HotKeys::default(), Instant::now());
        for expected_count in [1, 2, 4, 6] {
            let spread = hot_keys.get_spread(9, now);
            let owners = (0..64).map(|random| rank_followers(&roster, 9, spread, random)[0]);
            assert_eq!(BTreeSet::from_iter(owners).len(), expected_count);
            hot_keys.record_hot_key(9, now);
            now += MIN_SPREAD_INTERVAL;
        }
        let spreads = [1, 2, 3, 4].map(|count| hot_keys.get_spread(9, now + SPREAD_PERIOD * count));
        assert_eq!(spreads, [8, 4, 2, 1]);
    }
}
