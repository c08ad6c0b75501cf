"""An archive object is lost, and the operator copies it from `history/` in a backup, as docs/operations.md says.

Expected: the records are readable again, or the error names a missing key, and an encrypted archive has no plaintext.
CASE selects the keys of the archive and of the backups. CONTROL=1 gives both the same key.
"""

import glob
import os
import shutil
import signal

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    create_records,
    get_base_port,
    join_path,
    run_test,
    wait_until,
)

KEY_NAMES = {"plain-archive": (None, "b"), "two-keys": ("a", "b"), "plain-backups": ("a", None)}
SETTINGS = "[storage]\nsegment_size_mib = 2\ncheckpoint_interval_mib = 2\nlog_retention_mib = 1"


def format_url(directory_name, key_name):
    return f"file://{join_path(directory_name)}" + (
        f"?key_file={join_path(key_name)}" if key_name else ""
    )


def test():
    case = os.environ.get("CASE", "two-keys")
    archive_key, backup_key = ("a", "a") if IS_CONTROL else KEY_NAMES[case]
    for name in "ab":
        with open(join_path(name), "w") as file:
            file.write(os.urandom(32).hex() + "\n")
    options = ["--archive", format_url("archive", archive_key), "--local-budget-mib", 1]
    cluster = Cluster("cluster").create(1, get_base_port(29460), *options, toml=SETTINGS)
    cluster.start_replicas([0])
    records = create_records("plaintext", 6000, 2000)
    for start in range(0, len(records), 1000):
        cluster.append_records(records[start : start + 1000])
    local_pattern = cluster.get_data_directory(0) + "/history/*/000000000000*"
    archive_pattern = join_path("archive/*/000000/000/000000000000-*")
    wait_until(
        lambda: glob.glob(archive_pattern) and not glob.glob(local_pattern),
        60,
        "segment 0 is not freed",
    )
    cluster.run_command("backup", "create", format_url("backups", backup_key), "--replica", 0)
    cluster.stop_replicas(signal_number=signal.SIGTERM)

    (archived_path,) = glob.glob(archive_pattern)
    os.unlink(archived_path)
    name = os.path.basename(archived_path)
    shutil.copyfile(join_path("backups/history/000000/000", name), archived_path)

    cluster.start_replicas([0])
    actual, error = cluster.read_records()
    status = cluster.run_command("status", check=False).text
    print(error, status, sep="\n")
    if actual != records and "key" not in error + status:
        raise ProductFault(f"an intact object with another key counts as damage: {error}")
    with open(archived_path, "rb") as file:
        if archive_key and b"plaintext" in file.read():
            raise ProductFault("the encrypted archive has plaintext, and status reports nothing")


run_test(test)
