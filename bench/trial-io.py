import os,sys,time,glob,collections,re
pid=sys.argv[1]; d=os.environ['KEEP']+'/node0'
def snap():
    c=collections.Counter()
    for t in glob.glob(f'/proc/{pid}/task/*'):
        try: n=re.sub(r'[-#\d]+$','',open(t+'/comm').read().strip()); c[n]+=int(re.search(r'\nwrite_bytes: (\d+)',open(t+'/io').read())[1])
        except Exception: pass
    f={}
    for r,_,fs in os.walk(d):
        for x in fs:
            try: f[r+'/'+x]=os.stat(r+'/'+x).st_size
            except OSError: pass
    return c,f
a,fa=snap()
for i in range(int(sys.argv[2])):
    time.sleep(1); b,fb=snap(); gone=collections.Counter()
    for x in fa:
        if x not in fb: gone[x.rsplit('.',1)[-1][-8:]]+=fa[x]
    w={k[:9]:v>>20 for k,v in (b-a).items() if v>22<<20 and k!='wal-write' and not k.startswith('backup')}; g={k:v>>20 for k,v in gone.items() if v>36<<20}
    if w or g: print(f"{time.time()-int(os.environ['BEGIN']):.0f}",*[f'{k}+{v}' for k,v in w.items()],*[f'{k}-{v}' for k,v in g.items()],end='; ',file=open('/tmp/lead/io.txt','a'))
    a,fa=b,fb
