package io.tidemark.store;

import io.tidemark.api.Limits;
import io.tidemark.store.engine.Revision;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers a page of one key's history from its writes, which it is given newest first. */
final class RevisionPage {
  private final List<Revision> kept = new ArrayList<>();
  private final int limit;
  private long bytes;

  /** A delete, which is a revision only if the key had a value before it. */
  private @Nullable Revision delete;

  RevisionPage(int limit) {
    this.limit = limit;
  }

  /** Takes the next older write, and says whether there is room for more. */
  boolean add(Revision write) {
    if (write.value() == null) {
      delete = write;
    } else {
      confirmDelete();
      keep(write);
    }
    return room() > 0;
  }

  /** Whether the oldest write so far is a delete that may have found nothing. */
  boolean endsInDelete() {
    return delete != null;
  }

  /** Ends the writes that may be no revisions, given whether the key had a value before them. */
  void settle(boolean hadValue) {
    if (hadValue) {
      confirmDelete();
    }
    delete = null;
  }

  /** Adds what is known to be a revision, if there is room. */
  void keep(Revision revision) {
    if (room() > 0) {
      kept.add(revision);
      bytes += revision.value() == null ? 0 : revision.value().length();
    }
  }

  int room() {
    return bytes >= Limits.PAGE_BYTES ? 0 : limit - kept.size();
  }

  List<Revision> newestFirst() {
    return kept;
  }

  private void confirmDelete() {
    if (delete != null) {
      keep(delete);
      delete = null;
    }
  }
}
