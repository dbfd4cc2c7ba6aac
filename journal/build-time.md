# Build time

A release build of 0.2.0 took 5 min 15 s on 32 idle cores, and 77 CPU minutes (`cargo build --release --workspace --bins`, one run, with downloads).
The `zograph` binary had 118 MB.

`nm` showed why. The body of an `async fn` is compiled in each codegen unit that awaits it, so `Store::swap` had 18 copies. The first guess was that these
bodies were the bulk, but the largest had only 0.2 MB. The destructors of futures, which are copied in the same way, and other drop glue had about 15 of the 73 MB of symbols.

| Option | Verdict |
|---|---|
| Return `BoxFuture` by hand | Indents about 270 bodies again, and needs named lifetimes |
| `#[async_trait]` | Works only on traits |
| **The attribute of `async-recursion`, exported as `boxed_future`** | Chosen: one line for each function |
| `opt-level = 0` for tests | Compiles with far less CPU, but one simulated test then runs for over 60 s |

The attribute is on non-generic functions that other modules await. Lookups, scans, row operations and the committer stay unboxed, since each call allocates.
It turns the body into an `async move` block, which drops unnamed arguments early, so functions with such an argument were left alone.

The profile `quick` omits cross-crate LTO for experiments.

## Result

One run each of `cargo build --release --bin zograph` on 32 cores, without downloads:

| Commit | Wall time | CPU time | Binary | Beside it |
|---|--:|--:|--:|---|
| 7664467 | 219 s | 45 min | 118 MB | A build of `zograph-bench` at the lowest priority |
| `374f93a5` | 247 s | Not measured | 95 MB | An index build on about one core |

The binary is a fifth smaller, but these runs show no gain in time. The second run's CPU figure included an import that ended meanwhile, and was discarded.
