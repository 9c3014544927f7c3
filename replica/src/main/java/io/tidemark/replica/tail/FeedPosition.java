package io.tidemark.replica.tail;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A place in the committed log. As text it is an event's cursor: {@code 2.451} follows that whole
 * transaction, and {@code 2.451.5} follows the fifth of its writes to tables.
 *
 * @param rows how many of the transaction's writes to tables lie before the place
 */
public record FeedPosition(TxId id, int rows) {
  private static final int ALL_ROWS = Integer.MAX_VALUE;
  private static final Pattern TEXT =
      Pattern.compile("([0-9]{1,18}\\.[0-9]{1,18})(?:\\.([0-9]{1,9}))?");

  /** The place after a whole transaction. */
  public static FeedPosition after(TxId id) {
    return new FeedPosition(id, ALL_ROWS);
  }

  public static FeedPosition parse(String cursor) {
    Matcher parts = TEXT.matcher(cursor);
    if (!parts.matches()) {
      throw TidemarkException.badRequest(
          "after must be an event's cursor or a transaction's ID, not " + Bytes.utf8(cursor));
    }
    TxId id = TxId.parse(parts.group(1));
    return parts.group(2) == null || id.seqno() == 0
        ? after(id)
        : new FeedPosition(id, Integer.parseInt(parts.group(2)));
  }

  /** The sequence number of the last transaction that lies wholly before this place. */
  public long passedSeqno() {
    return rows == ALL_ROWS ? id.seqno() : id.seqno() - 1;
  }

  /** This place, or the one after the transaction if that is later. */
  public FeedPosition orAfter(TxId transaction) {
    return transaction.seqno() > passedSeqno() ? after(transaction) : this;
  }

  @Override
  public String toString() {
    return rows == ALL_ROWS ? id.toString() : id.term() + "." + id.seqno() + "." + rows;
  }
}
