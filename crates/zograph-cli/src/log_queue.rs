//! Writes the log on a thread of its own, so that a reader that has stalled blocks no request.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Lines that arrive while this much is queued are dropped, and counted.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// An exit waits for the queued lines for at most this long.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct State {
    lines: Vec<Vec<u8>>,
    /// Includes the lines that the thread has taken and not yet written.
    queued_bytes: usize,
    dropped_count: u64,
    is_closed: bool,
}

/// Each call of `write` is one line.
#[derive(Default)]
pub(crate) struct LogQueue {
    state: Mutex<State>,
    arrival: Condvar,
    departure: Condvar,
}

impl LogQueue {
    /// Starts the thread that copies the lines to `output`.
    pub(crate) fn start(output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self::default());
        let thread_queue = queue.clone();
        std::thread::Builder::new()
            .name("log".into())
            .spawn(move || thread_queue.copy_lines(output))?;
        Ok(queue)
    }

    fn copy_lines(&self, mut output: impl Write) {
        loop {
            let mut state = self.state.lock();
            self.arrival.wait_while(&mut state, |state| state.lines.is_empty());
            let lines = std::mem::take(&mut state.lines);
            drop(state);
            for line in lines {
                // A closed output loses the log, and must not end the process.
                let _ = output.write_all(&line);
                self.state.lock().queued_bytes -= line.len();
                self.departure.notify_all();
            }
            let dropped_count = std::mem::take(&mut self.state.lock().dropped_count);
            if dropped_count > 0 {
                tracing::warn!(
                    dropped_count,
                    "dropped log lines, because stderr was not being read"
                );
            }
        }
    }

    /// Ignores later lines, and waits for the queued ones for at most `FLUSH_TIMEOUT`.
    pub(crate) fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        self.departure.wait_while_for(&mut state, |state| state.queued_bytes > 0, FLUSH_TIMEOUT);
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = self.state.lock();
        if state.queued_bytes >= MAX_QUEUED_BYTES {
            state.dropped_count += 1;
        } else if !state.is_closed {
            state.queued_bytes += line.len();
            state.lines.push(line.to_vec());
            self.arrival.notify_one();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn an_output_that_is_not_read_blocks_neither_a_writer_nor_the_exit() -> io::Result<()> {
        let (mut reader, writer) = io::pipe()?;
        let (queue, line_count) = (LogQueue::start(writer)?, MAX_QUEUED_BYTES >> 10);
        for index in 0..line_count * 2 {
            (&*queue).write_all(&[index as u8; 1 << 10])?;
        }
        queue.close();
        let state = queue.state.lock();
        assert!(state.queued_bytes <= MAX_QUEUED_BYTES, "{}", state.queued_bytes);
        drop(state);
        for index in 0..line_count {
            let mut line = [0; 1 << 10];
            reader.read_exact(&mut line)?;
            assert_eq!(line, [index as u8; 1 << 10]);
        }
        Ok(())
    }

    struct SlowOutput;

    impl Write for SlowOutput {
        fn write(&mut self, line: &[u8]) -> io::Result<usize> {
            std::thread::sleep(FLUSH_TIMEOUT / 10);
            Ok(line.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn an_exit_does_not_wait_for_all_lines_of_a_slow_output() -> io::Result<()> {
        let queue = LogQueue::start(SlowOutput)?;
        (0..100).try_for_each(|_| (&*queue).write_all(b"line"))?;
        queue.close();
        assert!(queue.state.lock().queued_bytes > 0);
        Ok(())
    }
}
