package io.tidemark.store.txn.request;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.json.JsonDocument;
import io.tidemark.store.Snapshot;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request with what follows from its bytes alone: a call's tokens, its fingerprint and the key of
 * its ID. It serves one run.
 *
 * <p>A batch is scanned one stage at a time. Its requests were made by another thread, and their
 * IDs are looked up all over the memory, so those waits then overlap, and each stage's code stays
 * in the processor's cache (journal/runs-in-stages.md). Whatever is not scanned ahead, the run
 * does.
 */
public final class ScannedRequest {
  /** No identity is charged for the time that this takes. */
  private static final int MOST_BYTES_AHEAD = 32 << 10;

  private static final int LINE_BYTES = 64;

  private final Request request;
  private @Nullable JsonDocument arguments;
  private @Nullable RequestRecord record;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetches.
  private long prefetchSink;

  /** With nothing scanned yet. */
  public ScannedRequest(Request request) {
    this.request = request;
  }

  /** Runs no code of an application's, and never waits for the disk. */
  public static void scanAhead(List<ScannedRequest> batch, Snapshot snapshot) {
    var arguments = new byte[batch.size()][];
    int count = fetchArguments(batch, arguments);
    for (int i = 0; i < count; i++) {
      batch.get(i).arguments = arguments[i].length == 0 ? null : JsonDocument.scan(arguments[i]);
    }
    List<StoredKey> keys = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      StoredKey key = batch.get(i).identify();
      if (key != null) {
        keys.add(key);
      }
    }
    if (keys.size() > 1) {
      snapshot.prefetchRequests(keys);
    }
  }

  public Request request() {
    return request;
  }

  /** Those of the request's own call, for both its fingerprint and its binding. */
  public JsonDocument arguments(Operation.Call call) {
    if (arguments == null) {
      arguments = JsonDocument.scan(call.arguments().array());
    }
    return arguments;
  }

  /** Throws if the request's ID is malformed. */
  public RequestRecord recordAt(long millis) {
    if (record != null) {
      return record.at(millis);
    }
    return RequestRecord.of(
        request,
        millis,
        request.operation() instanceof Operation.Call call ? arguments(call) : null);
  }

  /** Returns how many of the requests are to be scanned ahead. */
  private static int fetchArguments(List<ScannedRequest> batch, byte[][] arguments) {
    long sum = 0;
    for (int i = 0; i < arguments.length; i++) {
      Request request = batch.get(i).request;
      Bytes id = request.requestId();
      sum += id == null ? 0 : id.length();
      arguments[i] =
          (request.operation() instanceof Operation.Call call ? call.arguments() : Bytes.EMPTY)
              .array();
    }
    int count = 0;
    for (long bytes = 0; count < arguments.length; count++) {
      bytes += arguments[count].length;
      if (bytes > MOST_BYTES_AHEAD) {
        break;
      }
    }
    for (int i = 0; i < count; i++) {
      for (int at = arguments[i].length - 1; at > 0; at -= LINE_BYTES) {
        sum += arguments[i][at];
      }
    }
    if (count > 0) {
      batch.getFirst().prefetchSink = sum;
    }
    return count;
  }

  /** Leaves unusual JSON, which is slow, and a malformed ID, which is refused, to the run. */
  private @Nullable StoredKey identify() {
    if (arguments == null || !arguments.hasTokens()) {
      return null;
    }
    try {
      record = RequestRecord.of(request, 0, arguments);
      return record.key();
    } catch (TidemarkException _) {
      return null;
    }
  }
}
