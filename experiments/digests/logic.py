import signal, time, sys, random, os, shutil, subprocess
from concurrent.futures import ThreadPoolExecutor as P
from fixture import *
seed,n,dur=map(int,sys.argv[1:4]); rng=random.Random(seed); T0=time.monotonic()
def test():
    c=create_service(sys.argv[4]).create_files(n); c.start_replicas(range(n)).wait_until_ready(); total=0; R=range(n)
    def reads(ms):
        out=list(P(n).map(lambda r:c.read_from(r,VSRLOG_TIMEOUT_MS=str(ms)) if r not in paused else None,R))
        if any(o not in(None,str(total)) for o in out): c.print_status(); raise ProductFault(f"WRONG {out} {total}")
        return out
    paused=set(); isb={}
    while time.monotonic()-T0<dur:
        steps=[]; down=rng.choice([None,rng.randrange(n)]) if n>2 else None
        if down is not None: c.stop_replicas([down],rng.choice([9,15]))
        for _ in range(rng.randrange(1,4)):
            c.run_command("submit",100,VSRLOG_TIMEOUT_MS="20000"); total+=100
            if rng.random()<.3: c.run_command("checkpoint",check=False)
        c.run_command("submit",100,VSRLOG_TIMEOUT_MS="20000"); total+=100
        c.stop_replicas([r for r in c.replicas if rng.random()<.85]); isb={}; erased=n<3
        print("round",total,"down",down,"alive",list(c.replicas),end=" ")
        for _ in range(rng.randrange(2,6)):
            for r in rng.sample(R,n):
                z=rng.random()
                if z<.6:
                    if r in c.replicas: c.stop_replicas([r],rng.choice([9,9,15]))
                    if not erased and down in(None,r) and rng.random()<.15 and len(c.replicas)<99 and r==(down if down is not None else r):
                        erased=True; shutil.rmtree(c.get_data_directory(r)); os.mkdir(c.get_data_directory(r)); print(f"e{r}",end=" ")
                    if z<.42: c.start_other_build(r,FEE="7"); isb[r]=1; print(f"B{r}",end=" ")
                    elif z<.52: c.start_replica(r); isb[r]=0; print(f"A{r}",end=" ")
                    else: print(f"k{r}",end=" ")
            print([o and 1 for o in reads(rng.choice([300,1200]))],end=" ")
        c.stop_replicas([r for r in c.replicas if isb.get(r) or not c.is_running(r)])
        c.start_replicas([r for r in R if r not in c.replicas]); print()
        if not wait_until(lambda:all(reads(4000)),25):
            c.print_status(); [print(c.read_log(r)[-1200:]) for r in R]; raise ProductFault("hang")
run_test(test,"")
