import io.tidemark.store.engine.*; import io.tidemark.store.engine.rocks.*; import io.tidemark.store.data.*; import io.tidemark.api.*;
import java.io.*; import java.nio.file.*; import java.util.*;
public class Replay {
  static Map<String,Long> cpu() throws IOException { Map<String,Long> m=new TreeMap<>();
    try (var s=Files.list(Path.of("/proc/self/task"))) { for (Path t: s.toList()) try { String n=Files.readString(t.resolve("comm")).strip().replaceAll("[-#]?\\d+$","").replaceAll("^Z.*","gc");
      m.merge(n,Long.parseLong(Files.readString(t.resolve("schedstat")).split(" ")[0]),Long::sum);} catch (IOException e) {} } return m; }
  public static void main(String[] a) throws Exception {
    io.tidemark.store.os.HugePages.moveHeap();
    long warm=Long.parseLong(a[0]), end=Long.parseLong(a[1]);
    Path f=Files.createTempDirectory("replay"); var bean=java.lang.management.ManagementFactory.getThreadMXBean();
    try (Engine e=RocksEngine.open(f,EngineOptions.DEFAULT.withMemoryBytes(8L<<30)); var in=new DataInputStream(new BufferedInputStream(new FileInputStream("batches"),1<<20))) {
      e.apply(List.of(TxBatch.empty(new TxId(1,1))));
      Map<String,Long> before=null; long ip=0,lastIp=0,from=0, drain=0; one.profiler.AsyncProfiler p=null;
      while (e.position().seqno()<end) {
        List<TxBatch> l=new ArrayList<>(); int n=0,b=0;
        while (n<30000 && b<8<<20) { long s=in.readLong(); int c=in.readInt(); byte[] x=new byte[in.readInt()]; in.readFully(x); l.add(new TxBatch(1,s,c,x)); n+=c; b+=x.length; }
        drain-=bean.getCurrentThreadCpuTime(); e.apply(l); e.maintain(); drain+=bean.getCurrentThreadCpuTime();
        if (Boolean.getBoolean("ip") && (e.position().seqno()-lastIp>1_040_000 || e.position().seqno()>=end || (before==null && e.position().seqno()>warm) || (before==null&&e.position().seqno()-lastIp>300000))) { lastIp=e.position().seqno(); long t=bean.getCurrentThreadCpuTime(); io.tidemark.store.engine.rocks.buffer.InPlaceCounters.flush(Path.of(System.getProperty("java.io.tmpdir"))); if (before!=null) ip+=bean.getCurrentThreadCpuTime()-t; }
        if (before==null && e.position().seqno()>warm) { e.flush(); Thread.sleep(1000); if (a.length>2) { p=one.profiler.AsyncProfiler.getInstance("linux-x64/libasyncProfiler.so"); p.execute("start,event=cpu,interval=500us,threads"); } before=cpu(); from=e.position().seqno(); drain=0; }
      }
      e.flush(); double n=1e3*(e.position().seqno()-from); var b=before;
      System.out.printf("drain %.2f inplace-flush %.2f ",drain/n,ip/n); cpu().forEach((k,v)->{ double d=(v-b.getOrDefault(k,0L))/n; if (d>0.02&&!k.equals("java")&&!k.startsWith("C")) System.out.printf("%s %.2f ",k,d);}); System.out.println();
      if (p!=null) p.execute("stop,collapsed,threads,file="+a[2]);
    } finally { com.google.common.io.MoreFiles.deleteRecursively(f,com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE); }
  }
}
