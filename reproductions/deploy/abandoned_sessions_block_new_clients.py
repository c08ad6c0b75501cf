"""Clients that exited without `close` must not keep new clients out, or `status` must report that.

Steps: forked workers connect, append one record per client, and end with `os._exit`, as the jobs of a forking task queue do.
They do so up to 450 times per second until a call times out, or until 10% more sessions than `max_sessions` have been opened.
Then run `append` and `status`. MAX_SESSIONS (2,000) scales the limit down; the default of 65,536 takes up to 5 minutes.

Expected: `append` succeeds, or `status` or the log mentions sessions. CONTROL=1 closes each client. Requires root.
"""

import os
import time

import support

import vsrlog

CLIENTS_PER_WORKER, WORKER_COUNT, CLIENTS_PER_S = 100, 4, 450


def run_worker(config_path):
    exit_code, clients = 2, []
    try:
        for _ in range(CLIENTS_PER_WORKER):
            clients.append(vsrlog.LogClient.connect(config_path, timeout=5))
            clients[-1].append(b"job")
            if support.IS_CONTROL:
                clients[-1].close()
        exit_code = 0
    except vsrlog.CallTimeoutError:
        exit_code = 1
    finally:
        os._exit(exit_code)


def run_scenario():
    support.mount_memory_file_system(1000)
    max_sessions = int(os.environ.get("MAX_SESSIONS", 2000))
    cluster = support.Cluster(
        "--replica-count", 1, toml=f"[protocol]\nmax_sessions = {max_sessions}"
    )
    cluster.start_replicas([0])
    start_time, client_count, exit_codes = time.monotonic(), 0, []
    while client_count < max_sessions * 1.1 and not any(exit_codes):
        process_ids = [os.fork() or run_worker(cluster.config_path) for _ in range(WORKER_COUNT)]
        exit_codes = [
            os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) for process_id in process_ids
        ]
        client_count += CLIENTS_PER_WORKER * WORKER_COUNT
        time.sleep(max(0, start_time + client_count / CLIENTS_PER_S - time.monotonic()))
    if 2 in exit_codes:
        raise support.SetupError(
            f"a worker failed without a timeout after about {client_count} clients"
        )
    print(
        f"about {client_count} clients in {time.monotonic() - start_time:.0f} s; all workers have exited"
    )
    append = cluster.run_command("append", "record", check=False, echo=True)
    cluster.run_command("trim", "--before-op", 1, "--timeout-ms", 3000, check=False, echo=True)
    status = cluster.run_command("status", check=False, echo=True)
    if append.returncode != 0 and "session" not in status.text + cluster.read_log(0):
        raise support.ProductFault(
            "new clients are refused, and neither status nor the log says so"
        )


support.run_test(run_scenario)
