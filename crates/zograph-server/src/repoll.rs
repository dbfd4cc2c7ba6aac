//! Polls a future again at once if it has woken itself. See `journal/commit-cpu.md`.
//!
//! The parts of a connection's task wake each other through channels, and `FuturesUnordered` wakes
//! its task after polling every future. Tokio treats such a wake-up as a yield, and unparks another
//! thread to take the task. That costs more than the message does.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;

/// After this many consecutive polls, the task yields to the others.
const MAX_POLL_COUNT: usize = 8;

const IDLE: u8 = 0;
const POLLING: u8 = 1;
const WOKEN: u8 = 2;

#[derive(Default)]
struct WakeState {
    state: AtomicU8,
    task_waker: AtomicWaker,
}

impl Wake for WakeState {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(WOKEN, SeqCst) == IDLE {
            self.task_waker.wake();
        }
    }
}

/// Runs `future`. A wake-up during its poll leads to another poll instead of waking the task.
pub(crate) fn repoll_when_woken<F: Future>(future: F) -> impl Future<Output = F::Output> {
    let shared = Arc::<WakeState>::default();
    let waker = Waker::from(shared.clone());
    let mut future = Box::pin(future);
    poll_fn(move |context| {
        shared.task_waker.register(context.waker());
        for _ in 0..MAX_POLL_COUNT {
            shared.state.swap(POLLING, SeqCst);
            let poll = Pin::new(&mut future).poll(&mut Context::from_waker(&waker));
            if poll.is_ready()
                || shared.state.compare_exchange(POLLING, IDLE, SeqCst, SeqCst).is_ok()
            {
                return poll;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::atomic::AtomicUsize;

    use super::*;

    #[derive(Default)]
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    #[test]
    fn only_later_and_excess_wake_ups_reach_the_task() {
        for (self_wake_count, expected_count) in [(0, 0), (3, 0), (MAX_POLL_COUNT, 1)] {
            let (sender, mut receiver) = futures::channel::oneshot::channel();
            let mut remaining = 0..self_wake_count;
            let mut future = pin!(repoll_when_woken(poll_fn(|context| {
                remaining.next().inspect(|_| context.waker().wake_by_ref());
                Pin::new(&mut receiver).poll(context)
            })));
            let counter = Arc::<WakeCounter>::default();
            let waker = Waker::from(counter.clone());
            let context = &mut Context::from_waker(&waker);
            assert!(future.as_mut().poll(context).is_pending());
            assert_eq!(counter.0.swap(0, SeqCst), expected_count);
            assert!(future.as_mut().poll(context).is_pending());
            sender.send(7).unwrap();
            assert_eq!(counter.0.load(SeqCst), 1);
            assert_eq!(future.as_mut().poll(context), Poll::Ready(Ok(7)));
        }
    }
}
