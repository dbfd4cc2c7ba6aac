"""Stores whose defect no start-up check can find."""

import itertools

import pytest

from support import check_behavior


@pytest.mark.known_issue
async def test_store_with_rarely_ignored_conditions_is_refused(cluster):
    """The store ignores the condition of every 100th conditional put, and in the control of all."""
    emulator = await cluster.start_emulator()
    put_numbers, period = itertools.count(1), 1 if cluster.is_control else 100

    def remove_condition(method, headers):
        for name in ("If-Match", "If-None-Match"):
            if method == "PUT" and name in headers and next(put_numbers) % period == 0:
                del headers[name]
        return emulator

    try:
        await cluster.start_server(store_port=await cluster.start_store_proxy(remove_condition))
        message = "the server has started"
    except ChildProcessError as error:
        message = str(error)
    check_behavior("condition" in message, message)
