"""Adds time stamps and switches to a checkout's write path. Never merge the result."""
import glob, sys, os
def find(name, under=''):
    return [p for p in glob.glob('**/src/main/**/'+name+'.java', recursive=True) if under in p][0]
def edit(name, old, new, under=''):
    try: p = find(name, under)
    except IndexError: print('NO FILE', name); return
    s = open(p).read()
    if old not in s: print('NO MATCH', name, old, file=sys.stderr); return
    open(p, 'w').write(s.replace(old, new.replace('@@', old).replace('T.at', 'io.tidemark.api.Trace.at').replace('T.v', 'io.tidemark.api.Trace.v'), 1))
open(find('TxId','api/').replace('TxId', 'Trace'), 'w').write('''package io.tidemark.api;
import java.nio.*; import java.nio.channels.*; import java.nio.file.*;
public final class Trace {
  static final java.util.concurrent.atomic.AtomicLong N = new java.util.concurrent.atomic.AtomicLong();
  static final int MOST = 2_000_000;
  static final LongBuffer B = open();
  static volatile java.util.Map<String, Integer> V = java.util.Map.of();
  static LongBuffer open() {
    String d = System.getenv("TR"); if (d == null) return null;
    try (var c = FileChannel.open(Path.of(d), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      var b = c.map(FileChannel.MapMode.READ_WRITE, 0, 48L * MOST).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
      for (int i = 0; i < 6 * MOST; i++) b.put(i, 0);
      Thread th = new Thread(() -> { while (true) try {
        Thread.sleep(50);
        var m = new java.util.HashMap<String, Integer>();
        for (String p : Files.readString(Path.of("/dev/shm/variant")).strip().split(",")) { String[] x = p.split("="); m.put(x[0].intern(), x.length > 1 ? Integer.parseInt(x[1]) : 1); }
        V = m;
      } catch (Exception e) {} }, "trv"); th.setDaemon(true); th.start();
      return b;
    } catch (Exception e) { throw new IllegalStateException(e); }
  }
  public static int v(String name) { return V.getOrDefault(name, 0); }
  public static void at(long k, long a, long b, long c, long d) {
    if (B == null) return;
    int i = (int) (N.getAndIncrement() % MOST) * 6;
    B.put(i, k).put(i + 1, System.nanoTime()).put(i + 2, a).put(i + 3, b).put(i + 4, c).put(i + 5, d);
  }
}''')
edit('Exchanges', 'long origin = context.originNanos();\n      context\n', 'if (committed.id().seqno() % 64 == 0) T.at(1, committed.id().seqno(), context.originNanos() + due, sentNanos, floorNanos);\n@@')
edit('Link', 'timeWrite(outstanding.sentAtNanos(tag), !reply.hasFailure());', '@@\nif (reply.hasWrite()) { long q = Wire.txId(reply.getWrite().getTxid()).seqno(); if (q % 64 == 0) T.at(13, q, System.nanoTime() - (alarm.now() - outstanding.sentAtNanos(tag)), 0, 0); }', 'client/src')
edit('InflightProposals', 'Share share = write.share;', 'if (outcome instanceof Outcome.Applied ap && !ap.duplicate() && ap.id().seqno() % 64 == 0) T.at(2 + (offer.number << 8), ap.id().seqno(), write.submittedNanos, write.startedNanos, offer.sentNanos);\n@@')
edit('ClientWrite', 'long waitNanos = System.nanoTime() - arrivalNanos;\n    if (status', 'if (!outcome.duplicate() && outcome.id().seqno() % 64 == 0) T.at(14, outcome.id().seqno(), arrivalNanos, 0, 0);\n@@')
edit('Proposing', 'core.propose(from, proposal);', 'T.at(3, from.hashCode(), proposal.number(), 0, 0);\n@@')
edit('Proposing', 'core.propose(self, proposal);', 'T.at(3, self.hashCode(), proposal.number(), 0, 0);\n@@')
edit('WritePath', 'proposedBytes += batch.payload().length;', '@@\nT.at(4, batch.firstSeqno() + batch.count() - 1, began, 0, 0);')
edit('WritePath', 'resumeReturned();\n      List<Prepared', 'began = System.nanoTime();\n@@')
edit('WritePath', 'private long decisions;', '@@ private long began;')
edit('ConsensusLanes', 'peers.packer().pack(bytes, transactions, () -> passOn(route, frameOf(route, message)));', 'peers.packer().pack(bytes, transactions, () -> { byte[] fr = frameOf(route, message);\nif (!message.entries().isEmpty() && route.hops().stream().anyMatch(h -> h.to().startsWith("central"))) T.at(5, message.entries().getLast().lastSeqno(), route.next(self).stream().anyMatch(h -> h.startsWith("central")) ? 1 : 0, 0, 0); passOn(route, fr); });')
edit('ConsensusLanes', 'receiver.accept(MessageCodec.decode(message));', 'Message m = MessageCodec.decode(message);\nif (m instanceof Message.Ack a) T.at(9, peer.hashCode(), a.durable(), 0, 0);\nif (m instanceof Message.Append a && !a.entries().isEmpty()) T.at(6, a.entries().getLast().lastSeqno(), a.entries().getFirst().firstSeqno(), 0, 0);\nreceiver.accept(m);')
edit('ConsensusLanes', 'control.send(to, MessageCodec.encode(message));', 'if (message instanceof Message.Ack a) T.at(8, a.durable(), 0, 0, 0);\n@@')
edit('DiskThreads', 'core.wake();', 'T.at(7, 0, startNanos, 0, 0);\nif (T.v("lw") > 0 && syncsAtOnce) core.stepHere(); else @@')
edit('Proposing', 'if (to.equals(self)) {', 'T.at(10, to.hashCode(), message.committedSeqno(), 0, 0);\n@@')
edit('Proposing', 'leadersHash.hear(', 'T.at(11, message.getCommittedSeqno(), 0, 0, 0);\n@@')
if os.path.exists('tr/switches.py'): exec(open('tr/switches.py').read())
