"""Extends ../protocol/support.py with disk faults, power losses and other builds."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback

SCRIPT_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
sys.path.append(os.path.join(SCRIPT_DIRECTORY, "..", "protocol"))

import support
from support import (  # noqa: F401
    IS_CONTROL,
    ProductFault,
    SetupError,
    find_base_port,
    join_path,
    processes,
    wait_until,
)

# Each run has its own directory of restart records, so that a simulated power loss deletes only those.
runtime_directory = tempfile.mkdtemp(dir="/dev/shm")


class Cluster(support.Cluster):
    def create_files(self, replica_count, *arguments):
        return super().create_files(
            replica_count, *arguments, toml=f'[storage]\nruntime_directory = "{runtime_directory}"'
        )

    def get_fault_path(self, replica):
        return join_path(f"{self.name}-{replica}.fault")

    def start_with_faulty_disk(self, replica, **environment):
        library_path = join_path("disk_faults.so")
        if not os.path.exists(library_path):
            source_path = os.path.join(SCRIPT_DIRECTORY, "disk_faults.c")
            subprocess.run(
                ["cc", "-O2", "-shared", "-fPIC", "-o", library_path, source_path], check=True
            )
        self.start_replica(
            replica,
            LD_PRELOAD=library_path,
            DISK_FAULT_FILE=self.get_fault_path(replica),
            **environment,
        )

    def set_disk_fault(self, replicas, fault):
        """Select a fault of disk_faults.c, or none if fault is empty."""
        for replica in replicas:
            with open(self.get_fault_path(replica), "w") as file:
                file.write(fault)

    def start_other_build(self, replica, **environment):
        """Start replica with an executable that has another checksum."""
        program, other_program = self.program, join_path("other_build")
        if not os.path.exists(other_program):
            with open(shutil.copy(program, other_program), "ab") as file:
                file.write(b"\0")
        self.program = other_program
        self.start_replica(replica, **environment)
        self.program = program

    def connect_log(self):
        import vsrlog

        return vsrlog.LogClient.connect(self.config_path, timeout=3)

    def cut_power(self):
        self.stop_replicas(self.replicas)
        for name in os.listdir(runtime_directory):
            os.remove(os.path.join(runtime_directory, name))

    def get_checkpoint_op(self, replica):
        status = self.get_status()["replicas"][replica]["status"]
        return status["checkpoint"]["head"]["op"] if status else 0

    def take_log_checkpoint(self):
        """Cause a checkpoint of a plain log by a trim that removes nothing, and wait until replica 0 has saved it."""
        previous_op = self.get_checkpoint_op(0)
        self.run_command("trim", "--before-op", 1)
        wait_until(lambda: self.get_checkpoint_op(0) > previous_op, 20, "no new checkpoint")

    def is_serving(self, timeout_s):
        return wait_until(lambda: self.get_status().get("is_serving"), timeout_s)

    def add_member(self, zone, *arguments):
        """Add and start a member, and return its id."""
        command = [
            self.program,
            "member",
            "add",
            f"127.0.0.1:{find_base_port(1)}",
            "--zone",
            str(zone),
            *arguments,
        ]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=self.environment)
        processes.append(process)
        replica = int(process.stdout.readline().split()[1])
        self.start_replica(replica)
        process.communicate(timeout=60)
        if process.returncode != 0:
            raise SetupError(f"member add exited with {process.returncode}")
        return replica

    def reuse_id(self, expected_id):
        """Add and remove standbys until one gets expected_id, and leave that one running."""
        for _ in range(40):
            if (replica := self.add_member(1, "--standby")) == expected_id:
                return
            self.run_command("member", "remove", replica)
            self.stop_replicas([replica])
            shutil.rmtree(self.get_data_directory(replica))
        raise SetupError(f"no new member got the id {expected_id}")

    def delete_files(self):
        self.stop_replicas(self.replicas)
        shutil.rmtree(self.directory, ignore_errors=True)


def create_service(service, name="cluster", **environment):
    """Return a Cluster of caveats_services.rs."""
    return Cluster(
        name,
        os.path.join(os.environ["EXAMPLE_DIR"], "caveats_services"),
        SERVICE=service,
        **environment,
    )


def run_test(test, expectation):
    """Run test, which returns what happened or raises ProductFault with it."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exit_code = 2
    try:
        print(f"PASS: expected {expectation}; {test()}")
        exit_code = 0
    except ProductFault as fault:
        print(f"FAIL: expected {expectation}; {fault}")
        exit_code = 1
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP ERROR: {error}")
    finally:
        for process in processes:
            process.kill()
            process.wait()
        shutil.rmtree(support.work_directory, ignore_errors=True)
        shutil.rmtree(runtime_directory, ignore_errors=True)
    sys.exit(exit_code)


def check_cases(check_case, cases):
    """Run check_case for the cases that the command line names, or else for all, and combine the results."""
    faults, results = [], []
    for case in sys.argv[1:] or cases:
        try:
            results.append(f"{case}: {check_case(case)}")
        except ProductFault as fault:
            faults.append(f"{case}: {fault}")
        except SetupError as error:
            # A repetition after a missed trigger must not discard the fault of an earlier case.
            if not faults:
                raise
            results.append(f"{case}: {error}")
    if faults:
        print(*results, sep="\n")
        raise ProductFault("; ".join(faults))
    return "; ".join(results)
