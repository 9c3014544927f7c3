import io.tidemark.store.engine.*; import io.tidemark.store.engine.rocks.*; import io.tidemark.store.data.*; import io.tidemark.store.data.batch.*; import io.tidemark.api.*;
import java.io.*; import java.nio.file.*; import java.util.*; import java.time.*;
public class Aged {
  static SplittableRandom r=new SplittableRandom(1); static int N; static long now=1_800_000_000_000L, seq=1, holds; static long[] av,hd; static int[] avS,hdS; static long[] po=new long[180]; static byte[] det=new byte[1311];
  static byte[] key(String pre,int bank,long n,int digits,String suf){ byte[] k=(pre+"bank-000/"+"0".repeat(digits)+suf).getBytes(java.nio.charset.StandardCharsets.ISO_8859_1); int p=pre.length(); k[p+5]+=bank/100;k[p+6]+=bank/10%10;k[p+7]+=bank%10; for(int i=p+8+digits;n>0;i--,n/=10)k[i]+=n%10; return k;}
  static List<String> all(Path log) throws IOException { List<String> l=new ArrayList<>(); try(var s=Files.list(log.getParent())){ for(Path p:s.filter(q->q.getFileName().toString().startsWith("LOG.old")).sorted().toList()) l.addAll(Files.readAllLines(p,java.nio.charset.StandardCharsets.ISO_8859_1)); } l.addAll(Files.readAllLines(log,java.nio.charset.StandardCharsets.ISO_8859_1)); return l; }
  static int acct(){ double u=r.nextDouble(); return (int)((long)(Math.pow(u,5)*N)*7919L%N);}
  static BatchWriter w=new BatchWriter(); static long cur;
  static void add(String t,long[] v,int[] s,int a,long d){ byte[] k=key(t,a%180,a/180,9,",EUR"); Versioned p=s[a]==0?null:new Versioned(1,s[a],Bytes.ofLong(v[a]).array()); if(s[a]==cur)return; v[a]+=d; s[a]=(int)cur; w.replace(k,Bytes.ofLong(v[a]).array(),p);}
  static void hold(long h,boolean del){ int b=(int)(h*31%180); byte[] v=new byte[37]; if(!del) r.nextBytes(v); byte[] k=key("\0l.ho\0",b,h,8,""), i=key("\0l.ho/l.payee\0\0\tbank-019/",b,h,8,"");
    if(del){w.replace(k,null,new Versioned(1,Math.max(1,cur-5000),v)); w.replace(i,null,new Versioned(1,Math.max(1,cur-5000),new byte[0])); w.insert(key("\7/00000000l.ho\0",b,h,8,""),new byte[0]);} else {w.insert(k,v); w.insert(i,new byte[0]);} }
  static byte[] det(int a){ byte[] d=det.clone(); var q=new SplittableRandom(a); for(int i=0;i<650;i+=8) ByteWriter.LONG.set(d,i,q.nextLong()); return d; }
  static TxBatch batch(int loaded){ w.begin(1,seq+1,now); int n=loaded<0?200:1;
    for(int i=0;i<n;i++){ cur=seq+1+i;
      if(loaded>=0){ for(int a=loaded;a<Math.min(N,loaded+400);a++){ add("\0l.av\0",av,avS,a,r.nextInt(100000000)); if(N>2_000_000) add("\0l.hd\0",hd,hdS,a,0); else w.insert(key("\1l.acc\0",a%180,a/180,9,""),det(a)); } w.endTransaction(); continue; }
      int a=acct(), b=acct(); Bytes id=N<=2_000_000&&r.nextInt(100)<56?Bytes.utf8(new UUID(r.nextLong()&~0xB000L|0x4000,r.nextLong()).toString()):RequestId.uuid7(now,r.nextLong(),r.nextLong());
      w.describe(new Envelope(now,new Principal("bank-"+(100+a%180),Role.MEMBER),"l.transfer",RequestId.pack(id),r.nextLong()),Verdict.RETURNED,Bytes.EMPTY);
      int c=r.nextInt(100); long d=r.nextInt(50000);
      if(c<2){ if(N<=2_000_000){byte[] p=det(a),v=p.clone(); v[1300]=(byte)cur; w.replace(key("\1l.acc\0",a%180,a/180,9,""),v,new Versioned(1,2,p));} }
      else { add("\0l.av\0",av,avS,a,-d);
        if(c<14){ add("\0l.hd\0",hd,hdS,a,d); hold(++holds,false); if(holds>5000) hold(holds-5000,true);} else { add("\0l.av\0",av,avS,b,d); if(c<20) for(int j=0;j<6;j++) add("\0l.av\0",av,avS,acct(),d); }
        for(int p:new int[]{a%180,(a%180+1+b%179)%180}) w.write(key("\0l.po\0",p,0,0,"EUR"),Bytes.ofLong(po[p]+=r.nextInt(100000)-50000).array()); }
      w.endTransaction(); }
    seq+=n; return w.seal(); }
  public static void main(String[] a) throws Exception { N=Integer.parseInt(a[0]); long txs=Long.parseLong(a[1]); av=new long[N];hd=new long[N];avS=new int[N];hdS=new int[N];
    if(!Boolean.getBoolean("off")) try{Class.forName("io.tidemark.store.engine.rocks.hook.CompactionHook").getMethod("enable").invoke(null);}catch(ClassNotFoundException x){} Path f=Files.createTempDirectory("aged"); var bean=java.lang.management.ManagementFactory.getThreadMXBean();
    try (RocksEngine e=RocksEngine.open(f,EngineOptions.DEFAULT.withMemoryBytes(Long.getLong("mem",64)<<20).withHistory(Duration.ofSeconds(20),1L<<30),()->Instant.ofEpochMilli(now))) {
      e.apply(List.of(TxBatch.empty(new TxId(1,1))));
      for(int l=0;l<N;){ List<TxBatch> b=new ArrayList<>(); for(int i=0;i<20&&l<N;i++,l+=400) b.add(batch(l)); e.apply(b); e.maintain(); } e.flush();
      Map<String,Long> before=null; long from=0,drain=0,start=seq; long logAt=0; Path log=null;
      while(seq<start+txs){ List<TxBatch> l=new ArrayList<>(); while(e.stats().level0Files()>24) {Thread.sleep(20);} for(int i=0;i<(N>2_000_000?20:75);i++){ now++; l.add(batch(-1)); }
        drain-=bean.getCurrentThreadCpuTime(); e.apply(l); if(N<=2_000_000||now%200<20) e.maintain(); drain+=bean.getCurrentThreadCpuTime();
        if(before==null&&seq>start+txs/(N>2_000_000?4:10)){ before=Rp.cpu(); if(System.getProperty("prof")!=null) one.profiler.AsyncProfiler.getInstance("libasyncProfiler.so").execute("start,event=cpu,interval=1ms,threads"); from=seq; drain=0; try(var s=Files.walk(f)){log=s.filter(p->p.endsWith("LOG")).findFirst().get();} logAt=all(log).size(); } }
      if(System.getProperty("prof")!=null) one.profiler.AsyncProfiler.getInstance().execute("stop,collapsed,threads,file="+System.getProperty("prof")); e.flush(); double n=1e3*(seq-from); var b=before;
      System.out.printf("drain %.2f ",drain/n); Rp.cpu().forEach((k,v)->{ double d=(v-b.getOrDefault(k,0L))/n; if (d>0.02&&!k.equals("java")&&!k.startsWith("C")) System.out.printf("%s %.2f ",k,d);});
      System.out.print("remote "+all(log).stream().filter(x->x.contains("Received remote")).count()+" fallback "+all(log).stream().filter(x->x.contains("fallback to local")||x.contains("Failed to parse")).count()); Map<String,long[]> m=new TreeMap<>(); var pat=java.util.regex.Pattern.compile("\\[(\\w+)\\] compacted to.*records in: (\\d+)");
      all(log).stream().skip(logAt).forEach(x->{var q=pat.matcher(x); if(q.find()){long[] v=m.computeIfAbsent(q.group(1),_->new long[2]); v[0]+=Long.parseLong(q.group(2)); v[1]++;}});
      m.forEach((k,v)->System.out.printf("| %s %.2f rows x%d ",k,v[0]*1e3/n,v[1])); System.out.println(Files.readAllLines(log,java.nio.charset.StandardCharsets.ISO_8859_1).stream().filter(x->x.contains("[small] compacted to")).reduce("",(x,y)->y).replaceAll(".*(base level.*files\\[[^]]*]).*","$1"));
    } finally { com.google.common.io.MoreFiles.deleteRecursively(f,com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE); } }
}
