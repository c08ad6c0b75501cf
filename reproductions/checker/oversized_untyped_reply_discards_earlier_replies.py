"""Runs oversized_reply_discards_earlier_replies.py with an untyped state machine."""

import os
import runpy
from pathlib import Path

os.environ["UNTYPED"] = "1"
runpy.run_path(str(Path(__file__).with_name("oversized_reply_discards_earlier_replies.py")))
