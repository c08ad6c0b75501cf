#!/usr/bin/env bash
# Runs subscription_collapses_on_narrow_link.py on a link of 100 Mbit/s.
RATE_MBIT_S=100 exec "$PYTHON" "$(dirname "$0")/subscription_collapses_on_narrow_link.py"
