package io.tidemark.store.history;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.store.engine.DamagedState.Page;
import io.tidemark.store.engine.DamagedState.Wanted;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.files.SoundTables;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Puts one sound state together from several that are damaged in different places.
 *
 * <p>Each range of keys comes whole from one source, and no source is behind {@code base}. Only
 * rows that were written by then are taken: they are as they were at {@code base}. Any other key of
 * that version has been overwritten or deleted since, and the log's values are absolute. So
 * replaying the log as far as any source has come gives exactly the state there. It has no history.
 *
 * <p>A source may lack writes after {@code base}, and then show an outdated row for their keys. The
 * replay writes each of those keys again. Such a row's large value may be gone. A <em>filler</em>
 * then takes its place, and the repair fails if any is left after the replay.
 */
public final class RangeRepair {
  /** The committed log. */
  public interface Log {
    /** The next batches after a sequence number, at least one, on the way to a source's version. */
    List<TxBatch> after(long seqno, TxId goal) throws IOException, InterruptedException;
  }

  /** A source that is itself damaged restarts now and then. */
  private static final int TRIES = 60;

  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);

  private final List<DamagedState> sources;
  private final TxId base;
  private final RocksEngine engine;
  private final Bytes filler = Bytes.utf8(UUID.randomUUID().toString());
  private @Nullable EngineException firstGap;
  private TxId goal;
  private long requestFloorMillis;

  private RangeRepair(List<DamagedState> sources, TxId base, RocksEngine engine) {
    this.sources = sources;
    this.base = base;
    this.engine = engine;
    this.goal = base;
  }

  /**
   * Fills an empty engine. After a failure, discard its folder.
   *
   * @param sources the cheapest to read first. One that is out of reach throws {@code UNAVAILABLE}
   * @throws EngineException {@code DAMAGED} if some range of keys is sound in none of them
   */
  public static void assemble(List<DamagedState> sources, TxId base, Log log, RocksEngine engine)
      throws IOException, InterruptedException {
    var rangeRepair = new RangeRepair(sources, base, engine);
    for (Family family : Family.values()) {
      Bytes start = Bytes.wrap(new byte[] {family.code()});
      long step = family == Family.RECORD ? StateOrder.STRETCH : Long.MAX_VALUE;
      for (long after = 0; after < base.seqno(); after += step) {
        rangeRepair.copy(new Wanted(start, after, Math.min(after + step, base.seqno())));
      }
    }
    rangeRepair.replay(log);
    rangeRepair.requireNoFiller();
  }

  private void copy(Wanted all) throws InterruptedException {
    for (Bytes from = all.from(); from != null; ) {
      var rest = new Wanted(from, all.after(), all.through());
      Page page;
      try {
        page = readOrFill(rest);
      } catch (EngineException e) {
        // Rows that are written once can be divided by time, which each replica does at other
        // points.
        if (!SoundTables.canRead(Column.ofKey(from.array()))) {
          throw e;
        }
        for (long after = all.after(); after < all.through(); ) {
          Wanted part =
              longestReadable(new Wanted(from, after, all.through())).orElseThrow(() -> e);
          copy(part);
          after = part.through();
        }
        return;
      }
      engine.load(page.rows());
      goal = page.reach().most().seqno() > goal.seqno() ? page.reach().most() : goal;
      requestFloorMillis = Math.max(requestFloorMillis, page.requestFloorMillis());
      from = page.next();
    }
  }

  /** A filler is the last resort, since another source may have the value. */
  private Page readOrFill(Wanted wanted) throws InterruptedException {
    try {
      return read(wanted);
    } catch (EngineException e) {
      Page page = readWithFiller(wanted).orElseThrow(() -> e);
      firstGap = Objects.requireNonNullElse(firstGap, e);
      return page;
    }
  }

  private Optional<Page> readWithFiller(Wanted wanted) {
    if (Family.ofKey(wanted.from().array()) != Family.LARGE) {
      return Optional.empty();
    }
    try {
      return sources.stream()
          .flatMap(source -> source.readWithFiller(wanted, filler).stream())
          .filter(page -> page.reach().least().seqno() >= base.seqno())
          .findFirst();
    } catch (EngineException _) {
      return Optional.empty();
    }
  }

  private void requireNoFiller() {
    if (firstGap == null) {
      return;
    }
    byte code = Family.LARGE.code();
    try (View view = engine.view();
        Cursor rows = view.scan(new byte[] {code}, new byte[] {code, (byte) 0xFF})) {
      while (rows.next()) {
        if (rows.value().bytes().equals(filler)) {
          throw new EngineException(
              EngineException.Kind.DAMAGED,
              "a large value of %s can be read nowhere, and the log does not replace it"
                  .formatted(rows.value().version()),
              firstGap);
        }
      }
    }
  }

  /** As many of the first versions as some source has a page for. */
  private Optional<Wanted> longestReadable(Wanted all) throws InterruptedException {
    Wanted found = null;
    long readable = all.after();
    long unreadable = all.through() + 1;
    for (long through = all.through(); through > readable; through = (readable + unreadable) / 2) {
      var part = new Wanted(all.from(), all.after(), through);
      try {
        var _ = read(part);
        found = part;
        readable = through;
      } catch (EngineException _) {
        unreadable = through;
      }
    }
    return Optional.ofNullable(found);
  }

  private Page read(Wanted wanted) throws InterruptedException {
    for (int tries = 1; ; tries++) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      List<String> refusals = new ArrayList<>();
      boolean mayPass = false;
      for (DamagedState source : sources) {
        try {
          Page page = source.read(wanted);
          if (page.reach().least().seqno() >= base.seqno()) {
            return page;
          }
          refusals.add("a state is back at " + page.reach().least());
        } catch (EngineException e) {
          refusals.add(String.valueOf(e.getMessage()));
        } catch (TidemarkException e) {
          refusals.add(String.valueOf(e.getMessage()));
          mayPass = true;
        }
      }
      String reason = "some rows can be read nowhere: " + String.join("; ", refusals);
      if (!mayPass) {
        throw new EngineException(EngineException.Kind.DAMAGED, reason, null);
      }
      if (tries == TRIES) {
        throw TidemarkException.unavailable(reason);
      }
      Thread.sleep(BETWEEN_TRIES);
    }
  }

  private void replay(Log log) throws IOException, InterruptedException {
    engine.raiseRequestFloor(requestFloorMillis);
    engine.keepEveryDelete();
    engine.finishLoad(base);
    while (engine.position().seqno() < goal.seqno()) {
      engine.apply(log.after(engine.position().seqno(), goal));
      engine.maintain();
    }
    engine.finishLoad(engine.position());
  }
}
