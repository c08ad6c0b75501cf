. experiments/lib.sh
run_plan() {
  for round in 1 2; do
    for variant in old new noplace spare tolerant noplace,tolerant,ahead; do [ $SECONDS -lt 250 ] && EXP_ENTRY=backup run_lones $variant; done
    for variant in old new; do [ $SECONDS -lt 250 ] && printf 'primary ' && EXP_ENTRY=primary run_lones $variant; done
  done
  echo $SECONDS s
  EXP_ON=few,nozero EXP_MIX=poll,early,apply,wal,client,nobulk,nodigest,lateseal run_bench mix $NEW mission 150 --stages; show_path
  [ $SECONDS -lt 440 ] && run_bench new $NEW mission 15
  echo $SECONDS s
}
print_part
