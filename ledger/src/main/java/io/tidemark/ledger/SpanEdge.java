package io.tidemark.ledger;

/**
 * Finds where a time lies among entries that are read in commit order. If the clocks have jumped,
 * the entries cross it more than once. It then takes the place that leaves the fewest on the wrong
 * side, since the first crossing, or the last, may be that of one misdated payment.
 */
final class SpanEdge {
  private final long wellBeforeMs;

  /** How many more of the entries so far are well before the time than are not. */
  private long lead;

  private long bestLead;
  private long seqno;

  SpanEdge(long atMs) {
    wellBeforeMs = atMs - Listing.DISORDER_MS;
  }

  void see(Entry entry) {
    lead += entry.atMs() < wellBeforeMs ? 1 : -1;
    if (lead > bestLead) {
      bestLead = lead;
      seqno = entry.txid().seqno();
    }
  }

  /** From this transaction on, the first entry that is not older than the time is the edge. */
  long seqno() {
    return seqno;
  }
}
