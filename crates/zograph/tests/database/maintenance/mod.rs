//! Compaction, retention, garbage collection and verification, on a paused clock.

mod backup;
mod collection;
mod compaction;
mod fixture;
mod forks;
mod merge_bases;
mod paused_merges;
mod retention;
mod verification;
