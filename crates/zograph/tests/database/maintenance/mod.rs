//! Compaction, retention, garbage collection and verification, on a paused clock.

mod backup;
mod backup_contents;
mod backup_copies;
mod backup_interference;
mod backup_interruptions;
mod backup_publication;
mod collection;
mod compaction;
mod finalization;
mod fixture;
mod fork_points;
mod forks;
mod leftovers;
mod lost_branches;
mod merge_bases;
mod merged_names;
mod name_catalog;
mod narrowed_pins;
mod partial_merge_model;
mod partial_merges;
mod paused_merges;
mod restored_stores;
mod result_expiry;
mod retention;
mod slow_link;
mod verification;
