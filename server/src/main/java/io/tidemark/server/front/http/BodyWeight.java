package io.tidemark.server.front.http;

import io.tidemark.api.Limits;
import io.tidemark.server.front.admission.Footprint;
import io.tidemark.server.front.admission.IdentityBudget;
import io.tidemark.server.front.admission.ReservedRoom;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The most memory that an HTTP body can come to, told without parsing it. Elements are told by
 * their commas, which an event loop counts about as fast as it copies them.
 */
final class BodyWeight {
  /** What a call of a list takes as objects. Its text may be a tenth of that. */
  private static final long LISTED_CALL_BYTES = 1024;

  /** What the reply to a call takes, unless it has a large result. */
  static final long LISTED_REPLY_BYTES = 256;

  /** Parsing a body of this size takes about a millisecond. */
  private static final int WIDE_BYTES = 32 << 10;

  private static final long LOW_BITS = 0x7F7F7F7F7F7F7F7FL;
  private static final long COMMAS = ',' * 0x0101010101010101L;

  private BodyWeight() {}

  /** See {@link io.tidemark.server.front.request.CallInterceptor.Protocol#reserve}. */
  static @Nullable ReservedRoom reserve(String target, ByteBuffer body, IdentityBudget account) {
    int bytes = body.remaining();
    String resource = resource(target);
    if (resource.equals("calls")) {
      int calls = Math.min(commas(body) + 1, Limits.REQUEST_CALLS);
      return ReservedRoom.take(account, true, ofList(bytes, calls));
    }
    if (bytes < ReservedRoom.LEAST_BODY_BYTES) {
      return null;
    }
    boolean isWrite = resource.equals("commit") || resource.equals("call") || resource.equals("kv");
    // An element has a table and a key, and so a comma besides the one that follows it.
    long elements = hasElements(resource) ? commas(body) / 2 + 1 : 0;
    return ReservedRoom.take(
        account, isWrite, Footprint.ofRequest(isWrite, 2L * bytes, elements, account));
  }

  /** A list of calls. Its body is held beside their arguments. */
  static long ofList(int bytes, int calls) {
    return 2L * bytes + calls * LISTED_CALL_BYTES;
  }

  /** Whether parsing the body would hold up an event loop. */
  static boolean isWide(String target, int bytes) {
    return bytes >= WIDE_BYTES && hasElements(resource(target));
  }

  private static boolean hasElements(String resource) {
    return resource.equals("commit") || resource.equals("get");
  }

  /** The word after the version, as {@link HttpRoutes} reads it. */
  private static String resource(String rawTarget) {
    var target = new Target(rawTarget);
    var _ = target.segment();
    return target.segment();
  }

  static int commas(ByteBuffer text) {
    int count = 0;
    int at = text.position();
    for (; at + Long.BYTES <= text.limit(); at += Long.BYTES) {
      long others = text.getLong(at) ^ COMMAS; // A comma's byte is now zero.
      count += Long.bitCount(~(((others & LOW_BITS) + LOW_BITS) | others | LOW_BITS));
    }
    for (; at < text.limit(); at++) {
      count += text.get(at) == ',' ? 1 : 0;
    }
    return count;
  }
}
