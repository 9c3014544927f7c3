package io.tidemark.store.txn.request;

import com.google.common.base.Utf8;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses request IDs that mean one thing in an HTTP header and another elsewhere. Ask it only
 * about an ID that was not found, so that those which an earlier release stored can still be
 * resent, looked up and cancelled.
 */
public final class RequestSpelling {
  private static final Bytes QUOTE = Bytes.utf8("\"");
  private static final List<Bytes> BLANKS = List.of(Bytes.utf8(" "), Bytes.utf8("\t"));

  private RequestSpelling() {}

  /**
   * HTTP/1.1 strips the blanks around a header, and libraries that follow the IETF's context put an
   * Idempotency-Key in quotes. A binary ID cannot be a header, so it may have any bytes.
   */
  public static void requireSingle(Bytes id) {
    byte first = id.byteAt(0);
    byte last = id.byteAt(id.length() - 1);
    if ((isBlank(first) || isBlank(last)) && isText(id)) {
      throw TidemarkException.badRequest(
          "a request ID cannot start or end with a blank. If it was sent as a header, it may have taken effect without its blanks");
    }
    if (first == '"' && last == '"' && isText(id)) {
      throw TidemarkException.badRequest(
          "a request ID cannot be in double quotes, in an Idempotency-Key either; give it without them");
    }
  }

  /** Keeps {@code pay-1} from being called absent or cancelled if it ran as {@code "pay-1"}. */
  public static void requireNoQuotedTwin(Principal caller, Bytes id, Snapshot snapshot) {
    Bytes quoted = QUOTE.concat(id).concat(QUOTE);
    var key = new StoredKey(RequestKeys.of(caller.name(), RequestId.pack(quoted)));
    EarlierAttempt twin = EarlierAttempt.find(snapshot::read, key, caller, quoted);
    if (twin != null && twin.row().isFrom(caller.role())) {
      throw TidemarkException.about(
          ErrorCode.BAD_REQUEST,
          twin.id(),
          "a request with this ID in double quotes ran as %s; look it up with its quotes, which are %%22 in a URL"
              .formatted(twin.id()));
    }
  }

  /**
   * Refuses {@code INV-1} if release 0.1.0 ran it with blanks around it. The request may be a
   * trimmed resend or a new one, so it is refused as ambiguous and not answered as a duplicate.
   */
  public static void requireNoPaddedTwin(
      Principal caller, Bytes id, Snapshot snapshot, ErrorCode code) {
    Versioned twin = findPadded(Bytes.utf8(caller.name() + '/'), id, snapshot);
    if (twin != null) {
      throw TidemarkException.about(
          code,
          twin.version(),
          "a request with this ID and blanks around it ran as %s, under release 0.1.0. If this is that request, send its ID with the blanks. A new request needs another ID until an admin has called %s"
              .formatted(twin.version(), FinishUpgrade.PROCEDURE));
    }
  }

  /**
   * Finds a key of release 0.1.0 that is {@code start}, any blanks, {@code rest} and any blanks. It
   * tries one more blank only while some key begins that way, so an ID with no twin costs few
   * seeks.
   */
  private static @Nullable Versioned findPadded(Bytes start, Bytes rest, Snapshot snapshot) {
    if (!anyFrozenKey(start, snapshot)) {
      return null;
    }
    Versioned found =
        rest.isEmpty()
            ? snapshot.read(new StoredKey(RequestKeys.FROZEN.key(start)))
            : findPadded(start.concat(rest), Bytes.EMPTY, snapshot);
    for (Bytes blank : BLANKS) {
      found = found != null ? found : findPadded(start.concat(blank), rest, snapshot);
    }
    return found;
  }

  /** Whether some key of {@link RequestKeys#FROZEN} has this prefix. */
  static boolean anyFrozenKey(Bytes prefix, Snapshot snapshot) {
    Span span = Span.of(RequestKeys.FROZEN, KeyRange.prefix(prefix));
    try (Cursor keys = snapshot.cursor(span, Order.FORWARD)) {
      return keys.next();
    }
  }

  private static boolean isText(Bytes id) {
    return Utf8.isWellFormed(id.array())
        && id.asUtf8().chars().noneMatch(c -> c != '\t' && Character.isISOControl(c));
  }

  private static boolean isBlank(int character) {
    return character == ' ' || character == '\t';
  }
}
