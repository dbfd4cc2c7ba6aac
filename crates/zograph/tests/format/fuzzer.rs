//! Seeded mutations, and a harness that fails on a panic, a stall or a large allocation.
//!
//! `ZOGRAPH_FUZZ_FACTOR` multiplies the number of cases, and `ZOGRAPH_FUZZ_SEED` is the first seed.

use std::cell::RefCell;
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind, set_hook, take_hook};
use std::sync::Once;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;
use zograph::Runtime;

/// The inputs have a few KiB, and the largest mutation adds 1 MiB.
const MAX_ALLOCATED_BYTES: u64 = 128 << 20;
/// On the paused clock.
const CASE_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// On the real clock, where a case takes milliseconds.
const WATCHDOG_TIMEOUT: Duration = Duration::from_secs(60);
const ENVELOPE_HEADER_BYTES: usize = 6;

thread_local! {
    /// The first panic of the running case, which may be that of a detached task.
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

#[derive(Clone)]
pub(crate) struct Fuzzer(Runtime);

impl Fuzzer {
    pub(crate) fn draw_below(&self, bound: usize) -> usize {
        (self.0.generate_u64() % bound.max(1) as u64) as usize
    }

    pub(crate) fn choose<'a, T>(&self, items: &'a [T]) -> &'a T {
        &items[self.draw_below(items.len())]
    }

    /// Applies one to three edits.
    pub(crate) fn mutate(&self, original: &[u8]) -> Vec<u8> {
        let mut bytes = original.to_vec();
        for _ in 0..*self.choose(&[1, 1, 1, 2, 3]) {
            let start = self.draw_below(bytes.len());
            let end = bytes.len().min(start + 1);
            let chunk_end = bytes.len().min(start + 1 + self.draw_below(4));
            let byte = bytes.get(start).copied().unwrap_or(0);
            let (end, replacement) = match self.draw_below(32) {
                0..8 => (end, vec![byte ^ (1 << self.draw_below(8))]),
                8..14 => (end, vec![byte.wrapping_add(*self.choose(&[1, 255]))]),
                14..18 => (end, vec![*self.choose(&[0, 1, 0x7f, 0x80, 0xff])]),
                // A small varint becomes a huge length, position or version.
                18..27 => {
                    let integers = [1 << 20, 1 << 31, 1 << 40, u64::MAX / 2, u64::MAX];
                    (end, postcard::to_vec(self.choose(&integers)).unwrap())
                }
                27 => (bytes.len(), Vec::new()),
                28 | 29 => (chunk_end, Vec::new()),
                30 => (start, bytes[start..chunk_end].to_vec()),
                // Repeating the tag of a recursive type nests it deeply.
                _ => (start, bytes[start..chunk_end].repeat(1 << 17)),
            };
            bytes.splice(start..end, replacement);
        }
        bytes
    }

    /// Mutates the body of an object in an envelope, and recomputes its checksum.
    pub(crate) fn mutate_envelope(&self, object: &[u8]) -> Bytes {
        let (header, body) = object[..object.len() - 8].split_at(ENVELOPE_HEADER_BYTES);
        append_checksum([header, &self.mutate(body)].concat())
    }
}

pub(crate) fn append_checksum(mut content: Vec<u8>) -> Bytes {
    content.extend(xxh3_64(&content).to_le_bytes());
    content.into()
}

/// Excuses a panic that the code under test has caught and turned into an error.
pub(crate) fn forget_caught_panic() {
    FIRST_PANIC.take();
}

/// Runs `future` on this thread with a paused clock, and drops the tasks that it leaves.
pub(crate) fn run_paused<T>(future: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    runtime.block_on(async { tokio::time::timeout(CASE_TIMEOUT, future).await.unwrap() })
}

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// Returns a channel for the seed of each case. The process exits if a case never yields or ends.
fn start_watchdog() -> Sender<u64> {
    let (sender, receiver) = channel();
    let test_name = std::thread::current().name().unwrap_or_default().to_owned();
    std::thread::spawn(move || {
        let mut seed = 0;
        loop {
            match receiver.recv_timeout(WATCHDOG_TIMEOUT) {
                Ok(next_seed) => seed = next_seed,
                Err(RecvTimeoutError::Disconnected) => return,
                Err(RecvTimeoutError::Timeout) => {
                    // `eprintln` would be captured, and lost at the exit.
                    writeln!(std::io::stderr(), "{test_name}: seed {seed} does not end").ok();
                    std::process::exit(1);
                }
            }
        }
    });
    sender
}

/// Runs `case_count` cases. Each returns whether its mutation reached a decoder, and some must.
pub(crate) fn run_cases(case_count: u64, run_case: impl AsyncFn(Fuzzer) -> bool) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let default_hook = take_hook();
        set_hook(Box::new(move |panic| {
            FIRST_PANIC.with_borrow_mut(|first| _ = first.get_or_insert(panic.to_string()));
            default_hook(panic);
        }));
    });
    let first_seed = read_variable("ZOGRAPH_FUZZ_SEED", 0);
    let case_count = case_count * read_variable("ZOGRAPH_FUZZ_FACTOR", 1);
    let (mut failures, mut reached_count) = (Vec::new(), 0);
    let progress = start_watchdog();
    for seed in first_seed..first_seed + case_count {
        progress.send(seed).unwrap();
        let case = async { run_case(Fuzzer(Runtime::seeded(seed))).await };
        let allocations = allocation_counter::measure(|| {
            let outcome = catch_unwind(AssertUnwindSafe(|| run_paused(case)));
            reached_count += u64::from(outcome.unwrap_or(false));
        });
        failures.extend(FIRST_PANIC.take().map(|panic| format!("seed {seed}: {panic}")));
        if allocations.bytes_max > MAX_ALLOCATED_BYTES {
            failures.push(format!("seed {seed}: {} bytes were allocated", allocations.bytes_max));
        }
    }
    println!("{reached_count} of {case_count} cases reached a decoder");
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(reached_count > 0, "no mutation reached a decoder");
}
