package io.tidemark.store.txn.request;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.json.JsonDocument;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.io.IOException;
import java.util.List;

/** Tells a resend from another request under the same ID. The numbers are stored, and so frozen. */
public final class Fingerprints {
  private static final HashFunction FINGERPRINT = Hashing.farmHashFingerprint64();

  /** Field names come from callers, so none may stay in a table. */
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  /** Says whether a field's number, which is in quotes or not, counts as a string. */
  interface Quoting {
    boolean isString(String field, boolean isQuoted);
  }

  private Fingerprints() {}

  /** The fingerprint that a call would have with other quotes around its numbers. */
  static long requoted(Request request, Quoting quoting) {
    return withJackson(
        request, ((Operation.Call) request.operation()).arguments().array(), quoting);
  }

  /** The same for calls whose arguments differ only in spacing, escapes and the order of fields. */
  public static long of(Request request) {
    return request.operation() instanceof Operation.Call call
        ? of(request, JsonDocument.scan(call.arguments().array()))
        : ofBytes(request);
  }

  /** The same, for a call whose arguments have been scanned. */
  public static long of(Request request, JsonDocument arguments) {
    return arguments.hasTokens()
        ? ofCall(valueAt(arguments, JsonDocument.ROOT), request)
        : withJackson(request, arguments.source(), (_, isQuoted) -> isQuoted);
  }

  /** Defines the fingerprint of any call, however unusual its arguments. */
  private static long withJackson(Request request, byte[] arguments, Quoting quoting) {
    try (JsonParser parser = JSON.createParser(arguments)) {
      if (parser.nextToken() != null) {
        long value = valueAt(parser, "", quoting);
        if (parser.nextToken() == null) {
          return ofCall(value, request);
        }
      }
    } catch (IOException notJson) {
      // The call will be refused for that, unless its ID is taken.
    }
    return ofBytes(request);
  }

  private static long ofCall(long arguments, Request request) {
    String procedure = ((Operation.Call) request.operation()).procedure();
    return withRole(31 * arguments + procedure.hashCode(), request);
  }

  /** What release 0.1.0 stored, to which a call's arguments were only bytes. */
  static long ofBytes(Request request) {
    return withRole(fingerprint(request.operation()), request);
  }

  /** The rows of release 0.1.0 hold the role nowhere else. */
  private static long withRole(long fingerprint, Request request) {
    return 31 * fingerprint + request.caller().role().name().hashCode();
  }

  private static long valueAt(JsonDocument json, int token) {
    long hash = 0;
    int end = json.next(token);
    return switch (json.kind(token)) {
      case OBJECT -> {
        for (int name = token + 1; name < end; name = json.next(name + 1)) {
          hash += mix(textAt(json, name), valueAt(json, name + 1));
        }
        yield mix('{', hash);
      }
      case ARRAY -> {
        for (int item = token + 1; item < end; item = json.next(item)) {
          hash = mix(hash, valueAt(json, item));
        }
        yield mix('[', hash);
      }
      case ASCII, UNICODE -> mix('"', textAt(json, token));
      case INTEGER, FRACTION, TRUE, FALSE, NULL -> mix(' ', textAt(json, token));
    };
  }

  private static long textAt(JsonDocument json, int token) {
    return json.kind(token) == JsonDocument.Kind.UNICODE
        ? FINGERPRINT.hashUnencodedChars(json.text(token)).asLong()
        : FarmHash.ofAscii(json.texts(), json.start(token), json.end(token));
  }

  /** Reads to the end of the value. The parser limits how deep that goes. */
  private static long valueAt(JsonParser parser, String field, Quoting quoting) throws IOException {
    long hash = 0;
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        while (parser.nextToken() != JsonToken.END_OBJECT) {
          long name = textAt(parser);
          String inner = parser.currentName();
          parser.nextToken();
          hash += mix(name, valueAt(parser, inner, quoting));
        }
        yield mix('{', hash);
      }
      case START_ARRAY -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          hash = mix(hash, valueAt(parser, field, quoting));
        }
        yield mix('[', hash);
      }
      default -> {
        boolean isQuoted = parser.hasToken(JsonToken.VALUE_STRING);
        boolean isString =
            QuotedNumbers.NUMBER.matcher(parser.getText()).matches()
                ? quoting.isString(field, isQuoted)
                : isQuoted;
        yield mix(isString ? '"' : ' ', textAt(parser));
      }
    };
  }

  private static long textAt(JsonParser parser) throws IOException {
    return FINGERPRINT.hashUnencodedChars(parser.getText()).asLong();
  }

  private static long mix(long first, long second) {
    return FarmHash.ofPair(first, second);
  }

  private static long fingerprint(Operation operation) {
    return switch (operation) {
      case Operation.Call(String procedure, Bytes arguments) ->
          31 * FINGERPRINT.hashBytes(arguments.array()).asLong() + procedure.hashCode();
      case Operation.Commit commit -> fingerprint(commit.mutations()) + fingerprintOfReads(commit);
      case Operation.Inline _, Operation.Shipped _, Operation.Cancel _ -> 0;
      case Operation.ServerWrite write -> fingerprint(write.mutations());
    };
  }

  /** The same writes after other reads are another request: its success would vouch for them. */
  private static long fingerprintOfReads(Operation.Commit commit) {
    if (commit.reads().isEmpty() && commit.ranges().isEmpty()) {
      return 0;
    }
    Hasher hasher = FINGERPRINT.newHasher();
    for (Operation.Read read : commit.reads()) {
      putSized(hasher.putChar('k'), Bytes.utf8(read.table()));
      putSized(hasher, read.key());
      putSized(hasher, Bytes.utf8(String.valueOf(read.version())));
    }
    for (Operation.Range range : commit.ranges()) {
      Bytes to = range.keys().to();
      putSized(hasher.putChar('r'), Bytes.utf8(range.table()));
      putSized(hasher, range.keys().from());
      putSized(hasher.putBoolean(to == null), to == null ? Bytes.EMPTY : to);
    }
    return hasher.hash().asLong();
  }

  private static long fingerprint(List<Mutation> mutations) {
    Hasher hasher = FINGERPRINT.newHasher();
    for (Mutation mutation : mutations) {
      putSized(hasher, Bytes.utf8(mutation.table()));
      putSized(hasher, mutation.key());
      switch (mutation) {
        case Mutation.Put put -> putSized(hasher.putChar('p'), put.value());
        case Mutation.Delete _ -> hasher.putChar('d');
        case Mutation.AppendDated row -> putSized(hasher.putChar('r'), row.value());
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
