"""Adds time stamps to a checkout's write path. Never commit the result."""
import glob, sys
def find(name, under=''):
    return [p for p in glob.glob('**/src/main/**/'+name+'.java', recursive=True) if under in p][0]
def edit(name, old, new, under=''):
    p = find(name, under); s = open(p).read()
    if old not in s: print('NO MATCH', name, old, file=sys.stderr); return
    open(p, 'w').write(s.replace(old, new.replace('@@', old).replace('T.at', 'io.tidemark.api.Trace.at').replace('T.v', 'io.tidemark.api.Trace.v'), 1))
open(find('TxId','api/').replace('TxId', 'Trace'), 'w').write('''package io.tidemark.api;
import java.nio.*; import java.nio.channels.*; import java.nio.file.*;
public final class Trace {
  static final java.util.concurrent.atomic.AtomicInteger N = new java.util.concurrent.atomic.AtomicInteger();
  static final int MOST = 3_000_000;
  static final LongBuffer B = open();
  static LongBuffer open() {
    String d = System.getenv("TR"); if (d == null) return null;
    try (var c = FileChannel.open(Path.of(d, System.getProperty("tr", "driver") + ".tr"), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      Files.writeString(Path.of(d, System.getProperty("tr", "driver") + ".pid"), "" + ProcessHandle.current().pid());
      var b = c.map(FileChannel.MapMode.READ_WRITE, 0, 48L * MOST).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
      for (int i = 0; i < 6 * MOST; i += 512) b.put(i, 0);
      return b;
    } catch (Exception e) { throw new IllegalStateException(e); }
  }
  static final java.util.List<java.util.Map<String, Integer>> V = new java.util.ArrayList<>();
  static final long SL = Long.parseLong(System.getenv().getOrDefault("SL", "1700")) * 1_000_000;
  static {
    for (String v : System.getenv().getOrDefault("TRV", "base").split("/")) {
      var m = new java.util.HashMap<String, Integer>();
      for (String p : v.split(",")) { String[] x = p.split("="); m.put(x[0], x.length > 1 ? Integer.parseInt(x[1]) : 1); }
      V.add(m);
    }
  }
  public static int v(String name) { return V.get((int) (System.nanoTime() / SL % V.size())).getOrDefault(name, 0); }
  public static void at(int k, long a, long b, long c, long d) {
    if (B == null) return;
    int i = N.getAndIncrement() % MOST * 6;
    B.put(i, k).put(i + 1, System.nanoTime()).put(i + 2, a).put(i + 3, b).put(i + 4, c).put(i + 5, d);
  }
}''')
edit('Exchanges', 'long origin = context.originNanos();\n      context\n', 'if (committed.id().seqno() % 4 == 0) T.at(1, committed.id().seqno(), context.originNanos() + due, sentNanos, context.originNanos() + at);\n@@')
edit('InflightProposals', 'Share share = write.share;', 'if (outcome instanceof Outcome.Applied ap && !ap.duplicate() && ap.id().seqno() % 4 == 0) T.at(2, ap.id().seqno(), write.submittedNanos, offer.sentNanos, offer.number);\n@@')
edit('Proposing', 'core.propose(from, proposal);', 'T.at(3, from.hashCode(), proposal.number(), proposal.count(), proposal.flat().length);\n@@')
edit('Proposing', 'proposals.send(leader, ProposalCodec.encode(proposal));', '@@\nT.at(12, proposal.number(), 0, 0, 0);')
edit('WritePath', 'proposedBytes += batch.payload().length;', '@@\nT.at(4, batch.firstSeqno() + batch.count() - 1, began, batch.count(), batch.payload().length);')
edit('WritePath', 'resumeReturned();\n      List<Prepared', 'began = System.nanoTime();\n@@')
edit('WritePath', 'private long decisions;', '@@ private long began;')
edit('ConsensusLanes', 'passOn(route, PeerFrames.of(Topic.ENTRIES, routed.build()));', '@@\nif (!message.entries().isEmpty() && route.hops().stream().anyMatch(h -> h.to().startsWith("central"))) T.at(5, message.entries().getLast().lastSeqno(), route.next(self).stream().anyMatch(h -> h.startsWith("central")) ? 1 : 0, 0, 0);')
edit('ConsensusLanes', 'receiver.accept(MessageCodec.decode(message));', 'Message m = MessageCodec.decode(message);\nif (m instanceof Message.Ack a) T.at(9, peer.hashCode(), a.durable(), 0, 0);\nif (m instanceof Message.Append a && !a.entries().isEmpty()) T.at(6, a.entries().getLast().lastSeqno(), a.entries().getFirst().firstSeqno(), 0, 0);\nreceiver.accept(m);')
edit('ConsensusLanes', 'control.send(to, MessageCodec.encode(message));', 'if (message instanceof Message.Ack a) T.at(8, a.durable(), 0, 0, 0);\n@@')
edit('DiskThreads', 'WriteStage.SYNC.record(', 'T.at(7, startNanos, 0, 0, 0);\n@@')
edit('Proposing', 'answers.send(to, ProposalCodec', 'T.at(10, to.hashCode(), message.committedSeqno(), 0, 0);\n@@')
edit('Proposing', 'leadersHash.hear(', 'T.at(11, message.getCommittedSeqno(), 0, 0, 0);\n@@')
exec(open('tr/switches.py').read())
