package io.tidemark.server.archive;

import static io.tidemark.server.archive.ArchiveCycle.BUSY_PAUSE;
import static io.tidemark.server.archive.ArchiveCycle.IDLE_PAUSE;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.consensus.Overview;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.status.Report;
import io.tidemark.server.app.MemoryAllowance;
import io.tidemark.server.archive.ArchiveAccess.Use;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.heads.HeadSigner;
import io.tidemark.server.peer.Calls;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.Topic;
import io.tidemark.server.provenance.Attestor;
import io.tidemark.server.provenance.Signers;
import io.tidemark.server.transfer.UnarchivedLog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.View;
import io.tidemark.store.os.Trees;
import io.tidemark.store.posting.RecordIndexes;
import io.tidemark.store.posting.RetiredReader;
import io.tidemark.store.posting.RetiredRuns;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ArchiveStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the {@link ArchiveCycle}, the {@link StateCopier}, the {@link UnbrokenLog} and the {@link
 * RestoreCheck} a thread each.
 */
final class LiveArchive implements ArchiveService, Archiver.Host, SharedPlace.Voters {
  private static final Logger LOG = LoggerFactory.getLogger(LiveArchive.class);
  private static final Duration SYNC_WAIT = Duration.ofSeconds(2);
  private static final Duration SYNC_POLL = Duration.ofMillis(20);

  private static final String LOG_JOB = "taking the log";
  private static final String STATE_JOB = "taking the state";
  private static final String INDEX_JOB = "taking the index of retired rows";
  private static final String SURVEY_JOB = "reading what is due to retire";
  private static final String REVOCATIONS_JOB = "reading the revocations";
  private static final String SYNC_JOB = "reading what a restore needs";
  private static final String MOVE_JOB = "looking for what a move has left behind";
  private static final Duration MOVE_PAUSE = Duration.ofMinutes(10);
  private static final String HOLES_JOB = "looking for holes";
  private static final Duration HOLES_PAUSE = Duration.ofMinutes(1);
  private static final String TWINS_JOB = "giving each object a second copy";
  private static final Duration TWINS_PAUSE = Duration.ofDays(1);
  private static final int TWINNED_BYTES_PER_SECOND = 16 << 20;
  private static final String PARENT_JOB = "telling the old cluster of the take-over";
  private static final String SUCCESSOR_JOB = "looking for a take-over in its new place";
  private static final String KEYS_JOB = "reading its keys";
  private static final String KEY_QUESTION = "key ";
  private static final String PLACE_JOB = "comparing its place with the other nodes'";
  private static final Duration PLACE_RETRY = Duration.ofSeconds(30);
  private static final Duration PLACE_PAUSE = Duration.ofHours(1);
  private static final Duration TOKEN_WAIT = Duration.ofSeconds(10);
  private static final Duration REVOCATIONS_PAUSE = Duration.ofMinutes(1);

  /** Well within a client's usual deadline, so that the client learns the reason. */
  private static final Duration REVOCATIONS_WAIT = Duration.ofSeconds(5);

  /** A job that only checks rests this many times as long as it took. */
  private static final int SURVEY_REST = 20;

  /** A sync whose ID is in the archive, going by the objects' names. */
  private record Sync(TxId archived, CompletableFuture<TxId> answer) {}

  /** What stores into one part of the archive. A recovery begins another. */
  private record PartJobs(
      Archiver archiver,
      ArchivedIndex index,
      UnbrokenLog unbroken,
      HoleSearch holes,
      StateCopier copier,
      RestoreCheck restoreCheck) {}

  private final NodeConfig config;
  private final ArchiveConfig settings;
  private final LogReader log;
  private final HeadSigner signer;
  private final LongSupplier clock;
  private final Archive archive;
  private final ArchiveWatch watch;
  private final ArchiveHealth health;
  private final ArchiveCycle cycle;
  private final ArchivedLog archived;

  private final RetiredRuns retiredRuns;
  private final ArchiveRetention retention;
  private final SharedPlace shared;
  private final Calls tokens;
  private final KeyRotation rotation;
  private final TakeOvers takeOvers;
  private final Engine engine;
  private final Attestor attestor;
  private final Signers signers;
  private final OwnDisk ownDisk;
  private final long startedNanos;
  private final BlockingQueue<Sync> syncs = new LinkedBlockingQueue<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("archive-", 1).daemon().factory());
  private final Semaphore wake = new Semaphore(0);
  private final Semaphore wakeSyncs = new Semaphore(0);
  private final Semaphore wakeHoles = new Semaphore(0);
  private volatile @Nullable ReplicaService replica;
  private volatile PartJobs jobs;
  private boolean hasResumedKey;

  LiveArchive(
      NodeConfig config,
      ArchiveConfig settings,
      Engine engine,
      LogReader log,
      HeadSigner signer,
      Peers peers,
      LongSupplier clock)
      throws IOException {
    this.config = config;
    this.settings = settings;
    this.log = log;
    this.signer = signer;
    this.clock = clock;
    attestor = new Attestor(signer, this::replicaStatus, List::of);
    health = new ArchiveHealth(settings.delay());
    Archive forReaders = Archive.open(settings.url(), settings.key(), config);
    signers = Signers.beside(config.tls().ca());
    archive =
        forReaders
            .with(new ObjectSignatures(attestor, signers, forReaders.root(), true))
            .mending(this::mayMend, health::damaged);
    ownDisk = new OwnDisk(config, settings);
    startedNanos = clock.getAsLong();
    this.engine = engine;
    Path folder = NewArchive.folderOf(config);
    cycle = new ArchiveCycle(archive, settings, new FileDisk(folder), log, this, threads);
    watch = cycle.watch();
    rotation =
        new KeyRotation(settings.key(), archive.key(), new FileDisk(folder), this::askPeersFor);

    archived = new ArchivedLog(forReaders, this::damaged);

    retiredRuns = new RetiredRuns(config.data().resolve(RecordIndexes.FOLDER_NAME));
    InstantSource lasting = () -> lastingTime(engine);
    retention = new ArchiveRetention(archive, settings.retention(), lasting);
    shared = new SharedPlace(archive, config.name(), this);
    try (var leftovers = Files.newDirectoryStream(folder, "state*")) {
      for (Path scratch : leftovers) {
        Trees.delete(scratch);
      }
    }
    jobs = jobsOf(cycle.writer());
    takeOvers = new TakeOvers(config, settings, watch, peers, wake::release);
    tokens = peers.openCalls(Topic.ARCHIVE, (_, question) -> answer(question));
  }

  private PartJobs jobsOf(ArchiveCycle.Writer writer) {
    Archive part = writer.part();
    Duration kept = settings.retention();
    Path notes = NewArchive.folderOf(config);
    var copier =
        new StateCopier(
            part,
            config.name(),
            engine,
            notes.resolve("state-" + part.incarnation()),
            kept == null
                ? null
                : new RetentionTimer(kept, part.incarnation(), new FileDisk(notes), clock),
            writer.archiver()::progress,
            InstantSource.system(),
            retention.lasting(),
            AtOnce.withinHeap(threads),
            health::damaged);
    Archive checked = part.with(new ObjectSignatures(attestor, signers, part.root()));
    return new PartJobs(
        writer.archiver(),
        new ArchivedIndex(part, archived),
        new UnbrokenLog(part, retention, engine, shared, clock, health::damaged),
        new HoleSearch(part, retention, clock),
        copier,
        new RestoreCheck(
            checked, writer.archiver(), copier, AtOnce.withinHeap(threads), this::damaged));
  }

  @Override
  public void start(ReplicaService running, Supplier<List<Row>> revocations) {
    replica = running;
    threads.execute(() -> repeat(LOG_JOB, () -> takeLog(revocations), wake));
    threads.execute(() -> repeat(PARENT_JOB, this::greetParent, new Semaphore(0)));
    threads.execute(() -> repeat(SUCCESSOR_JOB, this::lookForSuccessor, new Semaphore(0)));
    threads.execute(() -> repeat(STATE_JOB, this::takeState, new Semaphore(0)));
    threads.execute(() -> repeat(INDEX_JOB, this::takeIndex, new Semaphore(0)));
    threads.execute(() -> repeat(SURVEY_JOB, this::survey, new Semaphore(0)));
    threads.execute(
        () -> repeat(REVOCATIONS_JOB, () -> mendRevocations(revocations), new Semaphore(0)));
    threads.execute(() -> repeat(SYNC_JOB, () -> answerSyncs(revocations), wakeSyncs));
    threads.execute(() -> repeat(MOVE_JOB, this::findLeftBehind, new Semaphore(0)));
    threads.execute(() -> repeat(HOLES_JOB, this::findHoles, wakeHoles));
    threads.execute(() -> repeat(TWINS_JOB, this::copyLoneObjects, new Semaphore(0)));
    threads.execute(() -> repeat(KEYS_JOB, rotation::step, new Semaphore(0)));
    // At a start, the links to the other nodes may still be opening.
    CompletableFuture.delayedExecutor(PLACE_RETRY.toNanos(), TimeUnit.NANOSECONDS, threads)
        .execute(() -> repeat(PLACE_JOB, this::comparePlaces, new Semaphore(0)));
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
    health.asking(true);
    try {
      if (!hasResumedKey) {
        hasResumedKey = rotation.resume(archive);
      }
      return cycle.step(revocations);
    } finally {
      health.asking(false);
      archived.releaseIdle();
      if (!jobs.archiver.equals(cycle.writer().archiver())) {
        archived.forgetIncarnations();
        jobs = jobsOf(cycle.writer());
      }
    }
  }

  private Duration greetParent() throws IOException {
    takeOvers.greetParent(replicaStatus().terms().incarnation().term());
    return IDLE_PAUSE;
  }

  private Duration lookForSuccessor() {
    takeOvers.lookWhereItMoved();
    return IDLE_PAUSE;
  }

  private Duration takeState() throws IOException {
    if (cycle.mayWrite()) {
      jobs.copier.step();
    }
    return BUSY_PAUSE;
  }

  private Duration takeIndex() throws IOException {
    long start = System.nanoTime();
    if (cycle.mayWrite() && !retiredRuns.waiting().isEmpty()) {
      TermHistory terms = replicaStatus().terms();
      jobs.index.takeRetired(retiredRuns, terms, isWriter(), retention.unwantedRowsThrough(terms));
    }
    return IDLE_PAUSE.plusNanos(SURVEY_REST * (System.nanoTime() - start));
  }

  private Duration survey() throws IOException {
    long start = System.nanoTime();
    ReplicaStatus replicaStatus = replicaStatus();
    return jobs.unbroken.survey(
            replicaStatus.terms(), replicaStatus.leading() ? cycle.archivedSeqno() : 0)
        ? Duration.ZERO
        : BUSY_PAUSE.plusNanos(SURVEY_REST * (System.nanoTime() - start));
  }

  /** The leader looks, and any node that has met a hole, until that is filled or given up. */
  private Duration findHoles() throws IOException {
    ReplicaStatus replicaStatus = replicaStatus();
    long archivedSeqno = cycle.archivedSeqno();
    if (archivedSeqno == 0 || !(replicaStatus.leading() || health.fails(HOLES_JOB))) {
      return BUSY_PAUSE;
    }
    long retired;
    try (View state = engine.view()) {
      retired = Horizon.read(state::get).retiredThrough().seqno();
    }
    jobs.holes.requireRetiredRows(replicaStatus.terms(), retired);
    jobs.holes.requireWholeLog(replicaStatus.terms(), archivedSeqno);
    return HOLES_PAUSE;
  }

  /** What a sync finds is in the status from then on. */
  private void requireWholeLog(TxId through) throws IOException {
    try {
      jobs.holes.requireWholeLog(replicaStatus().terms(), through.seqno());
    } catch (IOException e) {
      health.failed(HOLES_JOB, e);
      throw e;
    } finally {
      wakeHoles.release();
    }
  }

  /** Has the status name a node that is pointed at a copy, long before anything depends on it. */
  private Duration comparePlaces() throws IOException {
    if (!cycle.mayWrite()) {
      return PLACE_RETRY;
    }
    shared.require();
    return PLACE_PAUSE;
  }

  private boolean mayMend() {
    return cycle.mayWrite();
  }

  private Duration copyLoneObjects() throws IOException {
    if (!isWriter() || !cycle.mayWrite()) {
      return IDLE_PAUSE;
    }
    RateLimiter pace = RateLimiter.create(TWINNED_BYTES_PER_SECOND);
    new LoneObjects(archive, bytes -> pace.acquire(1 + bytes), health::damaged).copyAll();
    return cycle.mayWrite() ? TWINS_PAUSE : IDLE_PAUSE;
  }

  private Duration findLeftBehind() throws IOException {
    if (!cycle.mayWrite()) {
      Optional<HalfMove> half = watch.halfMove();
      return half.isPresent() && !watch.allows(Use.STOPS) ? finish(half.get()) : BUSY_PAUSE;
    }
    new LeftBehind(archive).requireNothing();
    return MOVE_PAUSE;
  }

  /** Each try leaves a record in the archive, so they are rare. The status has the remedy. */
  private Duration finish(HalfMove move) {
    try {
      move.finish(url -> Archive.open(url, settings.key(), config), AtOnce.withinHeap(threads));
      LOG.warn("Fetched from {} what the archive's move had left behind", move.from());
      wake.release();
    } catch (IOException e) {
      LOG.error("The archive's move cannot be finished from here: {}", ArchiveHealth.reasonOf(e));
    }
    return MOVE_PAUSE;
  }

  /** Every restore needs them all, and no copy of the state replaces them. */
  private Duration mendRevocations(Supplier<List<Row>> revocations) throws IOException {
    long start = System.nanoTime();
    if (!cycle.mayWrite()) {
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
      shared.require();
      ArchiveIdentity.read(archive).requireNoneDoubtful(archive);
      var _ = mendRevocations(revocations);
      archive.requireNoStrangeRevocation(revocations.get());
      TxId through = jobs.restoreCheck.require(id);
      requireWholeLog(through);
      asked.forEach(sync -> sync.answer().complete(through));
    } catch (IOException | RuntimeException e) {
      wake.release();
      TidemarkException failure = notKnownToHold(id, ArchiveHealth.reasonOf(e));
      asked.forEach(sync -> sync.answer().completeExceptionally(failure));
    }
    return Duration.ZERO;
  }

  @Override
  public CompletableFuture<?> awaitRevocations(TxId through) {
    wake.release();
    return whenRevocationsSaved(through, REVOCATIONS_WAIT.dividedBy(SYNC_POLL));
  }

  private CompletableFuture<TxId> whenRevocationsSaved(TxId id, long pollsLeft) {
    if (cycle.revocationsSeqno() >= id.seqno() || watch.allows(Use.READS)) {
      return CompletableFuture.completedFuture(id);
    }
    if (pollsLeft == 0) {
      String message =
          "the revocation is in force since %s, but the archive lacks it so far, so a recovery could lose it%s"
              .formatted(id, problem().isEmpty() ? "" : ": " + problem());
      return CompletableFuture.failedFuture(
          TidemarkException.about(ErrorCode.UNKNOWN, id, message));
    }
    Executor later = CompletableFuture.delayedExecutor(SYNC_POLL.toNanos(), TimeUnit.NANOSECONDS);
    return CompletableFuture.completedFuture(id)
        .thenComposeAsync(_ -> whenRevocationsSaved(id, pollsLeft - 1), later);
  }

  @Override
  public CompletableFuture<ArchivedRevocations> readRevocations(Set<String> known) {
    var keys = CompletableFuture.supplyAsync(() -> revocationKeys(known), threads);
    CompletableFuture.delayedExecutor(REVOCATIONS_WAIT.toNanos(), TimeUnit.NANOSECONDS)
        .execute(
            () -> keys.completeExceptionally(TidemarkException.unavailable("it took too long")));
    return keys;
  }

  private ArchivedRevocations revocationKeys(Set<String> known) {
    try {
      return cycle.revocations(known);
    } catch (IOException e) {
      throw TidemarkException.unavailable(ArchiveHealth.reasonOf(e));
    }
  }

  @Override
  public long logNeededAfter() {
    long through = cycle.logNeededAfter();
    if (replica != null) {
      health.sample(
          replicaStatus().committed().seqno(), through, config.data().toFile().getUsableSpace());
    }
    return through;
  }

  @Override
  public UnarchivedLog unarchivedLog() {
    return cycle.unarchivedLog();
  }

  @Override
  public long retirableAfter(long seqno, long due) {
    return Math.min(jobs.unbroken.reachAfter(seqno, due), cycle.archivedSeqno());
  }

  @Override
  public boolean isWriter() {
    return jobs.archiver.progress().writing() && watch.allows(Use.WRITES);
  }

  @Override
  public ArchiveEvidence evidence() {
    return watch.evidence();
  }

  @Override
  public String waive() {
    if (!cycle.waive()) {
      return config.name() + " does not wait for the archive";
    }
    LOG.warn("An administrator has let this node go on without the archive");
    return config.name() + " goes on without the archive, until it reaches it or is restarted";
  }

  @Override
  public LogReader log(Supplier<TermHistory> terms, Reading reading) {
    // A check must not be answered from memory, and mends what it reads.
    ArchivedLog source = reading.archiveOnly() ? archived.afresh(archive) : archived;
    var reader = new ArchiveReader(source, retention, reading);
    var whole = new WholeLog(log, terms, reader, health::isSilent, cycle::isCarried);
    return reading.archiveOnly() ? new ArchiveOnlyLog(whole, jobs.archiver) : whole;
  }

  @Override
  public RetiredReader retiredRows(Application application, Snapshot snapshot) {
    TermHistory terms = replicaStatus().terms();
    var reader = new ArchiveReader(archived, retention, Reading.APPENDS);
    var whole = new WholeLog(log, () -> terms, reader, health::isSilent);
    var origin =
        new RetiredOrigin(
            terms,
            whole,
            archived.slices(terms),
            jobs.index,
            new LackingRows(archived, retention, terms),
            new MemoryAllowance());
    return new RetiredReader(application, snapshot, retiredRuns, origin, clock);
  }

  @Override
  public CompletableFuture<TxId> sync(TxId through) {
    wake.release();
    jobs.archiver.hurry(through.seqno());
    return whenArchived(through, jobs.archiver.checks(), SYNC_WAIT.dividedBy(SYNC_POLL))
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
    if (jobs.archiver.checks() > looksBefore
        && Math.min(cycle.archivedSeqno(), cycle.revocationsSeqno()) >= id.seqno()) {
      return CompletableFuture.completedFuture(id);
    }
    if (pollsLeft == 0) {
      return CompletableFuture.failedFuture(
          watch.allows(Use.READS)
              ? TidemarkException.badRequest(problem())
              : notKnownToHold(id, problem()));
    }
    if (pollsLeft % 10 == 0) {
      jobs.archiver.askForCheck();
      wake.release();
    }
    Executor later = CompletableFuture.delayedExecutor(SYNC_POLL.toNanos(), TimeUnit.NANOSECONDS);
    return CompletableFuture.completedFuture(id)
        .thenComposeAsync(_ -> whenArchived(id, looksBefore, pollsLeft - 1), later);
  }

  @Override
  public Optional<ArchiveStatus> status() {
    TxId end = watch.end().map(LogPosition::id).orElse(TxId.ZERO);
    ArchiveStatus.Builder status =
        health
            .describe()
            .setUrl(settings.url().toString())
            .setThrough(Wire.version(jobs.archiver.checkedThrough(end)))
            .setRestorable(jobs.archiver.progress().restorable())
            .setKeyFingerprint(archive.key().ring().newest().fingerprint())
            .addAllKeyIds(archive.key().ring().ids())
            .setOnOwnDisk(ownDisk.holdsTheArchive())
            .setWritingKey(archive.key().writing().id())
            .setWrites(watch.allows(Use.WRITES))
            .setReadOnly(watch.allows(Use.READS))
            .setAhead(lackedCommit().isPresent())
            .setProblem(problem())
            .setFirstTerm(
                config.incarnation() == 0 ? 0 : replicaStatus().terms().incarnation().term());
    watch.end().ifPresent(_ -> status.setEnd(Wire.version(end)));
    return Optional.of(status.build());
  }

  /** Empty if all is well. */
  private String problem() {
    ArchiveEvidence evidence = watch.evidence();
    return switch (evidence.state()) {
      case NONE, TAKEN_OVER -> evidence.detail();
      case WAIVED -> "an administrator has waived the wait for it: " + health.problem();
      case NOT_REACHED -> health.problem();
      case REACHED -> describeAhead().orElseGet(health::problem);
    };
  }

  private Optional<String> describeAhead() {
    return cycle
        .missedRecovery()
        .map(
            recovery ->
                "the archive follows the recovery of term %d, which this node lacks"
                    .formatted(recovery.term()))
        .or(
            () ->
                lackedCommit()
                    .map("the archive is ahead: it holds %s, which this cluster lacks"::formatted));
  }

  /** What a recovery gave up knowingly does not count: the archive is about to follow that. */
  private Optional<TxId> lackedCommit() {
    return cycle
        .aheadBy()
        .filter(id -> id.term() >= replicaStatus().terms().recoveryTerm())
        .or(watch::dropped);
  }

  @Override
  public String name() {
    return config.name();
  }

  @Override
  public ReplicaStatus replicaStatus() {
    return requireNonNull(replica).replicaStatus();
  }

  /** By name, with the leader last, as it has the most to do. */
  @Override
  public int turn() {
    String leader = replicaStatus().leader();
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

  @Override
  public CompletableFuture<Boolean> ask(String voter, UUID token) {
    byte[] text = Bytes.utf8(token.toString()).array();
    return tokens.call(voter, text, TOKEN_WAIT).thenApply(reply -> reply.length > 0);
  }

  /**
   * A node that does not answer holds nothing up. It names the key that it lacks once it is back.
   * Just after a start, though, silence only means that the links are still opening.
   */
  private KeyRotation.Answer askPeersFor(String keyId) {
    boolean hasLinks = clock.getAsLong() - startedNanos > PLACE_RETRY.toNanos();
    KeyRotation.Answer ofSilence = hasLinks ? KeyRotation.Answer.HELD : KeyRotation.Answer.AWAITED;
    byte[] question = Bytes.utf8(KEY_QUESTION + keyId).array();
    return members().stream()
        .map(Overview.Member::name)
        .filter(member -> !member.equals(config.name()))
        .map(
            peer ->
                tokens
                    .call(peer, question, TOKEN_WAIT)
                    .thenApply(
                        reply ->
                            reply.length > 0 ? KeyRotation.Answer.HELD : KeyRotation.Answer.LACKED)
                    .exceptionally(_ -> ofSilence))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .reduce(KeyRotation.Answer.HELD, Comparators::max);
  }

  /** Repeats another node's question for a yes, and answers with nothing for a no. */
  private CompletableFuture<byte[]> answer(byte[] question) {
    String text = Bytes.wrap(question).asUtf8();
    if (!text.startsWith(KEY_QUESTION)) {
      return lookFor(question);
    }
    boolean holds = archive.key().ring().find(text.substring(KEY_QUESTION.length())).isPresent();
    return CompletableFuture.completedFuture(holds ? question : new byte[0]);
  }

  /** Answers with the token if this node finds it, and else with nothing. */
  private CompletableFuture<byte[]> lookFor(byte[] text) {
    var token = UUID.fromString(Bytes.wrap(text).asUtf8());
    // While the archive hangs, each question would take another thread.
    return health.isSilent()
        ? CompletableFuture.completedFuture(new byte[0])
        : CompletableFuture.supplyAsync(() -> shared.finds(token) ? text : new byte[0], threads);
  }

  @Override
  public void requireApart(boolean isLone) throws IOException {
    ownDisk.requireApart(isLone);
  }

  @Override
  public List<String> names() {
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
  public Bytes sign(LogPosition committed) {
    return replicaStatus().head() == null
        ? Bytes.EMPTY
        : signer.sign(archive.headAt(committed)).note();
  }

  @Override
  public void damaged(IOException damage) {
    if (health.damaged(damage)) {
      jobs.unbroken.doubt();
    }
  }

  @Override
  public long givenUpThrough() throws IOException {
    return retention.deletedLogThrough(replicaStatus().terms());
  }

  @Override
  public void close() {
    threads.shutdownNow();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(threads, Duration.ofSeconds(2));
    archive.store().close();
  }
}
