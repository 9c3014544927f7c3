package io.tidemark.log;

/** A change that the core thread has made and the writer has yet to make durable. */
sealed interface Change {
  long ticket();

  record Append(long ticket, LogEntry entry, LogPosition end, long released) implements Change {}

  /**
   * The log goes on from {@code at}. A reset also drops what came before; a truncation keeps it.
   */
  record Cut(long ticket, LogPosition at, boolean reset) implements Change {}

  record SaveVote(long ticket, Vote vote) implements Change {}
}
