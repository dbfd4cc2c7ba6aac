//! Settings for the experiments of `journal/checkpoint-interval.md`, `journal/commit-latency.md`
//! and `journal/validation-reads.md`, and evaluation at the receiving server.

use std::str::FromStr;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;

use crate::committer::decide_request;
use crate::format::{LogState, Record, decode_row, encode_row};
use crate::request::Request;
use crate::state::ReadSet;
use crate::{Branch, Receipt, Transaction, Write};

/// `committer`; `fresh`: the receiver reads the head first; `recent`: it follows in the background.
static VALIDATION: LazyLock<String> =
    LazyLock::new(|| read_setting("VALIDATION", "committer".into()));

pub(crate) static CHECKPOINT_MIB: LazyLock<u64> =
    LazyLock::new(|| read_setting("CHECKPOINT_MIB", 96));

/// Reads the environment variable `EXPERIMENT_{name}`.
pub(crate) fn read_setting<T: FromStr>(name: &str, default: T) -> T {
    std::env::var(format!("EXPERIMENT_{name}"))
        .ok()
        .and_then(|text| text.parse().ok())
        .unwrap_or(default)
}

pub(crate) type RemoteEvaluation = (LogState, Receipt, Record, ReadSet);

pub(crate) fn decode_evaluation(bytes: &[u8]) -> Option<RemoteEvaluation> {
    decode_row("evaluation", bytes).ok()
}

impl Branch {
    /// Evaluates `write` on this process's snapshot, for the sequencer to validate.
    pub(crate) async fn evaluate_at_receiver(&self, write: &Write, nonce: u64) -> Option<Bytes> {
        let request = Request::Write { write: write.clone(), nonce, evaluation: None };
        if *VALIDATION == "committer"
            || !request.is_small()
            || request.has_priority()
            || write.creates_branch
            || self.0.role.get_committer().is_some()
        {
            return None;
        }
        let published = match self.0.view.get_published() {
            Some(published) if *VALIDATION == "recent" => {
                let branch = self.clone();
                let follow = async move {
                    // Keeps the view recent until the next write of this process.
                    for _ in 0..20 {
                        drop(branch.synchronize().await);
                        tokio::time::sleep(Duration::from_millis(50)).await;
                    }
                    branch.0.is_following.store(false, std::sync::atomic::Ordering::SeqCst);
                };
                if !self.0.is_following.swap(true, std::sync::atomic::Ordering::SeqCst) {
                    self.runtime().spawn(follow).detach();
                }
                published
            }
            _ => self.synchronize().await.ok()?,
        };
        let base = published.snapshot.state.clone();
        let mut transaction = Transaction::new(published.snapshot);
        let receipt = decide_request(self, &request, &mut transaction).await.ok()?;
        let (record, reads) = transaction.finish();
        (record.commit.is_some() && record.edits.is_empty())
            .then(|| encode_row(&(base, receipt, record, reads)))
    }
}
