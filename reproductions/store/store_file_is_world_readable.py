"""Under the usual umask, the log and the chunks are private. The embedded store must be private too."""

import os
import stat

from store_cluster import Cluster, create_put, run_reproduction


def reproduce(is_control):
    os.umask(0o077 if is_control else 0o022)
    with Cluster() as cluster:
        cluster.start_all()
        cluster.wait_until_ready()
        cluster.submit_requests(create_put(1, 0, 1, 15))
        cluster.stop_all()
        directory, readable_names = cluster.directory / "replica-0", []
        assert (directory / "store" / "state.redb").exists()
        for path in filter(lambda path: path.is_file(), sorted(directory.rglob("*"))):
            name = path.relative_to(directory)
            print(stat.filemode(path.stat().st_mode), name)
            if path.stat().st_mode & stat.S_IROTH and all(
                (directory / parent).stat().st_mode & stat.S_IXOTH for parent in name.parents
            ):
                readable_names.append(str(name))
        if readable_names:
            return f"expected no data file that other users can read, and found {readable_names}"


run_reproduction(reproduce)
