"""Loads of pipes that one producer writes."""

import asyncio
import os

from support import check_behavior

# A frame with a window of 32 MiB, as `zstd --long=25` writes it.
ZSTD_HEADER = b"\x28\xb5\x2f\xfd\x00\x78"
LOAD_TIMEOUT_S = 120


def encode_raw_block(content, is_last):
    return (len(content) << 3 | is_last).to_bytes(3, "little") + content


async def test_parquet_files_do_not_keep_a_pipe_from_opening(cluster):
    """The first pipe ends only after the second. The load opens two inputs at a time."""
    cluster.environment["ZOGRAPH_STORE"] = str(cluster.directory / "store")
    script = "CREATE NODE TABLE T(id INT64 PRIMARY KEY); CREATE (:T {id: 0})"
    await cluster.require_command("query", script)
    await cluster.require_command("export", "export")
    first, second = (cluster.directory / name for name in ("first", "second"))
    os.mkfifo(first)
    os.mkfifo(second)
    # With both directions, opening does not wait for the reader.
    descriptor = os.open(first, os.O_RDWR)
    os.write(descriptor, ZSTD_HEADER + encode_raw_block(b"id\n" + b"1\n" * 100, False))
    inputs = ["T=first", *["T=export/T.parquet"] * 200, "T=second"]
    options = ["--load-threads", 4, "--on-duplicate", "first"]
    load = cluster.start_task(cluster.run_command("load", *options, *inputs))
    writer = await asyncio.create_subprocess_exec("sh", "-c", 'printf "id\\n2\\n" >"$0"', second)
    cluster.processes.append(writer)
    _, running = await asyncio.wait([cluster.start_task(writer.wait())], timeout=LOAD_TIMEOUT_S)
    check_behavior(not running, "the second pipe was never opened")
    os.write(descriptor, encode_raw_block(b"3\n", True))
    os.close(descriptor)
    result = await load
    check_behavior(result.status == 0, str(result))
