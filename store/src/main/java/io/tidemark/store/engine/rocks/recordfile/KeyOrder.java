package io.tidemark.store.engine.rocks.recordfile;

import io.tidemark.store.engine.Halving;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.RecordSource;
import io.tidemark.store.engine.rocks.owner.OwnerFilters;
import io.tidemark.store.engine.rocks.owner.OwnerRange;
import io.tidemark.store.engine.rocks.recordformat.FileBytes;
import io.tidemark.store.engine.rocks.recordformat.Place;
import io.tidemark.store.engine.rocks.recordformat.RecordFrames;
import io.tidemark.store.engine.rocks.recordformat.RecordRow;
import io.tidemark.store.engine.rocks.recordformat.WantedRows;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One scan of the files in key order, or its reverse. It reads a row only when asked for its value.
 *
 * <p>The rows of the owner with whom it starts lie in the order of the files, so it takes up a file
 * only when it comes to it, and jumps those that lack the owner. Going on to other owners costs a
 * look into every file of the span.
 */
final class KeyOrder implements AutoCloseable {
  private static final int FIRST_PLACES = 32;
  private static final int MOST_PLACES = 1024;

  /** Bounds the memory of a scan, however many files it merges. */
  private static final int PLACES_OF_ALL_FILES = 1 << 16;

  private static final int READ_BYTES_FOR_A_PLACE = 64;

  /** Copying so much costs less than another read. */
  private static final int LONGEST_GAP_BYTES = 2048;

  /** With no more files than this to go, looking into them is as quick as asking a filter. */
  private static final int FEW_FILES = 2;

  private final RecordFiles files;
  private final FileReads reads;
  private final WantedRows wanted;
  private final List<RecordFile> span;
  private final RecordRow row = new RecordRow();
  private final PriorityQueue<Source> waiting;

  /** The first owner, until its rows have been passed. */
  private @Nullable OwnerRange owner;

  // The indexes of the files that are still to come for that owner.
  private int from;
  private int to;

  /** A file in whose group that owner may have rows. */
  private long passedNumber = -1;

  /** What follows that owner, until it has been taken up. */
  private @Nullable ScanRange others;

  private @Nullable Source current;
  private boolean isWanted = true;

  KeyOrder(RecordFiles files, WantedRows wanted) {
    this.files = files;
    this.wanted = wanted;
    ScanRange range = wanted.range();
    reads = new FileReads(files);
    span = range.isEmpty() ? List.of() : files.touching(wanted.after(), wanted.through());
    waiting = new PriorityQueue<>((one, other) -> range.compare(one.key(), other.key()));
    owner = span.isEmpty() ? null : OwnerRange.startOf(range);
    others = owner == null ? range : range.between(owner.range().end(), range.end());
    if (owner != null) {
      long least = owner.leastSeqno();
      long greatest = owner.greatestSeqno();
      from = Halving.firstMatch(span, file -> file.through() >= least);
      to = Halving.firstMatch(span, file -> file.after() >= greatest);
    }
  }

  boolean next() {
    if (current != null && current.next()) {
      if (waiting.isEmpty() || wanted.range().compare(current.key(), waiting.element().key()) < 0) {
        return true;
      }
      waiting.add(current);
    }
    while (waiting.isEmpty() && owner != null) {
      RecordFile file = nextFileOf(owner);
      if (file == null) {
        owner = null;
      } else {
        takeUp(file, owner.range(), MOST_PLACES);
      }
    }
    if (waiting.isEmpty() && others != null && !others.isEmpty()) {
      for (RecordFile file : span) {
        takeUp(file, others, Math.clamp(PLACES_OF_ALL_FILES / span.size(), 1, MOST_PLACES));
      }
      others = null;
    }
    current = waiting.poll();
    return current != null;
  }

  /** Null if the row has just retired. */
  byte @Nullable [] storedValue() {
    Source source = Objects.requireNonNull(current);
    Place place = source.place();
    long after = source.file.after();
    return reads.<byte @Nullable []>read(
        source.file,
        null,
        (index, bytes) -> {
          row.decode(
              RecordFrames.read(
                  source.withNeighbours(bytes), after, place.offset(), place.length()),
              after,
              index.phrases());
          return row.storedValue();
        });
  }

  /** Visits all its rows, merged with those of another scan of the same range. */
  void visitWith(Consumer<RecordSource.Visitor> other, RecordSource.Visitor visitor) {
    var _ = next();
    other.accept(
        (key, value) -> {
          visitBefore(key, visitor);
          isWanted = isWanted && visitor.visit(key, value);
          return isWanted;
        });
    visitBefore(null, visitor);
  }

  @Override
  public void close() {
    reads.close();
  }

  private void visitBefore(byte @Nullable [] key, RecordSource.Visitor visitor) {
    while (isWanted
        && current != null
        && (key == null || wanted.range().compare(current.key(), key) < 0)) {
      byte[] value = storedValue();
      isWanted = value == null || visitor.visit(current.key(), value);
      var _ = isWanted && next();
    }
  }

  private void takeUp(RecordFile file, ScanRange range, int mostPlaces) {
    files.countSeek();
    var source = new Source(file, range, mostPlaces);
    if (source.next()) {
      waiting.add(source);
    }
  }

  private @Nullable RecordFile nextFileOf(OwnerRange first) {
    boolean reverse = wanted.range().reverse();
    while (from < to) {
      long number = span.get(reverse ? to - 1 : from).number();
      OwnerFilters.Numbers lacking =
          to - from <= FEW_FILES || OwnerFilters.shareGroup(number, passedNumber)
              ? null
              : files.lacking(first.marked(), number);
      if (lacking == null) {
        passedNumber = number;
        return span.get(reverse ? --to : from++);
      }
      if (reverse) {
        to = Math.clamp(lacking.first() - span.getFirst().number(), 0, to);
      } else {
        from = Math.clamp(lacking.end() - span.getFirst().number(), from, to);
      }
    }
    return null;
  }

  /** One file's rows, whose places it fetches in growing batches. */
  private final class Source {
    private final RecordFile file;
    private final int mostPlaces;
    private @Nullable ScanRange rest;
    private List<Place> places = List.of();
    private int index = -1;

    /** What was read with an earlier row, and where it lies in the file. */
    private byte[] near = new byte[0];

    private long nearOffset;

    Source(RecordFile file, ScanRange range, int mostPlaces) {
      this.file = file;
      this.rest = range;
      this.mostPlaces = mostPlaces;
    }

    boolean next() {
      if (++index == places.size() && rest != null) {
        int count = Math.min(Math.max(FIRST_PLACES, 4 * places.size()), mostPlaces);
        places = reads.places(file, wanted.within(rest), count);
        index = 0;
        rest =
            places.size() < count
                ? null
                : rest.between(rest.edgeAfter(places.getLast().key().clone()), rest.end());
      }
      return index < places.size();
    }

    Place place() {
      return places.get(index);
    }

    byte[] key() {
      return place().key();
    }

    /**
     * Reads the current row, and with it the next ones if they lie close behind, as an import's do.
     */
    FileBytes withNeighbours(FileBytes file) {
      return (offset, length) -> {
        if (offset < nearOffset || offset + length > nearOffset + near.length) {
          int wanted = (int) (endOfNeighbours() - offset);
          byte[] read = file.read(offset, wanted);
          if (wanted == length || read.length < length) {
            return read;
          }
          near = read;
          nearOffset = offset;
        }
        int from = (int) (offset - nearOffset);
        return Arrays.copyOfRange(near, from, from + length);
      };
    }

    private long endOfNeighbours() {
      long limit = place().offset() + (long) mostPlaces * READ_BYTES_FOR_A_PLACE;
      long end = (long) place().offset() + place().length();
      for (Place next : places.subList(index + 1, places.size())) {
        long nextEnd = (long) next.offset() + next.length();
        if (next.offset() < end || next.offset() > end + LONGEST_GAP_BYTES || nextEnd > limit) {
          break;
        }
        end = nextEnd;
      }
      return end;
    }
  }
}
