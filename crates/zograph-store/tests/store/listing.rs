//! Listings on tokio's paused clock.

use std::sync::Arc;

use zograph_store::{Backend, Runtime, Store};

use crate::faulty_backend::FaultyBackend;
use crate::faulty_backend::Step::Succeed;

#[tokio::test(start_paused = true)]
async fn each_empty_page_has_its_own_timeout() {
    let mut backend = FaultyBackend::new(Runtime::seeded(1), |_| Succeed(50));
    backend.empty_page_count = 1000;
    for key in ["a/1", "a/2", "a/3"] {
        backend.memory.put(key, "value".into()).await.unwrap();
    }
    let objects = Store::new(Arc::new(backend), Runtime::seeded(2)).list("a/").await.unwrap();
    assert_eq!(Vec::from_iter(objects.iter().map(|object| &object.key)), ["a/1", "a/2", "a/3"]);
}
