package io.tidemark.replica.answer;

import com.google.common.collect.Lists;
import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Add;
import io.tidemark.wire.v1.Commit;
import io.tidemark.wire.v1.KeyRange;
import io.tidemark.wire.v1.KeyRead;
import io.tidemark.wire.v1.Wait;
import io.tidemark.wire.v1.WriteRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns a write on the wire into the store's request, which the store authorises and checks. */
public final class WriteRequests {
  private static final Decline OUT_OF_BOUNDS = new Decline("out_of_bounds");

  private static final int LONGEST_KNOWN_NAME = 2 * Limits.NAME_CHARS;

  /**
   * Recent names of procedures, by their hashes. Each later thread then finds a write's name in its
   * cache, with the hash worked out. Threads race for the places, which does no harm.
   */
  private static final @Nullable String[] KNOWN_NAMES = new String[256];

  private WriteRequests() {}

  /** Throws if the write is malformed. */
  public static Request parse(Principal caller, WriteRequest write) {
    Limits.require("a request ID's size", write.getRequestId().size(), Limits.REQUEST_ID_BYTES);
    if (write.getWait() == Wait.UNRECOGNIZED || write.getFirstAttemptMs() < 0) {
      throw TidemarkException.badRequest("wait or first_attempt_ms is out of range");
    }
    Operation operation =
        switch (write.getBodyCase()) {
          case CALL ->
              new Operation.Call(
                  known(write.getCall().getProcedure()),
                  Wire.shared(write.getCall().getArguments()));
          case COMMIT -> commit(write.getCommit());
          case CANCEL -> {
            if (!write.getCancel()) {
              throw TidemarkException.badRequest(
                  "cancel is false, which also displaces a call or a commit; leave it out");
            }
            yield new Operation.Cancel();
          }
          case BODY_NOT_SET ->
              throw TidemarkException.badRequest("a write needs a call or a commit");
        };
    Bytes requestId = write.getRequestId().isEmpty() ? null : Wire.shared(write.getRequestId());
    return new Request(caller, requestId, write.getFirstAttemptMs(), operation);
  }

  private static String known(String name) {
    if (name.length() > LONGEST_KNOWN_NAME) {
      return name;
    }
    int place = name.hashCode() & (KNOWN_NAMES.length - 1);
    String known = KNOWN_NAMES[place];
    if (known != null && known.equals(name)) {
      return known;
    }
    KNOWN_NAMES[place] = name;
    return name;
  }

  private static Operation commit(Commit commit) {
    Limits.require("the number of reads", commit.getReadsCount(), Limits.TRANSACTION_KEYS);
    Limits.require("the number of ranges read", commit.getRangesCount(), Limits.TRANSACTION_RANGES);
    Limits.require("the number of mutations", commit.getMutationsCount(), Limits.TRANSACTION_KEYS);
    return new Operation.Commit(
        List.copyOf(Lists.transform(commit.getReadsList(), WriteRequests::read)),
        List.copyOf(Lists.transform(commit.getRangesList(), WriteRequests::range)),
        List.copyOf(Lists.transform(commit.getMutationsList(), WriteRequests::mutation)));
  }

  private static Operation.Read read(KeyRead read) {
    return new Operation.Read(
        read.getTable(),
        Wire.bytes(read.getKey()),
        read.hasVersion() ? Wire.txId(read.getVersion()) : null);
  }

  private static Operation.Range range(KeyRange range) {
    return new Operation.Range(range.getTable(), Wire.range(range));
  }

  private static Mutation mutation(io.tidemark.wire.v1.Mutation mutation) {
    String table = mutation.getTable();
    Bytes key = Wire.bytes(mutation.getKey());
    if (key.isEmpty()) {
      throw TidemarkException.badRequest("a mutation needs a key");
    }
    if (mutation.hasPut()) {
      return new Mutation.Put(table, key, Wire.shared(mutation.getPut()));
    }
    if (mutation.hasAdd()) {
      Add add = mutation.getAdd();
      long min = add.hasMin() ? add.getMin() : Long.MIN_VALUE;
      long max = add.hasMax() ? add.getMax() : Long.MAX_VALUE;
      if (min > max) {
        throw TidemarkException.badRequest("the add to " + key + " has a min above its max");
      }
      return new Mutation.Add(table, key, add.getDelta(), new Bound(min, max, OUT_OF_BOUNDS, null));
    }
    if (mutation.getDelete()) {
      return new Mutation.Delete(table, key);
    }
    throw TidemarkException.badRequest("the mutation of " + key + " needs a put, delete or add");
  }
}
