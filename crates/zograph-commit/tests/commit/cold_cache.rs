//! More small writes than a committer that misses its cache can evaluate.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{Instant, advance, sleep, sleep_until, timeout};
use zograph_commit::{
    Branch, ErrorCode, Evaluator, MAIN_BRANCH, Node, NodeOptions, Result, Transaction,
};
use zograph_store::{Runtime, Store};

use crate::cluster::create_write;

/// Waits like a get, and then occupies the only thread for 2 ms, like the decoding of its blocks.
struct ColdEvaluator;

#[async_trait]
impl Evaluator for ColdEvaluator {
    async fn evaluate(&self, payload: &Bytes, transaction: &mut Transaction) -> Result<Bytes> {
        sleep(Duration::from_millis(20)).await;
        advance(Duration::from_millis(2)).now_or_never();
        if payload == "create" {
            transaction.set_live(true);
        }
        Ok(Bytes::new())
    }
}

async fn create_branch() -> Result<(Node, Branch)> {
    let store = Store::in_memory(Runtime::seeded(1));
    let node = Node::new(store, Arc::new(ColdEvaluator), NodeOptions::default());
    let branch = node.get_branch(MAIN_BRANCH)?;
    branch.write(create_write("create", "create")).await?;
    Ok((node, branch))
}

/// Sends `rate` writes a second for `duration_s`, and returns the latency and the error of each.
async fn offer_writes(
    branch: &Branch,
    rate: u32,
    duration_s: u32,
) -> Vec<(Duration, Option<ErrorCode>)> {
    let start = Instant::now();
    let send_write = async |index: u32| {
        let scheduled = start + Duration::from_secs(1) * index / rate;
        sleep_until(scheduled).await;
        let write_id = branch.store().runtime().generate_u64().to_string();
        let outcome = branch.write(create_write(&write_id, "write")).await;
        (scheduled.elapsed(), outcome.err().map(|error| error.code))
    };
    tokio::task::unconstrained(join_all((0..rate * duration_s).map(send_write))).await
}

#[tokio::test(start_paused = true)]
async fn cold_evaluations_do_not_delay_the_other_tasks_of_their_thread() -> Result<()> {
    let (_node, branch) = create_branch().await?;
    let measure_delay = branch.store().runtime().spawn(async {
        let (end, mut max_delay) = (Instant::now() + Duration::from_secs(10), Duration::ZERO);
        while Instant::now() < end {
            let wakeup = Instant::now() + Duration::from_millis(10);
            sleep_until(wakeup).await;
            max_delay = max_delay.max(wakeup.elapsed());
        }
        max_delay
    });
    offer_writes(&branch, 1000, 10).await;
    // A standby takes over after 0.3 s without a heartbeat.
    let max_delay = measure_delay.await;
    assert!(max_delay < Duration::from_millis(250), "{max_delay:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn queue_of_a_cold_committer_is_short_under_overload_and_takes_a_burst_afterwards()
-> Result<()> {
    let (_node, branch) = create_branch().await?;
    let outcomes = offer_writes(&branch, 1000, 15).await;
    for (index, &(latency, error_code)) in outcomes.iter().enumerate() {
        assert!(matches!(error_code, None | Some(ErrorCode::Throttled)), "{error_code:?}");
        let max_latency = Duration::from_secs(if index < 10_000 { 4 } else { 2 });
        assert!(latency < max_latency, "write {index} took {latency:?}");
    }
    let commit_count = outcomes.iter().filter(|(_, error_code)| error_code.is_none()).count();
    assert!(commit_count > 15 * 250, "{commit_count} commits");

    offer_writes(&branch, 10, 3).await;
    assert!(offer_writes(&branch, 800, 1).await.iter().all(|(_, code)| code.is_none()));
    Ok(())
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a refusal took")]
async fn a_cold_committer_refuses_the_excess_within_a_second() {
    let (_node, branch) = create_branch().await.unwrap();
    let outcomes = offer_writes(&branch, 1000, 10).await;
    let refusals = outcomes.iter().filter(|(_, code)| *code == Some(ErrorCode::Throttled));
    let max_latency = refusals.map(|(latency, _)| *latency).max().unwrap();
    assert!(max_latency < Duration::from_secs(1), "a refusal took {max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn queued_writes_whose_clients_have_gone_are_not_evaluated() -> Result<()> {
    let (_node, branch) = create_branch().await?;
    let writes =
        join_all((0..1000).map(|index| branch.write(create_write(&index.to_string(), "write"))));
    assert!(timeout(Duration::from_millis(200), writes).await.is_err());
    sleep(Duration::from_secs(5)).await;
    let version = branch.write(create_write("last", "write")).await?.version;
    assert!((10..500).contains(&version), "version {version}");
    Ok(())
}
