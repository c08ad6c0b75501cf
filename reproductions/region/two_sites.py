"""Runs three replicas in each of two sites, behind one network emulator that can cut any link."""

import contextlib
import itertools
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

EXECUTABLE = Path(os.environ["BIN_DIR"]) / "fernhollow"
BASE_PORT = 24000
IS_CONTROL = os.environ.get("CONTROL") == "1"
SITES = [[0, 1, 2], [3, 4, 5]]
# Nodes 0 to 5 are replicas. Nodes 6 and 7 are the clients of each site, and node 8 is the operator.
OPERATOR_NODE = 8
START_TIME = time.monotonic()


def print_event(*values):
    print(f"{time.monotonic() - START_TIME:7.2f}", *values, flush=True)


def encode_duration(duration_ms):
    seconds, nanoseconds = divmod(round(duration_ms * 1e6), 10**9)
    return {"secs": seconds, "nanos": nanoseconds}


def run_command(*arguments, check=True):
    result = subprocess.run([EXECUTABLE, *map(str, arguments)], capture_output=True, text=True)
    result.output = (result.stdout + result.stderr).strip()
    if check and result.returncode != 0:
        raise RuntimeError(f"{arguments} has failed: {result.output}")
    return result


def find_site(node):
    return node // 3 if node < 6 else node - 6


class Cluster:
    def __init__(self, stack, directory, port):
        self.stack, self.directory, self.replicas = stack, directory, {}
        self.addresses = [f"127.0.0.1:{port + replica}" for replica in range(6)]
        self.locations = [f"--replica={a},zone={z}" for z, a in enumerate(self.addresses)]
        self.far_delay_ms = 35

    def start_process(self, arguments, **options):
        process = subprocess.Popen([EXECUTABLE, *map(str, arguments)], text=True, **options)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def build_rules(self, is_cut):
        names = [{"Replica": r} for r in range(6)] + [{"Clients": z} for z in range(3)]
        links = []
        for sender, receiver in itertools.product(range(9), repeat=2):
            is_far = {find_site(sender), find_site(receiver)} == {0, 1}
            rule = {
                "delay": encode_duration(self.far_delay_ms if is_far else 0.5),
                "jitter": encode_duration(0),
                "is_cut": bool(is_cut(sender, receiver)),
                "reorder_delay": encode_duration(0),
            }
            rule |= {f"{e}_probability": 0.0 for e in ["loss", "duplicate", "reorder", "corrupt"]}
            links.append([names[sender], names[receiver], rule])
        unused = {name: [] for name in ["ingress_limits", "egress_limits", "moved_replicas"]}
        return {"mtu": 1500, "links": links, **unused}

    def send_request(self, request):
        print(json.dumps(request), file=self.emulator.stdin, flush=True)
        return json.loads(self.emulator.stdout.readline())["Ok"]

    def cut_links(self, is_cut):
        self.send_request({"SetRules": self.build_rules(is_cut)})

    def partition_sites(self):
        """Cuts the links between the replicas of the two sites. Clients still reach all of them."""
        self.cut_links(lambda a, b: a < 6 and b < 6 and a // 3 != b // 3)

    def heal_links(self):
        self.cut_links(lambda a, b: False)

    def create_routes(self, settings=""):
        self.emulator = self.start_process(
            ["bench-child", "emulator"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        config = {
            "replica_addresses": self.addresses,
            "zone_count": 3,
            "seed": 1,
            "thread_count": 2,
            "cores": [],
            "max_flow_count": 1200,
            "flow_idle_timeout": encode_duration(20_000),
            "max_queued_bytes_per_thread": 64 << 20,
        }
        routes = self.send_request(
            {"config": config, "rules": self.build_rules(lambda a, b: False)}
        )
        text = (self.directory / "cluster/cluster.toml").read_text() + settings
        for node in range(9):
            node_text = text
            for replica, address in enumerate(self.addresses):
                if replica != node:
                    node_text = node_text.replace(f'"{address}"', f'"{routes[node][replica]}"')
            self.get_config_path(node).write_text(node_text)

    def get_config_path(self, node=OPERATOR_NODE):
        return self.directory / f"cluster/node-{node}.toml"

    def start_replicas(self, replicas):
        for replica in replicas:
            with (self.directory / f"replica-{replica}.log").open("a") as log_file:
                arguments = [
                    "start",
                    "-c",
                    self.get_config_path(replica),
                    "-r",
                    replica,
                    "--no-http",
                ]
                self.replicas[replica] = self.start_process(arguments, stderr=log_file)

    def kill_replicas(self, replicas):
        for replica in replicas:
            self.replicas[replica].kill()
        for replica in replicas:
            self.replicas[replica].wait()

    def erase_replicas(self, replicas):
        self.kill_replicas(replicas)
        for replica in replicas:
            shutil.rmtree(self.directory / f"cluster/replica-{replica}", ignore_errors=True)

    def run_command(self, *arguments, node=OPERATOR_NODE, **options):
        return run_command(*arguments, "--config", self.get_config_path(node), **options)

    def repeat_command(self, *arguments, timeout_s=60, **options):
        deadline, last_output = time.monotonic() + timeout_s, None
        while (result := self.run_command(*arguments, check=False, **options)).returncode:
            if result.output != last_output:
                print_event(arguments, "fails:", (last_output := result.output)[-300:])
            if time.monotonic() > deadline:
                raise TimeoutError(f"{arguments} fails for {timeout_s} s: {result.output}")
            time.sleep(0.2)
        print_event(arguments, "succeeds:", result.output[-200:].replace("\n", " | "))
        return result

    def wait_until_ready(self):
        self.run_command("status", "--wait-s", 60)

    def attach_site(self, site, max_lag_ops):
        self.repeat_command("member", "demote", *SITES[site], "--allow-fewer-copies")
        self.repeat_command("far-region", "attach", *SITES[site], "--max-lag-ops", max_lag_ops)


@contextlib.contextmanager
def run_cluster(
    create_files=None,
    port=BASE_PORT,
    settings="\n[storage]\nsegment_size_mib = 2\n",
    init_options=(),
):
    """Yields six running voters. `create_files` replaces `init`, and gets the cluster."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(stack, directory, port)
        if create_files:
            create_files(cluster)
        else:
            run_command("init", directory / "cluster", *cluster.locations, *init_options)
        cluster.create_routes(settings)
        try:
            cluster.start_replicas(range(6))
            cluster.wait_until_ready()
            yield cluster
        except Exception:
            print(cluster.run_command("status", check=False).output)
            for replica, process in cluster.replicas.items():
                lines = (directory / f"replica-{replica}.log").read_text().splitlines()
                print(f"replica {replica}, exit code {process.poll()}:", *lines[-8:], sep="\n  ")
            raise
