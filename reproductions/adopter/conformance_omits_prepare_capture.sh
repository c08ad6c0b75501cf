#!/usr/bin/env bash
# Runs conformance_prepare_capture.rs, which describes the case.
timeout 150 "${EXAMPLE_DIR:-$BIN_DIR/examples}/conformance_prepare_capture"
exit_code=$?
exit $((exit_code > 2 ? 2 : exit_code))
