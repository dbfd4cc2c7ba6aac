"""Clusters, a scripted server, and a blocking view of the asyncio client."""

import asyncio
import contextlib
import http.server
import inspect
import json
import os
import re
import subprocess
import threading
from pathlib import Path

import zograph
from zograph import Column, mutations

REPOSITORY = Path(__file__).resolve().parents[3]
EXECUTABLE = Path(
    os.environ.get("ZOGRAPH_EXECUTABLE", REPOSITORY / "target/debug/zograph")
).resolve()


class Cluster:
    """`zograph dev` on free loopback ports."""

    def __init__(self, server_count, *arguments, profile="none"):
        command = [EXECUTABLE, "dev", "--listen", "127.0.0.1:0", "--profile", profile]
        command += ["--servers", str(server_count), *arguments]
        self._process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        lines = [self._process.stdout.readline() for _ in range(server_count + 1)]
        self.proxy_url, *self.server_urls = re.findall(r"http://\S+", "".join(lines))
        self.server_pids = [int(pid) for pid in re.findall(r"pid (\d+)", "".join(lines))]

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self._process.terminate()
        self._process.communicate()


@contextlib.contextmanager
def run_server(*arguments):
    """Runs `zograph serve` on the working directory's store, and yields its URL."""
    command = [EXECUTABLE, "serve", "--listen", "127.0.0.1:0", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            yield server.stdout.readline().split()[-1]
        finally:
            server.terminate()


def create_tables(client):
    file_columns = {"path": "string", "size": Column("int64", nullable=True)}
    client.commit(
        [
            mutations.create_node_table("File", file_columns, primary_key="path"),
            mutations.create_edge_table("Imports", "File", "File"),
        ]
    )


def upsert_file(path, size=None):
    return mutations.upsert_row("File", {"path": path, "size": size})


class AsyncAdapter:
    """Runs an `AsyncClient` in a thread, so that one test covers both clients."""

    def __init__(self, *arguments, **options):
        self._client = zograph.AsyncClient(*arguments, **options)
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()

    def __getattr__(self, name):
        member = getattr(self._client, name)

        async def call(*arguments, **options):
            result = member(*arguments, **options)
            return (
                iter([item async for item in result])
                if inspect.isasyncgen(result)
                else await result
            )

        return (lambda *a, **o: self._run(call(*a, **o))) if callable(member) else member

    def _run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def close(self):
        self._run(self._client.close())
        self._run(self._loop.shutdown_default_executor())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()


class ScriptedServer(http.server.ThreadingHTTPServer):
    """Answers with `responses` in order, and repeats the last.

    A response is `(status, body)`, `(status, body, headers)`, or None to close the connection.
    With the header `transfer-encoding`, the body is the first chunk of one that never ends.
    A function is called for its response. Probes of `/readyz` are answered and not
    recorded. While `is_running` is clear, every request is held, as by a frozen process.
    """

    def __init__(self, *responses):
        super().__init__(("127.0.0.1", 0), _ScriptedHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.responses, self.requests = list(responses), []
        self.is_running = threading.Event()
        self.is_running.set()
        threading.Thread(target=self.serve_forever, args=[0.01]).start()

    def __exit__(self, *exception):
        self.is_running.set()
        self.shutdown()
        self.server_close()


class _ScriptedHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def handle(self):
        # The client closes the connection of a copy that it abandons.
        with contextlib.suppress(ConnectionError):
            super().handle()

    def answer_request(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        responses = [(200, {})]
        if not self.path.endswith("/readyz"):
            self.server.requests.append((self.path, body))
            responses = self.server.responses
        response = responses.pop(0) if len(responses) > 1 else responses[0]
        self.server.is_running.wait()
        if callable(response):
            response = response()
        if response is None:
            self.close_connection = True
            return
        status, body, headers = (*response, {})[:3]
        content = body if isinstance(body, bytes) else json.dumps(body).encode()
        self.send_response_only(status)
        if "transfer-encoding" in headers:
            content = b"%x\r\n%s\r\n" % (len(content), content)
        else:
            headers = {**headers, "content-length": len(content)}
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_POST = do_DELETE = answer_request
