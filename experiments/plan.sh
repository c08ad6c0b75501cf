run shm 1; run shm 48; run shm 48 FL=2; run shm 48 WK=0; run shm 48 JW=999
run disk 48; run disk 48 JW=999; run disk 1; run disk 48 "FL=2"
run disk 1000 "" ""
run disk 1000 EL=1000; run disk 1000 WT=32; run disk 1000 JW=999; run disk 48 JB=16
run shm 48 "" --skip-idle "perf record -q -F 499 -o /tmp/p"
perf report -i /tmp/p --sort comm --stdio 2>/dev/null | grep -v '^#' | sed -E 's/vsr[0-9]//' | awk '{a[$2]+=$1} END{for(k in a) print a[k],k}' | sort -rn | head -9 | tr '\n' ' ' >>$R
