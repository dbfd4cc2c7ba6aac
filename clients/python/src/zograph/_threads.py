"""Runs the blocking client's coroutines, in the calling thread or in others.

`concurrent.futures` does not fit: its threads keep a process from exiting while a frozen server
holds a request, and its locks, written in Python, cost as much as the request.
"""

import contextlib
import queue
import threading
from collections.abc import Collection, Coroutine
from typing import Any, Generic, TypeVar

T = TypeVar("T")

_IDLE_TIMEOUT_S = 10.0


def run_coroutine(coroutine: Coroutine[Any, Any, T]) -> T:
    """Completes a coroutine that awaits only a `BlockingTransport`."""
    try:
        coroutine.send(None)
    except StopIteration as completion:
        result: T = completion.value
        return result
    coroutine.close()
    raise RuntimeError("a coroutine of the blocking client was suspended")


class ThreadTask(Generic[T]):
    def __init__(self, coroutine: Coroutine[Any, Any, T]) -> None:
        self._coroutine = coroutine
        self._result: T
        self._error: Exception | None = None
        self.is_done = False
        self.waiter: queue.SimpleQueue[None] | None = None

    def run(self) -> None:
        try:
            self._result = run_coroutine(self._coroutine)
        except Exception as error:
            self._error = error
        self.is_done = True

    def result(self) -> T:
        if self._error is not None:
            raise self._error
        return self._result

    def cancel(self) -> bool:
        return False


def wait_for_any(tasks: Collection[ThreadTask[T]], timeout_s: float | None) -> list[ThreadTask[T]]:
    """Returns the finished tasks. One thread at a time may wait for a task."""
    waiter: queue.SimpleQueue[None] = queue.SimpleQueue()
    for task in tasks:
        task.waiter = waiter
    if not any(task.is_done for task in tasks):
        with contextlib.suppress(queue.Empty):
            waiter.get(timeout=timeout_s)
    return [task for task in tasks if task.is_done]


class DaemonThreads:
    """As many threads as there are running tasks."""

    def __init__(self) -> None:
        # Whoever removes an inbox from this list decides what its thread does next.
        self._idle_inboxes: list[queue.SimpleQueue[ThreadTask[Any] | None]] = []

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> ThreadTask[T]:
        try:
            inbox = self._idle_inboxes.pop()
        except IndexError:
            inbox = queue.SimpleQueue()
            threading.Thread(target=self._run_tasks, args=[inbox], daemon=True).start()
        inbox.put(task := ThreadTask(coroutine))
        return task

    def stop_idle_threads(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self._idle_inboxes.pop().put(None)

    def _run_tasks(self, inbox: queue.SimpleQueue[ThreadTask[Any] | None]) -> None:
        while True:
            try:
                task = inbox.get(timeout=_IDLE_TIMEOUT_S)
            except queue.Empty:
                with contextlib.suppress(ValueError):
                    self._idle_inboxes.remove(inbox)
                    return
                continue
            if task is None:
                return
            task.run()
            self._idle_inboxes.append(inbox)
            if task.waiter is not None:
                task.waiter.put(None)
            del task
