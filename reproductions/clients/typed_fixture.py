"""Steps that the reproductions with typed_services.rs share."""

import json

from cluster_fixture import Cluster, SetupError, find_example, wait_until


def list_checkpoint_ops(cluster):
    """Return the checkpoint op of each running replica."""
    report = json.loads(cluster.run_command("status", "--json", check=False).stdout)
    return [
        replica["status"]["checkpoint"]["head"]["op"]
        for replica in report["replicas"]
        if replica.get("status")
    ]


def take_checkpoint(cluster):
    """Return whether every running replica has written a new checkpoint."""
    previous_ops = wait_until(
        lambda: cluster.list_stopped_replicas() or list_checkpoint_ops(cluster), 60
    )
    if cluster.list_stopped_replicas():
        return False
    if not previous_ops:
        raise SetupError("no replica reported its checkpoint within 60 s")
    previous_op = max(previous_ops)
    cluster.run_command("checkpoint", check=False)

    def is_finished():
        return (
            cluster.list_stopped_replicas()
            or min(list_checkpoint_ops(cluster), default=0) > previous_op
        )

    if not wait_until(is_finished, 60):
        raise SetupError("no checkpoint was written within 60 s")
    return not cluster.list_stopped_replicas()


def read_state(cluster, *replica):
    return cluster.run_command("read", "null", *replica).stdout.strip()


def check_upgrade(service, requests, base_port, is_preserved):
    """Run release 1, checkpoint, and start release 2. It must stop, or else keep the data."""
    with Cluster(find_example("typed_services"), base_port, SERVICE=f"{service}-1") as cluster:
        cluster.start_all()
        cluster.run_command("submit", *map(json.dumps, requests))
        old_state = read_state(cluster)
        if not take_checkpoint(cluster):
            raise SetupError("release 1 stopped at its checkpoint")
        cluster.stop_all()

        cluster.environment["SERVICE"] = f"{service}-2"
        cluster.start_all(is_waiting=False)
        if wait_until(lambda: len(cluster.list_stopped_replicas()) == 3, 5):
            print("release 2 stopped:", cluster.read_log(0).splitlines()[-1])
            cluster.environment["SERVICE"] = f"{service}-1"
            cluster.start_all()
            return (
                None
                if read_state(cluster) == old_state
                else "release 1 has another state after the refusal"
            )
        cluster.wait_until_ready()
        new_state = read_state(cluster)
        if not is_preserved(json.loads(new_state)):
            return f"release 2 started without an error and changed the state from {old_state} to {new_state}"
