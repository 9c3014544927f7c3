package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.KeptRecord;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.api.procedure.RetiredRecord;
import io.tidemark.api.procedure.RetiredRecord.Part;
import io.tidemark.api.procedure.Transaction;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the record in commit order, on the node and in the archive. Where there is an index, it
 * leaves out the transactions that are listed under none of some keys. Call it with rising numbers.
 */
final class IndexedRows {
  private final Transaction tx;
  private final KeptRecord kept;
  private final @Nullable RecordIndex keptIndex;
  private final long retiredSeqno;
  private final List<Bytes> keys;
  private @Nullable RetiredRecord archive;

  /** The index that was asked last, and the next transaction that it lists under each key. */
  private @Nullable RecordIndex asked;

  private final long[] nextSeqnos;

  IndexedRows(Transaction tx, KeptRecord kept, List<Bytes> keys) {
    this.tx = tx;
    this.kept = kept;
    this.keys = keys;
    keptIndex = tx.recordIndex(Tables.PAYMENTS);
    retiredSeqno = tx.retired().through().seqno();
    nextSeqnos = new long[keys.size()];
  }

  /** The next part of a span. It may have no rows, or rows that are listed under no key. */
  Part read(long after, long through) {
    boolean isRetired = after < retiredSeqno;
    long from = after;
    long end = isRetired ? Math.min(through, retiredSeqno) : through;
    RecordIndex index = isRetired ? archive().indexAfter(after) : keptIndex;
    if (index != null && index.through() > after) {
      end = Math.min(end, index.through());
      long next = nextListed(index, after);
      if (next > end) {
        return new Part(List.of(), end);
      }
      from = next - 1;
      end = next;
    }
    return isRetired ? archive().read(from, end) : kept.read(from, end);
  }

  /** The end of the oldest rows that the archive has given up, or of a hole just met. Else zero. */
  long givenUp() {
    return retiredSeqno == 0 ? 0 : archive().givenUpBefore(Long.MAX_VALUE);
  }

  /** Whether it has waited so long for the archive that the query should give a cursor. */
  boolean isTimeUp() {
    return archive != null && archive.isTimeUp();
  }

  @SuppressWarnings("ReferenceEquality") // Each index is one object for as long as it is open.
  private long nextListed(RecordIndex index, long after) {
    if (index != asked) {
      asked = index;
      Arrays.fill(nextSeqnos, 0);
    }
    for (int i = 0; i < nextSeqnos.length; i++) {
      if (nextSeqnos[i] <= after) {
        List<RecordIndex.Place> next = index.rowsAfter(keys.get(i), after, 1);
        nextSeqnos[i] = next.isEmpty() ? Long.MAX_VALUE : next.get(0).seqno();
      }
    }
    return Arrays.stream(nextSeqnos).min().orElse(Long.MAX_VALUE);
  }

  private RetiredRecord archive() {
    if (archive == null) {
      archive = StatementEntries.archiveOf(tx);
    }
    return archive;
  }
}
