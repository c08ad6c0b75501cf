"""A deployment of the plain log, in the network and mount namespaces of the runner."""

import json
import os
import shutil
import subprocess
import time
import urllib.request

PROGRAM = f"{os.environ['BIN_DIR']}/vsrlog"
IS_CONTROL = os.environ.get("CONTROL") == "1"
BASE_PORT = 27200
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(predicate, timeout_s, interval_s=0.2):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(interval_s)
    return False


class Deployment:
    def __init__(self, node_count, zone_count, replacement_timeout_s=300):
        self.directory, self.nodes, self.clients = "/dev/shm/deployment", {}, []
        self.log_directory = os.environ.get("LOG_DIRECTORY") or "/dev/shm/logs"
        os.makedirs(self.log_directory, exist_ok=True)
        os.environ["VSRLOG_CONFIG"] = self.directory
        self.run_command(
            "deployment",
            "init",
            self.directory,
            "--node-count",
            node_count,
            "--zone-count",
            zone_count,
            "--base-port",
            BASE_PORT,
        ).check_returncode()
        with open(f"{self.directory}/cluster.toml", "a") as file:
            file.write(f"\n[catalog]\nreplacement_timeout_s = {replacement_timeout_s}\n")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in [*self.nodes.values(), *self.clients]:
            process.kill()

    def run_command(self, *arguments):
        return subprocess.run(
            [PROGRAM, *map(str, arguments)], capture_output=True, text=True, timeout=120
        )

    def start_client(self, *arguments, **options):
        self.clients.append(subprocess.Popen([PROGRAM, *map(str, arguments)], text=True, **options))
        return self.clients[-1]

    def start_node(self, node):
        self.nodes[node] = subprocess.Popen(
            [PROGRAM, "node", "start", "-n", str(node)],
            stderr=open(f"{self.log_directory}/node-{node}.log", "a"),
        )

    def kill_node(self, node):
        self.nodes[node].kill()
        self.nodes[node].wait()

    def erase_node(self, node):
        shutil.rmtree(f"{self.directory}/node-{node}", ignore_errors=True)

    def get_unready_reason(self, node):
        try:
            OPENER.open(f"http://127.0.0.1:{BASE_PORT + node}/ready", timeout=3).read()
        except Exception as error:
            return error.read().decode() if hasattr(error, "read") else str(error)

    def list_groups(self):
        lines = self.run_command("group", "list", "--json").stdout.splitlines()
        return {group["name"]: group for group in map(json.loads, lines)}

    def drop_packets(self, *matches):
        rules = "".join(f"{match} drop;" for match in matches)
        script = f"flush ruleset\ntable inet faults {{ chain input {{ type filter hook input priority 0; {rules} }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
