"""An earlier release appends one batch of three records. After the upgrade, the last position names the first of them.

CONTROL=1 appends the batch with the current release. RELEASE defaults to a31b98e.
"""

import os

from support import IS_CONTROL, ProductFault, SetupError, create_cluster, run_script


def run_scenario(directory):
    import vsrlog

    cluster = create_cluster(
        directory / "cluster",
        "vsrlog",
        "current" if IS_CONTROL else os.environ.get("RELEASE", "a31b98e"),
    )
    cluster.create_files(3)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    cluster.run_checked("append", "opened", "paid", "closed")
    cluster.stop_replicas()
    cluster.use_current_release()
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()

    with vsrlog.LogClient.connect(cluster.config_path) as log:
        positions = [record.position for record in log.read_records(0, 10)]
        if len(positions) != 3 or positions[0].op != positions[2].op:
            raise SetupError(f"expected three records in one op, got {positions}")
        errors = []

        def read_previous_position():
            writer = log.acquire_writer()
            writer.release_log()
            return writer.previous_position

        for name, read_position in [
            ("find_last_position", log.find_last_position),
            ("previous_position", read_previous_position),
        ]:
            try:
                if (position := read_position()) != positions[2]:
                    errors.append(f"{name} is {tuple(position)}")
            except vsrlog.Error as error:
                print(f"{name} is refused: {error}")
        try:
            log.append_after(positions[0], [b"paid again"])
            errors.append(
                f"append_after({tuple(positions[0])}) succeeded although two records follow that position"
            )
        except vsrlog.Error as error:
            print(f"the outdated append_after is refused: {error}")
    if errors:
        raise ProductFault(
            f"expected the last position {tuple(positions[2])}, but " + "; ".join(errors)
        )


run_script(run_scenario)
