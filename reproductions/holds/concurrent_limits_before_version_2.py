"""Concurrent `limits` commands must not undo each other while one member is absent, and version 2 of the ledger is therefore inactive.

A command that is refused for that reason must change nothing. CONTROL=1 starts all three replicas.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from holds_support import IS_CONTROL, STORAGE_SETTINGS, Cluster, report_failure, run_reproduction

LIMIT_NAMES = ("max_holds", "max_references", "reference_age_s")


def has_limits(usage, value):
    return all(usage[name] == str(value) for name in LIMIT_NAMES)


def main():
    cluster = Cluster(7400, STORAGE_SETTINGS) if IS_CONTROL else start_upgraded_majority()
    if IS_CONTROL:
        cluster.start_replicas()
    time.sleep(3)
    for value in range(1, 61):
        options = [
            ("--max-holds", value),
            ("--max-references", value),
            ("--reference-age", f"{value}s"),
        ]
        previous_usage = json.loads(cluster.run_checked("limits", "--json"))
        with ThreadPoolExecutor(3) as pool:
            results = list(pool.map(lambda option: cluster.run_command("limits", *option), options))
        usage = json.loads(cluster.run_checked("limits", "--json"))
        if not IS_CONTROL and all(
            result.returncode and "is not active" in result.stderr for result in results
        ):
            if usage != previous_usage:
                report_failure(f"three commands were refused, but the limits are {usage}")
            cluster.run_checked("limits", *(word for option in options for word in option))
            if not has_limits(usage := json.loads(cluster.run_checked("limits", "--json")), value):
                report_failure(f"a command set all three limits to {value}, but they are {usage}")
            return "each command was refused, and one with all three limits took effect"
        if any(result.returncode for result in results) or not has_limits(usage, value):
            report_failure(
                f"three commands set a limit to {value} each and exited with {[result.returncode for result in results]}, and the limits are {usage}"
            )
    return "all changes took effect"


def start_upgraded_majority():
    """Runs release 0.2.0, and then upgrades two replicas while the third is down."""
    binary = os.path.join(os.environ["BIN_DIR"], "fernhollow")
    os.environ["BIN_DIR"] = os.path.join(os.environ["RELEASES_DIR"], "e037aad9")
    cluster = Cluster(7400, STORAGE_SETTINGS)
    cluster.start_replicas()
    cluster.kill_replicas()
    cluster.binary = binary
    for replica in (0, 1):
        cluster.start_replica(replica)
    return cluster


run_reproduction(main)
