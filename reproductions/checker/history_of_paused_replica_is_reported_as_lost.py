"""Two of three replicas have damaged segments while the third is paused. No read may report them as lost.

`CONTROL=1` omits the pause.
"""

import os
import runpy

os.environ["MODE"] = "paused"
runpy.run_module("intact_history_is_reported_as_lost")
