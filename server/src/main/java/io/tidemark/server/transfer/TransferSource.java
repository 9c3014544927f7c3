package io.tidemark.server.transfer;

import com.google.common.primitives.Longs;
import io.tidemark.consensus.pace.Pacer;
import io.tidemark.log.LogReader;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.engine.rocks.UnusableState;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The giving side. It keeps at most one checkpoint and one hold on the log for each peer, and lets
 * both go once that peer has been quiet for ten minutes, which outlasts a restart.
 */
final class TransferSource {
  /** The most that a node which is committing sends. */
  static final long BYTES_PER_SECOND = 320L << 20;

  private static final Logger LOG = LoggerFactory.getLogger(TransferSource.class);
  private static final long QUIET_NANOS = Duration.ofMinutes(10).toNanos();

  /** A checkpoint keeps files that compaction has replaced. Below this much free disk, it goes. */
  private static final long RESERVE_BYTES = 512L << 20;

  /** More than the longest row, and less than a frame between nodes. */
  private static final int MOST_RECORD_BYTES = 8 << 20;

  private record Hold(long seqno, long renewedNanos) {}

  private final Folders folders;

  private final RocksEngine engine;
  private final DamagedState damagedState;
  private final LogReader log;
  private final UnarchivedLog unarchived;
  private final Pacer pacer;
  private final Map<String, Hold> holds = new ConcurrentHashMap<>();
  private final Map<String, Checkpoint> offered = new ConcurrentHashMap<>();
  private long sweptSeqno;

  /** With no writes to make way for, as after a restore, it sends as fast as it can. */
  private volatile boolean committing;

  TransferSource(
      Folders folders,
      RocksEngine engine,
      DamagedState damagedState,
      LogReader log,
      UnarchivedLog unarchived,
      Pacer pacer) {
    this.unarchived = unarchived;
    this.damagedState = damagedState;
    this.folders = folders;

    this.engine = engine;
    this.log = log;
    this.pacer = pacer;
    Folders.deleteTree(folders.outgoing());
  }

  /** May block for as long as the engine needs to flush. */
  byte[] serve(String peer, TransferCall request) throws IOException {
    return switch (request) {
      case TransferCall.Position() -> Longs.toByteArray(engine.position().seqno());
      case TransferCall.InLog(long seqno) -> {
        if (seqno > engine.position().seqno()) {
          throw new IOException("its state has not reached sequence number " + seqno);
        }
        yield log.positionAt(seqno).encode();
      }
      case TransferCall.Hold(long seqno) -> {
        hold(peer, seqno);
        yield new byte[0];
      }
      case TransferCall.Offer(long resumeId) -> offer(peer, resumeId).manifest().encode();
      case TransferCall.Read(long id, Chunk chunk) -> {
        Checkpoint checkpoint = offered.get(peer);
        if (checkpoint == null || checkpoint.manifest().id() != id) {
          throw new IOException("that checkpoint is no longer kept");
        }
        renewHold(peer, checkpoint.manifest().position().seqno());
        if (committing) {
          awaitTurn(chunk.dataBytes(checkpoint.manifest()));
        }
        try {
          yield checkpoint.read(chunk);
        } catch (IOException e) {
          check(peer, chunk.file());
          throw e;
        }
      }
      case TransferCall.Doubt(int file) -> {
        check(peer, file);
        yield new byte[0];
      }
      case TransferCall.Survey() -> PeerDamagedState.answerSurvey(damagedState, isSound());
      case TransferCall.Salvage(DamagedState.Wanted wanted) ->
          PeerDamagedState.answer(damagedState, wanted);
      case TransferCall.RecordBytes(long after, long offset, int length) ->
          engine.recordFileAfter(after).read(offset, Math.clamp(length, 0, MOST_RECORD_BYTES));
      case TransferCall.Unarchived(var hold, long after, long through, int offset) -> {
        hold(peer, hold.seqno());
        byte[] piece = unarchived.piece(after, through);
        int from = Math.clamp(offset, 0, piece.length);
        int bytes = Math.min(piece.length - from, TransferCall.Unarchived.MOST_BYTES);
        yield Arrays.copyOfRange(piece, from, from + bytes);
      }
      case TransferCall.Done() -> {
        discard(offered.remove(peer));
        yield new byte[0];
      }
    };
  }

  private boolean isSound() {
    return !(damagedState instanceof UnusableState) && engine.damage().isEmpty();
  }

  private Checkpoint offer(String peer, long resumeId) throws IOException {
    Checkpoint kept = offered.get(peer);
    if (kept != null && kept.manifest().id() == resumeId) {
      return kept;
    }
    hold(peer, engine.flushed().seqno());
    Checkpoint fresh = take();
    Manifest manifest = fresh.manifest();
    hold(peer, manifest.position().seqno());
    discard(offered.put(peer, fresh));
    LOG.info(
        "Offering {} a checkpoint at {}, of {} bytes",
        peer,
        manifest.position().id(),
        manifest.totalBytes());
    return fresh;
  }

  private Checkpoint take() throws IOException {
    try {
      return Checkpoint.take(folders.outgoing(), engine, log);
    } catch (EngineException e) {
      if (e.kind() == EngineException.Kind.DAMAGED) {
        engine.noteDamage(e);
      }
      throw e;
    }
  }

  /**
   * A checkpoint's files are the engine's own, so this node too must hear of their damage. The peer
   * would resume a damaged checkpoint for ever, while a later one may do without the file.
   */
  private void check(String peer, int file) {
    Checkpoint checkpoint = offered.get(peer);
    try {
      if (checkpoint != null) {
        checkpoint.check(file);
      }
    } catch (EngineException e) {
      // One that was discarded meanwhile has lost its files.
      if (e.kind() == EngineException.Kind.DAMAGED && offered.remove(peer, checkpoint)) {
        engine.noteDamage(e);
        discard(checkpoint);
      }
    }
  }

  private void hold(String peer, long seqno) {
    holds.put(peer, new Hold(seqno, System.nanoTime()));
  }

  /** Keeps the log after {@code seqno}, and whatever more the peer has asked for. */
  private void renewHold(String peer, long seqno) {
    holds.merge(
        peer,
        new Hold(seqno, System.nanoTime()),
        (old, fresh) -> new Hold(Math.min(old.seqno(), seqno), fresh.renewedNanos()));
  }

  /** Drops what has lapsed, and says how much of the log the rest still needs. */
  long sweep(long nowNanos) {
    committing = engine.position().seqno() != sweptSeqno;
    sweptSeqno = engine.position().seqno();
    if (folders.data().toFile().getUsableSpace() < RESERVE_BYTES) {
      offered.keySet().forEach(peer -> discard(offered.remove(peer)));
    }
    long neededAfter = Long.MAX_VALUE;
    for (var entry : Map.copyOf(holds).entrySet()) {
      Hold hold = entry.getValue();
      if (nowNanos - hold.renewedNanos() > QUIET_NANOS && holds.remove(entry.getKey(), hold)) {
        discard(offered.remove(entry.getKey()));
      } else {
        neededAfter = Math.min(neededAfter, hold.seqno());
      }
    }
    return neededAfter;
  }

  private static void discard(@Nullable Checkpoint checkpoint) {
    if (checkpoint != null) {
      checkpoint.close();
    }
  }

  /** All that this node sends shares one rate, so that settlement keeps the rest. */
  private void awaitTurn(int bytes) throws InterruptedIOException {
    try {
      Thread.sleep(Duration.ofNanos(pacer.delayNanos(bytes, System.nanoTime())));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    }
  }
}
