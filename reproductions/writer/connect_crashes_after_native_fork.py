"""The child of a fork from C must be able to connect, if the parent's `connect` has finished long before.

A server that embeds Python, such as uWSGI, forks its workers with the C library's `fork`, and runs no `before` handler of
`os.register_at_fork`. The child runs eight short threads, and then connects. CONTROL=1 forks with `os.fork`.
"""

import subprocess
import sys

from log_cluster import IS_CONTROL, Cluster, SetupError, run_reproduction

PROGRAM = """
import ctypes, os, sys, threading, time, vsrlog
config_path, is_control = sys.argv[1], sys.argv[2] == "True"
with vsrlog.LogClient.connect(config_path) as log:
    log.append(b"parent")
time.sleep(0.5)
if (process_id := os.fork() if is_control else ctypes.PyDLL(None).fork()) == 0:
    if not is_control:
        ctypes.pythonapi.PyOS_AfterFork_Child()
    barrier = threading.Barrier(8)
    threads = [threading.Thread(target=barrier.wait) for _ in range(8)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    time.sleep(0.5)
    vsrlog.LogClient.connect(config_path).append(b"child")
    os._exit(0)
print(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]))
"""


def check_behavior():
    cluster = Cluster.create_cluster(7400, replica_count=1)
    cluster.start_replicas()
    command = [sys.executable, "-c", PROGRAM, cluster.config_path, str(IS_CONTROL)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    if result.returncode:
        raise SetupError(f"the parent exited with {result.returncode}: {result.stderr}")
    exit_code = int(result.stdout)
    return exit_code == 0, f"the child exited with {exit_code} {result.stderr}"


run_reproduction(check_behavior)
