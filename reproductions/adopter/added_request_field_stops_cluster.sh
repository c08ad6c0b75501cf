#!/usr/bin/env bash
# Runs added_request_field.rs, which describes the case.
timeout 150 "${EXAMPLE_DIR:-$BIN_DIR/examples}/added_request_field"
exit_code=$?
exit $((exit_code > 2 ? 2 : exit_code))
