//! Task ownership and the seeded host.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::oneshot;
use tokio::time::sleep;
use zograph_store::{Runtime, SeededHost};

#[tokio::test(start_paused = true)]
async fn dropping_a_task_aborts_it_unless_it_is_detached() {
    for is_detached in [false, true] {
        let (sender, receiver) = oneshot::channel();
        let task =
            Runtime::seeded(1).spawn(sleep(Duration::from_secs(1)).map(|()| sender.send(())));
        if is_detached {
            task.detach()
        } else {
            drop(task)
        }
        assert_eq!(receiver.await.is_ok(), is_detached);
    }
}

#[tokio::test]
async fn a_panic_resumes_in_the_awaiter() {
    let runtime = Runtime::system();
    let spawned = runtime.spawn(async { panic!("expected") }).boxed();
    for future in [spawned, runtime.run_blocking(|| panic!("expected")).boxed()] {
        let result: Result<(), _> = AssertUnwindSafe(future).catch_unwind().await;
        assert_eq!(result.unwrap_err().downcast_ref(), Some(&"expected"));
    }
}

#[tokio::test(start_paused = true)]
async fn the_seeded_host_is_reproducible() {
    let runtime = Runtime::seeded(7);
    let first = runtime.generate_u64();
    assert_eq!(Runtime::seeded(7).generate_u64(), first);
    assert_ne!(Runtime::seeded(8).generate_u64(), first);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(runtime.read_wall_clock_ms(), SeededHost::START_MS + 5000);
}
