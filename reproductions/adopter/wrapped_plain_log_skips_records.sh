#!/usr/bin/env bash
# Runs wrapped_plain_log.rs, which describes the case.
timeout 150 "${EXAMPLE_DIR:-$BIN_DIR/examples}/wrapped_plain_log"
exit_code=$?
exit $((exit_code > 2 ? 2 : exit_code))
