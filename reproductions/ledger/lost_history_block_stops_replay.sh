#!/usr/bin/env bash
# The steps and the expected behaviour are in the header of lost_history_block_stops_replay.py.
# Exit code: 0 if the product is correct, 1 for the fault, 2 for a setup error.
exec "${PYTHON:-python3}" -B "$(dirname "$0")/lost_history_block_stops_replay.py"
