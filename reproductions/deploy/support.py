"""Fixtures for the scripts in this directory. Every process runs in private network and mount namespaces."""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

IS_CONTROL = os.environ.get("CONTROL") == "1"
BINARY_DIRECTORY = os.path.realpath(os.environ.get("BIN_DIR", "target/release"))
SCRIPT_DIRECTORY = os.path.dirname(os.path.realpath(__file__))
PYTHON = os.environ.get("PYTHON", sys.executable)

if os.environ.get("IS_IN_NAMESPACE") != "1":
    if subprocess.run(["unshare", "-nm", "true"]).returncode != 0:
        print("SETUP ERROR: `unshare -nm` failed; this script requires root")
        sys.exit(2)
    os.environ["IS_IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-nm", PYTHON, *sys.argv])

work_directory = tempfile.mkdtemp()
processes = []
cleanup_actions = []


class SetupError(Exception):
    pass


class ProductFault(Exception):
    pass


def join_path(*names):
    return os.path.join(work_directory, *names)


def write_file(path, text, mode="w"):
    with open(path, mode) as file:
        file.write(str(text))


def read_file(path):
    with open(path, errors="replace") as file:
        return file.read()


def run_shell(command, prefix=()):
    result = subprocess.run(
        [*prefix, "sh", "-ec", command], capture_output=True, text=True, cwd=work_directory
    )
    if result.returncode != 0:
        raise SetupError(f"`{command}` exited with {result.returncode}: {result.stderr[-1000:]}")
    return result.stdout


def start_process(command, **options):
    processes.append(subprocess.Popen([str(it) for it in command], **options))
    return processes[-1]


def run_program(program, *arguments, prefix=(), stdin="", check=True, echo=False, timeout_s=170):
    command = [*prefix, os.path.join(BINARY_DIRECTORY, program), *map(str, arguments)]
    result = subprocess.run(
        command, input=stdin, capture_output=True, text=True, errors="replace", timeout=timeout_s
    )
    result.text = (result.stdout + result.stderr).strip().replace(work_directory + "/", "")
    if echo:
        line = " ".join([program, *map(str, arguments)]).replace(work_directory + "/", "")
        print(f"$ {line}\n{result.text[-1800:]}\n[exit code {result.returncode}]", flush=True)
    if check and result.returncode != 0:
        raise SetupError(f"{arguments} exited with {result.returncode}: {result.text[-1500:]}")
    return result


def wait_until(condition, timeout_s, description=None, interval_s=0.1):
    """Returns the value of `condition`. At the timeout it raises SetupError if `description` is given."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    if not value and description:
        raise SetupError(f"timeout after {timeout_s} s: {description}")
    return value


def install_hosts_file(name, prefix=()):
    """Makes a new file the only source of host names in the mount namespace of `prefix`, and returns its path."""
    path = join_path(f"hosts-{name}")
    write_file(path, "127.0.0.1 localhost\n")
    write_file(join_path("nsswitch.conf"), "passwd: files\ngroup: files\nhosts: files\n")
    run_shell(
        f"mount --bind {path} /etc/hosts; mount --bind nsswitch.conf /etc/nsswitch.conf", prefix
    )
    os.environ["RESOLV_MULTI"] = "on"
    return path


class Machine:
    """A network namespace on a shared bridge, with its own /etc/hosts."""

    machine_count = 0

    def __init__(self, *addresses):
        if Machine.machine_count == 0:
            run_shell(
                "ip link add name bridge0 type bridge mcast_snooping 0; ip link set bridge0 up"
            )
        self.port = f"port{Machine.machine_count}"
        Machine.machine_count += 1
        holder = start_process(
            ["unshare", "-nm", "sh", "-c", "echo; exec sleep 3600"], stdout=subprocess.PIPE
        )
        holder.stdout.readline()
        self.prefix = ["nsenter", "-t", str(holder.pid), "-n", "-m", f"--wdns={work_directory}"]
        run_shell(f"ip link add name {self.port} type veth peer name eth0 netns {holder.pid}")
        run_shell(f"ip link set {self.port} master bridge0 up")
        self.run_shell("ip link set lo up; ip link set eth0 up")
        for address in addresses:
            self.run_shell(f"ip address add {address} dev eth0 {'nodad' if ':' in address else ''}")
        self.hosts_path = install_hosts_file(self.port, self.prefix)

    def run_shell(self, command):
        return run_shell(command, self.prefix)

    def set_hosts(self, lines):
        write_file(self.hosts_path, "\n".join(["127.0.0.1 localhost", *lines, ""]))


def create_cgroup(controller, name, settings):
    """Creates a child of this process's cgroup (version 1). Returns its path and the prefix that runs a command in it."""
    match = re.search(
        rf"^\d+:(?:\w+,)?{controller}(?:,\w+)?:(.*)$", read_file("/proc/self/cgroup"), re.M
    )
    if not match:
        raise SetupError(f"the version 1 cgroup controller {controller} is not mounted")
    path = f"/sys/fs/cgroup/{controller}{match[1]}/vsrlog-test-{os.path.basename(work_directory)}-{name}"
    os.mkdir(path)
    cleanup_actions.append(lambda: os.rmdir(path))
    for key, value in settings.items():
        write_file(f"{path}/{key}", value)
    return path, ["sh", "-c", f'echo $$ > {path}/cgroup.procs && exec "$@"', "sh"]


class Cluster:
    def __init__(self, *init_arguments, program="vsrlog", name="cluster", toml=""):
        self.program, self.name, self.directory, self.replicas = program, name, join_path(name), {}
        self.config_path, self.client_prefix, self.prefixes = (
            join_path(name, "cluster.toml"),
            [],
            {},
        )
        run_program(program, "init", self.directory, *init_arguments)
        write_file(self.config_path, f"\n{toml}\n", "a")

    def run_command(self, *arguments, **options):
        options.setdefault("prefix", self.client_prefix)
        return run_program(self.program, *arguments, "--config", self.directory, **options)

    def read_log(self, replica):
        return read_file(join_path(f"{self.name}-{replica}.log")).replace(work_directory + "/", "")

    def start_replica(self, replica, *arguments):
        program = os.path.join(BINARY_DIRECTORY, self.program)
        command = [
            *self.prefixes.get(replica, []),
            program,
            "start",
            "--replica",
            replica,
            "--config",
            self.directory,
        ]
        with open(join_path(f"{self.name}-{replica}.log"), "a") as log:
            self.replicas[replica] = start_process(
                [*command, *arguments], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def start_replicas(self, replicas, timeout_s=60):
        for replica in replicas:
            self.start_replica(replica)
        self.run_command("status", "--wait-s", timeout_s)

    def stop_replicas(self, replicas=None, signal_number=signal.SIGKILL):
        stopped = [
            self.replicas.pop(it) for it in (list(self.replicas) if replicas is None else replicas)
        ]
        for process in stopped:
            process.send_signal(signal_number)
        for process in stopped:
            process.wait()

    def get_status(self):
        return json.loads(self.run_command("status", "--json", check=False).stdout)

    def find_primary_and_view(self):
        def parse_status():
            match = re.search(
                r"replica (\d+) is the primary of view (\d+)",
                self.run_command("status", check=False).text,
            )
            return match and (int(match[1]), int(match[2]))

        return wait_until(parse_status, 30, "no primary")


class LedgerLoad:
    """Runs ledger_load.py. `rows` has one entry per completed batch: (scheduled time, latency in s, error or None)."""

    def __init__(self, cluster, account_count, transfers_per_s, batch_size, prefix=None):
        script = os.path.join(SCRIPT_DIRECTORY, "ledger_load.py")
        command = [PYTHON, script, cluster.config_path, account_count, transfers_per_s, batch_size]
        self.process = start_process(
            [*(prefix or cluster.client_prefix), *command], stdout=subprocess.PIPE, text=True
        )
        if self.process.stdout.readline() != "started\n":
            raise SetupError("ledger_load.py did not start")
        self.rows = []
        threading.Thread(
            target=lambda: [self.rows.append(json.loads(it)) for it in self.process.stdout],
            daemon=True,
        ).start()

    def summarize_interval(self, label, start_time, end_time=None):
        """Prints and returns the figures of the batches that completed between the two monotonic times."""
        end_time = end_time or time.monotonic()
        rows = [row for row in self.rows[:] if start_time <= row[0] + row[1] < end_time]
        latencies = sorted(row[1] * 1000 for row in rows) or [float("inf")]
        reply_times = [start_time, *sorted(row[0] + row[1] for row in rows if not row[2]), end_time]
        figures = {
            "batches_per_s": len(rows) / (end_time - start_time),
            "p50_ms": latencies[len(latencies) // 2],
            "p99_ms": latencies[len(latencies) * 99 // 100],
            "max_ms": latencies[-1],
            "max_gap_ms": max(later - earlier for earlier, later in itertools.pairwise(reply_times))
            * 1000,
            "error_count": sum(bool(row[2]) for row in rows),
        }
        errors = {row[2] for row in rows if row[2]}
        print(
            f"{label}:",
            ", ".join(f"{key} {value:.1f}" for key, value in figures.items()),
            *list(errors)[:2],
            flush=True,
        )
        return figures

    def measure_interval(self, label, duration_s):
        start_time = time.monotonic()
        time.sleep(duration_s)
        return self.summarize_interval(label, start_time)


def run_test(test):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_code = 2
    try:
        run_shell("ip link set lo up")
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
        for process in processes:
            process.wait()
        for action in reversed(cleanup_actions):
            action()
        shutil.rmtree(work_directory, ignore_errors=True)
    sys.exit(exit_code)


def mount_memory_file_system(size_mib):
    """Puts `work_directory` on tmpfs, so that the machine's disk has no effect. Call it before creating a file."""
    run_shell(f"mount -t tmpfs -o size={size_mib}m,mode=755 tmpfs {work_directory}")
    cleanup_actions.append(lambda: subprocess.run(["umount", "-l", work_directory]))


def create_distant_machines(zones, get_round_trip_ms):
    """Returns one machine per entry of `zones`. Machine N has the address 192.0.2.(10 + N), behind delay_router.c."""
    run_shell(f"cc -O2 -o delay_router {SCRIPT_DIRECTORY}/delay_router.c")
    delays_us = [
        int(500 * get_round_trip_ms(source, target)) * (source != target)
        for source in zones
        for target in zones
    ]
    router = start_process(
        [join_path("delay_router"), len(zones), *delays_us], stdout=subprocess.PIPE
    )
    if not router.stdout.readline():
        raise SetupError("delay_router did not start")
    machines = [Machine() for _ in zones]
    for index, machine in enumerate(machines):
        run_shell(f"ip link set wan{index} netns {machine.prefix[2]}")
        machine.run_shell(
            f"ip address add 192.0.2.{10 + index}/24 dev wan{index}; ip link set wan{index} txqueuelen 30000 up"
        )
    return machines
