"""Runs python_export_skips_after_rollback_and_deletion.py without the interrupted batch."""

import os
import runpy
from pathlib import Path

os.environ["SKIP_BATCH"] = "1"
runpy.run_path(str(Path(__file__).with_name("python_export_skips_after_rollback_and_deletion.py")))
