package io.tidemark.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.consensus.rejoin.RecoveryOrder;
import io.tidemark.log.Ancestry;
import io.tidemark.log.Log;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogOptions;
import io.tidemark.log.LogPosition;
import io.tidemark.log.Membership;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.TermHistory;
import io.tidemark.log.disk.SimulatedDisk;
import io.tidemark.replica.Batches;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.status.WallLease;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.heads.HeadSigner;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.View;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes with real logs on simulated disks, a scripted leader and one archive. It runs on one
 * thread, from one seed. Each node trims all that its archiver lets it.
 */
final class ArchivedCluster {
  static final Duration DELAY = Duration.ofSeconds(10);
  private static final Space TABLE = new Space(Family.SMALL, "t");
  static final Space RECORD = new Space(Family.RECORD, "r");
  private static final Space REVOKED = Space.of(Table.REVOKED);
  private static final LogOptions TINY = new LogOptions(2048, 0, 0);

  final Archive archive;
  final MemoryEngine committed;
  final List<Node> nodes = new ArrayList<>();
  final List<IOException> damage = new ArrayList<>();
  final Map<TxId, Long> times = new TreeMap<>();
  boolean keepsDatesInOrder;
  boolean keepsLog;
  @Nullable HeadSigner signer;

  /** The size of a row that each transaction appends to {@link #RECORD}, if any. */
  int appendedBytes;

  /** How far the next seal retires the record. */
  TxId retiredThrough = TxId.ZERO;

  long term;
  long millis = 1_000_000;

  /** The part of {@link #millis} that is a short jump of all clocks. */
  long jumpMillis;

  /** How much of the time is a step of the wall clocks that has lasted. */
  long unrunMillis;

  /** How far the ledger's time, which is {@link #millis}, is behind the true time. */
  long lagMillis;

  private final Random random;
  private final Path scratch;
  private final List<LogEntry> entries = new ArrayList<>();
  private final @Nullable Duration retention;
  private final LogPosition start;
  private final MemoryEngine startState;
  private LogPosition end;
  private int chunkBytes = Archiver.CHUNK_BYTES;

  ArchivedCluster(
      Archive archive,
      MemoryEngine state,
      LogPosition start,
      @Nullable Duration retention,
      Random random,
      Path scratch) {
    this(archive, state, start, retention, random, scratch, () -> copyOf(state, start));
  }

  /** The same, with each node's engine from a source. It must be at the start. */
  ArchivedCluster(
      Archive archive,
      MemoryEngine state,
      LogPosition start,
      @Nullable Duration retention,
      Random random,
      Path scratch,
      Supplier<Engine> engines) {
    this.archive = archive;
    this.committed = state;
    this.start = start;
    this.startState = new MemoryEngine();
    this.end = start;
    if (start.seqno() > 0) {
      startState.replaceWith(state.durableBatches());
    }
    this.term = start.id().term() + 1;
    this.retention = retention;
    this.random = random;
    this.scratch = scratch;
    for (int turn = 0; turn < 3; turn++) {
      nodes.add(new Node(turn, engines.get()));
    }
  }

  private static MemoryEngine copyOf(MemoryEngine state, LogPosition start) {
    var copy = new MemoryEngine();
    if (start.seqno() > 0) {
      copy.replaceWith(state.durableBatches());
    }
    return copy;
  }

  Instant wall() {
    return Instant.ofEpochMilli(millis + lagMillis);
  }

  ArchiveRetention retention() {
    return new ArchiveRetention(
        archive, retention, () -> Instant.ofEpochMilli(millis - jumpMillis));
  }

  /** Records the take-over in its own archive, without asking the gate. */
  void takeOver() throws IOException {
    TxId mark = terms().incarnation();
    var restored = new TxId(terms().termAt(mark.seqno() - 1), mark.seqno() - 1);
    Succession.of(archive).takeOver(mark.term(), restored, wall().toEpochMilli());
  }

  /** Has the nodes run the whole {@link ArchiveCycle}, and not only its archiver. */
  ArchivedCluster withCycles() {
    nodes.forEach(Node::restartCycle);
    return this;
  }

  /** Has the archivers cut such small chunks that their rounds are full. */
  ArchivedCluster withChunkBytes(int bytes) {
    chunkBytes = bytes;
    nodes.forEach(node -> node.restart(node.archiver.progress().through()));
    return this;
  }

  /** Has the nodes run only their archivers, which ask nobody whose the archive is. */
  ArchivedCluster withoutCycles() {
    nodes.forEach(node -> node.cycle = null);
    return this;
  }

  /** Other nodes, at a place of their own, whose logs have this history through an entry's end. */
  ArchivedCluster branchAt(long seqno, Archive place) {
    var branch =
        new ArchivedCluster(place, copyOf(startState, start), start, retention, random, scratch);
    entries.stream().filter(entry -> entry.lastSeqno() <= seqno).forEach(branch::commit);
    branch.term = branch.end.id().term();
    branch.millis = millis;
    branch.keepsDatesInOrder = keepsDatesInOrder;
    return branch.withCycles();
  }

  /** Commits the break that a recovery begins with, in the term that it would choose. */
  void recover() {
    var order = new RecoveryOrder(List.of(), List.of(), List.of(), 0, wall());
    term = order.termAfter(term, terms().incarnation());
    commit(new LogEntry(term, end.seqno() + 1, 1, LogEntry.Kind.RECOVERY, new byte[0]));
  }

  /** Commits the list of members by which a cluster goes over to a protocol. */
  void switchTo(int protocol) {
    byte[] list = new Membership(Membership.founders(List.of("n0")).members(), protocol).encode();
    commit(new LogEntry(term, end.seqno() + 1, 1, LogEntry.Kind.MEMBERS, list));
  }

  /** Lets each node run for some seconds, whatever comes of it. */
  void runFor(int seconds) throws IOException {
    for (int left = seconds; left > 0; left--) {
      millis += 1000;
      for (Node node : nodes) {
        node.catchUp(Long.MAX_VALUE);
        node.run();
      }
    }
  }

  TermHistory terms() {
    return end.terms();
  }

  /** Commits an entry of a few transactions. The nodes learn of it when they next run. */
  void commit() {
    commit(entry(term, end.seqno() + 1));
  }

  /** Commits one transaction, in an entry of just this size that packing does not shrink. */
  void commitOfBytes(int bytes) {
    for (int valueBytes = bytes; ; valueBytes--) {
      var writer = new BatchWriter();
      writer.begin(term, end.seqno() + 1, millis);
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      writer.write(TABLE.key(Bytes.utf8("k" + end.seqno())), value);
      writer.endTransaction();
      var entry =
          new LogEntry(term, end.seqno() + 1, 1, LogEntry.Kind.DATA, writer.seal().payload());
      if (entry.packed().length <= bytes) {
        commit(entry);
        return;
      }
    }
  }

  /** Commits a row of the table of revocations. */
  void revoke(String key) {
    var writer = new BatchWriter();
    writer.beginDated(term, end.seqno() + 1, millis, true);
    writer.write(REVOKED.key(Bytes.utf8(key)), "admin".getBytes(UTF_8));
    writer.endTransaction();
    commit(new LogEntry(term, end.seqno() + 1, 1, LogEntry.Kind.DATA, writer.seal().payload()));
  }

  static List<Row> revocationsIn(Engine state) {
    List<Row> rows = new ArrayList<>();
    try (View view = state.view();
        Cursor cursor = view.scan(REVOKED.start(), REVOKED.end())) {
      while (cursor.next()) {
        Bytes stored = Bytes.wrap(cursor.key());
        Bytes key = stored.slice(REVOKED.key(Bytes.EMPTY).length, stored.length());
        rows.add(new Row(key, cursor.value().bytes(), state.position()));
      }
    }
    return rows;
  }

  /** Commits a new horizon, which ends a file of the record. */
  void sealPeriod() {
    var writer = new BatchWriter();
    writer.beginDated(term, end.seqno() + 1, millis, true);
    var horizon = new Horizon(end.seqno(), 0, 0, 0, retiredThrough, 0, 0, 0, List.of());
    writer.write(Space.of(Horizon.TABLE).key(Horizon.KEY), Json.write(horizon).array());
    writer.endTransaction();
    commit(new LogEntry(term, end.seqno() + 1, 1, LogEntry.Kind.DATA, writer.seal().payload()));
  }

  private void commit(LogEntry entry) {
    entries.add(entry);
    end = end.after(entry);
    committed.apply(List.of(Batches.of(entry)));
    for (long seqno = entry.firstSeqno(); seqno <= entry.lastSeqno(); seqno++) {
      times.put(new TxId(term, seqno), millis);
    }
  }

  /** Runs the nodes until each has found all commits in the archive. */
  void settle() throws IOException {
    for (int round = 0; round < 200 && !nodes.stream().allMatch(Node::isSettled); round++) {
      runFor(1);
    }
    assertThat(nodes).allMatch(Node::isSettled);
  }

  private LogEntry entry(long ofTerm, long firstSeqno) {
    var writer = new BatchWriter();
    if (keepsDatesInOrder) {
      writer.beginDated(ofTerm, firstSeqno, millis, true);
    } else {
      writer.begin(ofTerm, firstSeqno, millis);
    }
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      byte[] value =
          random.nextInt(5) == 0 ? null : ("secret " + random.nextLong()).getBytes(UTF_8);
      writer.write(TABLE.key(Bytes.utf8("k" + random.nextInt(20))), value);
      if (appendedBytes > 0) {
        Bytes owner = Bytes.utf8("o" + random.nextInt(3));
        byte[] row = new byte[appendedBytes];
        random.nextBytes(row);
        writer.insert(RECORD.key(RecordKey.of(owner, firstSeqno + writer.count(), 0)), row);
      }
      writer.endTransaction();
    }
    TxBatch batch = writer.seal();
    return new LogEntry(ofTerm, firstSeqno, batch.count(), LogEntry.Kind.DATA, batch.payload());
  }

  final class Node implements Archiver.Host {
    final SegmentedLog log = SegmentedLog.open(new SimulatedDisk(random), TINY, random, 0);
    private final Engine engine;
    private final int turn;
    Archiver archiver;

    /** How far this node's wall clock is behind. */
    long slowMillis;

    private StateCopier copier;
    final SimulatedDisk notes = new SimulatedDisk(new Random(0));
    @Nullable ArchiveCycle cycle;

    Node(int turn, Engine engine) {
      this.engine = engine;
      this.turn = turn;
      if (end.seqno() > 0) {
        log.log().reset(end);
        log.writer().step();
      }
      restart(log.reader().base());
    }

    void restart(TxId bookmark) {
      RoundSize round = roundSize();
      writeTo(
          archive,
          new Archiver(
              archive, log.reader(), this, TxId.ZERO, bookmark, DELAY, Runnable::run, round));
    }

    void restartCycle() {
      var settings = new ArchiveConfig(URI.create("s3://place"), scratch, DELAY, retention);
      cycle =
          new ArchiveCycle(
              archive, settings, notes, log.reader(), this, Runnable::run, this::roundSize);
    }

    private RoundSize roundSize() {
      return new RoundSize(chunkBytes, RoundSize.SMALL, RoundSize.LARGEST);
    }

    private void step() throws IOException {
      if (cycle == null) {
        archiver.step();
      } else {
        var _ = cycle.step(() -> revocationsIn(engine));
        if (!cycle.writer().archiver().equals(archiver)) {
          writeTo(cycle.writer().part(), cycle.writer().archiver());
        }
      }
      if (cycle == null || cycle.mayWrite()) {
        copier.step();
      }
    }

    private void writeTo(Archive part, Archiver partsArchiver) {
      archiver = partsArchiver;
      copier =
          new StateCopier(
              part,
              name(),
              engine,
              scratch.resolve("copy"),
              retention == null
                  ? null
                  : new RetentionTimer(
                      retention,
                      part.incarnation(),
                      notes,
                      () -> nowNanos() - unrunMillis * 1_000_000),
              archiver::progress,
              () -> wall().minusMillis(slowMillis),
              () -> Instant.ofEpochMilli(millis - jumpMillis),
              new AtOnce(Runnable::run, 3),
              damage::add);
    }

    /** Drops a forked tail and takes committed entries. Its disk lags until the next run. */
    void catchUp(long most) {
      Log tail = log.log();
      if (tail.last().seqno() > engine.position().seqno()) {
        tail.truncateAfter(engine.position().seqno());
      }
      for (LogEntry entry :
          entries.stream().filter(e -> e.firstSeqno() > tail.last().seqno()).limit(most).toList()) {
        tail.append(entry);
        engine.apply(List.of(Batches.of(entry)));
      }
      if (most == Long.MAX_VALUE || random.nextBoolean()) {
        log.writer().step();
      }
    }

    /** Syncs an entry that will never commit, and has the cluster go on in a later term. */
    void fork() {
      catchUp(Long.MAX_VALUE);
      log.log().append(entry(++term, end.seqno() + 1));
      log.writer().step();
      term++;
    }

    void run() throws IOException {
      try {
        step();
      } finally {
        long saved = Math.min(archiver.progress().through().seqno(), log.log().durable().seqno());
        log.writer().maintain(keepsLog ? 0 : saved, Long.MAX_VALUE);
      }
    }

    /** What a sync does once the objects' names are in order. */
    TxId readBack() throws IOException {
      return new RestoreCheck(archive, archiver, copier, new AtOnce(Runnable::run, 3), damage::add)
          .require(archiver.progress().through());
    }

    boolean isSettled() {
      return archiver.progress().restorable() && archiver.progress().through().equals(end.id());
    }

    @Override
    public ReplicaStatus replicaStatus() {
      TxId at = engine.position();
      return new ReplicaStatus(
          term,
          "n2",
          turn == 2 && at.equals(end.id()),
          true,
          true,
          at,
          at,
          log.log().terms(),
          at,
          Long.MAX_VALUE,
          new WallLease.End(ArchivedCluster.this::wall, Long.MAX_VALUE),
          cycle == null ? null : Ancestry.of(terms(), archive.cluster()),
          cycle == null || end.seqno() == 0 ? null : archive.headAt(end),
          null,
          null);
    }

    @Override
    public String name() {
      return "n" + turn;
    }

    @Override
    public int turn() {
      return turn;
    }

    @Override
    public long nowNanos() {
      return millis * 1_000_000;
    }

    @Override
    public Bytes sign(LogPosition position) {
      return signer == null ? Bytes.EMPTY : signer.sign(archive.headAt(position)).note();
    }

    @Override
    public void damaged(IOException found) {
      damage.add(found);
    }

    @Override
    public long givenUpThrough() throws IOException {
      return retention().deletedLogThrough(replicaStatus().terms());
    }
  }
}
