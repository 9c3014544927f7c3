import io.tidemark.store.*; import io.tidemark.store.engine.*; import io.tidemark.store.engine.rocks.*; import io.tidemark.store.data.*; import io.tidemark.api.*;
import io.tidemark.store.posting.*; import io.tidemark.store.tree.*; import io.tidemark.store.window.*;
import java.io.*; import java.nio.file.*; import java.util.*; import java.util.concurrent.locks.LockSupport; import java.util.function.*;
public class Rp {
  static Map<String,Long> cpu() throws IOException { Map<String,Long> m=new TreeMap<>();
    try (var s=Files.list(Path.of("/proc/self/task"))) { for (Path t: s.toList()) try { String n=Files.readString(t.resolve("comm")).strip().replaceAll("[-#]?\\d*$","").replaceAll("^Z.*","gc");
      m.merge(n,Long.parseLong(Files.readString(t.resolve("schedstat")).split(" ")[0]),Long::sum);} catch (IOException e) {} } return m; }
  static volatile boolean on; static Map<String,List<Long>> bursts=new TreeMap<>();
  static void loop(String n,long ms,BooleanSupplier s){ var l=Collections.synchronizedList(new ArrayList<Long>()); bursts.put(n,l); var b=java.lang.management.ManagementFactory.getThreadMXBean();
    Thread.ofPlatform().daemon().name(n).start(()->{ for(;;){ long t=System.nanoTime(),c=b.getCurrentThreadCpuTime(); boolean m=s.getAsBoolean(); if(on) l.add(b.getCurrentThreadCpuTime()-c); if(!m) LockSupport.parkNanos(ms*1000000-(System.nanoTime()-t)); } }); }
  static long nextUp,lastS;
  public static void main(String[] a) throws Exception {
    io.tidemark.store.os.HugePages.moveHeap();
    long warm=Long.getLong("warm",1_300_000), end=Long.getLong("end",3_400_000), rate=Long.getLong("rate",130_000); String prof=System.getProperty("prof");
    Path f=Files.createTempDirectory("replay");
    try (var in=new DataInputStream(new BufferedInputStream(new FileInputStream("batches"),1<<16))) {
      Engine e=RocksEngine.open(f.resolve("s"),EngineOptions.DEFAULT.withMemoryBytes(8L<<30));
      try{e.getClass().getMethod("useNewestFormat").invoke(e);}catch(NoSuchMethodException x){} Store store=new Store(e,WindowLimits.defaults()); Catalog catalog=Catalog.of(List.of(new io.tidemark.ledger.Ledger()));
      var idx=new RecordIndexes(f.resolve("i"),e,store.followCommits(),catalog,System::nanoTime); var q=store.followCommits(); GrowingTree tree;
      try (Snapshot empty=store.snapshot()){ tree=new GrowingTree(new StoredTree.Beginning(0,Bytes.wrap(new byte[32])),empty,TreeLimits.DEFAULT);}
      store.apply(TxBatch.empty(new TxId(1,1)));
      LongSupplier dt0=null; try { var k=Class.forName("io.tidemark.store.engine.DrainTurns"); var o=k.getConstructor(BooleanSupplier.class,BooleanSupplier.class,LongSupplier.class).newInstance((BooleanSupplier)()->{try{return (boolean)Store.class.getMethod("prepareDrain").invoke(store);}catch(Exception x){throw new RuntimeException(x);}},(BooleanSupplier)store::drain,(LongSupplier)System::nanoTime); var m=k.getMethod("step"); dt0=()->{try{return (long)m.invoke(o);}catch(Exception x){throw new RuntimeException(x);}}; } catch(ClassNotFoundException x){} var dt=dt0;
      if(dt!=null) loop("drain",0,()->{ if(System.nanoTime()-nextUp>0){nextUp=System.nanoTime()+1000000000L; e.maintain();} LockSupport.parkNanos(dt.getAsLong()); return true;}); else
      loop("drain",Long.getLong("drain",200),()->{ if(System.nanoTime()-nextUp>0){nextUp=System.nanoTime()+1000000000L; e.maintain();} return store.drain();});
      loop("indexer",Long.getLong("index",50),idx::step);
      loop("tree",Long.getLong("tree",150),()->{ q.after(tree.hashedSeqno()).forEach(tree::add); tree.stored(Long.MAX_VALUE); return false;});
      Map<String,Long> before=null; long from=0,t0=System.nanoTime(),s=0; one.profiler.AsyncProfiler p=null;
      while (s<end) { s=in.readLong(); int c=in.readInt(); byte[] x=new byte[in.readInt()]; in.readFully(x); var b=new TxBatch(1,s,c,x);
        t0=Math.max(t0,System.nanoTime()-20000000)+Math.max(c,x.length/550)*1000000000L/(s<400000?rate/2:rate); if(t0-System.nanoTime()>1000000) LockSupport.parkNanos(t0-System.nanoTime());
        while(store.isFull()||(s>3&&lastS-tree.hashedSeqno()>(s<3000?400:40000))) Thread.sleep(2);
        lastS=b.lastSeqno(); store.apply(b); store.commit(b.last());
        if (before==null && s>warm) { Thread.sleep(400); e.flush(); Thread.sleep(500); if (prof!=null) { p=one.profiler.AsyncProfiler.getInstance("libasyncProfiler.so"); p.execute("start,event=cpu,interval=500us,threads"); } before=cpu(); from=s; on=true; }
      }
      Thread.sleep(400); on=false; e.flush(); double n=1e3*(s-from); var b=before; double[] sum={0}; var o=new StringBuilder();
      cpu().forEach((k,v)->{ double d=(v-b.getOrDefault(k,0L))/n; if (d>0.015&&!k.equals("java")&&!k.startsWith("C")) { o.append("%s %.2f ".formatted(k,d)); sum[0]+=d; }}); o.append("= %.2f |".formatted(sum[0]));
      {var tb=(com.sun.management.ThreadMXBean)java.lang.management.ManagementFactory.getThreadMXBean(); for(var t:Thread.getAllStackTraces().keySet()) if(t.getName().matches("drain|indexer|tree|flush-0")) o.append(" %s %dB".formatted(t.getName().substring(0,1),tb.getThreadAllocatedBytes(t.threadId())/s)); } bursts.forEach((k,l)->{ var z=new ArrayList<>(l); Collections.sort(z); o.append(" %s %.1f/%.1f".formatted(k,z.get(z.size()/2)/1e6,z.getLast()/1e6)); }); System.out.println(o);
      if (p!=null) p.execute("stop,collapsed,threads,file="+prof);
    } catch(Throwable t){t.printStackTrace();} finally { new ProcessBuilder("rm","-rf",f.toString()).start().waitFor(); Runtime.getRuntime().halt(0); }
  }
}
