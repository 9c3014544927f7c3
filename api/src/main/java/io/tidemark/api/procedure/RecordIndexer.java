package io.tidemark.api.procedure;

import io.tidemark.api.Bytes;

/**
 * Says what goes into an application's {@link RecordIndex}. Each node calls it for every row that
 * is appended to the application's record tables, shortly after the commit. It must depend on the
 * row alone, and may be called on several threads at once.
 */
public interface RecordIndexer {
  int KEY_BYTES = 255;

  /** Change it whenever a row would be posted otherwise. Every node then rebuilds its index. */
  int version();

  /** Do not keep the key or the value, whose arrays may be used again for the next row. */
  void index(Table table, Bytes key, Bytes value, Postings postings);

  /** Takes what one row adds to the index. Keys have 1 to {@link #KEY_BYTES} bytes. */
  interface Postings {
    /** Lists the row under a key, such as an account, and adds the amount to the key's sum. */
    void list(Bytes key, long amount);

    /**
     * Only adds to the key's sum, which takes far less room for a key that is in many rows, such as
     * a bank. Never use one key in both ways.
     */
    void add(Bytes key, long amount);

    /** Gives the row's date, for {@link RecordIndex#markBefore}. */
    void date(long millis);

    /**
     * An array to fill with the next key, which is cheaper than a new one. It may hold anything,
     * and is taken back at the next call of this method, or the row's end.
     */
    default byte[] arrayForKey(int length) {
      return new byte[length];
    }
  }
}
