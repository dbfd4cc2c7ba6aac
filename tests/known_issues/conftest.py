"""Runs each test as an expected failure, on a cluster of its own.

    pytest --numprocesses 10 tests/known_issues   # -rx lists the issues, --runxfail shows them
    pytest --control tests/known_issues           # without their triggers, the tests must pass

ZOGRAPH_BINARY names the binary; the default is target/debug/zograph. A test that passes fails the
run, unless it is marked `is_timing_dependent`. Remove its marker when its bug is fixed.
"""

import asyncio
import resource

import pytest

from support import Cluster, KnownIssueError

TEST_TIMEOUT_S = 900
# A stall of the machine can make one run miss its bug, so only this many passes in a row fail CI.
STRICT_RUN_COUNT = 3


def pytest_addoption(parser):
    parser.addoption("--control", action="store_true", help="omit the trigger of each bug")


def pytest_configure():
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def pytest_collection_modifyitems(config, items):
    for item in items:
        marker = item.get_closest_marker("known_issue")
        if marker is None or config.getoption("control"):
            continue
        if marker.kwargs.get("is_timing_dependent"):
            # On a slow machine, the set-up of such a test can time out.
            item.add_marker(pytest.mark.xfail(raises=(KnownIssueError, TimeoutError), strict=False))
        else:
            item.add_marker(pytest.mark.xfail(raises=KnownIssueError, strict=True))


def pytest_pyfunc_call(pyfuncitem):
    parameters = pyfuncitem.callspec.params if hasattr(pyfuncitem, "callspec") else {}

    async def run_test(cluster):
        async with cluster, asyncio.timeout(TEST_TIMEOUT_S):
            await pyfuncitem.obj(cluster, **parameters)

    marker = pyfuncitem.get_closest_marker("xfail")
    for _ in range(STRICT_RUN_COUNT if marker and marker.kwargs["strict"] else 1):
        asyncio.run(run_test(pyfuncitem.funcargs["cluster"]))
    return True


@pytest.fixture
def cluster(request):
    return Cluster(is_control=request.config.getoption("control"))
