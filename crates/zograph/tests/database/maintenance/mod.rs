//! Compaction, retention, garbage collection and verification, on a paused clock.

mod collection;
mod compaction;
mod fixture;
mod forks;
mod retention;
mod verification;
