"""The shell under the job control of a parent shell."""

import asyncio
import fcntl
import os
import select
import signal
import socket
import subprocess
import termios
import time

from support import BINARY

# Only ends a failing test.
TIMEOUT_S = 20
# The pause lets the job handle its `SIGCONT` in the background. `fg` then sends none.
SCRIPT = '"$0" query --server "$1"; stty icanon; bg; sleep 0.5; echo "resu""med"; fg'


def read_until(terminal, text):
    output = b""
    while text not in output:
        assert select.select([terminal], [], [], TIMEOUT_S)[0], output
        output += os.read(terminal, 4096)


def check_return_from_background():
    terminal, slave = os.openpty()
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(TIMEOUT_S)
        parent = subprocess.Popen(
            ["bash", "-mc", SCRIPT, BINARY, f"http://127.0.0.1:{server.getsockname()[1]}"],
            stdin=slave,
            stdout=slave,
            stderr=slave,
            env={"PATH": os.environ["PATH"], "TERM": "xterm", "ZOGRAPH_HISTORY": ""},
            start_new_session=True,
            preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0),
        )
        read_until(terminal, b"> ")
        job_id = os.tcgetpgrp(terminal)
        try:
            os.write(terminal, b"RETURN 1;\r")
            with server.accept()[0]:
                os.write(terminal, b"\x1a")
                read_until(terminal, b"resumed")
                deadline = time.monotonic() + TIMEOUT_S
                while termios.tcgetattr(terminal)[3] & termios.ICANON:
                    assert time.monotonic() < deadline, "the terminal is still in canonical mode"
                    time.sleep(0.01)
        finally:
            os.killpg(job_id, signal.SIGKILL)
            parent.wait()
            os.close(terminal)
            os.close(slave)


async def test_shell_leaves_canonical_mode_when_it_returns_from_the_background(cluster):
    await asyncio.to_thread(check_return_from_background)
