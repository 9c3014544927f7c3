"""run.py VIEWS bench-arguments...: runs a bench on a stamped build, and says where the writes waited."""
import sys, os, subprocess, json, time, struct, bisect, re, shutil, glob, collections, threading
views, args = sys.argv[1], sys.argv[2:]
D = '/dev/shm/tr%d' % os.getpid(); os.makedirs(D)
gc = '-Xlog:gc,gc+phases,safepoint:file=%s/%s.gc:timenanos'
env = dict(os.environ, TR=D, TIDEMARK_JAVA_OPTIONS=gc % (D, 'driver') + ' ' + os.environ.get('DRIVER', ''))
p = subprocess.Popen([os.environ.get('TM', 'rel/bin/tidemark'), 'bench'] + args + ['--no-digest', '--out', D + '/r.json', '--node-jvm-option=-Dtr={node}', '--node-jvm-option=' + gc % (D, '{node}')], env=env, stdout=open(D + '/out', 'w'), stderr=subprocess.STDOUT)
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-3:])
N = {'L': 'east-1', 'F': 'east-2', 'C': 'central-1', 'W': 'west-1', 'D': 'driver'}
if args[0] != 'rig': N.update(W='central-2', E='east-3')
samples = []; fds = {}; n = 0; warm = 0
while p.poll() is None:
    if n % 25 == 0:
        for k, name in N.items():
            try:
                pid = open(f'{D}/{name}.pid').read()
                for t in os.listdir(f'/proc/{pid}/task'):
                    if t not in fds: fds[t] = (k + ':' + re.sub(r'[-#]?\d+', '', open(f'/proc/{pid}/task/{t}/comm').read().strip())[:11], os.open(f'/proc/{pid}/task/{t}/schedstat', os.O_RDONLY), [0, 0])
            except OSError: pass
    if 'P' in os.environ and n % 25 == 0 and warm >= 0:
        warm = warm or (('Warming up' if args[0] == 'rig' else ' 5 of ') in open(D + '/out').read()) * time.time()
        if warm and time.time() > warm + 26:
            warm = -1; name = N[os.environ['P'][0]]
            subprocess.Popen([os.environ['JAVA_HOME'] + '/bin/jcmd', open(f'{D}/{name}.pid').read(), 'JVMTI.agent_load', os.environ['PROFILER'], f'"start,event={os.environ.get("EV", "cpu")},interval={os.environ.get("IV", "500us")},threads,simple,collapsed,timeout=8,file={D}/prof.collapsed"'], stdout=subprocess.DEVNULL)
    n += 1; s = {}
    for t, (g, fd, last) in list(fds.items()):
        try: a, b, _ = map(int, os.pread(fd, 80, 0).split())
        except (OSError, ValueError): os.close(fd); del fds[t]; continue
        if a != last[0]:
            c = s.setdefault(g, [0, 0]); c[0] += a - last[0]; c[1] += b - last[1]; last[:] = a, b
    samples.append((time.monotonic_ns(), s)); time.sleep(0.04)
try: r = json.load(open(D + '/r.json'))
except OSError: print(open(D + '/out').read()[-1500:]); shutil.rmtree(D); sys.exit(0)
def load(name):
    ev = collections.defaultdict(list)
    if os.path.exists(f'{D}/{name}.tr'):
        for e in struct.iter_unpack('<6q', open(f'{D}/{name}.tr', 'rb').read()):
            if e[0] == 0: break
            ev[e[0]].append(e)
    return ev
E = {k: load(v) for k, v in N.items()}
def h(s):
    x = 0
    for c in s: x = (31 * x + ord(c)) & 0xffffffff
    return x - (1 << 32) if x >> 31 else x
def rising(evs, i):
    ks, es = [], []
    for e in evs:
        if not ks or e[i] > ks[-1]: ks.append(e[i]); es.append(e)
    return lambda s: es[bisect.bisect_left(ks, s)]
def contiguous(evs):
    out = []; held = {}; end = evs[0][3] - 1 if evs else 0
    for e in evs:
        held[e[3]] = max(e[2], held.get(e[3], 0))
        while held and min(held) <= end + 1: end = max(end, held.pop(min(held)))
        out.append((6, e[1], end))
    return rising(out, 2)
if not E['L'] and not E['F']: print(os.environ['REL'], {k: r.get(k) for k in 'excess_p50_ms excess_p99_ms capacity_per_s leader_cpu_us_per_tx busiest_follower_cpu_us_per_tx rest_busy violations'.split()}); shutil.rmtree(D); sys.exit(0)
lead = max(E, key=lambda k: len(E[k][4]))
if lead != 'L':
    E['L'], E[lead] = E[lead], E['L']; N['L'], N[lead] = N[lead], N['L']; swap = {'L': lead, lead: 'L'}
    samples = [(t, {swap.get(g[0], g[0]) + g[1:]: c for g, c in s.items()}) for t, s in samples]
FN = N['F']
L, F = E['L'], E['F']
fw = {e[2]: e for e in F[2]}; lp = {e[3]: e for e in reversed(L[3]) if e[2] == h(FN)}
ap = rising(L[4], 2); sent = rising(L[5], 2); told = rising([e for e in L[10] if e[2] == h(FN)], 3); heard = rising(F[11], 2)
V = {k: (contiguous(E[k][6]), rising(E[k][8], 2), rising([e for e in L[9] if e[2] == h(N[k])], 3)) for k in 'CW'}
end = max(e[3] for e in E['D'][1]); begin = end - int(r.get('seconds', 15) * 1e9)
names = 'drv in run toL wait seq pack link sync back tell toF out'.split(); rows = []; west = 0
for _, _, s, due, snt, at in E['D'][1]:
    if due < begin or s not in fw: continue
    try:
        w = fw[s]; a = ap(s); k = 'C' if V['C'][2](s)[1] <= V['W'][2](s)[1] else 'W'; v = V[k]; west += k == 'W'
        t = [due, snt, w[3], w[4], lp[w[5]][1], a[3], a[1], sent(s)[1], v[0](s)[1] - 10**7, v[1](s)[1] - 10**7, v[2](s)[1] - 2 * 10**7, told(s)[1] - 2 * 10**7, heard(s)[1] - 2 * 10**7, at - 2 * 10**7]
    except (KeyError, IndexError): continue
    rows.append(((t[-1] - due) / 1e6, due, [(y - x) / 1e6 for x, y in zip(t, t[1:])]))
rows.sort(); n = len(rows)
def q(xs, f): xs = sorted(xs); return xs[int(len(xs) * f)] if xs else 0
def th(d): return ' '.join('%s=%.1f' % (k[:9], v) for k, v in sorted(d.items(), key=lambda x: -x[1])[:8] if v >= .25)
print(' '.join(a for a in args[1:] if a not in ('--install', 'rel')).replace('--node-jvm-option=', '')[-110:])
print('ex', *[r.get('excess_%s_ms' % x) for x in ('p50', 'p99', 'p999')], 'cap', r.get('capacity_per_s'), 'viol', r.get('violations'), 'busy', *[r.get(x + '_busy') for x in ('leader', 'follower', 'rest')], 'stolen', r.get('stolen_share'), 'us', r.get('leader_cpu_us_per_tx'), r.get('busiest_follower_cpu_us_per_tx'))
if 't' in views: print('L', th(r.get('leader_threads', {}))); print('F', th(r.get('busiest_follower_threads', {})))
sec = (end - begin) / 1e9; print('tells', [sum(1 for e in L[10] if begin < e[1] < end and e[1] // (int(os.environ.get('SL', 1700)) * 10**6) % 2 == i) for i in (0, 1)]) if 'm' in views else 0
def inw(evs): return [e for e in evs if begin < e[1] < end]
if n and 'x' not in views:
    print(os.environ.get('TRV', '')[:30], *names)
    for label, part in (('mid', rows[n * 4 // 10:n * 6 // 10]), ('p90', rows[n * 88 // 100:n * 92 // 100]), ('top', rows[n * 985 // 1000:n * 998 // 1000])):
        print(label, *['%.2f' % (sum(x[2][i] for x in part) / len(part)) for i in range(len(names))], '=%.1f' % (sum(x[0] for x in part) / len(part)))
    print('p99', *['%.1f' % q([x[2][i] for x in rows], .99) for i in range(len(names))], 'west %.2f' % (west / n))
    print('entries/s %d straight %.2f Fprop/s %d' % (len(inw(L[4])) / sec, sum(e[3] for e in inw(L[5])) / max(1, len(inw(L[5]))), len(inw(F[12])) / sec), 'syncs', *['%s %.2f/%.1f' % (k, q([e[1] - e[2] for e in inw(E[k][7])], .5) / 1e6, q([e[1] - e[2] for e in inw(E[k][7])], .99) / 1e6) for k in 'FC'])
VS = os.environ.get('TRV', 'base').split('/'); SL = int(os.environ.get('SL', 1700)) * 10**6
def variant(t): return t // SL % len(VS) if t % SL > 3e8 and t % SL < SL - 5e7 else -1
if len(VS) > 1:
    for i, name in enumerate(VS):
        xs = [x for x in rows if variant(x[1]) == i]; m = len(xs); part = xs[m * 3 // 10:m * 7 // 10]
        if not m: continue
        cpu = collections.Counter(); span = 0
        for (t0, _), (t, s) in zip(samples, samples[1:]):
            if begin < t < end and variant(t) == i:
                span += t - t0
                for g, c in s.items():
                    if re.search('core|pack|writer', g): cpu[g[0]] += c[0]
                    cpu[g[0].lower()] += c[0]
        us = [sum(x[2][j] for x in part) / len(part) for j in range(len(names))]
        print(name, '%.2f %.1f %.1f %.1f |' % (xs[m // 2][0], xs[m * 9 // 10][0], xs[m * 97 // 100][0], xs[m * 99 // 100][0]), '%.1f' % sum(us[:3]), *['%d' % (100 * u) for u in us[3:]], '| L%d F%d/%d' % (100 * cpu['L'] / span, 100 * cpu['F'] / span, 100 * cpu['f'] / span), *(['cls/beh/idle'] + [sum(e[j] for e in ps) * (100 if j < 4 else 1) // len(ps) for j in (2, 3, 4)] if 'i' in views and (ps := [e for e in inw(F[13]) if variant(e[1]) == i]) else []))
if 'g' in views:
    for k in 'LFCD':
        sp = []; cy = []; st = 0
        for l in open(f'{D}/{N[k]}.gc'):
            m = re.match(r'\[(\d+)ns\]', l)
            if m and begin < int(m[1]) < end:
                if x := re.search(r'Total: (\d+) ns', l): sp.append(int(x[1]) / 1e6)
                if x := re.search(r'Collection .*\) ([\d.]+)s', l): cy.append(float(x[1]))
                st += 'Stall' in l
        print(k, 'gc %d %.1fs sp %d sum %.0f max %.1f st %d' % (len(cy), sum(cy), len(sp), sum(sp), max(sp + [0]), st), end='; ')
    print()
if 'q' in views:
    tot = collections.defaultdict(lambda: [0, 0])
    for t, s in samples:
        if begin < t < end:
            for g, (a, b) in s.items(): tot[g][0] += a; tot[g][1] += b
    print('run/queued%', *['%s %d/%d' % (g, a / sec / 1e7, b / sec / 1e7) for g, (a, b) in sorted(tot.items(), key=lambda x: -x[1][1]) if re.search('core|front|exec|writer|link|D:|pack', g)][:12])
if 'e' in views and n:
    eps = []
    for x in sorted(rows[n * 99 // 100:], key=lambda x: x[1]):
        if eps and x[1] - eps[-1][-1][1] < 6e7: eps[-1].append(x)
        else: eps.append([x])
    print(len(eps), 'episodes')
    for ep in sorted(eps, key=len, reverse=True)[:6]:
        a, b = ep[0][1], ep[-1][1] + 4e7; m = [sum(x[2][i] for x in ep) / len(ep) for i in range(len(names))]
        use = collections.Counter(); k = 0
        for t, s in samples:
            if a < t < b + 4e7:
                k += 1
                for g, c in s.items():
                    if not re.search('core|front|exec|link|D:[^Z]', g): use[g] += c[0]
        print('@%.1f %dms %d%%' % ((a - begin) / 1e9, (ep[-1][1] - a) / 1e6, 100 * len(ep) / (n / 100)), *['%s %.0f' % (names[i], m[i]) for i in sorted(range(len(m)), key=lambda i: -m[i])[:3]], '|', *['%s %.1f' % (g[:9], v / max(k, 1) / 4.5e7) for g, v in use.most_common(4)])
if 'P' in os.environ:
    root = [0, {}]
    for l in open(D + '/prof.collapsed'):
        st, c = l.rsplit(' ', 1); fr = st.split(';')
        if not re.search(os.environ['P'][2:], fr[0]): continue
        node = root; node[0] += int(c)
        for f in fr[1:]:
            if 'Lambda' in f or '.so' in f: continue
            node = node[1].setdefault(f.replace('_[k]', ''), [0, {}]); node[0] += int(c)
    def short(f):
        if '.so' in f: return 'so'
        c, _, m = f.rpartition('.'); return (re.sub('[a-z$]', '', c) + '.' if c else '') + m.replace('lambda$', '')[:13]
    def show(name, node, least):
        kids = sorted(((k, v) for k, v in node[1].items() if v[0] >= least * root[0]), key=lambda x: -x[1][0])
        if len(kids) == 1 and kids[0][1][0] > .8 * node[0]:
            inner = show(kids[0][0], kids[0][1], least)
            return inner if '(' in inner else '%s %.0f' % (short(name), 100 * node[0] / root[0])
        return '%s %.0f' % (short(name), 100 * node[0] / root[0]) + ('(' + ','.join(show(k, v, least) for k, v in kids) + ')' if kids else '')
    least = .004
    while len(text := show('all', root, least)) > 1600: least *= 1.1
    print(root[0], text)
shutil.rmtree(D)
