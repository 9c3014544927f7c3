package io.tidemark.server.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.consensus.Overview;
import io.tidemark.consensus.message.ArchiveView;
import io.tidemark.consensus.message.ArchiveView.State;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.replica.ReplicaService;
import io.tidemark.server.replica.Report;
import io.tidemark.server.replica.Standing;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.View;
import io.tidemark.store.os.Trees;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ArchiveStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the {@link Archiver}, the {@link StateCopier}, the {@link UnbrokenLog} and the {@link
 * RestoreCheck} a thread each.
 */
final class LiveArchive implements ArchiveService, Archiver.Host {
  private static final Duration BUSY_PAUSE = Duration.ofSeconds(1);
  private static final Duration IDLE_PAUSE = Duration.ofSeconds(3);
  private static final Duration STARTING_PAUSE = Duration.ofMillis(200);
  private static final Duration SYNC_WAIT = Duration.ofSeconds(2);
  private static final Duration SYNC_POLL = Duration.ofMillis(20);

  private static final String LOG_JOB = "taking the log";
  private static final String STATE_JOB = "taking the state";
  private static final String SURVEY_JOB = "reading what is due to retire";
  private static final String REVOCATIONS_JOB = "reading the revocations";
  private static final String SYNC_JOB = "reading what a restore needs";
  private static final Duration REVOCATIONS_PAUSE = Duration.ofMinutes(1);

  /** A job that only checks rests this many times as long as it took. */
  private static final int SURVEY_REST = 20;

  /** A sync whose ID is in the archive, going by the objects' names. */
  private record Sync(TxId archived, CompletableFuture<TxId> answer) {}

  private final NodeConfig config;
  private final ArchiveConfig settings;
  private final LogReader log;
  private final LongSupplier clock;
  private final Archive archive;
  private final KeyClaim claim;
  private final ArchiveHealth health;
  private final Bookmark bookmark;
  private final NewFolder newFolder;
  private final ArchivedLog archived;
  private final Retention retention;
  private final UnbrokenLog unbroken;
  private final Archiver archiver;
  private final StateCopier copier;
  private final RestoreCheck restoreCheck;
  private final BlockingQueue<Sync> syncs = new LinkedBlockingQueue<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("archive-", 1).daemon().factory());
  private final Semaphore wake = new Semaphore(0);
  private final Semaphore wakeSyncs = new Semaphore(0);
  private final Set<String> savedRevocations = new HashSet<>();
  private final Bookmark endMark;
  private final ArchiveEnd end;
  private volatile @Nullable ReplicaService replica;

  private volatile @Nullable ArchiveView contradiction;
  private volatile long revocationsSeqno;

  LiveArchive(
      NodeConfig config,
      ArchiveConfig settings,
      Engine engine,
      LogReader log,
      LongSupplier clock,
      boolean isJoining)
      throws IOException {
    this.config = config;
    this.settings = settings;
    this.log = log;
    this.clock = clock;
    archive = Archive.open(settings.url(), settings.key(), config);
    claim = new KeyClaim(archive, config.name());
    health = new ArchiveHealth(settings.delay());
    Path folder = config.data().resolve("archive");
    bookmark = new Bookmark(new FileDisk(folder), settings.url());
    endMark = new Bookmark(bookmark.disk(), settings.url(), "end");
    end = new ArchiveEnd(endMark.read().orElse(TxId.ZERO), System::nanoTime, wake::release);
    newFolder = new NewFolder(bookmark, config.cluster(), isJoining);
    archived = new ArchivedLog(archive, this::damaged);
    InstantSource lasting = () -> lastingTime(engine);
    retention = new Retention(archive, settings.retention(), lasting);
    unbroken =
        new UnbrokenLog(
            archive, retention, engine, () -> members().size() == 1, clock, health::damaged);
    TxId through = bookmark.read().orElse(log.base());
    archiver = new Archiver(archive, log, this, through, settings.delay(), threads);
    Trees.delete(folder.resolve("state"));
    copier =
        new StateCopier(
            archive,
            config.name(),
            engine,
            folder.resolve("state"),
            settings.retention(),
            archiver::progress,
            InstantSource.system(),
            lasting,
            AtOnce.withinHeap(threads),
            health::damaged);
    restoreCheck =
        new RestoreCheck(archive, archiver, copier, AtOnce.withinHeap(threads), this::damaged);
  }

  @Override
  public void start(ReplicaService running, Supplier<List<Row>> revocations) {
    replica = running;
    threads.execute(() -> repeat(LOG_JOB, () -> takeLog(revocations), wake));
    threads.execute(() -> repeat(STATE_JOB, this::takeState, new Semaphore(0)));
    threads.execute(() -> repeat(SURVEY_JOB, this::survey, new Semaphore(0)));
    threads.execute(
        () -> repeat(REVOCATIONS_JOB, () -> mendRevocations(revocations), new Semaphore(0)));
    threads.execute(() -> repeat(SYNC_JOB, () -> answerSyncs(revocations), wakeSyncs));
  }

  private Instant lastingTime(Engine engine) {
    try (View state = engine.view()) {
      long millis = Horizon.read(state::get).lastingMs(config.budget().requestRetention());
      return Instant.ofEpochMilli(Math.min(millis, System.currentTimeMillis()));
    }
  }

  private interface Job {
    /** Returns how long to pause. */
    Duration run() throws IOException;
  }

  /** Nothing that goes wrong here may stop the node. */
  private void repeat(String name, Job job, Semaphore sooner) {
    try {
      while (!threads.isShutdown()) {
        Duration pause = BUSY_PAUSE;
        try {
          pause = job.run();
          health.succeeded(name);
        } catch (IOException | RuntimeException e) {
          if (!threads.isShutdown()) {
            health.failed(name, e);
          }
        }
        var _ = sooner.tryAcquire(pause.toNanos(), TimeUnit.NANOSECONDS);
        sooner.drainPermits();
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }

  private Duration takeLog(Supplier<List<Row>> revocations) throws IOException {
    TxId before = archiver.progress().through();
    health.asking(true);
    try {
      newFolder.makeIfDue();
      boolean isClaimed = claim.holds();
      end.lookUp(this::findEnd);
      Standing standing = standing();
      if (!standing.serving()) {
        return end.known() == null ? Duration.ZERO : STARTING_PAUSE;
      }
      if (!isClaimed) {
        claim.require(voters());
      }
      saveRevocations(revocations.get());
      revocationsSeqno = standing.committed().seqno();
      if (archiver.step()) {
        return Duration.ZERO;
      }
      return archivedSeqno() < standing.committed().seqno() ? BUSY_PAUSE : IDLE_PAUSE;
    } catch (IOException e) {
      savedRevocations.clear();
      if (e instanceof Archiver.AheadException ahead) {
        // A leader can judge for itself whether it has an ID that lies beyond this node's commits.
        boolean isFork = ahead.archived().seqno() <= standing().committed().seqno();
        contradiction = new ArchiveView(ahead.archived(), isFork ? State.FORKED : State.AWAITED);
      }
      throw e;
    } finally {
      health.asking(false);
      archived.releaseIdle();
      if (!archiver.progress().through().equals(before)) {
        bookmark.write(archiver.progress().through());
      }
    }
  }

  private TxId findEnd() throws IOException {
    TxId found = archive.end(bookmark.read().orElse(TxId.ZERO));
    endMark.write(found);
    return found;
  }

  private Duration takeState() throws IOException {
    if (standing().serving()) {
      copier.step();
    }
    return BUSY_PAUSE;
  }

  private Duration survey() throws IOException {
    long start = System.nanoTime();
    Standing standing = standing();
    return unbroken.survey(standing.terms(), standing.leading() ? archivedSeqno() : 0)
        ? Duration.ZERO
        : BUSY_PAUSE.plusNanos(SURVEY_REST * (System.nanoTime() - start));
  }

  /** Every restore needs them all, and no copy of the state replaces them. */
  private Duration mendRevocations(Supplier<List<Row>> revocations) throws IOException {
    long start = System.nanoTime();
    if (end.known() == null || !standing().serving() || !claim.holds()) {
      return BUSY_PAUSE;
    }
    for (Row row : revocations.get()) {
      archive.mendRevocation(row.key(), row.value(), health::damaged);
    }
    return REVOCATIONS_PAUSE.plusNanos(SURVEY_REST * (System.nanoTime() - start));
  }

  /** One reading answers all who asked before it began. */
  private Duration answerSyncs(Supplier<List<Row>> revocations) {
    List<Sync> asked = new ArrayList<>();
    if (syncs.drainTo(asked) == 0) {
      return IDLE_PAUSE;
    }
    TxId id = asked.stream().map(Sync::archived).max(Comparator.naturalOrder()).orElseThrow();
    try {
      var _ = mendRevocations(revocations);
      TxId through = restoreCheck.require(id);
      asked.forEach(sync -> sync.answer().complete(through));
    } catch (IOException | RuntimeException e) {
      wake.release();
      TidemarkException failure = notKnownToHold(id, ArchiveHealth.reasonOf(e));
      asked.forEach(sync -> sync.answer().completeExceptionally(failure));
    }
    return Duration.ZERO;
  }

  private void saveRevocations(List<Row> rows) throws IOException {
    if (savedRevocations.isEmpty() && !rows.isEmpty()) {
      savedRevocations.addAll(archive.listAll(archive.revocationFolder()));
    }
    for (Row row : rows) {
      if (savedRevocations.add(archive.revocationName(row.key()))) {
        archive.putRevocation(row.key(), row.value());
      }
    }
  }

  @Override
  public long logNeededAfter() {
    long through = archiver.progress().through().seqno();
    if (replica != null) {
      health.sample(
          standing().committed().seqno(), through, config.data().toFile().getUsableSpace());
    }
    return through;
  }

  @Override
  public long retirableAfter(long seqno, long due) {
    return Math.min(unbroken.reachAfter(seqno, due), archivedSeqno());
  }

  /** A restore from the archive can reach this sequence number. */
  private long archivedSeqno() {
    Archiver.Progress progress = archiver.progress();
    return progress.restorable() ? progress.through().seqno() : 0;
  }

  @Override
  public boolean isWriter() {
    return archiver.progress().writing();
  }

  @Override
  public boolean agreesWith(TermHistory terms, TxId committed) {
    return end.isWithin(terms, committed, health.fails(LOG_JOB)) && contradiction == null;
  }

  @Override
  public ArchiveView view(TermHistory terms) {
    ArchiveView found = contradiction;
    return found != null ? found : end.view(terms, health.fails(LOG_JOB));
  }

  @Override
  public LogReader log(Supplier<TermHistory> terms, Reading reading) {
    var reader = new ArchiveReader(archived, retention, reading);
    var whole = new WholeLog(log, terms, reader, health::isSilent);
    if (!reading.archiveOnly()) {
      return whole;
    }
    archived.forgetChunks();
    return new ArchiveOnlyLog(whole, archiver);
  }

  @Override
  public CompletableFuture<TxId> sync(TxId through) {
    archiver.hurry(through.seqno());
    return whenArchived(through, archiver.checks(), SYNC_WAIT.dividedBy(SYNC_POLL))
        .thenCompose(this::whenReadBack);
  }

  private CompletableFuture<TxId> whenReadBack(TxId id) {
    var answer = new CompletableFuture<TxId>();
    syncs.add(new Sync(id, answer));
    wakeSyncs.release();
    return answer;
  }

  private static TidemarkException notKnownToHold(TxId id, String problem) {
    return TidemarkException.unavailable(
        "the archive is not known to hold %s%s"
            .formatted(id, problem.isEmpty() ? "" : ": " + problem));
  }

  /** What was found before the question does not count: the archive may have gone since. */
  private CompletableFuture<TxId> whenArchived(TxId id, long looksBefore, long pollsLeft) {
    if (archiver.checks() > looksBefore
        && Math.min(archivedSeqno(), revocationsSeqno) >= id.seqno()) {
      return CompletableFuture.completedFuture(id);
    }
    if (pollsLeft == 0) {
      return CompletableFuture.failedFuture(notKnownToHold(id, health.problem()));
    }
    if (pollsLeft % 10 == 0) {
      archiver.askForCheck();
      wake.release();
    }
    Executor later = CompletableFuture.delayedExecutor(SYNC_POLL.toNanos(), TimeUnit.NANOSECONDS);
    return CompletableFuture.completedFuture(id)
        .thenComposeAsync(_ -> whenArchived(id, looksBefore, pollsLeft - 1), later);
  }

  @Override
  public Optional<ArchiveStatus> status() {
    Archiver.Progress progress = archiver.progress();
    ArchiveStatus.Builder status =
        health
            .describe()
            .setUrl(settings.url().toString())
            .setThrough(Wire.version(progress.through()))
            .setRestorable(progress.restorable())
            .setKeyFingerprint(archive.key().fingerprint());
    Optional.ofNullable(end.known()).map(Wire::version).ifPresent(status::setEnd);
    if (end.isAwaited()) {
      status.setProblem(
          "it may hold commits that the recovery lost, so nothing is served until it answers, or the nodes are restarted%s"
              .formatted(status.getProblem().isEmpty() ? "" : ": " + status.getProblem()));
    }
    aheadBy().ifPresent(what -> status.setAhead(true).setProblem(what));
    return Optional.of(status.build());
  }

  /** A node that lacks the archive's end may only be behind, until a leader has shown otherwise. */
  private Optional<String> aheadBy() {
    Standing standing = standing();
    TxId last = end.lastSeen();
    TxId committed = standing.committed();
    boolean settled =
        committed.term() > last.term()
            || committed.seqno() >= last.seqno()
            || (config.name().equals(standing.leader()) && committed.term() == standing.term());
    boolean lacksIt = settled && !ArchiveEnd.isIn(last, standing.terms(), committed);
    return Optional.ofNullable(contradiction)
        .map(ArchiveView::end)
        .or(() -> lacksIt ? Optional.of(last) : Optional.empty())
        .map(id -> new Archiver.AheadException(id).getMessage());
  }

  @Override
  public Standing standing() {
    return requireNonNull(replica).standing();
  }

  /** By name, with the leader last, as it has the most to do. */
  @Override
  public int turn() {
    String leader = standing().leader();
    return Stream.concat(
            members().stream().filter(Overview.Member::reachable).map(Overview.Member::name),
            Stream.of(config.name()))
        .distinct()
        .sorted(
            Comparator.comparing((String name) -> name.equals(leader))
                .thenComparing(Comparator.naturalOrder()))
        .toList()
        .indexOf(config.name());
  }

  private List<String> voters() {
    return members().stream()
        .filter(member -> member.suffrage().votes())
        .map(Overview.Member::name)
        .toList();
  }

  /** None if the core does not answer. */
  private List<Overview.Member> members() {
    return requireNonNull(replica)
        .report()
        .thenApply(Report::members)
        .completeOnTimeout(List.of(), 1, TimeUnit.SECONDS)
        .join();
  }

  @Override
  public long nowNanos() {
    return clock.getAsLong();
  }

  @Override
  public void damaged(IOException damage) {
    if (health.damaged(damage)) {
      unbroken.doubt();
    }
  }

  @Override
  public long givenUpThrough() throws IOException {
    return retention.givenUpThrough(standing().terms());
  }

  @Override
  public void close() {
    threads.shutdownNow();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(threads, Duration.ofSeconds(2));
    archive.store().close();
  }
}
