"""Starts replicas as processes, with a wall clock offset that only these processes see."""

import atexit
import http.client
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import time
import traceback

CLOCK_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
/* Adds the 64-bit number of seconds in $CLOCK_OFFSET_FILE to CLOCK_REALTIME. */
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*read_clock)(clockid_t, struct timespec *);
    static volatile long *offset_s;
    if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int result = read_clock(clock, time);
    if (clock != CLOCK_REALTIME) return result;
    if (!offset_s) offset_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
    time->tv_sec += *offset_s;
    return result;
}
"""

IS_CONTROL = os.environ.get("CONTROL") == "1"


def report_failure(message):
    print(f"FAIL: {message}", flush=True)
    sys.exit(1)


def report_setup_error(message):
    print(f"SETUP ERROR: {message}", flush=True)
    sys.exit(2)


def run_main(main):
    """Runs `main`, and turns an unexpected exception into exit code 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(130))
    try:
        main()
    except Exception:
        traceback.print_exc()
        report_setup_error("unexpected exception")
    print("PASS")


def compose_id(time_ms, suffix):
    return time_ms << 80 | suffix


class Cluster:
    def __init__(
        self, base_port, settings="", program="fernhollow", replica_count=3, budget_mib=None
    ):
        self.binary = os.path.realpath(
            os.path.join(os.environ.get("BIN_DIR", "target/release"), program)
        )
        if not os.access(self.binary, os.X_OK):
            report_setup_error(f"{program} is not built")
        self.work_directory = subprocess.check_output(["mktemp", "-d"], text=True).strip()
        self.directory = f"{self.work_directory}/cluster"
        self.replica_count, self.processes, self.offset_s = replica_count, {}, 0
        self.base_port = int(os.environ.get("BASE_PORT", base_port))
        self.mount_points = []
        atexit.register(self.clean_up)
        library = f"{self.work_directory}/clock_offset.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-O2", "-o", library, "-x", "c", "-", "-ldl"],
            input=CLOCK_SOURCE,
            text=True,
            check=True,
        )
        self.environment = dict(os.environ, LD_PRELOAD=library)
        self.set_clock_offset(0)
        arguments = ["--replica-count", replica_count, "--base-port", self.base_port]
        if budget_mib is not None:
            os.mkdir(f"{self.work_directory}/archive")
            arguments += [
                "--archive",
                f"{self.work_directory}/archive",
                "--local-budget-mib",
                budget_mib,
            ]
        self.run_checked("init", self.directory, *arguments)
        with open(self.get_config_path(), "a") as file:
            file.write(f"\n{settings}\n")

    def mount_data_directories(self, size_mib):
        """Moves each data directory to a tmpfs of `size_mib`. The caller must have its own mount namespace."""
        for replica in range(self.replica_count):
            path = f"{self.directory}/replica-{replica}"
            os.rename(path, f"{path}-initial")
            os.mkdir(path)
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", path], check=True
            )
            self.mount_points.append(path)
            shutil.copytree(f"{path}-initial", path, dirs_exist_ok=True)

    def get_config_path(self):
        return f"{self.directory}/cluster.toml"

    def get_environment(self, clock_name):
        return dict(
            self.environment,
            VSRLOG_CONFIG=self.directory,
            CLOCK_OFFSET_FILE=f"{self.work_directory}/offset-{clock_name}",
        )

    def set_clock_offset(self, offset_s, clock_names=None):
        """Sets the clocks of the replicas in `clock_names`, or else of all replicas and commands."""
        if clock_names is None:
            self.offset_s, clock_names = offset_s, ["commands", *range(self.replica_count)]
        for name in clock_names:
            descriptor = os.open(f"{self.work_directory}/offset-{name}", os.O_WRONLY | os.O_CREAT)
            os.write(descriptor, struct.pack("<q", offset_s))
            os.close(descriptor)

    def get_time_ms(self):
        return time.time_ns() // 1_000_000 + 1000 * self.offset_s

    def run_command(self, *arguments):
        return subprocess.run(
            [self.binary, *map(str, arguments)],
            env=self.get_environment("commands"),
            capture_output=True,
            text=True,
            stdin=subprocess.DEVNULL,
            timeout=150,
        )

    def run_checked(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode != 0:
            raise RuntimeError(
                f"{arguments} exited with {result.returncode}: {result.stdout} {result.stderr}"
            )
        return result.stdout

    def start_replica(self, replica):
        with open(f"{self.work_directory}/replica-{replica}.log", "a") as log:
            self.processes[replica] = subprocess.Popen(
                [self.binary, "start", "--replica", str(replica)],
                env=self.get_environment(replica),
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=log,
            )

    def kill_replica(self, replica):
        process = self.processes.pop(replica)
        process.kill()
        process.wait()

    def start_replicas(self):
        for replica in range(self.replica_count):
            self.start_replica(replica)
        self.wait_until_ready()

    def kill_replicas(self):
        for replica in list(self.processes):
            self.kill_replica(replica)

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def wait_until_ready(self):
        self.run_checked("status", "--wait-s", 60)

    def move_time(self, offset_s):
        """Sets all clocks, and makes log time follow with `reset-time`."""
        self.set_clock_offset(offset_s)
        for _ in range(20):
            time.sleep(0.25)
            result = self.run_command("reset-time")
            if result.returncode == 0:
                return
        raise RuntimeError(f"reset-time failed: {result.stderr}")

    def write_checkpoint(self, *options):
        """Makes every running replica finish a checkpoint, through a `delete-history` that deletes nothing."""
        last_op = max(self.get_metric(replica, "vsrlog_commit_op") for replica in self.processes)
        self.run_checked("delete-history", "--before-op", 1, *options)
        deadline = time.monotonic() + 60
        while any(
            self.get_metric(replica, "vsrlog_checkpoint_op") <= last_op
            for replica in self.processes
        ):
            if time.monotonic() > deadline:
                raise RuntimeError(f"no checkpoint after op {last_op} within 60 s")
            time.sleep(0.05)

    def get_metric(self, replica, name):
        connection = http.client.HTTPConnection("127.0.0.1", self.base_port + replica, timeout=20)
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
        connection.close()
        return next(int(float(line.split()[1])) for line in lines if line.startswith(name + " "))

    def read_log(self, replica):
        with open(f"{self.work_directory}/replica-{replica}.log") as log:
            return log.read()

    def submit_transfer(self, transfer_id, amount):
        """Returns the output of a transfer from account 1 to account 2."""
        result = self.run_command(
            "transfer", "--from", 1, "--to", 2, "--amount", amount, "--id", transfer_id
        )
        return (result.stdout + result.stderr).strip()

    def commit_transfer(self, transfer_id, amount):
        """Returns the op of a transfer that must succeed."""
        output = self.submit_transfer(transfer_id, amount)
        if "committed at op" not in output:
            report_setup_error(f"a transfer with a new id failed: {output}")
        return int(output.split()[-1])

    def get_credits(self, account):
        return int(self.run_checked("balance", account).splitlines()[1].split()[3])

    def clean_up(self):
        self.kill_replicas()
        for path in self.mount_points:
            subprocess.run(["umount", path])
        shutil.rmtree(self.work_directory, ignore_errors=True)
