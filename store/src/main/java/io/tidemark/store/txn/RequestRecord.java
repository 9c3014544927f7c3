package io.tidemark.store.txn;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.window.StoredKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The row that makes a request take effect once. Its key is {@code CALLER/REQUEST_ID}, and its
 * version is the transaction's ID. Its value is a format byte that also says how the request ended,
 * eight bytes of fingerprint, and the result's JSON or the decline's reason.
 */
final class RequestRecord {
  private static final byte RETURNED = 1;
  private static final byte DECLINED = 2;
  private static final int HEADER_BYTES = 1 + Long.BYTES;
  private static final HashFunction FINGERPRINT = Hashing.farmHashFingerprint64();
  private static final byte[] SPACE = Space.REQUESTS.start();

  private final StoredKey key;
  private final long fingerprint;

  RequestRecord(Request request, Bytes requestId) {
    if (requestId.isEmpty()) {
      throw TidemarkException.badRequest("a request ID cannot be empty");
    }
    Limits.require("the request ID's size", requestId.length(), Limits.REQUEST_ID_BYTES);
    byte[] caller = request.caller().name().getBytes(US_ASCII);
    ByteBuffer stored = ByteBuffer.allocate(SPACE.length + caller.length + 1 + requestId.length());
    this.key =
        new StoredKey(stored.put(SPACE).put(caller).put((byte) '/').put(requestId.array()).array());
    // With the role, so that one name in two roles cannot read each other's results.
    this.fingerprint =
        31 * fingerprint(request.operation()) + request.caller().role().name().hashCode();
  }

  RequestRecord(long fingerprint, StoredKey key) {
    this.fingerprint = fingerprint;
    this.key = key;
  }

  long fingerprint() {
    return fingerprint;
  }

  StoredKey key() {
    return key;
  }

  byte[] encode(Result result) {
    return switch (result) {
      case Result.Returned(Bytes json) -> encode(RETURNED, json);
      case Result.Declined(String reason) -> encode(DECLINED, Bytes.utf8(reason));
    };
  }

  private byte[] encode(byte kind, Bytes body) {
    ByteBuffer value = ByteBuffer.allocate(HEADER_BYTES + body.length());
    return value.put(kind).putLong(fingerprint).put(body.array()).array();
  }

  /** The answer to this attempt, given that an earlier one with its ID left the record. */
  Outcome answerFrom(Versioned record) {
    byte[] value = record.value();
    if (value[0] != RETURNED && value[0] != DECLINED) {
      return new Outcome.Refused(
          TidemarkException.unavailable(
              "this request ID's record has format " + value[0] + ", from a later release"));
    }
    if (ByteBuffer.wrap(value).getLong(1) != fingerprint) {
      return new Outcome.Refused(
          new TidemarkException(
              ErrorCode.REQUEST_ID_REUSED,
              "this request ID already belongs to a request with other bytes. If this is a resend, that request has run: send it unchanged to learn its outcome. Only a new request needs a new ID"));
    }
    Bytes body = Bytes.wrap(Arrays.copyOfRange(value, HEADER_BYTES, value.length));
    Result result =
        value[0] == RETURNED ? new Result.Returned(body) : new Result.Declined(body.asUtf8());
    return new Outcome.Applied(record.version(), result, true);
  }

  private static long fingerprint(Operation operation) {
    return switch (operation) {
      case Operation.Call(String procedure, Bytes arguments) ->
          31 * FINGERPRINT.hashBytes(arguments.array()).asLong() + procedure.hashCode();
      case Operation.Commit commit -> fingerprint(commit.mutations());
      case Operation.Inline _, Operation.Shipped _ -> 0;
      case Operation.ServerWrite write -> fingerprint(write.mutations());
    };
  }

  private static long fingerprint(List<Mutation> mutations) {
    Hasher hasher = FINGERPRINT.newHasher();
    for (Mutation mutation : mutations) {
      putSized(hasher, Bytes.utf8(mutation.table()));
      putSized(hasher, mutation.key());
      switch (mutation) {
        case Mutation.Put put -> putSized(hasher.putChar('p'), put.value());
        case Mutation.Delete _ -> hasher.putChar('d');
        case Mutation.Add add ->
            hasher
                .putChar('a')
                .putLong(add.delta())
                .putLong(add.bound().min())
                .putLong(add.bound().max());
      }
    }
    return hasher.hash().asLong();
  }

  private static void putSized(Hasher hasher, Bytes bytes) {
    hasher.putInt(bytes.length()).putBytes(bytes.array());
  }
}
