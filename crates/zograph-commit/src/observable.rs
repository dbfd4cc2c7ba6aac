//! A value that tasks can wait on.
//!
//! `tokio::sync::watch` wakes its receivers in a random order. Where one task may hold several of
//! them, that order would decide what the task does next, and a simulated run would not repeat.

use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::Notify;

/// The part of `watch::Sender` that this crate uses, with a fixed order of wakeups.
#[derive(Default)]
pub(crate) struct Observable<T> {
    value: RwLock<T>,
    changes: Notify,
}

impl<T> Observable<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { value: RwLock::new(value), changes: Notify::new() }
    }

    pub(crate) fn borrow(&self) -> RwLockReadGuard<'_, T> {
        self.value.read()
    }

    /// Wakes the waiters if `modify` returns true, and returns its result.
    pub(crate) fn send_if_modified(&self, modify: impl FnOnce(&mut T) -> bool) -> bool {
        let is_modified = modify(&mut self.value.write());
        if is_modified {
            self.changes.notify_waiters();
        }
        is_modified
    }

    /// Returns the previous value, so that it is dropped outside the lock.
    pub(crate) fn send_replace(&self, value: T) -> T {
        let previous = std::mem::replace(&mut *self.value.write(), value);
        self.changes.notify_waiters();
        previous
    }

    pub(crate) async fn wait_for(&self, predicate: impl Fn(&T) -> bool) -> RwLockReadGuard<'_, T> {
        loop {
            // Created before the check, so that it sees every later change.
            let change = self.changes.notified();
            if let Some(value) = Some(self.borrow()).filter(|value| predicate(value)) {
                return value;
            }
            change.await;
        }
    }
}
