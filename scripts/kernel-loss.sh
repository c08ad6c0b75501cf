#!/usr/bin/env bash
# Runs scenarios/loss_30.toml with the loss applied by the kernel instead of the emulator, in a new
# network namespace. It needs `unshare`, `ip` and `nft`, and no root where user namespaces are allowed.
#
# Usage: scripts/kernel-loss.sh target/release/fernhollow [options of `fernhollow bench`]
set -euo pipefail

if [[ $# -eq 0 ]]; then
    echo "usage: $0 FERNHOLLOW_PROGRAM [BENCH_OPTION...]" >&2
    exit 2
fi

run_in_namespace() {
    set -euo pipefail
    # Without segmentation offload the filter sees single packets, and not batches of up to 64 KiB.
    ip link set lo up mtu 1500 gso_max_segs 1
    # The emulator still adds the delay, so a packet passes the filter twice: (1 - 0.1633)^2 = 0.7.
    nft -f - <<'RULES'
table inet loss {
    chain input {
        type filter hook input priority filter
        meta l4proto udp meta length > 1500 counter comment "batches"
        meta l4proto udp counter comment "packets"
        meta l4proto udp numgen random mod 10000 < 1633 counter drop comment "dropped"
    }
}
RULES
    local status=0
    "$@" || status=$?
    nft list table inet loss | sed -n 's/.*counter packets \([0-9]*\).*comment "\(.*\)"/\2: \1/p'
    return "$status"
}

directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
scenario=$directory/loss_30_kernel.toml
sed -n '/^\[expect\]/,$p' "$(dirname "$0")/../scenarios/loss_30.toml" >"$scenario"
export -f run_in_namespace
unshare --user --map-root-user --net bash -c 'run_in_namespace "$@"' bash "$1" bench "$scenario" "${@:2}"
