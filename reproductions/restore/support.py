"""Adds the earlier releases and a verdict line to the cluster fixture of `operator/`."""

import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parent.parent / "operator"))
from cluster_support import (  # noqa: F401
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    create_clock_environment,
    run_script,
    spawn_process,
    wait_until,
)


def find_release_binary(release, program):
    """`release` is a commit, or "current"."""
    variable = {"current": "BIN_DIR", "a1dde4d": "OLD_BIN_DIR"}.get(release)
    directory = (
        Path(os.environ[variable]) if variable else Path(os.environ["RELEASES_DIR"]) / release
    )
    return str(directory / program)


def create_cluster(directory, program, release="current", base_port=7400):
    cluster = Cluster(directory, program, base_port)
    cluster.binary = find_release_binary(release, program)
    return cluster
