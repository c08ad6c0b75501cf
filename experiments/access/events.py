import os, random, signal, shutil, time, json
from access_fixture import *
from vsrlog import *
from vsrlog.ledger import *
random.seed(int(os.environ.get("SEED",1)))
def check(c):
    c.create_cluster(STORAGE_SETTINGS)
    op=LedgerClient.connect(c.config_path,operator=True,timeout=60)
    cl={n:LedgerClient.connect(c.write_config(c.issue_certificate("client",n)),timeout=60) for n in "abc"}
    ev=[];tr={};ver={};first=1;bad=[]
    def act(kind):
        n=random.choice("abc")
        if kind==0 or len(ver)<2:
            ids=list(range(len(ver)+1,len(ver)+1+random.choice([2,5,500])))
            r=cl[n].create_accounts([Account(i,1) for i in ids]); ver.update(dict.fromkeys(ids,0)); ev.extend((r.op,"client:"+n,"create_account",i) for i in ids)
        elif kind==1:
            ids=random.sample(list(ver),min(len(ver),random.choice([1,1,30,1500])))
            r=cl[n].update_accounts([AccountUpdate(i,ver[i]) for i in ids])
            for i in ids: ver[i]+=1; ev.append((r.op,"client:"+n,"update_account",i))
        elif kind==2:
            r=cl[n].create_transfers([Transfer(generate_transfer_id(),1,2,1,1) for _ in range(random.choice([1,8000]))]); tr[r.op]="client:"+n
        else:
            calls=[(m,cl[m].nonblocking.create_transfers([Transfer(generate_transfer_id(),1,2,1,1)])) for m in "abc"]
            for m,x in calls: tr[x.wait().op]="client:"+m
    def lst(nx,**k):
        out=[]
        while (p:=op.list_events(nx,**k)).events: out+=[(e.op,e.caller,e.action,int(e.details["account_id"])) for e in p.events if "account_id" in e.details]; nx=p.next_op
        return out
    for rnd in range(22):
        kinds=random.choice([[0,1],[1],[2],[3],[0,1,2,3],[1,3]])
        for _ in range(random.choice([3,10,30]) * (60 if kinds==[3] else 1)): act(random.choice(kinds))
        f=random.choice(["none","del","delall","term","kill"])
        if f.startswith("del"):
            last=op.get_summary().op; cut=last if f=="delall" else random.randint(first,last); op.delete_history(cut); first=max(first,cut)
            try: op.list_events(1); first=1
            except TrimmedError as e: first=e.first_op
        elif f!="none": c.stop_processes(signal.SIGTERM if f=="term" else signal.SIGKILL); c.start_processes()
        exp=[e for e in ev if e[0]>=first]
        s=random.choice(exp)[0] if exp else first; a=random.choice(exp)[3] if exp else 1
        ops=[o for o in tr if o>=first][-8000:]
        res=[lst(None)==exp, lst(s)==[e for e in exp if e[0]>=s], lst(None,account_id=a)==[e for e in exp if e[3]==a], lst(None,caller="client:b",last_op=s)==[e for e in exp if e[1]=="client:b" and e[0]<=s], not ops or op.lookup_callers(ops)==[tr[o] for o in ops]]
        x=c.run_command("audit"); res.append(x.returncode==0 and x.stdout.count('"account_id"')==len(exp))
        print(rnd,kinds,f,first,len(exp),len(ops),res,x.stderr,flush=True)
        if not all(res): bad.append(rnd)
    return bad
run_reproduction(check)
