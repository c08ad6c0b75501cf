import os, random, signal, time, threading, json
from access_fixture import *
from vsrlog import *
from vsrlog.ledger import *
def check(c):
    c.create_cluster(); bad=[]
    op=LedgerClient.connect(c.config_path,operator=True,timeout=60)
    op.create_accounts([Account(1,1),Account(2,1)])
    stop=threading.Event()
    def bg():
        while not stop.is_set():
            op.create_transfers([Transfer(generate_transfer_id(),1,2,1,1) for _ in range(random.choice([1,500]))]); time.sleep(.003)
    t0=threading.Thread(target=bg,daemon=True); t0.start()
    for rnd in range(24):
        name=f"k{rnd}"; cert=c.issue_certificate("client",name); path=c.write_config(cert)
        mode=["revoke","grant"][rnd%2]; fault=["none","pausebackup","killprimary","handover","pauseprimary","killall"][rnd//2%6]
        l=LedgerClient.connect(path,timeout=2); raw=Client.connect(path,timeout=2); seen={}; done=threading.Event(); sent=[]; start=op.get_summary().op
        def loop(key,f):
            while not done.is_set():
                try:
                    for o in f(): 
                        seen[key]=max(seen.get(key,0),o)
                        if done.is_set(): return
                except Exception as e: time.sleep(.03)
                time.sleep(.003)
        def write():
            ts=[Transfer(generate_transfer_id(),1,2,1,1) for _ in range(random.choice([1,2000]))]; sent.append((time.monotonic(),ts[0].id)); l.create_transfers(ts); return []
        fs={"write":write}
        for r in range(3):
            fs[f"raw{r}"]=lambda r=r:(x.position.op for x in raw.subscribe(max(start,seen.get(f"raw{r}",0)),replica=r))
            fs[f"exp{r}"]=lambda r=r:(x.last_op for x in l.export_buffers(max(start,seen.get(f"exp{r}",0)),replica=r))
            fs[f"read{r}"]=lambda r=r:[l.lookup_accounts([1],replica=r).op]
        ths=[threading.Thread(target=loop,args=i,daemon=True) for i in fs.items()]
        [t.start() for t in ths]; time.sleep(.3)
        p=op.get_status(0)["primary"]; b=(p+1)%3
        if fault=="pausebackup": c.processes[b].send_signal(signal.SIGSTOP)
        if fault=="pauseprimary": c.processes[p].send_signal(signal.SIGSTOP)
        if mode=="revoke": cut=int(c.revoke_certificate(cert).stdout.split()[-1])
        else: op.set_grant("client:"+name,Grant(Permission(0)))
        t=time.monotonic()
        if mode=="grant": cut=[e for e in op.list_events(start).events if e.action=="set_grant"][-1].op
        time.sleep(.1)
        if fault=="pausebackup": c.processes[b].send_signal(signal.SIGCONT)
        if fault=="pauseprimary": c.processes[p].send_signal(signal.SIGCONT)
        if fault=="killprimary": c.stop_process(p,signal.SIGKILL); c.start_process(p)
        if fault=="handover": c.run_command("handover")
        if fault=="killall": c.stop_processes(signal.SIGKILL); c.start_processes()
        c.run_command("status","--wait-s",60); time.sleep(.7); done.set(); l.close(); raw.close(); [x.join(5) for x in ths]
        late=[i for s,i in sent if s>t]; found=sum(x.presence==1 for x in op.lookup_transfers(late).results) if late else 0
        leaks={k:v-cut for k,v in seen.items() if v>cut}
        print(rnd,mode,fault,len(seen),len(late),found,leaks,flush=True)
        if found or leaks: bad.append(rnd)
    stop.set(); t0.join(); return bad
run_reproduction(check)
