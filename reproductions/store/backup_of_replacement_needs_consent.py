"""A restored cluster must accept the only executable that ever ran, also if the backup came from a replaced disk.

The scenario and the control are those of backup_of_replacement_omits_executable.py.
"""

from backup_of_replacement_omits_executable import reproduce
from store_cluster import run_reproduction

run_reproduction(lambda is_control: reproduce(is_control, changes_executable=False))
