"""Two of three replicas restart without a cache, and pay one id twice. Then the cluster is asked for a checkpoint.

The cluster must refuse clients until `keep-state`, and then serve the state of the third replica.
CONTROL=1 leaves out the first restarts, so `keep-state` must fail. Needs divergence_services.rs.
"""

import signal

from support import IS_CONTROL, Cluster, ProductFault, run_test, wait_until


def check_refusal(cluster: Cluster) -> None:
    def is_reported() -> bool:
        return [status["wait_reason"] for status in cluster.list_statuses()] == [
            {"kind": "diverged"}
        ] * 3

    if not wait_until(is_reported, 60):
        cluster.print_status()
        raise ProductFault("not every replica reports the dispute")
    for arguments in (["status"], ["submit", 43], ["read", "null", 0]):
        result = cluster.run_command(*arguments, check=False)
        print(result.text)
        if result.returncode == 0 or "keep-state" not in result.text:
            raise ProductFault(
                f"{arguments} exited with {result.returncode}, expected an error that names keep-state"
            )


def check_kept_state() -> None:
    cluster = Cluster(program="divergence_services", SERVICE="payments").create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready()
    cluster.run_command("submit", 42)
    cluster.take_checkpoint()
    if not IS_CONTROL:
        for replica in (0, 1):
            cluster.stop_replicas([replica], signal.SIGTERM)
            cluster.start_replicas([replica]).wait_until_ready()
        cluster.run_command("submit", 42, check=False)
        check_refusal(cluster)
        cluster.run_command("checkpoint")
        check_refusal(cluster)

    result = cluster.run_command("keep-state", "--replica", 2, check=False)
    print(result.text)
    if (result.returncode == 0) == IS_CONTROL:
        raise ProductFault(f"keep-state exited with {result.returncode}")
    cluster.wait_until_ready().run_command("submit", 44)
    paid_ids = [cluster.read_from(replica) for replica in range(3)]
    if paid_ids != ["[42,44]"] * 3:
        raise ProductFault(f"the paid ids are {paid_ids}, expected [42,44] on each replica")


run_test(check_kept_state)
