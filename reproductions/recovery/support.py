"""Functions that the scripts in this directory share. They start only loopback processes."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "common"))
from preconditions import move_primary

IS_CONTROL = os.environ.get("CONTROL") == "1"
BINARY_DIRECTORY = os.path.realpath(os.environ.get("BIN_DIR", "target/release"))
work_directory = tempfile.mkdtemp()
processes = []
cleanup_actions = []


class SetupError(Exception):
    pass


class ProductFault(Exception):
    pass


def join_path(*names):
    return os.path.join(work_directory, *names)


def get_base_port(default):
    return int(os.environ.get("BASE_PORT", default))


def run_program(program, *arguments, stdin=None, check=True, timeout_s=150, echo=False):
    command = [os.path.join(BINARY_DIRECTORY, program), *map(str, arguments)]
    result = subprocess.run(
        command,
        input=stdin or "",
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout_s,
    )
    result.text = (result.stdout + result.stderr).strip().replace(work_directory + "/", "")
    if echo:
        line = " ".join([program, *command[1:]]).replace(work_directory + "/", "")
        print(f"$ {line}\n{result.text[-1800:]}\n[exit code {result.returncode}]", flush=True)
    if check and result.returncode != 0:
        raise SetupError(f"{command[1:]} exited with {result.returncode}: {result.text[-1500:]}")
    return result


def wait_until(condition, timeout_s, description=None):
    """Returns the condition's value. At the timeout it raises SetupError if description is given."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    if not value and description:
        raise SetupError(f"timeout after {timeout_s} s: {description}")
    return value


def list_files(directory):
    return sorted(
        os.path.join(root, name) for root, _, names in os.walk(directory) for name in names
    )


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))
        file.flush()
        os.fsync(file.fileno())


class Cluster:
    def __init__(self, name, program="vsrlog"):
        self.program, self.name, self.directory, self.replicas = program, name, join_path(name), {}
        self.config_path = os.path.join(self.directory, "cluster.toml")

    def create(self, replica_count, base_port, *arguments, toml=""):
        run_program(
            self.program,
            "init",
            self.directory,
            "--replica-count",
            replica_count,
            "--base-port",
            base_port,
            *arguments,
        )
        with open(self.config_path, "a") as file:
            file.write("\n" + toml + "\n")
        return self

    def run_command(self, *arguments, **options):
        return run_program(self.program, *arguments, "--config", self.directory, **options)

    def get_data_directory(self, replica):
        return os.path.join(self.directory, f"replica-{replica}")

    def get_log_path(self, replica):
        return join_path(f"{self.name}-{replica}.log")

    def start_replica(self, replica, *arguments, config=None, prefix=()):
        command = [
            *prefix,
            os.path.join(BINARY_DIRECTORY, self.program),
            "start",
            "--replica",
            str(replica),
        ]
        with open(self.get_log_path(replica), "a") as log:
            process = subprocess.Popen(
                [*command, "--config", config or self.directory, *arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        processes.append(process)
        self.replicas[replica] = process

    def start_replicas(self, replicas):
        for replica in replicas:
            self.start_replica(replica)
        self.wait_until_ready()
        return self

    def stop_replicas(self, replicas=None, signal_number=signal.SIGKILL):
        stopped = [
            self.replicas.pop(replica)
            for replica in (list(self.replicas) if replicas is None else replicas)
        ]
        for process in stopped:
            process.send_signal(signal_number)
        for process in stopped:
            process.wait()

    def wait_until_ready(self, timeout_s=60):
        self.run_command("status", "--wait-s", timeout_s)

    def get_status(self):
        return json.loads(self.run_command("status", "--json", check=False).stdout)

    def find_primary(self):
        def parse_status():
            match = re.search(
                r"replica (\d+) is the primary", self.run_command("status", check=False).text
            )
            return match and [int(match[1])]

        return wait_until(parse_status, 30, "no primary")[0]

    def move_primary(self, replica):
        move_primary(lambda *arguments: self.run_command(*arguments, check=False), replica)

    def append_records(self, records, **options):
        """Returns the position of the last record."""
        return self.run_command(
            "append", stdin="".join(record + "\n" for record in records), **options
        ).stdout.split()[-1]

    def read_records(self, *arguments):
        result = self.run_command("tail", *arguments, check=False)
        return result.stdout.splitlines(), result.stderr.strip().replace(work_directory + "/", "")


def create_records(prefix, count, size=1000):
    return [f"{prefix}-{index}-{os.urandom(size // 2).hex()}" for index in range(count)]


def enter_namespace(flags):
    """Runs this script again under `unshare flags`. Requires root."""
    if os.environ.get("IS_IN_NAMESPACE") != "1":
        shutil.rmtree(work_directory)
        if subprocess.run(["unshare", flags, "true"]).returncode != 0:
            print(f"SETUP ERROR: unshare {flags} failed")
            sys.exit(2)
        os.environ["IS_IN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", flags, sys.executable, *sys.argv])
    if "n" in flags:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_test(test):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_code = 2
    try:
        test()
        print("PASS")
        exit_code = 0
    except ProductFault as fault:
        print(f"FAIL: {fault}")
        exit_code = 1
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP ERROR: {error}")
    finally:
        for process in processes:
            process.kill()
            process.wait()
        for action in reversed(cleanup_actions):
            action()
        if os.environ.get("KEEP_DATA") == "1" and exit_code != 0:
            print(f"data is in {work_directory}")
        else:
            shutil.rmtree(work_directory, ignore_errors=True)
    sys.exit(exit_code)


def move_to_tmpfs(path, size_mib):
    """Mounts a tmpfs of size_mib on path, with the same content. Call enter_namespace("-m") first."""
    os.rename(path, path + "-initial")
    os.mkdir(path)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", path], check=True)
    cleanup_actions.append(lambda: subprocess.run(["umount", "-l", path]))
    shutil.copytree(path + "-initial", path, dirs_exist_ok=True)
    shutil.rmtree(path + "-initial")


def list_statuses(cluster):
    return [row["status"] for row in cluster.get_status()["replicas"] if row["status"]]


def complete_member_command(cluster, *arguments):
    """Runs `member add` or `member replace`, and starts the new replica. Returns its id, or None after a refusal."""
    command = [
        os.path.join(BINARY_DIRECTORY, cluster.program),
        "member",
        *map(str, arguments),
        "--config",
        cluster.directory,
    ]
    process = subprocess.Popen(
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    processes.append(process)
    line = process.stdout.readline()
    if match := re.match(r"Replica (\d+) is a member", line):
        cluster.start_replica(int(match[1]))
    output = line + process.communicate(timeout=120)[0]
    print("$ member", *arguments, "\n" + output.splitlines()[-1], flush=True)
    return int(match[1]) if process.returncode == 0 else None
