. experiments/lib.sh
run_plan() {
  run_traced nopw,pw,np,dm,dm+nopw,dm+warm,dm+pl "nopw:remote np:remote dm:remote dm+warm:remote dm+pl:remote np:mate dm:mate dm:own" new $B mission 180 --max-accounts 4000000
  export DIR=/dev/shm
  for variant in nofull full full nofull; do
    EXP=$variant run_loaded $variant $B million 25 --stages; show_path
    [ $SECONDS -gt 380 ] && break
  done
  echo $SECONDS s
}
print_part
