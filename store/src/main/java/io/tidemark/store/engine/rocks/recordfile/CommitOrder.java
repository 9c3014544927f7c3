package io.tidemark.store.engine.rocks.recordfile;

import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.rocks.recordformat.FileBytes;
import io.tidemark.store.engine.rocks.recordformat.FileIndex;
import io.tidemark.store.engine.rocks.recordformat.RecordFrames;
import io.tidemark.store.engine.rocks.recordformat.RecordRow;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that were appended after one sequence number, up to and with another, as they lie. */
final class CommitOrder implements Cursor {
  private final FileReads reads;
  private final long after;
  private final long through;
  private final Runnable requireKept;
  private final List<RecordFile> span;
  private final RecordRow row = new RecordRow();
  private int fileIndex;
  private @Nullable RecordFrames frames;

  CommitOrder(RecordFiles files, long after, long through, Runnable requireKept) {
    this.requireKept = requireKept;
    this.reads = new FileReads(files);
    this.after = after;
    this.through = through;
    this.span = files.touching(after, through);
    requireKept.run();
  }

  @Override
  public boolean next() {
    for (; fileIndex < span.size(); fileIndex++) {
      if (reads.read(span.get(fileIndex), false, this::nextInFile)) {
        return true;
      }
      requireKept.run();
      frames = null;
      reads.close();
    }
    return false;
  }

  @Override
  public byte[] key() {
    return row.key();
  }

  @Override
  public Versioned value() {
    return row.value();
  }

  @Override
  public void close() {
    reads.close();
  }

  private boolean nextInFile(FileIndex index, FileBytes bytes) throws IOException {
    long fileAfter = span.get(fileIndex).after();
    if (frames == null) {
      frames =
          new RecordFrames(bytes, fileAfter, index.offsetBefore(after), index.offsetAfter(through));
    }
    while (frames.next()) {
      if (RecordRow.seqnoIn(frames.body(), fileAfter) > after) {
        row.decode(frames.body(), fileAfter, index.phrases());
        return row.seqno() <= through;
      }
    }
    return false;
  }
}
