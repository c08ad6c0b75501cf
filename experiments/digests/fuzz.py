import signal, struct, time, sys, threading, random, os, shutil, subprocess, asyncio
import vsrlog, aload
from fixture import *
kind, n, seed, duration = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4])
rng = random.Random(seed); T0=time.monotonic()
def log(*a): print("%.1f"%(time.monotonic()-T0),*a)
PROGRAM={"byte":"byte_service","big":"byte_service","store":"store_service","ledger":"fernhollow"}[kind]
def test():
    c = Cluster("cluster", PROGRAM).create_files(n)
    with open(c.config_path,"a") as f: f.write("segment_size_mib = 4\n"+rng.choice(["","checkpoint_interval_mib = 4\nlog_retention_mib = 4\n"] if kind!="store" else ["checkpoint_interval_mib = 16\nlog_retention_mib = 16\n"]))
    base=c.program; builds=[base]
    for i in (1,2):
        p=shutil.copy(base,join_path(f"b{i}")); open(p,"ab").write(b"\0"*i); builds.append(p)
    exe={r:0 for r in range(n)}
    def start(r):
        c.program=builds[exe[r]]; c.start_replica(r); c.program=base
    for r in exe: start(r)
    c.wait_until_ready()
    st={"max":0,"seen":set(),"err":[],"on":True,"stop":False,"ok":0}
    loadp=None; import re; P=int(re.search(r'127.0.0.1:(\d+)',open(c.config_path).read())[1]); port=[P+9,P+9]
    if PROGRAM=="byte_service":
        async def writer(cl,i):
            while not st["stop"]:
                if not st["on"]: await asyncio.sleep(.05); continue
                lo=st["max"]
                try:
                    if i%3==2:
                        v=struct.unpack("<Q",bytes((await cl.read(random.choice([b"N",b"J"])+bytes(8))).body)[:8])[0]
                        if v<lo: st["err"].append(f"stale {v}<{lo}")
                    else:
                        req=b"N"+bytes(8) if kind=="byte" else b"B"+struct.pack("<QQ",random.randrange(2000),0)+os.urandom(8000)
                        v=struct.unpack("<Q",bytes((await cl.submit(req)).body)[:8])[0]
                        if v<=lo or v in st["seen"]: st["err"].append(f"dup {v} {lo}")
                        st["seen"].add(v); st["ok"]+=1
                    st["max"]=max(st["max"],v)
                except vsrlog.Error as e: log("client error",repr(e)[:200])
                await asyncio.sleep(random.random()*.03)
        for i in range(3): aload.spawn(writer(aload.connect(c.config_path,60),i)).add_done_callback(lambda f: f.exception() and st["err"].append(repr(f.exception())))
        probe=vsrlog.Client.connect(c.config_path,timeout=5)
        def read(r):
            lo=st["max"]
            try: v=struct.unpack("<Q",bytes(probe.read(b"N"+bytes(8),replica=r).body)[:8])[0]
            except vsrlog.Error as e: return False
            if v<lo: st["err"].append(f"stale on {r}: {v}<{lo}")
            return True
    elif kind=="store":
        loadp=subprocess.Popen([base,"load",str(duration),"0"],env=c.environment,stdout=open(join_path("load.log"),"w"),stderr=subprocess.STDOUT); processes.append(loadp)
        def throttle():
            while loadp.poll() is None:
                loadp.send_signal(signal.SIGSTOP); time.sleep(.25); loadp.send_signal(signal.SIGCONT); time.sleep(.05)
        threading.Thread(target=throttle,daemon=True).start()
        read=lambda r: c.read_from(r,'"Fees"',VSRLOG_TIMEOUT_MS="5000")
    else:
        L=os.environ["EXAMPLE_DIR"]+"/ledger_load"
        subprocess.run([L,c.config_path,"mode=accounts","accounts=1000"],capture_output=True,check=True)
        loadp=subprocess.Popen([L,c.config_path,"accounts=1000","rate=100","batch=100","clients=3",f"duration_s={duration}"],stdout=open(join_path("load.log"),"w"),stderr=subprocess.STDOUT); processes.append(loadp)
        def read(r):
            s=[x["status"] for x in c.get_status().get("replicas",[]) if x["status"] and x["status"].get("replica",x["status"].get("id"))==r]
            return c.run_command("status",check=False).returncode==0 and all(not x.get("wait_reason") for x in c.list_statuses()) and len(c.list_statuses())==len(exe)
    def fail(m):
        c.print_status()
        for r in exe: print(r,exe[r],c.read_log(r)[-1500:])
        d=f"/dev/shm/t-digests/fail-{kind}-{n}-{seed}"; os.makedirs(d,exist_ok=True)
        for r in exe: shutil.copy(join_path(f"cluster-{r}.log"),d)
        open(d+"/status.json","w").write(c.run_command("status","--json",check=False).stdout)
        raise ProductFault(m)
    def settle():
        t=time.monotonic()
        for r in exe:
            if not wait_until(lambda: not all(map(c.is_running,exe)) or read(r),30): fail(f"replica {r} hangs")
        if not all(map(c.is_running,exe)): fail("exit")
        if st["err"]: fail(st["err"])
        if loadp and loadp.poll(): fail(str(loadp.poll())+open(join_path("load.log")).read()[-800:])
        if time.monotonic()-t>5: log("SLOW",time.monotonic()-t)
    def stop(rs,sig):
        t=time.monotonic(); ps=[c.replicas[r] for r in rs]; c.stop_replicas(rs,sig)
        if sig==signal.SIGTERM and (time.monotonic()-t>3 or any(p.returncode for p in ps)): log("SLOW STOP",time.monotonic()-t,[p.returncode for p in ps])
    while time.monotonic()-T0<duration:
        a=rng.choice(["roll","roll","roll","rollall","killall","killall","killall2","orderly","sequential","erase","pause","two","member","idle","keep","keep","backup","backup","replace"])
        r=rng.choice(list(exe)); sig=rng.choice([signal.SIGTERM,signal.SIGKILL]); b=rng.randrange(3)
        if len(exe)==1 and a in("roll","rollall"): sig=signal.SIGTERM
        if len(exe)<3 and a in("erase","two"): continue
        log(a,r,sig.name,b,exe,"on" if st["on"] else "off",st["ok"])
        if a=="roll": stop([r],sig); exe[r]=b; time.sleep(rng.choice([0,0,1])); start(r)
        elif a=="rollall":
            for r in rng.sample(list(exe),len(exe)): stop([r],sig); exe[r]=b; start(r); settle()
        elif a in("killall","killall2"):
            for _ in range(1 if a=="killall" else 3):
                stop(list(exe),signal.SIGKILL)
                for r in rng.sample(list(exe),len(exe)): start(r); time.sleep(rng.choice([0,0,.7]))
                time.sleep(rng.random()*.6)
        elif a in("orderly","sequential"):
            if a=="orderly": stop(list(exe),signal.SIGTERM)
            else:
                for r in rng.sample(list(exe),len(exe)): stop([r],signal.SIGTERM)
            for r in rng.sample(list(exe),len(exe)): exe[r]=b; start(r); time.sleep(rng.choice([0,0,.7]))
        elif a=="erase": stop([r],signal.SIGKILL); shutil.rmtree(c.get_data_directory(r)); os.mkdir(c.get_data_directory(r)); exe[r]=b; start(r)
        elif a=="pause": c.replicas[r].send_signal(signal.SIGSTOP); time.sleep(rng.random()*2); c.replicas[r].send_signal(signal.SIGCONT)
        elif a=="two":
            rs=rng.sample(list(exe),2); stop(rs,sig)
            for r in rs: exe[r]=b; start(r)
        elif a=="member":
            res=c.run_command("member","demote",r,"--allow-fewer-copies","--allow-single-point-of-failure",check=False) if len(exe)>1 else None
            if res: log(res.text[-100:]); settle(); log(c.run_command("member","promote",r,check=False).text[-100:])
        elif a=="keep":
            stop(list(exe),signal.SIGKILL)
            for x in exe: exe[x]=b; start(x)
            if c.run_command("status","--wait-s",2,check=False).returncode:
                res=c.run_command("keep-state","--replica",r,check=False); log(res.returncode,res.text[-150:])
                z=rng.random()
                if z<.3: log("kill all"); stop(list(exe),signal.SIGKILL); [start(x) for x in exe]
                elif z<.5: log("kill kept"); stop([r],signal.SIGKILL); time.sleep(.5); start(r)
        elif a=="replace":
            if len(exe)<3: continue
            port[0]+=1
            p=subprocess.Popen([base,"member","replace",str(r),f"127.0.0.1:{port[0]}"],stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True,env=c.environment); processes.append(p)
            line=p.stdout.readline()
            try: new=int(line.split()[1])
            except Exception: log("REPLACE?",line,p.stdout.read()); continue
            shutil.rmtree(c.get_data_directory(new),ignore_errors=True) if False else None
            exe[new]=b; start(new)
            try: out=p.communicate(timeout=40)[0]
            except subprocess.TimeoutExpired: fail("replace hangs")
            if p.returncode: fail("replace: "+out)
            c.stop_replicas([r]); del exe[r]; shutil.rmtree(c.get_data_directory(r))
            if port[0]>=port[1]+9: port[0]=port[1]
            if PROGRAM=="byte_service": probe=vsrlog.Client.connect(c.config_path,timeout=5)
        elif a=="backup":
            lo=st["max"]; t=time.monotonic()
            res=c.run_command("backup","create",join_path("backups"),"-r",r,check=False)
            if res.returncode or time.monotonic()-t>5: log("BACKUP PROBLEM",time.monotonic()-t,res.text[-400:]); continue
            d=Cluster("restored",PROGRAM); used=sorted(set(exe.values()))
            d.run_command("restore",join_path("backups"),d.directory,"--replica-count",3,"--base-port",port[1]+20)
            for x in range(3): d.program=builds[used[x%len(used)]]; d.start_replica(x)
            if d.run_command("status","--wait-s",10,check=False).returncode: log("RESTORE PROBLEM",d.run_command("status",check=False).text)
            elif PROGRAM=="byte_service":
                with vsrlog.Client.connect(d.config_path,timeout=10) as q:
                    v=struct.unpack("<Q",bytes(q.read(b"N"+bytes(8)).body)[:8])[0]; q.submit(b"N"+bytes(8))
                if v<lo: log("RESTORE PROBLEM",v,lo)
            d.delete_files(); c.run_command("backup","prune",join_path("backups"),"--keep",1,check=False)
        elif a=="idle": st["on"]=not st["on"] if rng.random()<.7 else True
        settle(); time.sleep(rng.choice([0,0,.3,1.5]))
    st["stop"]=True
    if loadp: loadp.wait(70); print(open(join_path("load.log")).read()[-300:])
    return f"{st['ok']} replies"
run_test(test,"")
