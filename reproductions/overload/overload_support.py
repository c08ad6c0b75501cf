"""A ledger in network namespaces, with an open-loop load. Exit codes: 0 correct, 1 bug, 2 setup error.

It needs root and a C compiler. CONTROL=1 omits the trigger.
"""

import json
import mmap
import os
import statistics
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "datapath"))
from cluster import PORT, Cluster, report_failure, report_setup_error

IS_CONTROL = os.environ.get("CONTROL") == "1"
DISK_FIELDS = ["write_delay_us", "read_delay_us", "rate_bytes_s", "operations_per_s"]
DISK_FIELDS += ["written_bytes", "read_bytes", "write_count", "read_count"]


def get_setting(name, default):
    return type(default)(os.environ.get(name, default))


def wait_until(condition, timeout_s, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def report_result(is_correct, description):
    if not is_correct:
        report_failure(description)
    print("PASS:", description)


class Load:
    """A process of ledger_load.rs. `rows` has one dictionary for each completed second."""

    def __init__(self, cluster, node, **options):
        program = Path(os.environ["EXAMPLE_DIR"]).resolve() / "ledger_load"
        options = {"accounts": cluster.account_count, "duration_s": 3600, **options}
        arguments = [f"{key}={value}" for key, value in options.items()]
        self.process = cluster.spawn_process(
            node, [program, cluster.config, *arguments], stdout=subprocess.PIPE
        )
        self.rows = []
        self.process.stdout.readline()
        threading.Thread(target=self.read_rows, daemon=True).start()

    def read_rows(self):
        for line in self.process.stdout:
            self.rows.append(json.loads(line))

    def summarize_rows(self, duration_s):
        """Return the rates, and the medians of the percentiles, of the last `duration_s` seconds."""
        rows = self.rows[-duration_s:]
        summary = {"items_per_s": sum(row["items"] for row in rows) // duration_s}
        for key in ["p50_ms", "p90_ms", "p99_ms"]:
            summary[key] = round(
                statistics.median(row[key] or 0 if row["calls"] else float("inf") for row in rows),
                1,
            )
        summary["max_ms"] = max(row["max_ms"] or 0 for row in rows)
        summary["error_count"] = sum(sum(row["errors"].values()) for row in rows)
        return summary

    def stop_process(self):
        self.process.kill()
        self.process.wait()


class Ledger(Cluster):
    """Node `replica_count + z` is a client machine in zone z. The data is on tmpfs, behind modeled_disk.c."""

    def __init__(
        self,
        replica_count=6,
        account_count=10_000,
        zone_rtt_ms=2.0,
        program="fernhollow",
        **options,
    ):
        super().__init__(program, replica_count, extra_node_count=3, **options)
        self.account_count, self.disks = account_count, []
        source_path = Path(__file__).resolve().with_name("modeled_disk.c")
        subprocess.run(
            [
                "cc",
                "-O2",
                "-shared",
                "-fPIC",
                "-o",
                f"{self.directory}/modeled_disk.so",
                source_path,
            ],
            check=True,
        )
        with open(self.config, "a") as file:
            if "[storage]" not in options.get("settings", ""):
                file.write("\n[storage]\n")
            file.write(f'runtime_directory = "{self.directory}"\n')
        for replica in range(replica_count):
            with open(f"{self.directory}/disk-{replica}", "w+b") as file:
                file.truncate(4096)
                self.disks.append(mmap.mmap(file.fileno(), 4096))
        self.set_zone_delays(zone_rtt_ms)

    def get_zone(self, node):
        return (
            node * 3 // self.replica_count
            if node < self.replica_count
            else node - self.replica_count
        )

    def set_zone_delays(self, zone_rtt_ms):
        for source in range(self.node_count):
            for destination in range(self.node_count):
                is_remote = self.get_zone(source) != self.get_zone(destination)
                self.set_rule([source], [destination], delay_us=int(zone_rtt_ms * 500 * is_remote))

    def start_replica(self, replica):
        log = open(f"{self.directory}/replica-{replica}.log", "a")
        environment = {
            "LD_PRELOAD": f"{self.directory}/modeled_disk.so",
            "DISK_CONTROL_FILE": f"{self.directory}/disk-{replica}",
        }
        command = [self.binary, "start", "--replica", replica]
        self.replicas[replica] = self.spawn_process(
            replica,
            command,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env={**os.environ, **environment},
        )

    def start_ledger(self):
        self.start_replicas()
        if self.start_load(0, mode="accounts").process.wait():
            report_setup_error("the accounts were not created")

    def start_load(self, zone, **options):
        return Load(self, self.replica_count + zone, **options)

    def set_disk(self, replica, **fields):
        for name, value in fields.items():
            struct.pack_into("Q", self.disks[replica], 8 * DISK_FIELDS.index(name), value)

    def get_disk_counter(self, replica, name):
        return struct.unpack_from("Q", self.disks[replica], 8 * DISK_FIELDS.index(name))[0]

    def fetch_metrics(self, replica):
        command = self.wrap_command(
            replica, ["curl", "--noproxy", "*", "-s", "-m", 5, f"http://127.0.0.1:{PORT}/metrics"]
        )
        lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
        return {
            name: float(value)
            for name, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")
        }
