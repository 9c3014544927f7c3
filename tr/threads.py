"""run.py SECONDS bench-arguments...: says which threads were at work during the slowest writes."""
import sys,os,subprocess,json,time,re,bisect,collections as C
S=int(sys.argv[1]); args=sys.argv[2:]
p=subprocess.Popen(['rel/bin/tidemark','bench','rig','--seconds',str(S),'--no-digest','--node-jvm-option=-Dnn={node}','--out','/tmp/r.json']+args,stdout=subprocess.DEVNULL,stderr=open('/tmp/err','w'))
os.sched_setaffinity(0,sorted(os.sched_getaffinity(0))[-8:-3])
N={'east-1':'L','east-2':'F','central-1':'C','west-1':'W'}
G=[('drain','dr'),('flush|rocksdb:high','fl'),('indexer','ix'),('tree','tr'),('rocksdb|upkeep|check','cp'),('Z','gc'),('C[12] ','jit'),('log-[ft]','lf'),('VM Thread','vm'),('core|peer-pack|front|executor|answerer','FG')]
fds={};T=[];ser=C.defaultdict(list);tot=C.Counter();n=0;pol=C.defaultdict(list);dr={}
while p.poll() is None:
    if n%200==0:
        try:
            pids={str(p.pid):'D'}
            for t in os.listdir(f'/proc/{p.pid}/task'):
                for c in open(f'/proc/{p.pid}/task/{t}/children').read().split():
                    m=re.search(r'-Dnn=(\w+-\d)',open(f'/proc/{c}/cmdline').read()+open(f'/proc/{c}/environ').read())
                    if m: pids[c]=N[m[1]]
            for pid,k in pids.items():
                for t in os.listdir(f'/proc/{pid}/task'):
                    if t not in fds:
                        cm=open(f'/proc/{pid}/task/{t}/comm').read().strip(); g=next((b for a,b in G if re.match(a,cm)),None)
                        if cm=='drain': dr[k]=int(t)
                        if g: fds[t]=(k+g,os.open(f'/proc/{pid}/task/{t}/schedstat',os.O_RDONLY),[0])
        except OSError: pass
    if n%20==0:
        for k,t in dr.items():
            try: pol[k].append((time.monotonic_ns(),os.sched_getscheduler(t)==5))
            except OSError: pass
    n+=1
    for t,(g,fd,l) in list(fds.items()):
        try: a=int(os.pread(fd,80,0).split()[g[1:]=='FG'])
        except (OSError,ValueError,IndexError): os.close(fd); del fds[t]; continue
        tot[g]+=a-l[0]; l[0]=a
    T.append(time.monotonic_ns())
    for g,v in tot.items(): s=ser[g]; s.extend([v]*(len(T)-len(s)))
    time.sleep(0.007)
try: r=json.load(open('/tmp/r.json'))
except OSError: print(open('/tmp/err').read()[-1500:]); sys.exit(0)
print(args,[r.get(k) for k in 'excess_p50_ms excess_p99_ms leader_cpu_us_per_tx busiest_follower_cpu_us_per_tx violations event_delay_p99_ms stolen_share'.split()],json.dumps(r.get('busiest_follower_threads'),separators=(',',':')).replace('"',''))
if '--full' in args: print(json.dumps(r.get('leader_threads'),separators=(',',':')).replace('"',''))
W=[tuple(map(int,l.split())) for l in open('/tmp/writes.txt')]; end=max(a-w for a,w,e in W); t0=end-S*10**9; W=[x for x in W if x[0]-x[1]>t0]
print('idle',{k:round(sum(b for t,b in v if t0<t<end)/max(1,sum(t0<t<end for t,b in v)),2) for k,v in pol.items()})
def q(w): e=sorted(x[2] for x in w); return '/'.join('%.1f'%(e[int(len(e)*f)]/1e6) for f in (.5,.9,.97,.99)) if e else '-'
def lift(w):
    w=sorted(w,key=lambda x:x[2]); slow=w[int(len(w)*.99):]; al=w[::40]
    def m(ws,s):
        z=0
        for a,d,e in ws:
            i=max(0,bisect.bisect(T,a-d)-1); j=min(len(T)-1,bisect.bisect(T,a)); z+=(s[j]-s[i])/max(1,T[j]-T[i])
        return 100*z/len(ws)
    o=[(m(slow,s),m(al,s),g) for g,s in ser.items()]; o.sort(key=lambda x:x[1]-x[0])
    return ' '.join('%s %.0f>%.0f'%(g,b,a) for a,b,g in o[:13])
if any('exp' in a for a in args):
    for name,lo,hi in (('base',0,2150),('even',2400,4400),('pause',4500,5240)):
        w=[x for x in W if lo<=(x[0]-x[1])//10**6%6300<hi]; print(name,q(w),lift(w))
        by=C.defaultdict(list)
        for x in w: by[(x[0]-x[1])//10**6//6300].append(x)
        print(' p99s',' '.join(q(v).split('/')[-1] for k,v in sorted(by.items())))
else:
    print(lift(W))
    print(' '.join(q([x for x in W if t0+i*5*10**9<=x[0]<t0+(i+1)*5*10**9]) for i in range(S//5)))
    ms=C.Counter((x[0]-x[1]-t0)//10**8 for x in sorted(W,key=lambda x:-x[2])[:len(W)//100]); 
    for b,c in ms.most_common(7):
        i=bisect.bisect(T,t0+b*10**8); j=min(len(T)-1,bisect.bisect(T,t0+(b+1)*10**8+3*10**7))
        print('%.1fs %d%%'%(b/10,c*10000/len(W)),' '.join('%s%.0f'%(g,v) for v,g in sorted(((100*(s[j]-s[i])/max(1,T[j]-T[i]),g) for g,s in ser.items()),reverse=True)[:7]))
