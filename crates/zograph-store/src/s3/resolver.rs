//! Name resolution that spreads connections over a store's addresses.

use std::net::SocketAddr;

use reqwest::dns::{Addrs, Name, Resolve, Resolving};

use crate::Runtime;

/// The system's resolver sorts addresses, so every connection of a host would use the same one.
pub(super) struct ShufflingResolver;

fn shuffle_addresses(addresses: impl Iterator<Item = SocketAddr>, runtime: &Runtime) -> Addrs {
    let mut addresses = Vec::from_iter(addresses);
    addresses.sort_by_cached_key(|_| runtime.generate_u64());
    Box::new(addresses.into_iter())
}

impl Resolve for ShufflingResolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            // The client replaces the port.
            let addresses = tokio::net::lookup_host((name.as_str(), 0)).await?;
            Ok(shuffle_addresses(addresses, &Runtime::system()))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[tokio::test]
    async fn every_address_comes_first_sometimes() {
        let addresses =
            BTreeSet::from_iter((1..=8).map(|it| SocketAddr::from(([127, 0, 0, it], 0))));
        let runtime = Runtime::seeded(1);
        let shuffle = |_| shuffle_addresses(addresses.iter().copied(), &runtime).next();
        assert_eq!(BTreeSet::from_iter((0..100).flat_map(shuffle)), addresses);
    }
}
