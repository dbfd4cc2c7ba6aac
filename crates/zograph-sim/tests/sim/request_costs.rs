//! The store requests that a commit costs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::sleep;
use zograph_sim::environment::StoreOperation;

use crate::scenario::*;

#[test]
fn a_lone_commit_costs_at_most_eight_puts_and_listings() {
    const COMMIT_COUNT: u32 = 100;
    run_scenario(1, create_options(3), |session| async move {
        sleep(Duration::from_secs(10)).await;
        let request_count = Arc::new(AtomicU32::new(0));
        let counter = request_count.clone();
        session.cluster.store.set_interceptor(move |request| {
            let is_counted = is_write(request) || request.operation == StoreOperation::List;
            counter.fetch_add(is_counted.into(), Relaxed);
            None
        });
        get_max_latency(
            &offer_load(&session, &[0, 1, 2], Duration::from_secs(10), COMMIT_COUNT).await,
        );
        sleep(Duration::from_secs(10)).await;
        assert!(request_count.load(Relaxed) <= 8 * COMMIT_COUNT, "{request_count:?} requests");
    });
}
