"""What a client knows of its servers: their load, health and latency. It does no I/O."""

import itertools
import math
import random
import threading
import time
from collections.abc import Collection, Sequence
from urllib.parse import urlsplit

from ._budget import RetryBudget

# A server with a pending request gets a probe after this much silence, and as long to answer it.
PROBE_INTERVAL_S = 0.25
# A server that has failed gets no request for this long, unless all have failed.
_EXCLUSION_S = 1.0
_MIN_HEDGE_DELAY_S = 0.05
_MIN_LATENCY_SAMPLE_COUNT = 5
# Independent of `random.seed`, which would make processes choose and retry alike.
RANDOM = random.SystemRandom()


class Server:
    def __init__(self, url: str) -> None:
        parts = urlsplit(url.strip())
        is_valid = parts.scheme in ("http", "https") and parts.hostname and parts.port != 0
        if not is_valid or parts.query or parts.fragment or "@" in parts.netloc:
            raise ValueError(
                "a server URL must be http://HOST[:PORT][/PATH] or the same with https"
            )
        self.origin, self.path_prefix = f"{parts.scheme}://{parts.netloc}", parts.path.rstrip("/")
        self.pending_count = 0
        self.response_time = self.failure_time = self.probe_time = -math.inf
        self.is_probe_pending = False

    def is_suspected(self) -> bool:
        return self.is_probe_pending and self.response_time < self.probe_time

    def is_unresponsive(self, now: float) -> bool:
        return self.is_suspected() and now - self.probe_time >= PROBE_INTERVAL_S


class _Latency:
    """The smoothed mean and deviation of one endpoint, as TCP keeps them (RFC 6298)."""

    def __init__(self, first_s: float) -> None:
        self.mean_s, self.deviation_s, self.sample_count = first_s, first_s / 2, 0

    def add_sample(self, latency_s: float) -> None:
        self.deviation_s += (abs(latency_s - self.mean_s) - self.deviation_s) / 4
        self.mean_s += (latency_s - self.mean_s) / 8
        self.sample_count += 1


class ServerPool:
    """Thread-safe."""

    def __init__(self, urls: Sequence[str]) -> None:
        if not urls:
            raise ValueError("at least one server URL is required")
        self.servers = [Server(url) for url in urls]
        self.has_connected = False
        self._turns = itertools.count(RANDOM.randrange(len(urls)))
        self._lock = threading.Lock()
        self._latencies: dict[str, _Latency] = {}
        self.budget = RetryBudget()

    def choose_server(self, used: Collection[Server]) -> Server:
        """Returns the healthy server with the fewest pending requests, if possible not `used`."""
        now = time.monotonic()

        def rank_server(server: Server) -> tuple[float, ...]:
            failure_time = max(server.failure_time, now - _EXCLUSION_S)
            health = (server.is_unresponsive(now), failure_time, server.is_suspected())
            return (server in used, *health, server.pending_count)

        start = next(self._turns) % len(self.servers)
        return min(self.servers[start:] + self.servers[:start], key=rank_server)

    def add_pending(self, server: Server, count: int) -> None:
        with self._lock:
            server.pending_count += count

    def begin_probe(self, server: Server) -> bool:
        """Returns whether the caller must send a probe. A sole server has no alternative."""
        now = time.monotonic()
        with self._lock:
            is_due = len(self.servers) > 1 and now - server.probe_time >= PROBE_INTERVAL_S
            if not is_due or server.is_probe_pending:
                return False
            server.probe_time, server.is_probe_pending = now, True
            return True

    def get_hedge_delay_s(self, endpoint: str) -> float:
        """Returns the time after which a request is unusually slow."""
        latency = self._latencies.get(endpoint)
        if latency is None or latency.sample_count < _MIN_LATENCY_SAMPLE_COUNT:
            return math.inf
        return max(2 * latency.mean_s + 4 * latency.deviation_s, _MIN_HEDGE_DELAY_S)

    def record_success(self, endpoint: str, latency_s: float, refunded_count: int) -> None:
        with self._lock:
            self._latencies.setdefault(endpoint, _Latency(latency_s)).add_sample(latency_s)
        self.budget.record_success(refunded_count)
