#!/bin/bash
# The first call in the candidate measures; each later call prints the next part of the results.
R=/tmp/results; M=$PWD/target/release/examples/many_groups; export RUST_BACKTRACE=0
run() { # directory, group count, environment, arguments
  ((SECONDS > 420)) && return
  local d0=($(grep ' vda ' /proc/diskstats)) s0=($(head -1 /proc/stat))
  echo "# $1 $2 $3" >>$R; [[ $1 == shm ]] && T=/dev/shm || T=$PWD
  env TMPDIR=$T $3 timeout 240 $5 $M --group-count $2 ${4---skip-idle} 2>/tmp/err | sed -E 's/ calls in flight//; s/records\/s in//; s/after a kill: half serve after/kill/; s/the node has opened all groups again after/open/; s/ (records|cores|ops\/s,? on|after|of)//g; s/.*groups: all serve/up/' | tr '\n' ';' >>$R
  local d1=($(grep ' vda ' /proc/diskstats)) s1=($(head -1 /proc/stat))
  echo " w=$((d1[7]-d0[7])) MB=$(((d1[9]-d0[9])/2048)) steal=$((s1[8]-s0[8])) $(tail -c 100 /tmp/err)" >>$R
}
if [[ ! -e $R ]]; then
  for i in 1 2 3 4 5 6 7 8; do dd if=/dev/zero of=/dev/shm/w$i bs=1M count=3000 2>/dev/null & done; wait; rm /dev/shm/w?
  source experiments/plan.sh
  split -b 1900 -d $R /tmp/part
fi
f=$(ls /tmp/part0? 2>/dev/null | head -1); [[ $f ]] && cat $f && rm $f; true
