import json
import os
import subprocess
from pathlib import Path

import pytest
from clusters import Cluster

from vsrlog import LogClient
from vsrlog.ledger import DEBITS_MUST_NOT_EXCEED_CREDITS, Account, LedgerClient


@pytest.fixture(scope="session")
def executables():
    """The paths of the programs by name. They are built unless BIN_DIR names their directory."""
    if directory := os.environ.get("BIN_DIR"):
        return {name: str(Path(directory, name).resolve()) for name in ("fernhollow", "vsrlog")}
    command = ["cargo", "build", "--workspace", "--bins", "--locked", "--message-format=json"]
    output = subprocess.check_output(command, cwd=Path(__file__).parent)
    paths = [json.loads(line).get("executable") for line in output.splitlines()]
    return {Path(path).name: path for path in paths if path}


@pytest.fixture
def create_cluster(executables, tmp_path):
    """Creates clusters without starting them, and kills their replicas after the test."""
    clusters = []

    def create(program, replica_count=1, name=None):
        directory = tmp_path / (name or f"cluster-{len(clusters)}")
        clusters.append(Cluster(executables[program], directory, replica_count))
        return clusters[-1]

    yield create
    for cluster in clusters:
        cluster.kill_replicas()


@pytest.fixture
def log_cluster(create_cluster):
    return create_cluster("vsrlog").start_replicas()


@pytest.fixture
def log(log_cluster):
    with log_cluster.connect_client(LogClient) as client:
        yield client


@pytest.fixture
def ledger_cluster(create_cluster):
    return create_cluster("fernhollow").start_replicas()


@pytest.fixture
def ledger(ledger_cluster):
    """A client of a ledger with the accounts 1 and 2, of which the second cannot be overdrawn."""
    with ledger_cluster.connect_client(LedgerClient) as client:
        accounts = [Account(1, ledger=1), Account(2, 1, flags=DEBITS_MUST_NOT_EXCEED_CREDITS)]
        assert not client.create_accounts(accounts).failures
        yield client
