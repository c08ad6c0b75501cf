"""`verify` must fail if values in the embedded store are damaged. CONTROL=1 omits the damage."""

from store_cluster import Cluster, create_put, run_reproduction

VALUE_PREFIX = b"<0000:"
MAX_START_COUNT = 10


def check_verify(is_control: bool) -> str | None:
    with Cluster(replica_count=1) as cluster:
        path = cluster.get_store_directory(0) / "state.redb"
        # The values reach the file only after a later checkpoint, which a shutdown takes.
        for owner in range(MAX_START_COUNT):
            cluster.start_all()
            cluster.wait_until_ready(80)
            cluster.submit_requests(create_put(owner, 0, 1000, 1000))
            cluster.stop_all()
            if VALUE_PREFIX in (content := path.read_bytes()):
                break
        else:
            raise RuntimeError(f"state.redb has no value after {MAX_START_COUNT} shutdowns")
        if not is_control:
            path.write_bytes(content.replace(VALUE_PREFIX, b"=0000:"))
        result = cluster.run_command("verify", "--replica", 0, check=False)
        print(result.stdout + result.stderr)
        expected_code = 0 if is_control else 1
        if result.returncode != expected_code:
            return f"`verify` exited with {result.returncode}, expected {expected_code}"
        return None


run_reproduction(check_verify)
