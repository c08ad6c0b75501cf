#!/usr/bin/env bash
# Checks that the products build without the optional features, and then contain no test tooling.
# Each package is checked alone, because a build of several unifies their features.
set -euo pipefail
cd "$(dirname "$0")/.."

test_tools='^(vsrlog-harness|vsrlog-sim|plotters) |\[(.*,)?(testing|simulator|memory-disk)(,.*)?\]'
server_parts='^(vsrlog|vsrlog-storage|vsrlog-cli|clap|mimalloc|libmimalloc-sys|reqwest) '

# Usage: check_dependencies FORBIDDEN_PATTERN CARGO_ARGUMENT...
check_dependencies() {
    local forbidden_pattern=$1 tree
    shift
    tree=$(cargo tree --locked --edges normal,build --prefix none --format '{p} [{f}]' "$@")
    if grep -E "$forbidden_pattern" <<<"$tree"; then
        echo "error: 'cargo build $*' compiles the packages or features above" >&2
        return 1
    fi
}

check_dependencies "$test_tools|$server_parts" -p fernhollow --no-default-features
check_dependencies "$test_tools|$server_parts" -p vsrlog-python
check_dependencies "$test_tools|$server_parts" -p vsrlog-c
check_dependencies "$test_tools" -p fernhollow --no-default-features --features cli
check_dependencies "$test_tools" -p vsrlog-cli

cargo clippy --profile lint --locked -p fernhollow --no-default-features -- -D warnings
cargo clippy --profile lint --locked -p fernhollow --no-default-features --features cli -- -D warnings
cargo clippy --profile lint --locked -p fernhollow-audit -- -D warnings
