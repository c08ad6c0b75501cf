"""The examples of docs/python.md run, and the annotations give callers exact types."""

import re
import subprocess
import sys
from pathlib import Path

DOCUMENT_PATH = Path(__file__).parents[2] / "docs/python.md"


def test_examples_run(create_cluster, tmp_path):
    for program in ("vsrlog", "fernhollow"):
        create_cluster(program, 3, name=f"{program}-cluster").start_replicas()
    examples = re.findall(r"```python\n(.*?)```", DOCUMENT_PATH.read_text(), re.DOTALL)
    assert len(examples) >= 5
    for example in examples:
        # The default timeouts could expire on an overloaded machine.
        source = example.replace('.toml")', '.toml", timeout=120, connect_timeout=120)')
        subprocess.run([sys.executable, "-W", "error", "-c", source], cwd=tmp_path, check=True)


def test_type_checker_sees_the_signatures_of_the_installed_package(tmp_path):
    source = """
from typing import assert_type
import numpy as np
from vsrlog import AsyncLogClient, LogClient, Position, Record
from vsrlog.ledger import LedgerClient, TransferResult

async def use_clients(log: LogClient, ledger: LedgerClient) -> None:
    assert_type(log.with_timeout(1).append(b""), Position)
    assert_type(next(log.subscribe(1)), Record)
    assert_type(await (await AsyncLogClient.connect("path")).append(bytearray()), Position)
    assert_type(ledger.create_transfers(np.zeros(1)).results, list[TransferResult])
    log.append("text")  # type: ignore[arg-type]
    ledger.lookup_accounts([1], replicas=1)  # type: ignore[call-arg]
"""
    subprocess.run(
        [sys.executable, "-m", "mypy", "--strict", "-c", source], cwd=tmp_path, check=True
    )
