#!/usr/bin/env python3
"trial.py BUILD ROUNDS SETTING... ; env: CORES CLIENT RATE KEYS FRESH MIX WARM OPTS NOBK"
import sys,os,time,types,shutil,statistics,random,threading,subprocess,collections,re
from pathlib import Path
sys.path[:0]=[str(Path(__file__).resolve().parent)]
os.makedirs('/tmp/lead',exist_ok=True); os.makedirs('/var/tmp/lead',exist_ok=True)
from common.limited import LimitedNodes
from common.variant import Variant
from common.threads import Usage
from common.host import HostProbes
from common.script import cores_in
from harness.waits import persist, wait_until
E=os.environ.get
build,rounds,settings=sys.argv[1],int(sys.argv[2]),sys.argv[3:]
cores,client,rate,keys=E('CORES','0-2/3-5/6-8'),E('CLIENT','9-11'),int(E('RATE',43200)),int(E('KEYS',24000000))
home=Path(E('KEEP','/var/tmp/lead/keep')); knobs=Path('/tmp/lead/knobs'); knobs.write_text(settings[0])
o=types.SimpleNamespace(base_port=7600,memory='1GiB',cores=cores,memory_limit='2G',heap=E('HEAP','1g'))
env={'STILLFRAME_JAVA_OPTS':f'-Dsf.knobs={knobs} -Xlog:gc,safepoint:file=/tmp/lead/gc-%p.log:utctime '+E('OPTS','')}
if E('GC'): env['STILLFRAME_GC']=E('GC')
n=LimitedNodes(o,home,Variant(program=Path(build),environment=env))
for i,x in enumerate(n.nodes):
    x.environment=dict(x.environment); x.environment['STILLFRAME_JAVA_OPTS']+=' '+E(f'OPTS{i}','')
    if 'Huge' in E(f'OPTS{i}',''): x.environment['GLIBC_TUNABLES']='glibc.malloc.hugetlb=1'
AUX=E('AUX','20-31'); cli=n.cli.on(AUX); cli.shows_progress=False; cli.seconds_max=900; gen=cli.on(client)
data=['--keys',keys,'--key-bytes',24,'--value-bytes',256]
SERVE=('network','ranges','writer','wal-write','read','lookup','transactions'); UP=('ZWorker','store-flush','rocksdb','GC Thread','G1 Conc','store-tidy','wal-files','ZDriver')
def tasks():
    for p in n.pids():
        for t in os.listdir(f'/proc/{p}/task'):
            try: yield p,int(t),open(f'/proc/{p}/task/{t}/comm').read().strip()
            except OSError: pass
state={}
def apply(s):
    knobs.write_text(s); d=dict(w.split('=') for w in s.split(',') if '=' in w)
    for p,t,c in tasks():
        try:
            if 'hi' in d and c.startswith(tuple(d['hi'].split('+'))): want=(os.SCHED_RR,0)
            elif 'hn' in d and c.startswith(tuple(d['hn'].split('+'))): want=(os.SCHED_OTHER,-10)
            elif c.startswith('wal-write'):
                if 'wn' in d or t in state: state[t]=0; os.setpriority(os.PRIO_PROCESS,t,int(d.get('wn',-10)))
                continue
            elif c.startswith(UP): continue
            elif c.startswith(SERVE): want=(os.SCHED_RR,0) if d.get('rt') else (os.SCHED_OTHER,int(d.get('sn',0)))
            elif c.startswith(UP): want=(os.SCHED_IDLE if d.get('upidle') else os.SCHED_OTHER,int(d.get('up',0)))
            else: continue
            if state.get(t,(os.SCHED_OTHER,0))!=want:
                os.sched_setscheduler(t,want[0]|(os.SCHED_RESET_ON_FORK if want[0]==os.SCHED_RR else 0),os.sched_param(1 if want[0]==os.SCHED_RR else 0)); os.setpriority(os.PRIO_PROCESS,t,want[1]); state[t]=want
        except OSError as e: print(e)
def whole():
    s=cli('status'); live=[x for x in s['nodes'] if x['live']]
    return len(live)==3 and all(x['replicas']>=s['ranges'] for x in live) and s['under_replicated_ranges']==0
import urllib.request
def scrape():
    try: txt=urllib.request.build_opener(urllib.request.ProxyHandler({})).open('http://127.0.0.1:7602/metrics',timeout=1).read().decode()
    except Exception: return collections.Counter()
    c=collections.Counter()
    for k,a,v in re.findall(r'stillframe_(write_stage_seconds_sum|write_stage_seconds_count|slow_write_stage_seconds_total){stage="(\w+)"} (\S+)',txt): c[k[-3:],a]=float(v)
    if x:=re.search(r'^stillframe_slow_writes_total (\S+)',txt,re.M): c['slow','']=float(x[1])
    return c
stages=collections.defaultdict(collections.Counter)
def until(t): time.sleep(max(0,t-time.time()))
stop=False
def backups():
    i=0
    while not stop:
        i+=1; d=f'/var/tmp/lead/bk{i}'
        try: job=cli('backup','create',d,'--detach')['job']
        except Exception as e: print(e); return
        while not stop and (j:=cli('job','show',job))['state']=='running': time.sleep(2)
        try:
            if stop: cli('job','cancel',job)
        except Exception: pass
        print('bk',round(j['done_bytes']/1e6/j['elapsed_seconds']/3,1),end='; '); subprocess.Popen(['rm','-rf',d])
try:
    t0=time.time()
    if E('FRESH'):
        n.start_all_empty(); cli('init'); persist(lambda: wait_until('whole',whole),120)
        gen('workload','load',*data,'--ranges',192,'--in-flight',8192); print('loaded',time.time()-t0,flush=True)
    else:
        n.start_all(); persist(lambda: wait_until('whole',whole),120)
    cli.set('export.rate','48MiB')
    plan=[]
    for r in range(rounds): x=settings[:]; random.shuffle(x); plan+=x
    begin=(int(time.time()+int(E('WARM',35)))//5+1)*5; done=Path(f'/tmp/lead/done{begin}')
    probes=HostProbes(Path('/tmp/lead'),home,cores_in(cores.replace('/',','))|cores_in(client),AUX)
    with probes.running(), gen.started('workload','run','--'+E('MIX','payments'),*E('DIST','--distribution uniform').split(),'--rate',rate,'--connections',170,'--threads',E('THREADS',3),'--warm-up','1s','--duration','900s','--until-file',done,*data) as tr:
        b=threading.Thread(target=backups)
        until(begin-int(E('LEAD',15))-(14 if E('HOOK') else 0)); apply(plan[0])
        if not E('NOBK') and int(E('LEAD',15))>=0: b.start()
        if E('HOOK'): hook=subprocess.Popen(['taskset','-c',AUX,'bash','-c',E('HOOK')],env=os.environ|{'PIDS':' '.join(map(str,n.pids())),'BEGIN':str(begin),'GEN':str(tr.process.pid)})
        use={}; per=[Usage([p]) for p in n.pids()] if until(begin) is None else 0
        for i,s in enumerate(plan):
            until(begin+5*i-0.15); apply(s); probes.mark(begin+5*i); u=Usage(n.pids()); until(begin+5*i+.3); m0=scrape(); until(begin+5*i+4.7); stages[s].update(scrape()-m0); use[i]=u.cores()
            if E('BKAT') and i==int(E('BKAT'))-1: b.start()
        print('nodes',[round(100*sum(v for c,v in u.cores()[0].items() if c.startswith(SERVE))) for u in per],end=' ')
        probes.mark(begin+5*len(plan)); done.touch(); rep=tr.answer()
        if E('HOOK'): hook.wait()
        if E('WHY'):
            y=cli('why-slow','--since',f'{5*len(plan)}s'); c=collections.Counter()
            for x in y['causes']: c[x['cause']]+=x['share']
            print('why',{k:round(v,2) for k,v in c.items()},y['backup_share'])
        stop=True
        if b.is_alive(): b.join()
    W={w['start_millis']//1000:w for w in rep['windows']}
    print('\nerrors',rep['errors'],'unsent',rep['unsent'],'load',os.getloadavg()[0],'leases',[x['leases'] for x in cli.live_nodes()])
    for s in settings:
        I=[i for i,x in enumerate(plan) if x==s]; ws=[W[begin+5*i] for i in I]; hs=[probes.between(begin+5*i,begin+5*i+5) for i in I]
        m=lambda k,f: statistics.median(w[k][f] for w in ws)
        run=collections.Counter(); wait=collections.Counter()
        for i in I: run.update(use[i][0]); wait.update(use[i][1])
        k=1e6/rate/len(I)
        print(f"{s} p50 {m('writes','p50_ms'):.2f}/{m('reads','p50_ms'):.2f} r99 {m('reads','p99_ms'):.1f} cpu {sum(run.values())*k:.0f} w99",*[f"{w['writes']['p99_ms']:.1f}" for w in ws],'max',*[f"{w['writes']['max_ms']:.0f}" for w in ws],'sy',*[f"{h['sync_p99_ms']:.1f}" for h in hs],'late',f"{max(h['late_max_ms'] for h in hs):.0f}",'st',f"{max(h['steal_percent'] for h in hs):.0f}")
        if s in settings[:int(E('DETAIL',1))]: print('  ',' '.join(f'{c[:9]} {v*k:.1f}/{wait[c]*k:.1f}' for c,v in run.most_common(11) if v*k>.3))
        g=stages[s]
        if s in settings[:int(E('STAGES',1))] and g: print('  ',' '.join(f"{a[:5]} {1e3*v/g['unt',a]:.1f}/{1e3*g['tal',a]/max(1,g['slow','']):.1f}" for (k,a),v in g.items() if k=='sum' and 1e3*v/g['unt',a]>.04))
    import datetime
    sp=[];st=[];gcs=0
    for p in n.pids():
        for l in open(f'/tmp/lead/gc-{p}.log'):
            if not begin<=datetime.datetime.fromisoformat(l[1:24]+'+00:00').timestamp()<begin+5*len(plan): continue
            if x:=re.search(r'Reaching safepoint: (\d+) ns, At safepoint: (\d+)',l): sp.append((int(x[1])+int(x[2]))/1e6)
            elif x:=re.search(r'Stall.* ([\d.]+)ms',l): st.append(float(x[1]))
            elif re.search(r'Collection.*->|Pause Young.*->',l): gcs+=1
    print('gcs',gcs,'safepoints',len(sp),'over2ms',sum(x>2 for x in sp),'max %.1f'%max(sp+[0]),'stalls',len(st),'max %.0f'%max(st+[0]))
finally:
    stop=True; n.stop_all(); subprocess.run('rm -rf /var/tmp/lead/bk*',shell=True)
