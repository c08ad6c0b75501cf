"""Runs follower_without_item_skips_after_rollback.py with `fernhollow export`."""

import os
import runpy
from pathlib import Path

os.environ["KIND"] = "export"
runpy.run_path(str(Path(__file__).with_name("follower_without_item_skips_after_rollback.py")))
