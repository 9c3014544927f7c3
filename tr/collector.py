"""run.py SECONDS JVM-options...: the excess with and without short turns, in and between the collector's cycles."""
import sys,os,subprocess,json,re,glob,bisect,collections as C
S=int(sys.argv[1]); o=sys.argv[2:]
for f in glob.glob('/tmp/*.gc*')+glob.glob('/tmp/r.json'): os.remove(f)
subprocess.run(['rel/bin/tidemark','bench','rig','--rate','90000','--seconds',str(S),'--no-digest','--out','/tmp/r.json']+['--node-jvm-option='+x for x in o+['-Xlog:gc:file=/tmp/{node}.gc:timenanos']],stdout=subprocess.DEVNULL,stderr=open('/tmp/err','w'))
try: r=json.load(open('/tmp/r.json'))
except OSError: print(open('/tmp/err').read()[-1500:]); sys.exit(0)
print(o,[r.get(k) for k in 'excess_p50_ms excess_p99_ms leader_cpu_us_per_tx busiest_follower_cpu_us_per_tx violations stolen_share'.split()],json.dumps(dict(list(r['busiest_follower_threads'].items())[:13]),separators=(',',':')).replace('"',''),'Lcore',r['leader_threads'].get('core'))
W=[tuple(map(int,l.split())) for l in open('/tmp/writes.txt')]; end=max(a-w for a,w,e in W); t0=end-S*10**9; W=sorted(x for x in W if x[0]-x[1]>t0); A=[x[0] for x in W]
def q(w): e=sorted(x[2] for x in w); return '/'.join('%.1f'%(e[int(len(e)*f)]/1e6) for f in (.5,.9,.97,.99)) if e else '-'
hit=set()
for n in ('east-1','east-2'):
    out=[]
    for l in open('/tmp/%s.gc'%n):
        m=re.match(r'\[(\d+)ns\].*?(Minor|Major|Pause)[^(]*\((\w+).* (\d+)M\S*->(\d+)M\S* ([\d.]+)(m?s)',l)
        if m and t0<int(m[1])<end:
            d=float(m[6])*(1e6 if m[7]=='ms' else 1e9); i,j=bisect.bisect(A,int(m[1])-d),bisect.bisect(A,int(m[1])+70e6); hit.update(range(i,j))
            e=sorted(x[2] for x in W[i:j]); out.append('%s%s%d:%.0f'%(m[2][1],m[3][0],d/1e6,e[int(len(e)*.9)]/1e6 if e else 0)); z=m[4]+'>'+m[5]
    print(n,len(out),z if out else '',' '.join(out[:24]))
calm=[x for i,x in enumerate(W) if i not in hit]
for name,lo,hi in (('bursts',250,2100),('turns',2400,4250)):
    f=lambda w:[x for x in w if lo<=(x[0]-x[1])//10**6%4300<hi]
    print(name,q(f(W)),'calm',q(f(calm)))
print('in gc',round(len(hit)/len(W),3),q([W[i] for i in hit]),'first15',q([x for x in W if x[0]<t0+15e9]))
