"""Runs a ledger with six replicas in three zones, and three more in a region that is 70 ms away.

One network emulator relays the packets between zones, and another those between regions, so the
counters of the second are those of the long link.
"""

import contextlib
import itertools
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

EXECUTABLE = Path(os.environ["BIN_DIR"]) / "fernhollow"
MAIN_REGION, FAR_REGION = range(6), range(6, 9)
REPLICA_ZONES = [0, 0, 1, 1, 2, 2, 3, 4, 5]
CLIENT_ZONES = range(3)
ZONE_DELAY_MS, REGION_DELAY_MS, JITTER_MS = 1, 35, 0.2
TIMEOUT_S = 300
# With `pins_cores`, each replica of the main region has four of the first 24 cores.
CLIENT_CORES, FAR_CORES = range(24, 29), range(29, 32)


def find_free_addresses(address_count):
    with contextlib.ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(address_count)
        ]
        for udp_socket in sockets:
            udp_socket.bind(("127.0.0.1", 0))
        return [f"127.0.0.1:{udp_socket.getsockname()[1]}" for udp_socket in sockets]


def wait_until(description, find_value):
    deadline = time.monotonic() + TIMEOUT_S
    while not (value := find_value()):
        if time.monotonic() >= deadline:
            raise TimeoutError(f"timeout while waiting until {description}")
        time.sleep(0.05)
    return value


def encode_duration(duration_ms):
    seconds, nanoseconds = divmod(round(duration_ms * 1e6), 10**9)
    return {"secs": seconds, "nanos": nanoseconds}


class Emulator:
    """Delays every packet by `delay_ms`. `routes[node_index][replica]` is the address to use."""

    def __init__(self, cluster, delay_ms, cores):
        self.delay_ms = delay_ms
        self.nodes = [{"Replica": replica} for replica in range(len(cluster.addresses))]
        self.nodes += [{"Clients": zone} for zone in CLIENT_ZONES]
        self.process = cluster.start_process(
            ["bench-child", "emulator"], cores, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        config = {
            "replica_addresses": cluster.addresses,
            "zone_count": len(CLIENT_ZONES),
            "seed": 1,
            "thread_count": 12,
            "cores": [],
            "max_flow_count": 1200,
            "flow_idle_timeout": encode_duration(60_000),
            "max_queued_bytes_per_thread": 256 << 20,
        }
        self.routes = self.send_request({"config": config, "rules": self.build_rules(False)})

    def build_rules(self, cuts_replicas):
        def build_link(sender, receiver):
            rule = {
                "delay": encode_duration(self.delay_ms),
                "jitter": encode_duration(JITTER_MS),
                "is_cut": cuts_replicas and "Replica" in sender and "Replica" in receiver,
                "reorder_delay": encode_duration(0),
            }
            effects = ["loss", "duplicate", "reorder", "corrupt"]
            return [sender, receiver, rule | {f"{effect}_probability": 0.0 for effect in effects}]

        links = [build_link(*pair) for pair in itertools.product(self.nodes, repeat=2)]
        unused_rules = {name: [] for name in ["ingress_limits", "egress_limits", "moved_replicas"]}
        return {"mtu": 1500, "links": links, **unused_rules}

    def send_request(self, request):
        print(json.dumps(request), file=self.process.stdin, flush=True)
        response = json.loads(self.process.stdout.readline())
        if "Err" in response:
            raise RuntimeError(f"the emulator refuses the request: {response['Err']}")
        return response["Ok"]

    def set_partition(self, cuts_replicas):
        """Drops or relays the packets between replicas. Clients still reach all of them."""
        self.send_request({"SetRules": self.build_rules(cuts_replicas)})

    def take_byte_count(self):
        """Returns the bytes of both directions since the last call, with IP and UDP headers."""
        packets = self.send_request("TakeCounters")["packets"]
        return packets["received_bytes"] + 28 * packets["received"]


class Cluster:
    def __init__(self, stack, directory, pins_cores):
        self.stack, self.directory, self.pins_cores = stack, directory, pins_cores
        self.replicas, self.data_directories, self.client_config_paths = {}, [], []

    def start_process(self, arguments, cores=None, **options):
        is_pinned = self.pins_cores and cores
        prefix = ["taskset", "--cpu-list", ",".join(map(str, cores))] if is_pinned else []
        process = subprocess.Popen(
            [*prefix, EXECUTABLE, *map(str, arguments)], text=True, **options
        )
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def create_files(self, replica_count, far_directory):
        """Starts the emulators, and writes a configuration with its own routes for each node."""
        self.addresses, zones = find_free_addresses(replica_count), REPLICA_ZONES[:replica_count]
        locations = [f"--replica={a},zone={z}" for a, z in zip(self.addresses, zones, strict=True)]
        run_command("init", self.directory / "cluster", *locations)
        text = (self.directory / "cluster/cluster.toml").read_text()
        for replica in range(replica_count):
            path = self.directory / f"cluster/replica-{replica}"
            if replica in FAR_REGION:
                path = shutil.move(path, far_directory / path.name)
                text = text.replace(f'"replica-{replica}"', f'"{path}"')
            self.data_directories.append(path)
        self.zone_links = Emulator(self, ZONE_DELAY_MS, CLIENT_CORES)
        self.long_link = Emulator(self, REGION_DELAY_MS, FAR_CORES)

        def write_config(node_index, zone):
            def replace_address(match):
                replica = self.addresses.index(match[1])
                if zones[replica] == zone:
                    return match[0]
                is_same_region = (zone in CLIENT_ZONES) == (replica in MAIN_REGION)
                emulator = self.zone_links if is_same_region else self.long_link
                return f'address = "{emulator.routes[node_index][replica]}"'

            path = self.directory / f"cluster/node-{node_index}.toml"
            path.write_text(re.sub(r'^address = "(.*)"', replace_address, text, flags=re.MULTILINE))
            return path

        paths = list(itertools.starmap(write_config, enumerate([*zones, *CLIENT_ZONES])))
        self.replica_config_paths = paths[:replica_count]
        self.client_config_paths = paths[replica_count:]

    def get_log_path(self, replica):
        return self.directory / f"replica-{replica}.log"

    def start_replicas(self, replicas):
        for replica in replicas:
            cores = range(4 * replica, 4 * replica + 4) if replica in MAIN_REGION else FAR_CORES
            config_path = self.replica_config_paths[replica]
            with self.get_log_path(replica).open("a") as log_file:
                self.replicas[replica] = self.start_process(
                    ["start", "--config", config_path, "--replica", replica, "--no-http"],
                    cores,
                    stderr=log_file,
                )
        self.run_command("status", "--wait-s", TIMEOUT_S)

    def run_command(self, *arguments, **options):
        return run_command(*arguments, "--config", self.client_config_paths[0], **options)

    def attach_far_region(self, max_lag_ops):
        timeout = f"--timeout-ms={TIMEOUT_S * 1000}"
        self.run_command("member", "demote", *FAR_REGION, "--allow-fewer-copies", timeout)
        self.run_command("far-region", "attach", *FAR_REGION, "--max-lag-ops", max_lag_ops, timeout)


def run_command(*arguments, check=True):
    result = subprocess.run([EXECUTABLE, *map(str, arguments)], capture_output=True, text=True)
    if check and result.returncode != 0:
        raise RuntimeError(f"{arguments} has failed: {result.stdout}{result.stderr}")
    return result


@contextlib.contextmanager
def run_cluster(max_lag_ops, far_directory=None, pins_cores=False):
    """Yields a running cluster, which has no far region if `max_lag_ops` is None."""
    with contextlib.ExitStack() as stack:
        directory, far_directory = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))
            for parent in (None, far_directory)
        )
        cluster = Cluster(stack, directory, pins_cores)
        replica_count = MAIN_REGION.stop if max_lag_ops is None else FAR_REGION.stop
        cluster.create_files(replica_count, far_directory)
        try:
            cluster.start_replicas(range(replica_count))
            if max_lag_ops is not None:
                cluster.attach_far_region(max_lag_ops)
            yield cluster
        except Exception:
            for replica in cluster.replicas:
                lines = cluster.get_log_path(replica).read_text().splitlines()
                print(f"replica {replica}:", *lines[-3:], sep="\n  ", file=sys.stderr)
            raise


def exit_with_verdict(list_failures):
    """Exits with 1 if `list_failures` returns any message, and with 2 if it raises."""
    try:
        failures = list_failures()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"FAIL: {'; '.join(failures)}" if failures else "PASS")
    sys.exit(1 if failures else 0)
