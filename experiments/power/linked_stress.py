import os, random, signal, threading, time, shutil, glob, subprocess
from support import *
from vsrlog import LogClient
SEED=int(os.environ.get("SEED",1)); rng=random.Random(SEED); port=get_base_port(29420)
ARCHIVE=os.environ.get("ARCHIVE")=="1"; DURATION=int(os.environ.get("DURATION",150))
def create_record(i):
    r=random.Random(i); size=r.choice([100,17000,40000,200000,200000,600000,900000])
    return b"%08d"%i+(r.randbytes(size) if SEED%2 else bytes(size))
def test():
    keys=join_path("keys"); open(keys,"w").write(os.urandom(32).hex()+"\n")
    a=["--archive",f"file://{join_path('archive')}?key_file={keys}","--local-budget-mib",30]*ARCHIVE
    c=Cluster("c").create(3,port,*a,toml="[storage]\nsegment_size_mib=8\ncheckpoint_interval_mib=8\nlog_retention_mib=4\nmemory_limit_mib=1024").start_replicas(range(3))
    client=LogClient.connect(c.config_path,timeout=90).with_timeout(90)
    acked={}; stop=threading.Event(); errors=[]; first=[0]
    def load(k):
        i=k
        while not stop.wait(0.09):
            try: acked[i]=client.append(create_record(i))
            except Exception as e: errors.append(e); print("append",repr(e))
            i+=3
    ts=[threading.Thread(target=load,args=[k],daemon=True) for k in range(3)]; [t.start() for t in ts]
    import vsrlog
    passes=[0,0]
    def sub():
        cl=LogClient.connect(c.config_path,timeout=90).with_timeout(90)
        while not stop.wait(.7):
            ex=[(p,i) for i,p in dict(acked).items() if p.op>=first[0]]; ex.sort(); ex=ex[-250:]
            if len(ex)<5: continue
            k=0; last=(0,0)
            try:
                for r in cl.subscribe(ex[0][0]):
                    i=int(r.body[:8])
                    if (r.op,r.item_index)<=last or r.body!=create_record(i) or r.op>ex[k][0].op: print("SUBFAULT",r.op,last,ex[k],flush=True); break
                    last=(r.op,r.item_index)
                    if i==ex[k][1]: k+=1
                    if k==len(ex): passes[0]+=1; break
            except vsrlog.TrimmedError: passes[1]+=1
            except Exception as e: print("SUBERR",repr(e),flush=True)
        print("SUBPASSES",passes)
    ts.append(threading.Thread(target=sub,daemon=True)); ts[-1].start()
    def check(cluster,*args):
        expected=[i for i,p in sorted(dict(acked).items(),key=lambda x:x[1]) if p.op>=first[0]]
        import json,base64
        out=cluster.run_command("tail","--json",*args,check=False); got=[]
        for line in out.stdout.splitlines():
            j=json.loads(line); b=base64.b64decode(j["base64"]) if "base64" in j else j["text"].encode()
            i=int(b[:8]); got.append(i)
            if b!=create_record(i): raise ProductFault(f"record {i} differs")
        s=set(expected)
        if [i for i in got if i in s]!=expected or out.returncode: raise ProductFault(f"{args} {len(got)} of {len(expected)} {out.stderr[-500:]}")
    url=f"file://{join_path('backups')}?key_file={keys}"
    end=time.time()+DURATION
    while time.time()<end:
        time.sleep(rng.uniform(.2,1.2)); r=rng.randrange(3); f=rng.choice("kill killprimary killall pause lag erase copy damage trim trim backup rotate".split())
        print(f,r,len(acked),[len(glob.glob(c.get_data_directory(x)+"/history/*/*.map")) for x in range(3)],flush=True)
        d=c.get_data_directory(r)
        if f=="killprimary": r=c.find_primary(); f="kill"
        if f=="kill": c.stop_replicas([r]); c.start_replica(r)
        elif f=="killall": c.stop_replicas(); [c.start_replica(x) for x in range(3)]
        elif f=="pause":
            p=c.find_primary(); o=[x for x in range(3) if x!=p]
            for x in o: c.replicas[x].send_signal(signal.SIGSTOP)
            time.sleep(.3); c.replicas[p].send_signal(signal.SIGSTOP); c.stop_replicas(o); [c.start_replica(x) for x in o]; time.sleep(3); c.replicas[p].send_signal(signal.SIGCONT)
        elif f=="lag": c.stop_replicas([r]); time.sleep(6); c.start_replica(r)
        elif f=="erase": c.stop_replicas([r]); shutil.rmtree(d); os.mkdir(d); c.start_replica(r)
        elif f=="copy": c.stop_replicas([r],signal.SIGTERM); subprocess.check_call(["cp","-r",d,d+".copy"]); shutil.rmtree(d); os.rename(d+".copy",d); c.start_replica(r)
        elif f=="damage":
            for p in rng.sample(l:=glob.glob(c.get_data_directory(0)+"/history/*/*.*"),min(2,len(l))):
                try:
                    if rng.random()<.3 and os.stat(p).st_nlink==1: os.unlink(p)
                    else: flip_bit(p,rng.randrange(os.path.getsize(p)))
                except (OSError,ValueError): pass
        elif f=="rotate": open(keys,"a").write(os.urandom(32).hex()+"\n")
        elif f=="backup":
            o=c.run_command("backup","create",url,"--replica",r,check=False)
            if o.returncode: print(o.text[-400:])
            else: run_program("vsrlog","backup","prune",url,"--keep",1)
        if f=="trim" or len([p for p in dict(acked).values() if p.op>=first[0]])>700:
            ps=sorted(dict(acked).values())
            if len(ps)>300: first[0]=max(first[0],ps[-300].op); c.run_command("trim","--before-op",first[0],"--timeout-ms",60000)
        c.wait_until_ready(60)
        def ready():
            import urllib.request
            try: return all(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port+x}/ready",timeout=1) for x in range(3))
            except OSError: return False
        if not wait_until(ready,60): raise ProductFault(c.run_command("status",check=False).text+"".join(open(c.get_log_path(x)).read()[-1500:] for x in range(3)))
    stop.set(); [t.join() for t in ts]
    for r in range(3): check(c,"--replica",r)
    c.run_command("backup","create",url,"--replica",1); run_program("vsrlog","backup","verify",url)
    print(c.run_command("status",check=False).text); time.sleep(5)
    c.stop_replicas(None,signal.SIGTERM)
    for r in range(3):
        print(c.run_command("verify","--replica",r,check=False).text[-400:]); subprocess.run(f"cd {c.get_data_directory(r)}; du -sm history; ls history/0*|tr '\\n' ' '",shell=True)
    n=Cluster("n"); run_program("vsrlog","restore",url,n.directory,"--replica-count",1,"--base-port",port+5); n.start_replicas([0]); check(n); n.stop_replicas(); shutil.rmtree(n.directory)
    n=Cluster("f"); c.run_command("force-new-cluster",n.directory,"--data-directory",c.get_data_directory(0),"--data-directory",c.get_data_directory(1),"--replica-count",1,"--base-port",port+6); n.start_replicas([0]); check(n)
    subprocess.run(f"grep -hE 'WARN|ERROR|panic' {work_directory}/c-*.log | cut -c28-150 | sed 's/[0-9]\\+/N/g' | sort | uniq -c | sort -rn | head -20",shell=True)
run_test(test)
