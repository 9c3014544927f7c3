import java.net.*; import java.util.*; import java.util.function.*; import java.io.*; import java.nio.file.*;
public class AB { public static void main(String[] a) throws Exception { String X=System.getenv("RUN")+"/"; int n=a.length; Supplier<long[]>[] s=new Supplier[n]; 
 Thread[] ts=new Thread[n];
 for(int i=0;i<n;i++){ List<URL> l=new ArrayList<>(List.of(new File(X+"b/"+a[i]+"/").toURI().toURL(),new File(X+"hc/").toURI().toURL())); for(File f:new File(System.getProperty("lib","lib")).listFiles()) l.add(f.toURI().toURL());
  var cl=new URLClassLoader(l.toArray(URL[]::new),AB.class.getClassLoader()){ protected Class<?> loadClass(String nm,boolean r) throws ClassNotFoundException { if(!nm.startsWith("io.tidemark")) return super.loadClass(nm,r); synchronized(getClassLoadingLock(nm)){ Class<?> c=findLoadedClass(nm); return c!=null?c:findClass(nm);} } };
  if(i==0) cl.loadClass("io.tidemark.store.os.HugePages").getMethod("moveHeap").invoke(null); int k=i;
  ts[i]=new Thread(()->{try{s[k]=(Supplier<long[]>)cl.loadClass("io.tidemark.lab.load.H").getMethod("make",Path.class).invoke(null,Path.of(X+"hd/"+k));}catch(Exception e){e.printStackTrace();System.exit(1);}}); ts[i].start(); }
 for(var t:ts) t.join();
 int warm=Integer.getInteger("warm",350), rounds=Integer.getInteger("rounds",350); long[][][] v=new long[n][rounds][]; String prof=System.getenv("PROF");
 for(int r=-warm;r<rounds;r++){ if(r==0&&prof!=null) one.profiler.AsyncProfiler.getInstance("libasyncProfiler.so").execute("start,event=cpu,interval=500us,threads"+prof); for(int j=0;j<n;j++){ int i=Math.floorMod(j+r,n); long[] x=s[i].get(); if(r>=0) v[i][r]=x; } }
 if(prof!=null) one.profiler.AsyncProfiler.getInstance().execute("stop,collapsed,threads,file="+X+"h.collapsed");
 String[] nm={"","step","apply","run","stepB","applyB","flatB","entryB","zstd"};
 for(int i=0;i<n;i++){ System.out.printf("%-8s",a[i]); for(int k=1;k<nm.length;k++){ int kk=k; double[] d=Arrays.stream(v[i]).mapToDouble(x->1.0*x[kk]/x[0]).sorted().toArray(); System.out.printf(k<4?" %s %.0f (mean %.0f)":" %s %3$.0f",nm[k],d[d.length/2],Arrays.stream(d).average().getAsDouble()); } for(int k=1;k<3;k++){ double[] q=new double[rounds]; for(int r=0;r<rounds;r++) q[r]=1.0*v[i][r][k]/v[0][r][k]; Arrays.sort(q); double m=0; for(int r=rounds/4;r<rounds*3/4;r++) m+=q[r]; System.out.printf(" x%.3f",m/(rounds*3/4-rounds/4)); } System.out.println(); }
 Runtime.getRuntime().halt(0);} }