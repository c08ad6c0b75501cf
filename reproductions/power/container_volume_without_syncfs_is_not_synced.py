"""power-9 on a file system that never receives `syncfs`, as most FUSE ones do not. CONTROL=1 syncs the volume's parent."""

from container_volume_is_not_synced import check_container
from power_cluster import run_script

run_script(check_container)
