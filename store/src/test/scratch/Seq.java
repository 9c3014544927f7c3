import io.tidemark.store.*; import io.tidemark.store.engine.*; import io.tidemark.store.data.*; import io.tidemark.store.data.batch.*; import io.tidemark.api.*; import io.tidemark.store.window.*;
import io.tidemark.store.txn.*; import io.tidemark.store.txn.execute.*; import io.tidemark.store.txn.sequence.*; import io.tidemark.store.txn.contention.*;
import java.io.*; import java.util.*; import java.time.*; import java.lang.reflect.*;
public class Seq implements Sequencer.Output<Object>, ProposedWrites.Sender<Object>, java.util.function.LongSupplier {
  TxId pos=TxId.ZERO; long millis, passed, other, fallback, n, nanos, applyNanos; ArrayDeque<Rerun<Object>> reruns=new ArrayDeque<>(); List<TxBatch> made=new ArrayList<>(); ArrayDeque<TxId> pending=new ArrayDeque<>();
  Store store; Sequencer<Object> seq; Preparer prep; DataInputStream in; Window follower; java.util.zip.CRC32 crc=new java.util.zip.CRC32(); WindowLimits lim=WindowLimits.defaults().withRoomForCounters();
  static java.lang.management.ThreadMXBean bean=java.lang.management.ManagementFactory.getThreadMXBean();
  public Seq() throws Exception {
    Engine e=(Engine)Proxy.newProxyInstance(Seq.class.getClassLoader(),new Class<?>[]{Engine.class},(_,m,a)->switch(m.getName()){ case "position"->pos; case "view"->MemoryEngine.emptyAt(pos).view(); case "apply"->{pos=((TxBatch)((List<?>)a[0]).getLast()).last(); yield null;} default->throw new Error(m.getName());});
    store=new Store(e,lim); store.apply(TxBatch.empty(new TxId(1,1))); store.commit(new TxId(1,1)); follower=new Window(new TxId(1,1),lim); seq=new Sequencer<>(store,1,this);
    prep=new Preparer(Catalog.of(List.of(new io.tidemark.ledger.Ledger())),TransactionOptions.DEFAULT.withClocks(()->Instant.ofEpochMilli(millis),System::nanoTime));
    in=new DataInputStream(new BufferedInputStream(new FileInputStream("proposals"),1<<16)); }
  /** Does 50 proposals. Returns sequencing nanos, or -1 at the end. */
  public long getAsLong() { try { long t=0; applyNanos=0;
    for (int i=0;i<50;) { int k=in.read(); if(k==2) return -1; long s=in.readLong(); int c=in.readInt(); byte[] x=new byte[in.readInt()]; in.readFully(x);
      if(k==0){ var b=new TxBatch(1,s,c,x); for(var r=new BatchReader().open(b);r.next();) if(r.keyArray()[0]==0) store.window().write(1,r.seqno(),new StoredKey(r.copyKey()),r.copyValue()); store.advance(b); made.add(b); pending.add(b.last()); }
      else { i++; millis=in.readLong(); long h=store.head().seqno(); if(h<s){ var b=new TxBatch(1,h+1,(int)(s-h),new byte[0]); store.apply(b); made.add(b);} t-=bean.getCurrentThreadCpuTime(); step(x,c); t+=bean.getCurrentThreadCpuTime();
        while(!reruns.isEmpty()){var r=reruns.remove(); r.run(); seq.resume(r); seq.flush(0);} }
      applyNanos-=bean.getCurrentThreadCpuTime(); apply(); applyNanos+=bean.getCurrentThreadCpuTime(); made.forEach(b->crc.update(b.payload())); made.clear();
      while(pending.size()>20) store.commit(pending.remove()); if(++n%200==0) while(store.drain()){} follower.commit(store.committed()); follower.release(pos.seqno(),lim.sparedBytes()); }
    return t<<32|applyNanos&0xffffffffL; } catch(IOException e){throw new RuntimeException(e);} }
  void apply(){ for(var m:made){ var b=new TxBatch(1,m.firstSeqno(),m.count(),m.payload()); follower.write(b); follower.advance(b);} }
  void step(byte[] x,int c){ seq.submitAll(new ProposedWrites<>(x,c,millis,this),prep); seq.flush(0); }
  public String toString(){return "passed "+passed+" other "+other+" fallback "+fallback+" crc "+crc.getValue();}
  public void append(TxBatch b){made.add(b);pending.add(b.last());} public void outcome(Object t,Outcome o){other++;} public void rerun(Rerun<Object> r){reruns.add(r);} public boolean commitsByItself(){return false;}
  public Versioned counterIn(Store s,StoredKey k){fallback++; return new Versioned(1,1,Bytes.ofLong(100000000).array());}
  public void passed(int i,int c,long f){passed+=c;} public void unrun(int i,Request r){} public void returned(int i,ProposedWrites.Setback w){other++;} public Object token(int i,Principal p,Result r){return this;}
}
