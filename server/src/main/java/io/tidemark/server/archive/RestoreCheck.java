package io.tidemark.server.archive;

import com.google.common.collect.Comparators;
import io.tidemark.api.TxId;
import io.tidemark.server.archive.Archive.Span;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads all that a restore to the present needs: the newest copy of the state, the log since, and
 * the revocations. It has what is damaged replaced. That may take hours, so it has its own thread.
 */
record RestoreCheck(
    Archive archive,
    Archiver archiver,
    StateCopier copier,
    AtOnce atOnce,
    Consumer<IOException> onDamage) {
  /** Returns an ID, no earlier than this archived one, that can be restored to. Or it throws. */
  TxId require(TxId archived) throws IOException {
    TxId through = Comparators.max(archived, archiver.progress().through());
    List<StateCopy.Listed> copies =
        StateCopy.list(archive).stream()
            .filter(copy -> copy.position().seqno() <= through.seqno())
            .toList();
    long start = copies.isEmpty() ? 0 : copies.getLast().position().seqno();
    requireLog(start, through.seqno(), copies);
    if (!copies.isEmpty() && !hasWholeCopyAt(start, copies)) {
      archiver.hurry(copier.replace(copies));
      throw new IOException("its newest copy of the state is damaged, and is being replaced");
    }
    archiver.mendHead();
    var _ = archive.revocations();
    var _ = archive.highestTerm();
    return through;
  }

  /** The last chunk is needed for its term history, even if the copy has all of its entries. */
  private void requireLog(long start, long through, List<StateCopy.Listed> copies)
      throws IOException {
    List<Span> damaged = new ArrayList<>();
    long reached = readLog(Math.clamp(through - 1, 0, start), through, damaged);
    if (reached >= through) {
      return;
    }
    boolean isRepaired = false;
    for (Span span : damaged) {
      isRepaired |= archiver.reread(span) && span.first() <= reached + 1 && reached < span.last();
    }
    if (!isRepaired && start < through) {
      archiver.hurry(copier.replace(copies));
    }
    throw new IOException("its log is damaged or missing after sequence number " + reached);
  }

  /** Returns how far whole chunks go on without a hole, and notes all the others. */
  private long readLog(long after, long through, List<Span> damaged) throws IOException {
    long reached = after;
    for (long listed = after; reached < through; ) {
      List<Span> page =
          archive.chunksFrom(listed + 1).stream().filter(span -> span.first() <= through).toList();
      if (page.isEmpty()) {
        break;
      }
      List<Boolean> areWhole = atOnce.map(page, span -> isWhole(span, archive::get));
      for (int i = 0; i < page.size(); i++) {
        if (!areWhole.get(i)) {
          damaged.add(page.get(i));
        } else if (page.get(i).first() <= reached + 1) {
          reached = page.get(i).last();
        }
      }
      listed = page.getLast().last();
    }
    return reached;
  }

  private boolean hasWholeCopyAt(long seqno, List<StateCopy.Listed> copies) throws IOException {
    for (StateCopy.Listed listed : copies) {
      if (listed.position().seqno() == seqno
          && isWhole(listed.name())
          && !atOnce
              .map(listed.read(archive).objectNames(archive), this::isWhole)
              .contains(false)) {
        return true;
      }
    }
    return false;
  }

  private boolean isWhole(String name) throws IOException {
    return isWhole(name, archive::get);
  }

  /** The first read may be at fault. */
  private <T> boolean isWhole(T object, AtOnce.Request<T, Object> read) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        var _ = read.make(object);
        return true;
      } catch (NoSuchFileException _) {
        return false;
      } catch (DamagedObjectException e) {
        if (tries == 2) {
          onDamage.accept(e);
          return false;
        }
      }
    }
  }
}
