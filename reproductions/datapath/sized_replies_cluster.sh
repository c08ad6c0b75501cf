# shellcheck shell=bash
# Starts REPLICA_COUNT (3) replicas of sized_replies.rs with default settings on loopback.
set -u
base_port=23510
report_setup_error() { echo "SETUP ERROR: $*"; exit 2; }
work_directory=$(mktemp -d) || exit 2
clean_up() {
    local pids
    mapfile -t pids < <(jobs -p)
    exec 2>/dev/null
    kill -9 "${pids[@]}"
    wait
    rm -rf "$work_directory"
}
trap clean_up EXIT
trap 'exit 130' INT TERM

binary=$EXAMPLE_DIR/sized_replies
export VSRLOG_CONFIG=$work_directory/cluster
replica_count=${REPLICA_COUNT:-3}
"$binary" init "$VSRLOG_CONFIG" --replica-count "$replica_count" --base-port "$base_port" >/dev/null || report_setup_error "init failed"
for ((replica = 0; replica < replica_count; replica++)); do
    "$binary" start --replica "$replica" </dev/null >"$work_directory/replica-$replica.log" 2>&1 &
done
"$binary" status --wait-s 60 >/dev/null 2>&1 || report_setup_error "the cluster is not ready after 60 s"

# Argument: the exit code of the client.
report_result() {
    case $1 in
        0) echo PASS; exit 0 ;;
        1) echo FAIL; exit 1 ;;
        *) report_setup_error "the client exited with $1" ;;
    esac
}
