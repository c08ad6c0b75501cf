#!/usr/bin/env bash
# Runs subscription_collapses_on_narrow_link.py, and requires its rate. The known failure of single consumers is tolerated.
MAX_FAILURE_COUNT=2 exec "$PYTHON" "$(dirname "$0")/subscription_collapses_on_narrow_link.py"
