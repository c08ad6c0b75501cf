import signal, struct, time, sys, os, shutil, subprocess, random
import vsrlog
from fixture import *
n=int(sys.argv[1]); mode=sys.argv[2]; sizes=list(map(int,sys.argv[3].split(",")))
def test():
    c=Cluster("cluster","byte_service").create_files(n)
    open(c.config_path,"a").write("segment_size_mib = 2\ncheckpoint_interval_mib = 8\nlog_retention_mib = 4\n")
    for r in range(n):
        d=c.get_data_directory(r); os.rename(d,d+".i"); os.mkdir(d); subprocess.run(["mount","-t","tmpfs","-o",f"size={sizes[r]}m","tmpfs",d],check=True); shutil.copytree(d+".i",d,dirs_exist_ok=True)
    c.start_replicas(range(n)).wait_until_ready()
    cl=vsrlog.Client.connect(c.config_path,timeout=5); rd=vsrlog.Client.connect(c.config_path,timeout=5); cnt=0
    def fill(r):
        subprocess.run(f"cat /dev/zero > {c.get_data_directory(r)}/other",shell=True,capture_output=True)
    for i in range(100000):
        if mode=="other" and i==60: [fill(r) for r in range(n)]
        try: cnt=struct.unpack("<Q",cl.submit(b"B"+struct.pack("<QQ",i,0)+os.urandom(50000)).body[:8])[0]
        except vsrlog.Error as e: print("full",cnt,e); break
    def reads(label):
        out=[]
        for r in range(n):
            try: out.append(struct.unpack("<Q",rd.read(b"N"+bytes(8),replica=r).body[:8])[0])
            except vsrlog.Error as e: out.append(str(e)[:90])
        print("==",label,out,[c.is_running(r) for r in range(n)])
        if any(isinstance(o,str) for o in out): print("\n".join(l[:250] for l in c.run_command("status",check=False).text.splitlines() if "rate" not in l))
    reads("full")
    c.stop_replicas([0]); c.start_replica(0); time.sleep(1); reads("one restart")
    c.stop_replicas(range(n)); c.start_replicas(range(n)); time.sleep(1); reads("kill all")
    if n>1: c.stop_replicas([0],15); c.start_other_build(0); time.sleep(1); reads("upgrade one")
    for r in range(n):
        if mode=="other": os.remove(c.get_data_directory(r)+"/other")
        else: subprocess.run(["mount","-o",f"remount,size={sizes[r]*2}m",c.get_data_directory(r)],check=True)
    time.sleep(3); reads("space"); print(vsrlog.Client.connect(c.config_path,timeout=15).submit(b"N"+bytes(8)))
run_test(test,"")
