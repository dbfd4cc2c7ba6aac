"""The one budget of a client's copies and resends. It does no I/O."""

import threading
import time

# A success pays for two resends, so the calls that an outage has delayed resume exponentially.
_RESEND_COST = 1
_SUCCESS_TOKENS = 2
_HEDGE_COST = 10 * _SUCCESS_TOKENS
_MAX_TOKENS = 10 * _HEDGE_COST
# Without tokens, all calls together resend this often.
RESEND_INTERVAL_S = 0.1


class RetryBudget:
    """Only definite answers refill it, so a client cannot multiply an overload. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._token_count = _MAX_TOKENS
        self._next_resend_time = 0.0

    def _try_spend(self, cost: int) -> bool:
        is_covered = self._token_count >= cost
        self._token_count -= cost * is_covered
        return is_covered

    def try_acquire_hedge(self) -> bool:
        with self._lock:
            return self._try_spend(_HEDGE_COST)

    def try_acquire_resend(self) -> bool:
        with self._lock:
            now = time.monotonic()
            is_granted = self._try_spend(_RESEND_COST) or now >= self._next_resend_time
            if is_granted:
                self._next_resend_time = now + RESEND_INTERVAL_S
            return is_granted

    def record_success(self, refunded_hedge_count: int) -> None:
        with self._lock:
            earned_count = _SUCCESS_TOKENS + refunded_hedge_count * _HEDGE_COST
            self._token_count = min(self._token_count + earned_count, _MAX_TOKENS)
