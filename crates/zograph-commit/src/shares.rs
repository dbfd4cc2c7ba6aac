//! How the committer and its senders tell the clients that cause an overload from the others.

use xxhash_rust::xxh3::xxh3_64;

use crate::{Error, ErrorCode};

/// The refusal that is due to the sum of all clients. Any other is due to the refused client.
pub(crate) const QUEUE_FULL_MESSAGE: &str = "the branch's commit queue is full";

/// The client of a write. All writes without an author have the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct AuthorHash(u64);

impl AuthorHash {
    pub(crate) fn new(author: Option<&str>) -> Self {
        Self(xxh3_64(author.unwrap_or_default().as_bytes()))
    }
}

pub(crate) fn is_queue_full(error: &Error) -> bool {
    error.code == ErrorCode::Throttled && error.message == QUEUE_FULL_MESSAGE
}

/// Whether one author's `request_count` is at least an eighth of a queue's `limit`.
pub(crate) fn is_large_share(request_count: usize, limit: usize) -> bool {
    request_count * 8 >= limit
}

/// Whether one more than an author's `request_count` is at most three quarters of the mean of the
/// `author_count` authors that share `total_count` requests.
pub(crate) fn is_below_mean(request_count: usize, author_count: usize, total_count: usize) -> bool {
    (request_count + 1) * author_count * 4 <= total_count * 3
}
