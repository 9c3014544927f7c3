package io.tidemark.store.txn.request;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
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

  private static final CharMatcher LATIN_1 = CharMatcher.inRange('\0', (char) 0xff);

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

  /**
   * Keeps an ID from running, or being called absent or cancelled, if it ran in a spelling that
   * release 0.2.0 took in a header: in double quotes, in Latin-1, or both. Release 0.3.0 also took
   * the question marks that some Java clients send for letters that are not ASCII.
   */
  public static void requireNoHeaderTwin(
      Principal caller, Bytes id, Snapshot snapshot, OldSpellings stored, ErrorCode code) {
    boolean isPlain = isPrintableAscii(id);
    if (!isPlain || stored != OldSpellings.NONE) {
      requireAbsent(caller, quoted(id), "in double quotes", snapshot, stored, code);
    }
    if (isPlain) {
      return;
    }
    Bytes latin1 = inLatin1(id);
    if (!latin1.equals(id)) {
      requireAbsent(caller, latin1, "in Latin-1", snapshot, stored, code);
      requireAbsent(caller, quoted(latin1), "in Latin-1 and double quotes", snapshot, stored, code);
    }
    if (!CharMatcher.ascii().matchesAllOf(id.asUtf8()) && isText(id)) {
      Bytes marked = Bytes.utf8(CharMatcher.ascii().negate().replaceFrom(id.asUtf8(), '?'));
      requireAbsent(
          caller, marked, "with ? for each letter that is not ASCII", snapshot, stored, code);
    }
  }

  private static Bytes quoted(Bytes id) {
    return QUOTE.concat(id).concat(QUOTE);
  }

  /** The ID itself, unless it is text that Latin-1 spells in another way. */
  private static Bytes inLatin1(Bytes id) {
    String text = id.asUtf8();
    return LATIN_1.matchesAllOf(text) ? Bytes.wrap(text.getBytes(ISO_8859_1)) : id;
  }

  private static void requireAbsent(
      Principal caller,
      Bytes spelling,
      String how,
      Snapshot snapshot,
      OldSpellings stored,
      ErrorCode code) {
    var key = new StoredKey(RequestKeys.of(caller.name(), RequestId.pack(spelling)));
    EarlierAttempt twin = EarlierAttempt.find(snapshot::read, key, caller, spelling, stored);
    if (twin != null && twin.row().isFrom(caller.role())) {
      throw TidemarkException.about(
          code,
          twin.id(),
          "a request with this ID %s ran as %s. Look it up in that spelling, percent-encoded in a URL. Only a new request needs another ID"
              .formatted(how, twin.id()));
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
          "a request with this ID and blanks around it ran as %s, under release 0.1.0. If this is that request, send its ID with the blanks. A new request needs another ID"
              .formatted(twin.version()));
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

  private static boolean isPrintableAscii(Bytes id) {
    int outside = 0;
    for (byte character : id.array()) {
      outside |= (character - ' ') | ('~' - character);
    }
    return outside >= 0;
  }

  private static boolean isText(Bytes id) {
    return Utf8.isWellFormed(id.array())
        && id.asUtf8().chars().noneMatch(c -> c != '\t' && Character.isISOControl(c));
  }

  private static boolean isBlank(int character) {
    return character == ' ' || character == '\t';
  }
}
