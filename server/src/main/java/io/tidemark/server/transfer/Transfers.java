package io.tidemark.server.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.consensus.pace.Pacer;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.peer.Lane;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.Topic;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.engine.rocks.UnusableState;
import io.tidemark.store.engine.rocks.recordformat.FileBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's part in transfers: it gives checkpoints, and fetches one when it needs to. */
public final class Transfers implements AutoCloseable {
  /** Puts a fetched checkpoint to use. */
  public interface Installer {
    /**
     * Replaces the engine's state with {@code folder} and resets the log to {@code position},
     * unless they have got that far meanwhile. It returns when that is done; the folder is then
     * deleted.
     */
    void install(Path folder, LogPosition position)
        throws IOException, ExecutionException, InterruptedException;

    /**
     * Throws unless a checkpoint at this position may be fetched.
     *
     * @param isVouchedFor whether it is the leader's, or its copy has been allowed to begin
     */
    default void vet(LogPosition position, boolean isVouchedFor)
        throws IOException, ExecutionException, InterruptedException {}

    /** The position of this node's state, if an archive's log could be replayed on that. */
    default OptionalLong replayableAfter() {
      return OptionalLong.empty();
    }

    /** Where the archive's log ends. */
    default Optional<LogPosition> archiveEnd(ReplayPace pace) throws IOException {
      return Optional.empty();
    }

    /** Makes a checkpoint at a position by that replay, and {@linkplain #install installs} it. */
    default void replayTo(LogPosition position, ReplayPace pace)
        throws IOException, ExecutionException, InterruptedException {}

    /**
     * Begins an attempt at a repair: replaces single files, if no more is damaged. It says whether
     * that has made a checkpoint needless, or may yet do so.
     */
    default boolean replacesFiles(String leader) {
      return false;
    }

    /** How much disk a checkpoint must leave free. */
    default long reserveBytes() {
      return 0;
    }

    /** The size of the state that is to be replaced. */
    default long stateBytes() {
      return 0;
    }

    /** The most that {@link #makeRoom} could free. */
    default long spareBytes() {
      return 0;
    }

    /**
     * A peer's state has matched its checksums, and lacks this much room. Frees it, now or soon.
     */
    default void makeRoom(long bytes) throws IOException {}

    /** A peer's state fits as the disk is now, so no room need be made for it any more. */
    default void noteRoom() {}

    /**
     * Ends an attempt at a repair in which no peer that answered had a sound state, and none could
     * be put together. It may take long, and no other attempt begins meanwhile.
     */
    default void noPeerCanHelp() throws InterruptedException {}
  }

  private interface Fetch {
    void run() throws InterruptedException;
  }

  // As many threads as requests in flight, which each peer bounds.
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("transfer-", 1).daemon().factory());

  private final AtomicBoolean fetching = new AtomicBoolean();
  private final TransferSource source;
  private final Neighbours neighbours;
  private final Fetcher fetcher;
  private final CatchUp catchUp;
  private final RangeRepairDriver repairDriver;
  private final Engine engine;
  private final @Nullable UnusableState unusable;

  /**
   * Opens the transfer lane. The data folder must be locked already.
   *
   * @param unusable the state that the engine only stands in for, if any. It is closed with this
   */
  public Transfers(
      Supplier<NodeConfig> config,
      Peers peers,
      RocksEngine engine,
      @Nullable UnusableState unusable,
      LogReader log,
      UnarchivedLog unarchived) {
    this.unusable = unusable;
    DamagedState damagedState = unusable != null ? unusable : engine.damagedState();
    var folders = new Folders(config.get().data());
    source =
        new TransferSource(
            folders,
            engine,
            damagedState,
            log,
            unarchived,
            new Pacer(
                TransferSource.BYTES_PER_SECOND, Chunk.MAX_DATA_BYTES, Duration.ofMinutes(1)));
    var calls = peers.openCalls(Topic.TRANSFER, this::serve);
    neighbours = new Neighbours(config, calls);
    this.engine = engine;
    catchUp = new CatchUp(folders, neighbours);
    fetcher =
        new Fetcher(
            folders,
            neighbours,
            catchUp,
            unarchived,
            () ->
                !neighbours.names().stream().allMatch(name -> peers.isConnected(name, Lane.CALLS)));
    repairDriver = new RangeRepairDriver(folders, neighbours, damagedState, log);
    if (Incoming.manifestIn(folders).stream()
        .anyMatch(left -> left.position().seqno() <= engine.position().seqno())) {
      Incoming.discard(folders);
    }
  }

  private CompletableFuture<byte[]> serve(String peer, byte[] request) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return source.serve(peer, TransferCall.decode(request));
          } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
          }
        },
        threads);
  }

  /**
   * Starts fetching a checkpoint at or after {@code throughSeqno}, unless that is under way. It
   * never waits. A failed attempt is taken up again by the next call.
   */
  public void checkpointNeeded(String leader, long throughSeqno, Installer installer) {
    fetcher.need(throughSeqno);
    begin(() -> fetcher.catchUp(leader, throughSeqno, installer));
  }

  /**
   * Likewise, in place of about {@code lackedBytes} of log that the leader could send. It is tried
   * only once, and whatever goes wrong leaves the node to that log.
   */
  public void checkpointPreferred(
      String leader, long throughSeqno, long lackedBytes, Installer installer) {
    if (!fetcher.hasTriedOptionalCopy()) {
      begin(() -> fetcher.tryOptionalCopy(leader, throughSeqno, lackedBytes, installer));
    }
  }

  /** Whether that checkpoint is arriving at this moment, or being installed. */
  public boolean isPreferredCheckpointComing() {
    return fetcher.isOptionalCopyMoving();
  }

  /**
   * Starts fetching a checkpoint to replace a damaged state, which may have come that far itself.
   * If all others are damaged too, it puts one together from them.
   */
  public void copyNeeded(String leader, long throughSeqno, Installer installer) {
    begin(() -> repair(leader, throughSeqno, installer));
  }

  /** The copies of a file of the record that the peers which answer may have, the nearest first. */
  public List<FileBytes> peersCopiesOf(RecordFileId file, String leader) {
    return neighbours.sourcesThrough(file.after() + 1, leader, neighbours.names()).stream()
        .map(peer -> neighbours.recordFileAfter(peer, file.after()))
        .toList();
  }

  /** How far the log's source had trimmed when a checkpoint was last needed. */
  public long neededSeqno() {
    return fetcher.neededSeqno();
  }

  public boolean isFetching() {
    return fetching.get();
  }

  private void begin(Fetch fetch) {
    if (threads.isShutdown() || !fetching.compareAndSet(false, true)) {
      return;
    }
    threads.execute(
        () -> {
          try {
            fetch.run();
          } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
          } finally {
            fetching.set(false);
          }
        });
  }

  private void repair(String leader, long throughSeqno, Installer installer)
      throws InterruptedException {
    if (installer.replacesFiles(leader)) {
      return;
    }
    fetcher.beginRepair();
    RangeRepairDriver.Finding finding = repairDriver.attempt(installer, fetcher.foreign());
    if (finding != RangeRepairDriver.Finding.PUT_TOGETHER) {
      // A peer that was too slow for the survey may still give a checkpoint.
      fetcher.attempt(leader, throughSeqno, installer);
    }
    if (finding == RangeRepairDriver.Finding.NO_HELP) {
      installer.noPeerCanHelp();
    }
  }

  /**
   * Transfers need the log after this sequence number. Call it before each trim of the log: it also
   * deletes abandoned checkpoints and renews this node's holds on others, so it may wait for the
   * disk.
   */
  public long logNeededAfter() {
    if (!fetching.get()) {
      catchUp.step(engine.position().seqno());
    }
    if (unusable != null) {
      unusable.rest();
    }
    return Math.min(source.sweep(System.nanoTime()), repairDriver.logNeededAfter());
  }

  @Override
  public void close() {
    threads.shutdownNow();
    try {
      var _ = threads.awaitTermination(10, SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (unusable != null) {
      unusable.close();
    }
  }
}
