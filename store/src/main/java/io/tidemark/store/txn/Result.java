package io.tidemark.store.txn;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.RequestId;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.data.Verdict;
import java.util.Map;

/** What a transaction answered. Every duplicate of its request gets the same. */
public sealed interface Result {
  /** The result of a transaction that returned nothing. */
  Result NONE = new Returned(Bytes.EMPTY);

  /** The result of a request that was cancelled before it could run. */
  Result CANCELLED = new Declined(RequestId.CANCELLED);

  /** The result whose {@link #body} was recorded with this verdict. */
  static Result of(Verdict verdict, Bytes body) {
    return switch (verdict) {
      case RETURNED, READ -> new Returned(body);
      case DECLINED -> Declined.parse(body.asUtf8());
      case CANCELLED -> CANCELLED;
    };
  }

  /** What the log records of it. */
  Bytes body();

  /** What callers see: JSON, or no bytes at all for {@link #NONE}. */
  Bytes json();

  /** The transaction made its writes. */
  record Returned(Bytes json) implements Result {
    @Override
    public Bytes body() {
      return json;
    }
  }

  /**
   * The transaction said no, and wrote nothing but its request record.
   *
   * @param shortfalls a JSON array of {@link io.tidemark.api.Shortfall}, or no bytes. It stays out
   *     of {@link #json}, in which released clients accept no other field
   * @param call which of a batch's calls declined, from 0, or {@link Decline#NO_CALL}
   */
  record Declined(String reason, Bytes shortfalls, int call) implements Result {
    public Declined(String reason) {
      this(reason, Bytes.EMPTY);
    }

    public Declined(String reason, Bytes shortfalls) {
      this(reason, shortfalls, Decline.NO_CALL);
    }

    /** Reads a {@link #body}, such as {@code insufficient_funds@3[{"key":"a","amount":5}]}. */
    public static Declined parse(String body) {
      int bracket = body.indexOf('[');
      int end = bracket < 0 ? body.length() : bracket;
      int at = body.lastIndexOf('@', end);
      return new Declined(
          body.substring(0, at < 0 ? end : at),
          Bytes.utf8(body.substring(end)),
          at < 0 ? Decline.NO_CALL : Integer.parseInt(body, at + 1, end, 10));
    }

    /** The start of a {@link #body}. */
    public static String spell(String reason, int call) {
      return call == Decline.NO_CALL ? reason : reason + '@' + call;
    }

    @Override
    public Bytes body() {
      return Bytes.utf8(spell(reason, call)).concat(shortfalls);
    }

    @Override
    public Bytes json() {
      return Json.write(Map.of("declined", reason));
    }
  }
}
