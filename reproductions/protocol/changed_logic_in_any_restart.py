"""Changed logic without a new version rewrites no acknowledged balance, however the replicas are restarted.

Each case acknowledges a balance of 100, and restarts with a binary whose replay would give 93. Afterwards the
previous binary must start on every directory, and answer 100. CONTROL=1 restarts with the same logic.
Needs divergence_services.rs.
"""

import signal

from support import IS_CONTROL, Cluster, ProductFault, run_test, wait_until


def has_checkpoint(cluster: Cluster) -> bool:
    return (
        min((status["checkpoint"]["head"]["op"] for status in cluster.list_statuses()), default=0)
        > 0
    )


def check_balance(cluster: Cluster, replica: int, may_stop: bool) -> str:
    """Return "100" or "stopped"."""
    balance = wait_until(
        lambda: cluster.read_from(replica) if cluster.is_running(replica) else "stopped", 30
    )
    is_refused = balance == "stopped" and "the replay of ops" in cluster.read_log(replica)
    if balance != "100" and not (may_stop and is_refused):
        raise ProductFault(f"{cluster.name}: replica {replica} gives {balance}, expected 100")
    return balance


def is_replay_refused(cluster: Cluster, group: list[int]) -> bool:
    """Unless a quorum has the confirmed results, the replicas keep running and answer nothing."""
    if any(cluster.read_from(replica, VSRLOG_TIMEOUT_MS="5000") for replica in group):
        return False
    rows = cluster.get_status()["replicas"]
    reasons = [(rows[replica]["status"] or {}).get("wait_reason") or {} for replica in group]
    return {reason.get("kind") for reason in reasons} <= {"replay_check", "outvoted", "diverged"}


def check_restart(groups: list[list[int]], stop_signal: signal.Signals) -> None:
    replicas = [replica for group in groups for replica in group]
    name = f"{len(replicas)}-replicas-{len(groups)}-groups-{stop_signal.name}"
    cluster = Cluster(name, "divergence_services", SERVICE="balance").create_files(len(replicas))
    cluster.start_replicas(replicas).wait_until_ready().run_command("submit", 100)
    # The replies are empty, so after a kill of all replicas only the checkpoint of the idle cluster is left.
    if stop_signal == signal.SIGKILL and len(groups) == 1:
        wait_until(lambda: has_checkpoint(cluster), 10)
    outcomes = []
    for group in groups:
        cluster.stop_replicas(group, stop_signal)
        for replica in group:
            cluster.start_replica(replica, FEE="0" if IS_CONTROL else "7")
        if 2 * len(group) > len(replicas) and not IS_CONTROL and is_replay_refused(cluster, group):
            outcomes += ["refused"] * len(group)
            cluster.stop_replicas(group)
        else:
            outcomes += [check_balance(cluster, replica, not IS_CONTROL) for replica in group]
        cluster.start_replicas(
            [replica for replica in group if not cluster.is_running(replica)]
        ).wait_until_ready()
    print(name, outcomes, flush=True)

    cluster.stop_replicas(replicas)
    cluster.start_replicas(replicas)
    for replica in replicas:
        check_balance(cluster, replica, may_stop=False)
    cluster.stop_replicas(replicas)


def check_restarts() -> None:
    for stop_signal in (signal.SIGKILL, signal.SIGTERM):
        for groups in ([[0], [1], [2]], [[0, 1], [2]], [[0, 1, 2]], [[0]]):
            check_restart(groups, stop_signal)


run_test(check_restarts)
