#!/usr/bin/env bash
# Applies each patch of this directory in turn to a temporary copy of the checkout, and reports how
# many seeds the simulator took to catch it. Fails if one survives, does not apply or does not build.
#
# usage: run.sh [NAME...]   only these patches; the default is all
#        run.sh --check     only checks that every patch applies
#
# MAX_SEEDS  the number of seeds per patch (default: 50000)
# THREADS    the number of threads of the simulator (default: all cores)
set -euo pipefail

patch_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
checkout=$(cd "$patch_directory/../../.." && pwd)
max_seeds=${MAX_SEEDS:-50000}

copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -R "$checkout"/{Cargo.toml,Cargo.lock,README.md,crates,docs} "$copy"
# Cargo also loads the workspace members outside crates/.
for manifest in "$checkout"/*/Cargo.toml; do
    cp -R "${manifest%/*}" "$copy"
done
cd "$copy"
# Inside another repository, git would skip the paths of a patch without an error.
export GIT_CEILING_DIRECTORIES=${copy%/*}
unset GIT_DIR GIT_WORK_TREE
patches=("$copy"/crates/vsrlog-sim/planted-bugs/*.patch)

if [[ ${1:-} == --check ]]; then
    status=0
    for patch in "${patches[@]}"; do
        git apply --check "$patch" || { echo "${patch##*/} no longer applies" >&2; status=1; }
    done
    exit $status
elif (($# > 0)); then
    patches=()
    for name in "$@"; do
        patches+=("$copy/crates/vsrlog-sim/planted-bugs/$name.patch")
    done
fi

export CARGO_TARGET_DIR=$copy/target CARGO_INCREMENTAL=1
export CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_DEBUG=false

build_simulator() {
    cargo build --release -p vsrlog-sim --bin vsrlog-sim 2>build.log ||
        { cat build.log >&2; return 1; }
}

# Prints the lowest failing seed below $1 and its violation, or nothing if all of them pass.
find_failure() {
    local output
    output=$(target/release/vsrlog-sim --seed-count "$1" ${THREADS:+--threads "$THREADS"} \
        2>/dev/null) && return
    awk '/^seed [0-9]+ failed: / && !count++ { sub(/^seed /, ""); sub(/ failed:/, ""); print }' <<<"$output"
}

# Succeeds if the test $1 of tests/hazards, of the core, of the plain log, of positions, of the embedded store, of the catalog or of the ledger has the result $2.
has_test_result() {
    local output target=(-p vsrlog-sim --test hazards) name=${1#store::}
    [[ $1 != plain_log::* ]] || target=(-p vsrlog --lib)
    [[ $1 != positions::* ]] || target=(-p vsrlog --test cluster)
    [[ $1 != replica::* ]] || target=(-p vsrlog-core --lib)
    [[ $1 != catalog::* ]] || target=(-p vsrlog-catalog --test simulation) name=${1#catalog::}
    [[ $1 != catalog_requests::* ]] || target=(-p vsrlog-catalog --test requests) name=${1#catalog_requests::}
    [[ $1 != store::* ]] || target=(-p vsrlog-cli --test store)
    [[ $1 != jobs::* && $1 != payment_model::* && $1 != request_check::* && $1 != staging::* ]] || target=(-p fernhollow --test state_machine)
    [[ $1 != commands::import::* ]] || target=(-p fernhollow --bin fernhollow)
    output=$(cargo test --release "${target[@]}" -- --exact "$name" 2>&1) || true
    [[ $output == *"test $name ... $2"* ]] || { echo "$output" >&2; return 1; }
}

# A test that fails without a patch proves nothing about the patch.
sed -n 's/^Test: //p' "${patches[@]}" | while read -r test_name; do
    has_test_result "$test_name" ok
done

failure_count=0
needed_seed_count=1
printf '%-48s %8s  %s\n' "planted bug" seeds violation
for patch in "${patches[@]}"; do
    test_name=$(sed -n 's/^Test: //p' "$patch")
    if [[ -n $test_name ]]; then
        git apply "$patch"
        result="test"
        has_test_result "$test_name" FAILED || { result=SURVIVED; failure_count=$((failure_count + 1)); }
        git apply --reverse "$patch"
        printf '%-48s %8s  %s\n' "$(basename "$patch" .patch)" "$result" "$test_name"
        continue
    fi
    git apply "$patch"
    build_simulator
    read -r seed violation <<<"$(find_failure "$max_seeds")"
    git apply --reverse "$patch"
    if [[ -n $seed ]]; then
        printf '%-48s %8d  %.110s\n' "$(basename "$patch" .patch)" $((seed + 1)) "$violation"
        needed_seed_count=$((seed >= needed_seed_count ? seed + 1 : needed_seed_count))
    else
        printf '%-48s SURVIVED %d seeds\n' "$(basename "$patch" .patch)" "$max_seeds"
        failure_count=$((failure_count + 1))
    fi
done

# A seed that fails without a patch proves nothing about the patch.
build_simulator
if ! target/release/vsrlog-sim --seed-count $needed_seed_count ${THREADS:+--threads "$THREADS"} \
    >unpatched.log 2>/dev/null; then
    cat unpatched.log
    echo "the first $needed_seed_count seeds do not pass without a patch"
    exit 1
fi
echo "$((${#patches[@]} - failure_count)) of ${#patches[@]} planted bugs were caught"
((failure_count == 0))
