//! Bounds the requests and body bytes in flight, and divides both among clients.
//!
//! A client may hold no more than remains free. Alone it gets half of the capacity, and `n` busy
//! clients get `1 / (n + 1)` each, so a share always remains for a client that arrives later.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use zograph_commit::{Error, ErrorCode, Result};

/// The unit of fairness.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum ClientId {
    Token(Arc<str>),
    /// A client without a token. `None` is the server's own process.
    Address(Option<IpAddr>),
}

/// An amount of both limited resources.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Usage {
    pub(crate) request_count: usize,
    pub(crate) body_bytes: usize,
}

#[derive(Default)]
struct UsageTable {
    total: Usage,
    by_client: HashMap<ClientId, Usage>,
}

pub(crate) struct Admission {
    capacity: Usage,
    usage_table: Mutex<UsageTable>,
}

/// One admitted request. Dropping it releases the request and its bytes.
pub(crate) struct Permit {
    admission: Arc<Admission>,
    client: ClientId,
    body_bytes: AtomicUsize,
}

impl Admission {
    pub(crate) fn new(capacity: Usage) -> Arc<Self> {
        Arc::new(Self { capacity, usage_table: Mutex::default() })
    }

    /// Admits one request of `client`, or returns a `throttled` error.
    pub(crate) fn admit_request(self: &Arc<Self>, client: ClientId) -> Result<Permit> {
        self.add_usage(&client, Usage { request_count: 1, body_bytes: 0 })?;
        Ok(Permit { admission: self.clone(), client, body_bytes: AtomicUsize::new(0) })
    }

    pub(crate) fn get_usage(&self) -> Usage {
        self.usage_table.lock().total
    }

    fn add_usage(&self, client: &ClientId, added: Usage) -> Result<()> {
        let mut usage_table = self.usage_table.lock();
        let held = usage_table.by_client.get(client).copied().unwrap_or_default();
        let fits = |get: fn(&Usage) -> usize| {
            let free = get(&self.capacity) - get(&usage_table.total);
            get(&added) == 0 || get(&held) + get(&added) <= free
        };
        let (resource, held_amount) = if !fits(|usage| usage.request_count) {
            ("requests", held.request_count)
        } else if !fits(|usage| usage.body_bytes) {
            ("body bytes", held.body_bytes)
        } else {
            let UsageTable { total, by_client } = &mut *usage_table;
            for usage in [total, by_client.entry(client.clone()).or_default()] {
                usage.request_count += added.request_count;
                usage.body_bytes += added.body_bytes;
            }
            return Ok(());
        };
        drop(usage_table);
        let message =
            format!("the server is full: this client has {held_amount} {resource} in flight");
        Err(Error::new(ErrorCode::Throttled, message))
    }
}

impl Permit {
    /// Raises this request's reservation to `body_bytes`, or returns a `throttled` error.
    pub(crate) fn reserve_body_bytes(&self, body_bytes: usize) -> Result<()> {
        let added = body_bytes.saturating_sub(self.body_bytes.load(Ordering::Relaxed));
        if added > 0 {
            self.admission
                .add_usage(&self.client, Usage { request_count: 0, body_bytes: added })?;
            self.body_bytes.fetch_add(added, Ordering::Relaxed);
        }
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let UsageTable { total, by_client } = &mut *self.admission.usage_table.lock();
        let Some(held) = by_client.get_mut(&self.client) else { return };
        for usage in [total, &mut *held] {
            usage.request_count -= 1;
            usage.body_bytes -= *self.body_bytes.get_mut();
        }
        if held.request_count == 0 {
            by_client.remove(&self.client);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_client(index: usize) -> ClientId {
        ClientId::Token(index.to_string().into())
    }

    #[test]
    fn busy_clients_leave_capacity_for_another() {
        let admission = Admission::new(Usage { request_count: 100, body_bytes: 100 });
        let fill_share = |index| -> Vec<_> {
            std::iter::from_fn(|| admission.admit_request(create_client(index)).ok()).collect()
        };
        let permits = [0, 1, 2].map(fill_share);
        assert_eq!(permits.each_ref().map(Vec::len), [50, 25, 13]);
        permits[0][0].reserve_body_bytes(50).unwrap();
        assert_eq!(permits[0][1].reserve_body_bytes(1).unwrap_err().code, ErrorCode::Throttled);
        permits[1][0].reserve_body_bytes(50).unwrap();
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default()
        })]

        #[test]
        fn usage_stays_within_capacity_and_returns_to_zero(
            steps in prop::collection::vec((0..4usize, 0..400usize, any::<bool>()), 0..100),
        ) {
            let admission = Admission::new(Usage { request_count: 16, body_bytes: 1000 });
            let mut permits = Vec::new();
            for (client_index, body_bytes, releases_one) in steps {
                if let Ok(permit) = admission.admit_request(create_client(client_index)) {
                    let is_reserved = permit.reserve_body_bytes(body_bytes).is_ok();
                    permits.push((permit, if is_reserved { body_bytes } else { 0 }));
                }
                if releases_one && !permits.is_empty() {
                    permits.swap_remove(body_bytes % permits.len());
                }
                let body_bytes = permits.iter().map(|(_, bytes)| bytes).sum();
                prop_assert_eq!(admission.get_usage(), Usage { request_count: permits.len(), body_bytes });
                prop_assert!(permits.len() <= 16 && body_bytes <= 1000);
            }
            drop(permits);
            prop_assert!(admission.usage_table.lock().by_client.is_empty());
        }
    }
}
