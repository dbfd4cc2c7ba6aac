"""Runs the `console` and `python` blocks of the manual, in order and outside the checkout.

`ZOGRAPH_TUTORIAL_INDEXES` may name a directory with the tutorial's real indexes. Numbers are then
compared too.
"""

import os
import re
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

import scip_index
from support import EXECUTABLE, REPOSITORY, run_server

INDEX_DIRECTORY = os.environ.get("ZOGRAPH_TUTORIAL_INDEXES")


def split_words(output):
    # How many commits share an intent or a fragment depends on timing.
    output = re.sub(r"\d+ (intents|fragments)", r"N \1", output)
    return (output if INDEX_DIRECTORY else re.sub(r"\b\d+\b", "N", output)).split()


@pytest.mark.parametrize("name", ["tutorial.md", "indexer.md", "python.md"])
def test_examples_give_what_the_manual_shows(name, tmp_path, monkeypatch):
    page = (REPOSITORY / "docs" / name).read_text()
    blocks = re.findall(r"^```(console|python)\n(.*?)^```", page, re.DOTALL | re.MULTILINE)
    assert blocks
    scip_index.write_indexes(tmp_path)
    for path in Path(INDEX_DIRECTORY).glob("django-*.scip") if INDEX_DIRECTORY else []:
        shutil.copy(path, tmp_path)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(EXECUTABLE.parent), prepend=os.pathsep)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    shell_environment, assignments, namespace = dict(os.environ), "", {}
    with ExitStack() as stack:
        if name == "indexer.md":
            shutil.copy(REPOSITORY / "clients/python/examples/indexer.py", tmp_path)
            shell_environment["ZOGRAPH_SERVER"] = stack.enter_context(run_server())
        for language, block in blocks:
            if language == "python":
                if not namespace:
                    monkeypatch.setenv("ZOGRAPH_SERVER", stack.enter_context(run_server()))
                exec(block, namespace)
                continue
            for example in re.split(r"^\$ ", block, flags=re.MULTILINE)[1:]:
                command, expected = example.split("\n", 1)
                result = subprocess.run(
                    ["sh", "-ec", assignments + command],
                    env=shell_environment,
                    stdout=subprocess.PIPE,
                    stderr=subprocess.STDOUT,
                    text=True,
                )
                assert result.returncode == 0, result.stdout
                assert split_words(result.stdout) == split_words(expected), command
                if re.match(r"\w+=", command):
                    assignments += command + "\n"
