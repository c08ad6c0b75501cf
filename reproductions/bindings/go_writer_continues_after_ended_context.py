"""After the context of a Go writer's append has ended, further appends must fail with WriterStopped.

The replica is paused while `writer.StartAppend(record).Wait(ctx)` waits, and the program repeats the append after the error.
CONTROL=1 calls `writer.Append(ctx, record)` instead.
"""

import os
import signal
import subprocess

from support import BINARY_DIRECTORY, IS_CONTROL, Cluster, SetupError, build_go_program, run_check


def exchange_line(process):
    print(file=process.stdin, flush=True)
    return process.stdout.readline().split()


def check_writer():
    program = build_go_program("pipelined_writer")
    with Cluster(BINARY_DIRECTORY / "vsrlog", 27400, replica_count=1) as cluster:
        cluster.start_all()
        command = [program, cluster.config_path, "Append" if IS_CONTROL else "StartAppend"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(command, text=True, **pipes) as process:
            if process.stdout.readline() != "connected\n":
                raise SetupError("the writer has not connected")
            cluster.signal_all(signal.SIGSTOP)
            for replica in cluster.processes.values():
                os.waitid(os.P_PID, replica.pid, os.WSTOPPED)
            is_cancelled = exchange_line(process) == ["true"]
            cluster.signal_all(signal.SIGCONT)
            if not is_cancelled:
                raise SetupError("the context has not ended the wait")
            is_stopped, *records = exchange_line(process)
    return is_stopped == "true", f"WriterStopped is {is_stopped}, and the log has {records}"


run_check("WriterStopped after the ended context", check_writer)
