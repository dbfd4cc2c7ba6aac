"""Fixtures. The tests need a built `zograph` binary: `ZOGRAPH_EXECUTABLE`, or the debug build."""

import os
import uuid

import pytest

import zograph
from support import AsyncAdapter, Cluster, create_tables


@pytest.fixture(autouse=True, scope="session")
def clear_environment():
    """Keeps the caller's servers and keys away from every test."""
    with pytest.MonkeyPatch.context() as patch:
        for name in list(os.environ):
            if name.startswith(("AWS_", "ZOGRAPH_")):
                patch.delenv(name)
        patch.setenv("ZOGRAPH_THREADS", "2")
        patch.setenv("NO_PROXY", "127.0.0.1,localhost")
        yield


@pytest.fixture(scope="session")
def cluster():
    """Three servers behind a proxy that drops a fifth of the replies."""
    with Cluster(3, "--drop-reply", "0.2") as cluster:
        with zograph.Client(cluster.server_urls) as client:
            create_tables(client)
        yield cluster


@pytest.fixture(params=[zograph.Client, AsyncAdapter], ids=["blocking", "asyncio"])
def create_client(request):
    clients = []

    def create_client(*arguments, **options):
        clients.append(request.param(*arguments, **options))
        return clients[-1]

    yield create_client
    for client in clients:
        client.close()


@pytest.fixture
def client(cluster, create_client):
    """A client of a new branch with empty tables, through the proxy."""
    client = create_client(cluster.proxy_url, branch=f"test/{uuid.uuid4().hex} &?#é")
    client.create_branch(client.branch, source="main")
    return client
