//! Gets that share a slow link, on tokio's paused clock.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use zograph_store::{
    Backend, ETag, ListPage, Object, Result, Runtime, Store, SwapOutcome, TransferProgress,
};

const PACKET_BYTES: usize = 16 << 10;

/// Sends one packet of each response in turn.
struct SharedLink {
    packet_time: Mutex<Duration>,
    /// The first response that reaches this offset stops there.
    stall_offset: Mutex<Option<u64>>,
}

#[async_trait]
impl Backend for SharedLink {
    async fn get_range(&self, _: &str, range: Range<u64>) -> Result<Bytes> {
        let progress = TransferProgress::start_transfer();
        for offset in range.step_by(PACKET_BYTES) {
            if self.stall_offset.lock().await.take_if(|it| *it <= offset).is_some() {
                std::future::pending::<()>().await;
            }
            let packet_time = self.packet_time.lock().await;
            sleep(*packet_time).await;
            progress.record_content();
        }
        Ok(Bytes::new())
    }

    async fn get(&self, _: &str) -> Result<Object> {
        unreachable!()
    }

    async fn put(&self, _: &str, _: Bytes) -> Result<()> {
        unreachable!()
    }

    async fn put_if(&self, _: &str, _: Bytes, _: Option<&ETag>) -> SwapOutcome {
        unreachable!()
    }

    async fn list_page(&self, _: &str, _: Option<&str>, _: usize) -> Result<ListPage> {
        unreachable!()
    }

    async fn delete(&self, _: &[String]) -> Result<()> {
        unreachable!()
    }
}

fn create_store(packet_time: Duration) -> Store {
    let link = SharedLink { packet_time: packet_time.into(), stall_offset: None.into() };
    Store::new(Arc::new(link), Runtime::seeded(1))
}

#[tokio::test(start_paused = true)]
async fn gets_that_share_a_link_take_the_time_of_their_data() {
    const GET_BYTES: u64 = 2 << 20;
    let packet_time = Duration::from_millis(4);
    for (reader_count, round_count) in [(4, 32), (64, 2)] {
        let (store, start) = (create_store(packet_time), Instant::now());
        let run_reader = async |_| {
            for _ in 0..round_count {
                store.get_range("key", 0..GET_BYTES).await?;
            }
            Result::<()>::Ok(())
        };
        try_join_all((0..reader_count).map(run_reader)).await.unwrap();
        let packet_count = reader_count * round_count * GET_BYTES as u32 / PACKET_BYTES as u32;
        let time_limit = (packet_time * packet_count).mul_f64(1.25);
        assert!(start.elapsed() < time_limit, "{:?} exceeds {time_limit:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn get_whose_content_trickles_times_out() {
    let (store, start) = (create_store(Duration::from_secs(2)), Instant::now());
    assert!(store.get_range("key", 0..2 << 20).await.unwrap_err().is_transient());
    assert!(start.elapsed() < Duration::from_secs(130), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn get_that_stalls_after_its_timeout_is_retried() {
    for stall_offset in (1..12).map(|index| index << 19) {
        let packet_time = Duration::from_millis(32).into();
        let link = SharedLink { packet_time, stall_offset: Some(stall_offset).into() };
        let store = Store::new(Arc::new(link), Runtime::seeded(1));
        store.get_range("key", 0..6 << 20).await.unwrap();
    }
}
