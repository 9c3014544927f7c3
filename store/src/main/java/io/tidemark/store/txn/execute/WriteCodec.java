package io.tidemark.store.txn.execute;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.flat.BoundCodec;
import io.tidemark.store.txn.flat.FlatRunWriter;
import io.tidemark.store.txn.flat.KeyAccess;
import io.tidemark.store.txn.flat.RunHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes as bytes, one after another in a flat buffer, on their way to another node's sequencer.
 * Each is either a run that the sender has made, or the request itself.
 *
 * <pre>
 * write     = role, caller's name, [serial], request ID, first attempt, operation
 * operation = SHIPPED, sized {@link io.tidemark.store.txn.flat.FlatRun}
 *           | CALL, procedure, arguments
 *           | COMMIT, reads, ranges, mutations
 *           | SERVER_WRITE, mutations
 *           | CANCEL
 * </pre>
 *
 * <p>Release 0.2.0 reads and writes the same. Its runs differ, and each side sends the other's
 * back.
 */
public final class WriteCodec {
  public static final int NOT_A_RUN = -1;

  /** A larger request is not run early, as its run would be too large to ship. */
  private static final int EARLY_BYTES = 8 << 10;

  private static final int SHIPPED = 0;
  private static final int CALL = 1;
  private static final int COMMIT = 2;
  private static final int SERVER_WRITE = 3;
  private static final int CANCEL = 4;

  private static final int PUT = 0;
  private static final int DELETE = 1;
  private static final int ADD = 2;
  private static final int APPEND_DATED = 3;

  /** Added to the role if a serial number follows the name. */
  private static final int CERTIFIED = 64;

  private static final List<Role> ROLES = List.of(Role.values());

  private WriteCodec() {}

  /**
   * Appends a run, which has no effect until a leader has validated it.
   *
   * @return false if nothing was appended, and the leader must run the request
   */
  static boolean putRun(
      RunHeader header, @Nullable Request call, List<KeyAccess> accesses, ByteWriter out) {
    int start = out.size();
    putSender(out, header.envelope().caller(), "", null, 0);
    int runStart = out.putByte(SHIPPED).beginSized();
    if (!FlatRunWriter.putShipped(header, call, accesses, out)) {
      out.truncate(start);
      return false;
    }
    out.endSized(runStart);
    return true;
  }

  /**
   * Passes over the next write if it is a run.
   *
   * @return the length of the run's bytes, which end where the reader now is; or {@link
   *     #NOT_A_RUN}, and then the reader has not moved
   */
  public static int skipRun(ByteReader in) {
    int start = in.position();
    int remaining = in.remaining();
    boolean isCertified = (in.getByte() & CERTIFIED) != 0;
    var _ = in.skip(in.getLength());
    if (isCertified || in.getByte() != 0 || in.getNumber() != 0 || in.getByte() != SHIPPED) {
      in.reset(in.array(), start, remaining);
      return NOT_A_RUN;
    }
    int length = in.getLength();
    var _ = in.skip(length);
    return length;
  }

  private static void putSender(
      ByteWriter out,
      Principal caller,
      String serial,
      @Nullable Bytes requestId,
      long firstAttemptMillis) {
    out.putByte(ROLES.indexOf(caller.role()) + (serial.isEmpty() ? 0 : CERTIFIED));
    out.putName(caller.name());
    if (!serial.isEmpty()) {
      put(out, serial);
    }
    putOptional(out, requestId);
    out.putNumber(firstAttemptMillis);
  }

  /** Appends the request, or throws if it is code that exists only in this process. */
  public static void putRequest(Request request, ByteWriter out) {
    putSender(
        out, request.caller(), request.serial(), request.requestId(), request.firstAttemptMillis());
    switch (request.operation()) {
      case Operation.Shipped(Bytes run) -> put(out.putByte(SHIPPED), run);
      case Operation.Call(String procedure, Bytes arguments) -> {
        put(out.putByte(CALL), procedure);
        put(out, arguments);
      }
      case Operation.Commit commit -> {
        putAll(out.putByte(COMMIT), commit.reads(), WriteCodec::putRead);
        putAll(out, commit.ranges(), WriteCodec::putRange);
        putAll(out, commit.mutations(), WriteCodec::putMutation);
      }
      case Operation.ServerWrite write ->
          putAll(out.putByte(SERVER_WRITE), write.mutations(), WriteCodec::putMutation);
      case Operation.Cancel _ -> out.putByte(CANCEL);
      case Operation.Inline _ -> throw TidemarkException.unavailable("this node does not lead");
    }
  }

  /** Reads the next write. A run comes back as an {@link Operation.Shipped}. */
  public static Request get(ByteReader in) {
    int role = in.getByte();
    var caller = new Principal(text(in), ROLES.get(role & ~CERTIFIED));
    String serial = (role & CERTIFIED) == 0 ? "" : text(in);
    Bytes requestId = optional(in);
    long firstAttemptMillis = in.getNumber();
    Operation operation =
        switch (in.getByte()) {
          case SHIPPED -> new Operation.Shipped(bytes(in));
          case CALL -> new Operation.Call(text(in), bytes(in));
          case COMMIT ->
              new Operation.Commit(
                  all(in, WriteCodec::read),
                  all(in, WriteCodec::range),
                  all(in, WriteCodec::mutation));
          case SERVER_WRITE -> new Operation.ServerWrite(all(in, WriteCodec::mutation));
          case CANCEL -> new Operation.Cancel();
          default -> throw new FormatException("a write has an unknown kind of operation");
        };
    return new Request(caller, requestId, firstAttemptMillis, operation, serial);
  }

  /**
   * Whether a run on a follower could spare the leader work. A client transaction that read
   * something is only a check, which the leader must repeat.
   */
  public static boolean isWorthRunning(Operation operation) {
    if (operation instanceof Operation.Commit(var reads, var ranges, var mutations)) {
      return reads.isEmpty()
          && ranges.isEmpty()
          && mutations.stream().mapToLong(WriteCodec::size).sum() <= EARLY_BYTES;
    }
    return operation instanceof Operation.Call call && call.arguments().length() <= EARLY_BYTES;
  }

  private static long size(Mutation mutation) {
    return mutation.key().length() + (mutation instanceof Mutation.Put p ? p.value().length() : 0L);
  }

  private static void putRead(ByteWriter out, Operation.Read read) {
    put(out, read.table());
    put(out, read.key());
    TxId version = read.version();
    out.putByte(version == null ? 0 : 1);
    if (version != null) {
      out.putNumber(version.term()).putNumber(version.seqno());
    }
  }

  private static Operation.Read read(ByteReader in) {
    return new Operation.Read(
        text(in), bytes(in), in.getByte() == 0 ? null : new TxId(in.getNumber(), in.getNumber()));
  }

  private static void putRange(ByteWriter out, Operation.Range range) {
    put(out, range.table());
    put(out, range.keys().from());
    putOptional(out, range.keys().to());
  }

  private static Operation.Range range(ByteReader in) {
    return new Operation.Range(text(in), new KeyRange(bytes(in), optional(in)));
  }

  private static void putMutation(ByteWriter out, Mutation mutation) {
    put(out, mutation.table());
    put(out, mutation.key());
    switch (mutation) {
      case Mutation.Put put -> put(out.putByte(PUT), put.value());
      case Mutation.Delete _ -> out.putByte(DELETE);
      case Mutation.AppendDated row -> put(out.putByte(APPEND_DATED), row.value());
      case Mutation.Add add -> BoundCodec.put(add.bound(), out.putByte(ADD).putNumber(add.delta()));
    }
  }

  private static Mutation mutation(ByteReader in) {
    String table = text(in);
    Bytes key = bytes(in);
    return switch (in.getByte()) {
      case PUT -> new Mutation.Put(table, key, bytes(in));
      case DELETE -> new Mutation.Delete(table, key);
      case APPEND_DATED -> new Mutation.AppendDated(table, key, bytes(in));
      case ADD -> new Mutation.Add(table, key, in.getNumber(), BoundCodec.get(in));
      default -> throw new FormatException("a mutation has an unknown kind");
    };
  }

  private static <T> void putAll(ByteWriter out, List<T> items, BiConsumer<ByteWriter, T> put) {
    out.putNumber(items.size());
    items.forEach(item -> put.accept(out, item));
  }

  private static <T> List<T> all(ByteReader in, Function<ByteReader, T> get) {
    List<T> items = new ArrayList<>();
    for (int left = in.getLength(); left > 0; left--) {
      items.add(get.apply(in));
    }
    return items;
  }

  private static void putOptional(ByteWriter out, @Nullable Bytes bytes) {
    out.putByte(bytes == null ? 0 : 1);
    if (bytes != null) {
      put(out, bytes);
    }
  }

  private static @Nullable Bytes optional(ByteReader in) {
    return in.getByte() == 0 ? null : bytes(in);
  }

  private static void put(ByteWriter out, String text) {
    put(out, Bytes.utf8(text));
  }

  private static void put(ByteWriter out, Bytes bytes) {
    out.putSized(bytes.array(), 0, bytes.length());
  }

  private static String text(ByteReader in) {
    return bytes(in).asUtf8();
  }

  private static Bytes bytes(ByteReader in) {
    return Bytes.wrap(in.getBytes(in.getLength()));
  }
}
