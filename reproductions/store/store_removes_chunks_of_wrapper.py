"""A wrapper of an embedded store writes its own chunk once. Later checkpoints must keep that chunk."""

from store_cluster import Cluster, run_reproduction, wait_until


def reproduce(is_control):
    with Cluster(program="store_wrapper") as cluster:
        cluster.environment = {"WRITES_ALWAYS": "1"} if is_control else {}
        cluster.start_all()
        cluster.wait_until_ready()
        for arguments in (["set-limit", "500"], ["add"]):
            previous_op = max(cluster.list_checkpoint_ops())
            cluster.run_command(*arguments)
            if not wait_until(
                lambda: (
                    cluster.list_exited_replicas()
                    or min(cluster.list_checkpoint_ops()) > previous_op
                ),
                30,
            ):
                raise RuntimeError("no checkpoint was saved within 30 s")
            if cluster.list_exited_replicas():
                print(
                    "the chunk was refused:", cluster.read_log(cluster.list_exited_replicas()[0], 1)
                )
                return None
        assert cluster.run_command("get-limit").stdout.strip() == "500"
        cluster.stop_all()
        cluster.start_all()
        cluster.wait_until_ready()
        if (limit := cluster.run_command("get-limit").stdout.strip()) != "500":
            return (
                f"expected the confirmed limit '500' after an orderly restart, and read {limit!r}"
            )


run_reproduction(reproduce)
