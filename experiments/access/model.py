"""Random calls of restricted clients under faults, compared with the grants and with an unrestricted reader."""
import os, random, signal, shutil, time, json, collections
from access_fixture import *
from vsrlog import *
from vsrlog.ledger import *
from vsrlog.ledger import records as R
P=Permission; TR=TransferResult
random.seed(int(os.environ.get("SEED",1)))
def check(c):
    c.create_cluster()
    op=LedgerClient.connect(c.config_path,operator=True,timeout=60)
    names=["a","b","c"]
    cl={n:LedgerClient.connect(c.write_config(c.issue_certificate("client",n)),timeout=60) for n in names}
    rd=LedgerClient.connect(c.write_config(c.issue_certificate("reader","r")),timeout=60)
    op.set_grant("reader:r",Grant(P.READS,(1,3)))
    acc={i:Account(i,i%4,flags=random.choice([0,0,1,9])) for i in range(1,33)}
    op.create_accounts(acc.values())
    grants={}; decided={}; callers={}; holds=[]; sent=[]; bal=collections.Counter(); problems=collections.Counter(); events=[]; counts=collections.Counter()
    def bad(k,*a):
        problems[k]+=1
        if problems[k]<3: print("BAD",k,*a,flush=True)
    def mk(plain):
        l=random.randrange(4); a,b=random.sample([i for i in acc if acc[i].ledger==l],2)
        if random.random()<.05: l=random.randrange(4)
        if random.random()<.03: b=random.choice(list(acc))
        f=1 if random.random()<.25 else 0
        r=random.random()
        if r<.07 and sent: return random.choice(sent[-300:])
        if r<.1 and sent: return random.choice(sent[-300:])._replace(ledger=l)
        t=Transfer(generate_transfer_id(),a,b,random.randint(1,50),l,flags=f)
        if plain: return t
        if r<.25: t=t._replace(flags=f|2,timeout_s=random.choice([0,0,2])); holds.append(t)
        elif r<.4 and holds:
            h=random.choice(holds[-40:]); t=Transfer(t.id,0,0,R.WHOLE_AMOUNT,random.choice([0,h.ledger,h.ledger,l]),flags=f|4,pending_id=h.id)
        elif r<.5: t=t._replace(flags=f|256)
        elif r<.55: t=t._replace(flags=f|128,reference=random.randint(1,500))
        return t
    def permits(g,t):
        if g is None: return True
        if t.ledger==0 and t.flags&12: ok=not g.ledgers
        else: ok=not g.ledgers or t.ledger in g.ledgers
        return ok and bool(g.permissions&P.TRANSFERS) and (not t.flags&256 or bool(g.permissions&P.OVERDRAFT))
    def step():
        n=random.choice(names); g=grants.get(n)
        if random.random()<.08:
            g=Grant(P(random.randrange(32)|random.choice([0,2,2,2])),tuple(sorted(random.sample(range(4),random.choice([0,1,2,3])))))
            op.set_grant("client:"+n,g); grants[n]=g; events.append("set_grant"); return
        plain=random.random()<.5; ts=[]
        for _ in range(random.choice([1,3,10,60,300])):
            t=mk(plain)
            if plain and (t.flags&~1 or t.reference): continue
            ts.append(t); sent.append(t)
        if not ts: return
        try: rep=cl[n].create_transfers(ts)
        except NotPermittedError:
            counts["refused"]+=1; return
        for i,(t,r) in enumerate(zip(ts,rep.results)):
            counts[r.name]+=1
            if not permits(g,t) and r!=TR.NOT_GRANTED: bad("forbidden",g,t,r)
            if r==TR.OK and t.flags&1 and rep.results[i+1]!=TR.OK or r==TR.OK and i and ts[i-1].flags&1 and rep.results[i-1]!=TR.OK: bad("chain",ts[i-1:i+2],rep.results[i-1:i+2])
            if r not in (1,2,3,4,16,32,34):
                if t.id in decided: bad("twice",t,r,decided[t.id])
                decided[t.id]=(r,rep.op,n,g)
            elif r in (2,3,4) and t.id not in decided: bad("undecided",t,r,g,[(x,y) for x,y in zip(ts,rep.results) if x.id==t.id])
    def verify(first=1):
        last=op.get_summary().op
        full=list(op.export_transfers(first,last_op=last)); seen=set()
        ops=sorted({e.op for e in full}); cs={}
        for i in range(0,len(ops),5000): cs.update(zip(ops[i:i+5000],op.lookup_callers(ops[i:i+5000])))
        for e in full:
            if e.transfer.flags&512:
                if cs[e.op]!="ledger": bad("expiry caller",e,cs[e.op])
                continue
            d=decided.get(e.transfer.id); seen.add(e.transfer.id)
            if not d or d[:2]!=(e.result,e.op): bad("export",e,d); continue
            if cs[e.op]!="client:"+d[2]: bad("caller",e,d,cs[e.op])
            if e.result==0 and d[3] and d[3].ledgers and acc[e.transfer.debit_account_id].ledger not in d[3].ledgers: bad("escape",e,d)
        if any(i not in seen for i,d in decided.items() if d[1]>=first): bad("missing")
        vis=lambda e:e.transfer.ledger in (1,3)
        for rep in range(3):
            part=list(rd.export_transfers(first,last_op=last,replica=rep))
            exp=[e for e in full if vis(e)]
            if part!=exp: bad("restricted export",len(part),len(exp))
        for e in random.sample(exp[:-1],5):
            if list(rd.export_transfers(e.position.to_next(),last_op=last))!=exp[exp.index(e)+1:]: bad("resume")
        ids=[e.transfer.id for e in random.sample(full,min(2000,len(full)))]
        for k in (ids,ids[:20]):
          for x,y in zip(op.lookup_transfers(k).results,rd.lookup_transfers(k).results):
            if (x if x.transfer.ledger in (1,3) else TransferState(0))!=y: bad("lookup",x,y)
        for o in [last]+random.sample(ops,3):
            x=[t for t in op.get_trial_balance(o) if t.ledger in (1,3)]; y=rd.get_trial_balance(o)
            if x!=y: bad("trial",x,y)
            x=[a for b in op.export_accounts(o) for a in b.results if a.ledger in (1,3)]; y=[a for b in rd.export_accounts(o) for a in b.results]
            if x!=y: bad("accounts",x,y)
            x=[a if a.ledger in (1,3) else None for a in op.lookup_accounts(list(acc),at_op=o).results]; y=rd.lookup_accounts(list(acc),at_op=o).results
            if x!=y: bad("at_op",x,y)
        for a in (1,2,3,4):
            e=random.choice(full[len(full)//2:]); kw=dict(from_time_ns=e.timestamp_ns,limit=5)
            x=op.get_statement(a,**kw)
            try: y=rd.get_statement(a,**kw)
            except Exception as error: y=error
            if (a in (1,3) and x[:2]!=y[:2]) or (a in (2,4) and not isinstance(y,Exception) and (y.rows or any(y.opening_totals))): bad("statement",a,x,y)
            if a in (2,4) and x.cursor:
                try:
                    y=rd.continue_statement(x.cursor)
                    if y.rows: bad("cursor",y)
                except Exception: pass
        hs=rd.list_holds()
        if any(h.ledger not in (1,3) for h in hs) or rd.list_holds(2): bad("holds")
        if any(rd.lookup_references(2,range(1,500)).results): bad("refs")
        if first==1:
            ev=[];nx=None
            while (p:=op.list_events(nx)).events: ev+=p.events; nx=p.next_op
            if sum(e.action=="set_grant" for e in ev)!=len(events)+1: bad("events")
            out=c.run_command("audit","--transfers",check=True).stdout.splitlines()
            rows=[json.loads(l) for l in out]
            if sum(r["action"]=="transfer" and int(r["op"])<=last for r in rows)!=len(full): bad("audit cli")
        if op.list_grants()!={"reader:r":Grant(P.READS,(1,3)),**{"client:"+n:g for n,g in grants.items()}}: bad("grants")
        print("verified",len(full),last,flush=True); return ops
    def load(s):
        end=time.time()+s
        while time.time()<end: step()
    load(2); verify()
    c.stop_process(0,signal.SIGKILL); load(3); shutil.rmtree(c.directory+"/replica-0"); os.mkdir(c.directory+"/replica-0"); c.start_process(0); load(2)
    c.run_command("status","--wait-s",60,check=True); verify()
    c.stop_processes(); c.start_processes(); load(1); verify()
    load(1); c.stop_processes(signal.SIGKILL); c.start_processes(); load(1); ops=verify()
    cut=ops[len(ops)//2]; op.delete_history(cut); load(1); verify(cut)
    c.stop_processes(); c.start_processes(); load(1); verify(cut)
    print(counts); return dict(problems)
run_reproduction(check)
