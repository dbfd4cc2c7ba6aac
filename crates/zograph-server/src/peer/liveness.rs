//! Detects a dead peer while a connection has work, and costs nothing while it has none.
//!
//! Hundreds of servers have tens of thousands of connections, most of which are idle at any moment.
//! Heartbeats on all of them would outnumber the calls; see `journal/cold-start-collapse.md`.

use std::future::poll_fn;
use std::io;
use std::mem::take;
use std::sync::LazyLock;
use std::task::Poll;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

/// The time between the checks of a connection that has work.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A connection is dead if it delivers no byte for this long while one is expected.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(6);
/// The kernel probes a connection that is idle for this long. That also keeps it in a firewall's table.
const KEEPALIVE_DELAY: Duration = Duration::from_secs(60);

/// The end of a connection.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    Caller,
    Acceptor,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum ReaderState {
    /// It does not read, so silence is no evidence.
    #[default]
    Stopped,
    BetweenFrames,
    InsideFrame,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Read,
    Write,
}

/// What the reader and the writer of a connection are doing.
#[derive(Default)]
pub(super) struct TransferState {
    pub(super) reader: ReaderState,
    is_writing: bool,
    last_direction: Option<Direction>,
    /// Since the last check.
    has_read: bool,
    has_written: bool,
}

impl TransferState {
    pub(super) fn record_read(&mut self) {
        (self.reader, self.has_read) = (ReaderState::Stopped, true);
        self.last_direction = Some(Direction::Read);
    }

    pub(super) fn record_write_start(&mut self) {
        (self.is_writing, self.last_direction) = (true, Some(Direction::Write));
    }

    pub(super) fn record_write_end(&mut self) {
        (self.is_writing, self.has_written) = (false, true);
    }

    /// Returns whether this side must send a heartbeat, and whether expected bytes are missing.
    fn end_interval(&mut self, side: Side, has_calls: bool) -> (bool, bool) {
        let needs_heartbeat = !take(&mut self.has_written) && (has_calls || self.owes_bytes(side));
        let is_silent = !take(&mut self.has_read)
            && self.reader != ReaderState::Stopped
            && (has_calls || self.expects_bytes(side));
        (needs_heartbeat, is_silent)
    }

    /// An acceptor acknowledges whatever it has read, so a caller that cancels every call before
    /// `READ_TIMEOUT` still detects a dead connection.
    fn owes_bytes(&self, side: Side) -> bool {
        side == Side::Acceptor && self.last_direction == Some(Direction::Read)
    }

    fn expects_bytes(&self, side: Side) -> bool {
        self.is_writing
            || self.reader == ReaderState::InsideFrame
            || side == Side::Caller && self.last_direction == Some(Direction::Write)
    }
}

/// The state that the reader, the writer and the monitor of one connection share.
#[derive(Default)]
pub(super) struct Liveness(Mutex<TransferState>);

impl Liveness {
    pub(super) fn lock_state(&self) -> MutexGuard<'_, TransferState> {
        self.0.lock()
    }

    /// Calls `send_heartbeat` while the peer waits for this side, and returns once the peer is dead.
    ///
    /// It registers no waker for its conditions. So it must run in the task of the reader and the
    /// writer, and be polled after them.
    pub(super) async fn monitor_connection(
        &self,
        side: Side,
        has_calls: impl Fn() -> bool,
        send_heartbeat: impl Fn(),
    ) -> io::Error {
        let has_work = || {
            let (has_calls, state) = (has_calls(), self.lock_state());
            has_calls || state.owes_bytes(side) || state.expects_bytes(side)
        };
        loop {
            poll_fn(|_| if has_work() { Poll::Ready(()) } else { Poll::Pending }).await;
            // The first interval is a partial one.
            self.lock_state().has_read = true;
            // Checks are counted, so a pause of this process is not taken for the peer's silence.
            let mut silence = Duration::ZERO;
            while has_work() {
                wait_for_next_check().await;
                let has_calls = has_calls();
                let (needs_heartbeat, is_silent) = self.lock_state().end_interval(side, has_calls);
                if needs_heartbeat {
                    send_heartbeat();
                }
                silence = if is_silent { silence + CHECK_INTERVAL } else { Duration::ZERO };
                if silence + CHECK_INTERVAL >= READ_TIMEOUT {
                    let message = format!("the peer has sent no byte for {READ_TIMEOUT:?}");
                    return io::Error::new(io::ErrorKind::TimedOut, message);
                }
            }
        }
    }
}

/// The checks of all connections are simultaneous, so that they share one wake-up of a thread.
async fn wait_for_next_check() {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let phase_ns = ORIGIN.elapsed().as_nanos() % CHECK_INTERVAL.as_nanos();
    sleep(CHECK_INTERVAL - Duration::from_nanos(phase_ns as u64)).await;
}

/// Makes the kernel close `socket` if its peer disappears while the connection is idle.
pub(super) fn enable_keepalive(socket: &TcpStream) -> io::Result<()> {
    SockRef::from(socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_DELAY))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::timeout;

    use super::*;

    /// Monitors a connection for a minute after `prepare_state`. Returns the number of heartbeats, and
    /// the time until the connection counted as dead.
    async fn run_monitor(
        side: Side,
        has_calls: bool,
        prepare_state: fn(&mut TransferState),
    ) -> (usize, Option<Duration>) {
        let (liveness, heartbeat_count) = (Liveness::default(), Cell::new(0));
        prepare_state(&mut liveness.lock_state());
        let send_heartbeat = || {
            heartbeat_count.set(heartbeat_count.get() + 1);
            record_write(&mut liveness.lock_state());
        };
        let (start, monitor) =
            (Instant::now(), liveness.monitor_connection(side, || has_calls, send_heartbeat));
        let result = timeout(Duration::from_secs(60), monitor).await;
        (heartbeat_count.get(), result.ok().map(|_| start.elapsed()))
    }

    fn record_write(state: &mut TransferState) {
        state.record_write_start();
        state.record_write_end();
    }

    fn record_read(state: &mut TransferState) {
        state.record_read();
        state.reader = ReaderState::BetweenFrames;
    }

    fn record_request(state: &mut TransferState) {
        record_read(state);
        record_write(state);
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_has_no_heartbeat_and_no_timeout() {
        assert_eq!(run_monitor(Side::Caller, false, record_read).await, (0, None));
        assert_eq!(run_monitor(Side::Acceptor, false, record_request).await, (0, None));
    }

    #[tokio::test(start_paused = true)]
    async fn an_acceptor_acknowledges_a_frame_that_has_no_reply_once() {
        assert_eq!(run_monitor(Side::Acceptor, false, record_read).await, (1, None));
    }

    #[tokio::test(start_paused = true)]
    async fn silence_is_a_failure_while_bytes_are_expected() {
        let cases: [(_, _, fn(&mut TransferState)); 5] = [
            (Side::Caller, true, record_request),
            // Its calls have been cancelled.
            (Side::Caller, false, record_request),
            (Side::Acceptor, true, record_read),
            (Side::Acceptor, false, |state| state.reader = ReaderState::InsideFrame),
            (Side::Acceptor, false, |state| {
                record_read(state);
                state.record_write_start();
            }),
        ];
        for (index, (side, has_calls, prepare_state)) in cases.into_iter().enumerate() {
            let delay = run_monitor(side, has_calls, prepare_state).await.1.unwrap();
            let expected = READ_TIMEOUT - CHECK_INTERVAL..READ_TIMEOUT + CHECK_INTERVAL / 10;
            assert!(expected.contains(&delay), "case {index}: {delay:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_acceptor_that_has_stopped_reading_keeps_its_calls_alive() {
        let (heartbeat_count, delay) = run_monitor(Side::Acceptor, true, |_| {}).await;
        assert!(heartbeat_count >= 29 && delay.is_none(), "{heartbeat_count}, {delay:?}");
    }
}
