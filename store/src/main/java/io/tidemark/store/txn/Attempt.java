package io.tidemark.store.txn;

import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.util.List;
import java.util.Set;

/** One attempt at a request, through however many runs it takes. */
final class Attempt<T> {
  static final long NO_TICKET = Long.MAX_VALUE;

  final Preparer preparer;
  final Request request;
  final T token;
  final long arrivalMillis;

  /** Its place in line, drawn when it first loses or waits. A lower ticket goes first. */
  long ticket = NO_TICKET;

  /** How often it lost although it was the first in its rerun. */
  int defeats;

  /** Whole tables that it reserves, because reserving the keys that it read was not enough. */
  Set<Span> tables = Set.of();

  /** What it asked to have reserved when it last lost. */
  List<StoredKey> keysRead = List.of();

  Attempt(Preparer preparer, Request request, T token, long arrivalMillis) {
    this.preparer = preparer;
    this.request = request;
    this.token = token;
    this.arrivalMillis = arrivalMillis;
  }
}
