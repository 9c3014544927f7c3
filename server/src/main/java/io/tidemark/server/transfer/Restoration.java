package io.tidemark.server.transfer;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Table;
import io.tidemark.log.Ancestry;
import io.tidemark.log.DataFolder;
import io.tidemark.log.LogOptions;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogWriter;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.TermHistory;
import io.tidemark.log.Vote;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.server.config.Memory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Pem;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.history.Restore;
import io.tidemark.store.period.EarlyRetirement;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fills a node of a new cluster with an earlier state. The others copy from it at their first roll
 * call. No two restores are alike, so nodes that were restored apart refuse each other.
 *
 * <p>The restored IDs keep their terms. One more transaction, the restore's mark, follows them in a
 * term above all earlier ones, and the term history records the gap before it.
 *
 * @param restored the last transaction that was kept
 * @param position the mark, where the new cluster's own history begins
 * @param retired the record through here is not in the state, but only in the old cluster's archive
 * @param parent the history that was restored; null for a backup of 0.1.0, which names none
 */
public record Restoration(TxId restored, TxId position, TxId retired, @Nullable HistoryId parent) {
  private static final Duration MOST_CLOCK_LAG = Duration.ofMinutes(1);

  /** Fills an empty engine. */
  public interface Loader {
    /** Returns the term history through the engine's position. */
    TermHistory load(RocksEngine engine) throws IOException;
  }

  /**
   * Where a restored history ends.
   *
   * @param terms empty for a backup of 0.1.0
   * @param millis the date there, or 0 if that is not known
   */
  public record Point(TxId id, TermHistory terms, long millis) {}

  /** Decides whether a restored cluster is the real one. Either method refuses by throwing. */
  public interface Fate {
    /** Is asked before anything is changed. */
    void judge(Point point) throws IOException;

    /** Is asked after the load, and before the node can start. Returns where its log begins. */
    LogPosition settle(Point point, LogPosition start) throws IOException;
  }

  /** The step between the load and the end of a restore. */
  private interface Settling {
    LogPosition settle(Point loaded, LogPosition start) throws IOException;
  }

  /**
   * What has become known since the restored point, and holds in the new cluster all the same.
   *
   * @param revoked rows of the table of revocations
   * @param highestTerm the highest term that any cluster of this ID is known to have had, or 0
   * @param doubtful the keys of those rows for which nobody vouches, and where each was found
   */
  public record Hindsight(
      Map<Bytes, Bytes> revoked, long highestTerm, Map<Bytes, String> doubtful) {
    public static final Hindsight NONE = new Hindsight(Map.of(), 0);

    /** The value of a revocation that a restore has taken from the cluster's folder. */
    public static final Bytes BY_RESTORE = Bytes.utf8(Revocations.BY_RESTORE);

    /** With no revocation in doubt. */
    public Hindsight(Map<Bytes, Bytes> revoked, long highestTerm) {
      this(revoked, highestTerm, Map.of());
    }

    /** All that either of the two knows. */
    public Hindsight plus(Hindsight more) {
      var all = new TreeMap<>(revoked);
      all.putAll(more.revoked);
      var inDoubt = new TreeMap<>(doubtful);
      inDoubt.putAll(more.doubtful);
      inDoubt.keySet().removeIf(key -> vouchesFor(key) || more.vouchesFor(key));
      return new Hindsight(all, Math.max(highestTerm, more.highestTerm), inDoubt);
    }

    /** The keys of all revocations but a restore's, which casts no doubt on what a node signed. */
    public Set<String> distrusted() {
      return revoked.entrySet().stream()
          .filter(row -> !row.getValue().equals(BY_RESTORE))
          .map(row -> row.getKey().asUtf8())
          .collect(Collectors.toSet());
    }

    private boolean vouchesFor(Bytes key) {
      return revoked.containsKey(key) && !doubtful.containsKey(key);
    }
  }

  /**
   * Restores a backup. After a failure the node refuses to start, until a restore succeeds.
   *
   * @param withoutRetired whether to go on even if this cluster can never read its retired rows
   */
  public static Restoration run(
      Restore backup, NodeConfig config, Hindsight since, boolean withoutRetired, Fate fate)
      throws IOException {
    requireOnePast(backup, config);
    if (backup.cluster().equals(config.cluster())) {
      requireSuccessor(config.incarnation(), backup.version().term());
    }
    TermHistory stored =
        backup
            .terms()
            .map(terms -> TermHistory.decode(ByteBuffer.wrap(terms.array())))
            .orElse(TermHistory.EMPTY);
    fate.judge(new Point(backup.version(), stored, 0));
    long term = firstTerm(config, Math.max(backup.version().term(), since.highestTerm()));
    Loader loader =
        engine -> {
          // Without the terms no old ID can be vouched for, so the rows become the mark's.
          backup.into(engine, backup.terms().isPresent() ? backup.version() : new TxId(term, 1));
          TxId retired = retiredIn(engine);
          if (retired.seqno() > 0
              && !withoutRetired
              && !backup.cluster().equals(config.cluster())) {
            throw new IOException(
                ("the record through %s is not in the backup, but in the archive of cluster %s, which"
                        + " no other cluster can read. Make the new one with 'tidemark init --from',"
                        + " with --new-authority if you need one; or give --without-retired")
                    .formatted(retired, backup.cluster()));
          }
          return backup.terms().isEmpty() || backup.cluster().equals(config.cluster())
              ? stored
              : Ancestry.withStoredIds(stored, backup.cluster());
        };
    Settling settling =
        (loaded, start) -> fate.settle(new Point(backup.version(), stored, loaded.millis()), start);
    Restoration done = load(config, term, since, loader, settling);
    return new Restoration(backup.version(), done.position(), done.retired(), done.parent());
  }

  /**
   * A successor has the old cluster's ID, and so its clients and archive, to which another
   * cluster's transaction IDs mean other transactions. A backup without terms brings no IDs along.
   */
  private static void requireOnePast(Restore backup, NodeConfig config) throws IOException {
    if (config.incarnation() > 0
        && backup.terms().isPresent()
        && !backup.cluster().equals(config.cluster())) {
      throw new IOException(
          ("the backup is of cluster %s, but this node continues cluster %s, where the same IDs name"
                  + " other transactions. Run 'tidemark init' again, from the folder of cluster %1$s"
                  + " or without --from")
              .formatted(backup.cluster(), config.cluster()));
    }
  }

  private static TxId retiredIn(Engine engine) {
    try (View state = engine.view()) {
      return Horizon.read(state::get).retiredThrough();
    }
  }

  /** Restores whatever the loader supplies, and resumes in {@code term}. */
  public static Restoration run(
      NodeConfig config, long term, Hindsight since, Loader loader, Fate fate) throws IOException {
    return load(config, term, since, loader, fate::settle);
  }

  private static Restoration load(
      NodeConfig config, long term, Hindsight since, Loader loader, Settling settling)
      throws IOException {
    requireUnrevokedMembers(config, since.revoked()::containsKey);
    try (var data = DataFolder.openToRestore(config.data(), config.lineage(), config.name())) {
      Folders.deleteTree(data.enginePath());
      Folders.deleteTree(data.logLinksPath());
      Folders.deleteTree(data.logPath());
      var options = EngineOptions.DEFAULT.withMemoryBytes(Memory.given().engineBytes(config));
      Point restored;
      TxId retired;
      LogPosition start;
      try (var engine = RocksEngine.open(data.enginePath(), options)) {
        TermHistory terms = loader.load(engine);
        try (View state = engine.view()) {
          Predicate<Bytes> isRevoked = key -> state.get(Space.of(Table.REVOKED).key(key)) != null;
          requireUnrevokedMembers(config, isRevoked);
          requireNoneInDoubt(Maps.filterKeys(since.doubtful(), key -> !isRevoked.test(key)));
        }
        try (Snapshot state = Snapshot.of(engine.view())) {
          restored = new Point(engine.position(), terms, LedgerTime.latestMillis(state));
        }
        Optional<Horizon> horizon = horizonPastLostFiles(engine);
        start = resume(engine, terms, term, since.revoked(), horizon);
        if (horizon.isPresent()) {
          // Files retire once no version can need them, so the history goes first.
          engine.finishLoad(engine.position());
          engine.maintain();
          var _ = engine.flush();
        }
        retired = retiredIn(engine);
      }
      start = settling.settle(restored, start);
      startLog(data, start);
      data.finishRestore();
      var parent = Ancestry.of(start.terms(), config.cluster()).parent();
      return new Restoration(
          restored.id(), start.id(), retired, parent.map(Ancestry.Ancestor::id).orElse(null));
    }
  }

  /** A horizon that retires the files of the record which the loader has gone without, if any. */
  private static Optional<Horizon> horizonPastLostFiles(RocksEngine engine) throws IOException {
    List<RecordFileId> lost = engine.damagedRecordFiles();
    if (lost.isEmpty()) {
      return Optional.empty();
    }
    try (Snapshot state = Snapshot.of(engine.view())) {
      Optional<Horizon> horizon = EarlyRetirement.through(lost.getLast().through(), state);
      if (horizon.isEmpty()) {
        throw new IOException(
            "the record after sequence number %d is lost, and is too recent to retire: its period has no summary yet"
                .formatted(lost.getLast().after()));
      }
      return horizon;
    }
  }

  /** A forged revocation would shut a bank out for good, and a dropped one would let a thief in. */
  private static void requireNoneInDoubt(Map<Bytes, String> keys) throws IOException {
    if (!keys.isEmpty()) {
      throw new IOException(
          ("the archive revokes %s, which no node has signed, as none did before release 0.4.0. Add each"
                  + " real one as a line to the file 'revoked' beside node.toml. For a forged one,"
                  + " delete the object and its twin")
              .formatted(
                  keys.entrySet().stream()
                      .map(each -> "%s (in %s)".formatted(asALine(each.getKey()), each.getValue()))
                      .collect(Collectors.joining(", "))));
    }
  }

  /** An operator copies it, so it has no quotes. A forger may have chosen it, so it is escaped. */
  private static String asALine(Bytes key) {
    return key.asUtf8().matches("[!-~]{1,200}") ? key.asUtf8() : key.toString();
  }

  /** The others would refuse such a founder, and wait for it for ever. */
  private static void requireUnrevokedMembers(NodeConfig config, Predicate<Bytes> isRevoked)
      throws IOException {
    for (NodeConfig.Member member : config.members()) {
      if (isRevoked.test(Bytes.utf8(Revocations.NAME_PREFIX + member.name()))) {
        throw new IOException(
            member.name()
                + " was revoked by name, which is for good. Run 'tidemark init' again, and give its"
                + " region another name");
      }
    }
  }

  /** Adds the mark to a loaded engine, and says where the log goes on. */
  public static LogPosition resume(
      Engine engine, TermHistory terms, long term, Map<Bytes, Bytes> revoked) {
    return resume(engine, terms, term, revoked, Optional.empty());
  }

  private static LogPosition resume(
      Engine engine,
      TermHistory terms,
      long term,
      Map<Bytes, Bytes> revoked,
      Optional<Horizon> horizon) {
    TxId restored = engine.position();
    Hasher hash =
        Hashing.farmHashFingerprint64().newHasher().putUnencodedChars(restored.toString());
    var mark = new BatchWriter();
    mark.begin(term, restored.seqno() + 1, 0);
    try (View view = engine.view()) {
      revoked.forEach(
          (key, by) -> {
            byte[] stored = Space.of(Table.REVOKED).key(key);
            if (view.get(stored) == null) {
              mark.insert(stored, by.array());
              hash.putBytes(stored);
            }
          });
    }
    if (horizon.isPresent()) {
      byte[] row = Json.write(horizon.get()).array();
      mark.write(Space.of(Horizon.TABLE).key(Horizon.KEY), row);
      hash.putBytes(row);
    }
    mark.endTransaction();
    engine.apply(List.of(mark.seal()));
    long firstSeqno = restored.term() == term ? restored.seqno() : restored.seqno() + 1;
    // Nodes that were restored to different states differ in their hash, and so notice.
    return new LogPosition(
        engine.flush(), hash.hash().asLong(), terms.afterRestore(term, firstSeqno));
  }

  /**
   * The old cluster may have gone on after the backup, and the backup may have been restored
   * before, even from a copy of the same folder. So terms start at the present millisecond. That is
   * above all terms of an earlier cluster, unless it held an election every millisecond. Only the
   * clock tells two such restores apart, so it must not be behind the time of {@code init}.
   */
  public static long firstTerm(NodeConfig config, long highestOldTerm) throws IOException {

    Instant made =
        CertificateAuthority.issuedAt(Pem.readCertificates(config.tls().ca()).getFirst());
    awaitClock(
        Math.max(made.toEpochMilli(), config.incarnation()),
        "the cluster's folder was made",
        "run 'tidemark init' again");
    return Math.max(System.currentTimeMillis(), highestOldTerm + 1);
  }

  /**
   * Waits until this machine's clock has passed the time of an earlier step, and refuses if that
   * would take over a minute. With terms from the future, later restores and recoveries could not
   * go by their dates, and would issue the same IDs.
   */
  public static void awaitClock(long millis, String step, String redo) throws IOException {
    var lag = Duration.ofMillis(millis - System.currentTimeMillis());
    if (lag.compareTo(MOST_CLOCK_LAG) > 0) {
      throw new IOException(
          ("%s at %s, and this machine's clock says %s. Set the wrong clock right; if it was the other"
                  + " machine's, %s")
              .formatted(step, Instant.ofEpochMilli(millis), Instant.now(), redo));
    }
    Uninterruptibles.sleepUninterruptibly(lag.plusMillis(1));
  }

  /** Refuses an incarnation that was made before one of the same cluster reached this term. */
  public static void requireSuccessor(long incarnation, long term) throws IOException {
    if (incarnation <= term) {
      throw new IOException(
          "that state, or the archive, is of this same cluster or a later one, whose history it would"
              + " fork. Make a new cluster with 'tidemark init --from'; or, if this node has only"
              + " lost its disk, start it empty");
    }
  }

  private static void startLog(DataFolder data, LogPosition start) throws IOException {
    try (var opened =
        SegmentedLog.open(data.logDisk(), LogOptions.DEFAULT, new SecureRandom(), 0)) {
      opened.log().saveVote(new Vote(start.id().term(), null));
      opened.log().reset(start);
      opened.writer().step();
      if (opened.writer().step() != LogWriter.Step.IDLE) {
        throw new IOException("the disk of " + data.path() + " is full");
      }
    }
  }
}
