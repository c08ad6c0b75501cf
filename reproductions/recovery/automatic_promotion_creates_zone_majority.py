"""No zone may get a majority of the voters without --allow-single-point-of-failure.

All settings are the defaults.

1. Of six voters in three zones, both of zone 0 are killed, and the primary demotes them (left out with CONTROL=1).
2. The operator runs `member add --zone 0 --allow-fewer-copies` three times, as the refusal without that flag
   advises. That flag does not waive the check of the zones. A refusal ends this step.
3. The two old replicas return, and the primary promotes them.

Expected: zone 0 has at most half of the voters.
"""

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    complete_member_command,
    get_base_port,
    run_test,
    wait_until,
)


def test():
    port, zone_replicas = get_base_port(27070), [0, 1]
    cluster = Cluster("cluster").create(6, port).start_replicas(range(6))

    def is_demoted():
        return "demoted" in cluster.run_command("status", check=False).text.lower()

    if not IS_CONTROL:
        cluster.stop_replicas(zone_replicas)
        wait_until(is_demoted, 40, "no demotion")
    for offset in (6, 7, 8):
        if (
            replica := complete_member_command(
                cluster, "add", f"127.0.0.1:{port + offset}", "--zone", 0, "--allow-fewer-copies"
            )
        ) is None:
            break
        zone_replicas.append(replica)
    if not IS_CONTROL:
        cluster.start_replicas([0, 1])
        wait_until(lambda: not is_demoted(), 10)
    cluster.run_command("status", echo=True)
    voters = [it["id"] for it in cluster.get_status()["replicas"] if it["member_role"] == "voter"]
    if 2 * len(set(voters) & set(zone_replicas)) > len(voters):
        cluster.stop_replicas(zone_replicas)
        cluster.run_command("append", "record", "--timeout-ms", 15_000, check=False, echo=True)
        raise ProductFault(
            f"zone 0 has the replicas {zone_replicas}, a majority of the voters {voters}"
        )


run_test(test)
