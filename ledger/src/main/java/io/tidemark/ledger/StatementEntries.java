package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Retired;
import io.tidemark.api.procedure.RetiredRecord;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.ledger.BankRecords.Position;
import org.jspecify.annotations.Nullable;

/**
 * Finds the source of a statement's next entries. If some have retired, there are three in turn:
 * the node's rows of release 0.1.0, which never retire; the archive; and the node's other rows.
 */
final class StatementEntries {
  private final Transaction tx;
  private final BankRecords kept;
  private final boolean needsOtherAccounts;
  private final long sinceMs;
  private final long retiredSeqno;
  private EntrySource source;

  /** Null once the position is past the retired rows. */
  private @Nullable RetiredRecord archive;

  /**
   * Starts after a place.
   *
   * @param seal up to which no entry follows the place, if that is known
   * @param needsOtherAccounts whether an account's statement needs its bank's other entries too
   * @param sinceMs no entry that is dated earlier matters
   */
  StatementEntries(
      Transaction tx,
      BankRecords kept,
      Position start,
      @Nullable Seal seal,
      boolean needsOtherAccounts,
      long sinceMs) {
    this.tx = tx;
    this.kept = kept;
    this.needsOtherAccounts = needsOtherAccounts;
    this.sinceMs = sinceMs;
    retiredSeqno = tx.retired().through().seqno();
    source = kept;
    Bytes pastRetired = seal == null ? null : seal.pastRetired(tx, start.suffix());
    if (pastRetired != null || !isRetired(start)) {
      kept.seek(start, pastRetired, needsOtherAccounts);
      return;
    }
    archive = archiveOf(tx);
    if (start.isStamp()) {
      source = retiredFrom(start, archive);
    } else {
      kept.seekInFirstFormat(start, archive);
    }
  }

  /** The retired rows, or {@code TOO_OLD} if this is a call or the node has no archive. */
  static RetiredRecord archiveOf(Transaction tx) {
    RetiredRecord found = tx.retiredRecord(Tables.PAYMENTS);
    if (found == null) {
      Retired retired = tx.retired();
      throw TidemarkException.about(
          ErrorCode.TOO_OLD,
          retired.through(),
          "entries up to %s (%s) are only in the archive. Ask a node that has the archive, with a query and not a call"
              .formatted(retired.through(), retired.sealedAt()));
    }
    return found;
  }

  /** The source that has the next entry, or null if this page can get no more. */
  @Nullable EntrySource next() {
    while (!source.hasNext()) {
      if (archive == null) {
        return null;
      } else if (source instanceof BankRecords) {
        source = retiredFrom(Position.after(0), archive);
      } else if (isRetired(source.position())) {
        return null;
      } else {
        kept.seek(source.position(), null, needsOtherAccounts);
        source = kept;
        archive = null;
      }
    }
    return source;
  }

  /** Whether a later page may have more. */
  boolean hasMore() {
    return archive != null || source.hasNext();
  }

  Position position() {
    return source.position();
  }

  private boolean isRetired(Position place) {
    return retiredSeqno > 0 && place.suffix().compareTo(Position.after(retiredSeqno).suffix()) < 0;
  }

  private RetiredEntries retiredFrom(Position start, RetiredRecord record) {
    Position afterGivenUp = Position.after(sinceMs == 0 ? 0 : record.givenUpBefore(sinceMs));
    Position from = afterGivenUp.suffix().compareTo(start.suffix()) > 0 ? afterGivenUp : start;
    var entries = new RetiredEntries(record, retiredSeqno, kept, from, needsOtherAccounts);
    if (Edges.isInOrder(LedgerTime.start(tx), sinceMs)) {
      entries.skipBefore(sinceMs);
    }
    return entries;
  }
}
