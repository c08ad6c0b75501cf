"""Compares the p99 of scenarios/mission.toml without and with a far region. Both runs are verified.

Further options, such as --max-duration-s, are passed to `fernhollow bench`.
"""

import argparse
import json
import socket
import statistics
import subprocess
from pathlib import Path

from regions import CLIENT_CORES, exit_with_verdict, run_cluster

SCENARIO_PATH = Path(__file__).resolve().parents[2] / "scenarios/mission.toml"
MAX_P99_RATIO = 1.1


def find_free_tcp_address():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def measure_p99_ms(max_lag_ops, options, bench_options):
    with run_cluster(max_lag_ops, options.far_directory, options.pin_cores) as cluster:
        address, report_path = find_free_tcp_address(), cluster.directory / "report.json"
        roles = [["--listen", address, "--processes", 3, "--json", report_path]]
        roles += [["--join", address]] * 2
        common = ["bench", SCENARIO_PATH, "--answers-only", *bench_options]
        processes = [
            cluster.start_process(
                [*common, "--config", path, *role],
                CLIENT_CORES,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            )
            for path, role in zip(cluster.client_config_paths, roles, strict=True)
        ]
        output = processes[0].communicate()[0]
        if processes[0].returncode != 0:
            raise RuntimeError(f"`bench` has failed: {output}")
        report = json.loads(report_path.read_text())
    figures = report | report["processors"]
    names = ["transfers_per_s", "p50_ms", "p99_ms", "max_ms", "view_changes", "steal_cores"]
    print(f"max_lag_ops {max_lag_ops}:", *(f"{name} {figures[name]:.2f}" for name in names))
    return figures["p99_ms"]


def list_failures():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--round-count", type=int, default=1)
    parser.add_argument("--max-lag-ops", type=int, default=1000)
    parser.add_argument("--far-directory", help="a file system for the far region's data")
    parser.add_argument("--pin-cores", action="store_true", help="it needs 32 idle cores")
    options, bench_options = parser.parse_known_args()
    rounds = [
        [measure_p99_ms(bound, options, bench_options) for bound in (None, options.max_lag_ops)]
        for _ in range(options.round_count)
    ]
    without_ms, with_ms = map(statistics.median, zip(*rounds, strict=True))
    summary = (
        f"the median p99 is {without_ms:.2f} ms without the far region, and {with_ms:.2f} with it"
    )
    print(summary)
    return [summary] if with_ms >= MAX_P99_RATIO * without_ms else []


exit_with_verdict(list_failures)
