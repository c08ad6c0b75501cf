#!/usr/bin/env bash
# Runs the next step of the plan. $SCALE scales it down for a trial.
binaries=${BINARIES:-../candidate/target/release}; state=${STATE:-/tmp/stages-plan}; disk=${DISK:-/var/tmp}; memory=${MEMORY:-/dev/shm}
mkdir -p $state; step=$(cat $state/step 2>/dev/null || echo 0); echo $((step + 1)) >$state/step
root=$(dirname "$0")/..
run_bench() { # variant scenario seconds options
    local variant=$1 scenario=$2 seconds=$3; shift 3
    EXPERIMENT_HARNESS=$variant $binaries/fernhollow bench $root/scenarios/$scenario.toml --directory $memory --max-duration-s $seconds ${SCALE:---max-accounts 500000} --json $state/r.json "$@" >$state/out 2>&1
    python3 -c "
import json; r=json.load(open('$state/r.json')); g=r['generator_lateness']; e=r['emulator']; p=r['processors']
print('$scenario $variant $*', *(f'{k[:-3]}={r[k]:.2f}' for k in ('p50_ms','p99_ms')), f\"gen={g['p50_ms']:.3f}/{g['p99_ms']:.2f} emu={e['lateness_p50_us']}/{e['lateness_p99_us']} cl={p['client_cores']:.2f} rep={sum(p['replica_cores']):.2f} st={p['steal_cores']:.2f}\", r['verified'])"
}
run_round() {
    for variant in base classes apart spin; do run_bench $variant million 5; done
    run_bench base million 5 --stages
    for variant in base classes,apart,spin; do run_bench $variant mission 7; done
    for method in serial copy none; do
        echo $method $(TMPDIR=$disk EXPERIMENT_MARKER=$method $binaries/examples/benchmark --interfaces append --replicas 3 --bytes 64 --in-flight 1 --duration-ms 1500 | tail -n 1)
    done
}
case $step in
0 | 1 | 2) run_round ;;
3)
    cc -O2 -pthread $root/experiments/sync-marker.c -o $state/marker
    stat_file=/sys/dev/block/$(findmnt -no MAJ:MIN -T $disk | tr -d ' ')/stat
    for shape in "1 4" "3 4" "1 368" "6 368"; do $state/marker $disk $shape 8 $stat_file; done
    ;;
4)
    $binaries/fernhollow bench $root/scenarios/mission.toml --directory $disk --max-duration-s ${SECONDS_FULL:-30} $SCALE --stages 2>&1 | tr -s ' ' >$state/table
    sed -n '/^Sampled/,/^HALF/p' $state/table | head -c 1990
    ;;
5) sed -n '/^HALF/,/^checkpoint_t/p' $state/table; tail -n 5 $state/table ;;
esac
exit 0
