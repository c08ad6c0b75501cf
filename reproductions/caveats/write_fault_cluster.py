"""A cluster whose replicas load write_faults.c."""

import os
import struct
import subprocess

import fixture
from fixture import IS_CONTROL, ProductFault, SetupError, join_path, run_test, wait_until  # noqa: F401

MODES = {"garbage": 1, "unreadable": 2, "drop": 3, "all_unreadable": 4, "first_sector": 5}


class Cluster(fixture.Cluster):
    def start_with_faulty_disk(self, replica, *arguments):
        library_path = join_path("write_faults.so")
        if not os.path.exists(library_path):
            source_path = os.path.join(os.path.dirname(os.path.abspath(__file__)), "write_faults.c")
            subprocess.run(
                ["cc", "-O2", "-shared", "-fPIC", "-o", library_path, source_path], check=True
            )
        with open(self.get_fault_path(replica), "ab") as file:
            file.truncate(4096)
        self.start_replica(
            replica,
            *arguments,
            LD_PRELOAD=library_path,
            FAULT_STATE_FILE=self.get_fault_path(replica),
        )

    def arm_fault(self, replica, mode, pattern, countdown, later_count=0, seed=0):
        with open(self.get_fault_path(replica), "r+b", buffering=0) as file:
            file.write(
                struct.pack("4q64s256s", MODES[mode], 0, later_count, seed, pattern.encode(), b"")
            )
            file.seek(8)
            file.write(struct.pack("q", countdown))

    def read_event(self, replica):
        with open(self.get_fault_path(replica), "rb") as file:
            return file.read()[96:352].split(b"\0")[0].decode()
