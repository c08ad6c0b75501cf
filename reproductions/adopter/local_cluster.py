"""Three `vsrlog` replicas on loopback, for the reproductions in this directory."""

import os
import re
import subprocess
import sys
import tempfile
import traceback

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "common"))
from preconditions import allocate_ports


class LocalCluster:
    def __init__(self, hosts=("127.0.0.1",) * 3):
        self.binary = os.path.join(os.environ["BIN_DIR"], "vsrlog")
        self.directory = tempfile.TemporaryDirectory()
        self.config = os.path.join(self.directory.name, "cluster.toml")
        self.replicas = {}
        addresses = enumerate(zip(hosts, allocate_ports(3), strict=False))
        locations = [f"--replica={host}:{port},zone={zone}" for zone, (host, port) in addresses]
        subprocess.run(
            [self.binary, "init", self.directory.name, *locations], check=True, capture_output=True
        )
        with open(self.config, "a") as file:
            file.write("\n[storage]\nsegment_size_mib = 8\n")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.replicas.values():
            process.kill()
            process.wait()
        self.directory.cleanup()

    def start_replica(self, replica_id):
        command = [self.binary, "start", "-c", self.config, "-r", str(replica_id), "--no-http"]
        self.replicas[replica_id] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def stop_replica(self, replica_id, signal_number):
        self.replicas[replica_id].send_signal(signal_number)
        self.replicas[replica_id].wait()

    def wait_until_ready(self):
        """Returns the id of the primary once every replica is ready."""
        command = [self.binary, "status", "-c", self.config, "--wait-s", "30"]
        output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
        return int(re.search(r"replica (\d+) is the primary", output)[1])


def run_reproduction(check_for_bug):
    """Exits with 1 if `check_for_bug(is_control)` is true, with 0 if it is false, and with 2 if it raises."""
    try:
        if "IS_CLIENT_PYTHON" not in os.environ:
            python = os.environ["PYTHON"]
            os.execvpe(python, [python, "-B", *sys.argv], {**os.environ, "IS_CLIENT_PYTHON": "1"})
        has_bug = check_for_bug(os.environ.get("CONTROL") == "1")
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if has_bug else 0)
