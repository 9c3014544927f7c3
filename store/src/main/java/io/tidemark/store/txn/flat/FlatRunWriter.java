package io.tidemark.store.txn.flat;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Bound;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.KeyShape;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes one run in the {@link RunFormat}. */
public final class FlatRunWriter {
  /** A larger run is of no use to the leader, which would have done better with the request. */
  private static final int MOST_SHIPPED_BYTES = 32 << 10;

  /** A fetched value that takes more is not shipped. The log could make no use of it either. */
  private static final int MOST_FETCHED_BYTES = 96;

  /** A bound that is among the last so many distinct ones is not spelt out again. */
  private static final int RECENT_BOUNDS = 4;

  /** In a run for this process, a value of this length is attached rather than copied. */
  private static final int SHORTEST_ATTACHED = 64;

  private static final byte[] NOTHING = new byte[0];

  private final ByteWriter out;
  private final int start;
  private final boolean isShipped;
  private final @Nullable Bound[] recentBounds = new Bound[RECENT_BOUNDS];
  private final int[] recentBoundOffsets = new int[RECENT_BOUNDS];
  private final List<byte[]> attached = new ArrayList<>();
  private int bounds;

  private FlatRunWriter(ByteWriter out, boolean isShipped) {
    this.out = out;
    this.start = out.size();
    this.isShipped = isShipped;
  }

  /** Encodes a run for the sequencer of this process. */
  public static RunBytes local(RunHeader header, List<KeyAccess> accesses) {
    int usualBytes = header.requestKey() == null ? 96 : 184;
    var out = new ByteWriter(usualBytes + header.body().length() + 88 * accesses.size());
    var writer = new FlatRunWriter(out, false);
    writer.putHeader(header, null, accesses.size());
    for (int i = 0; i < accesses.size(); i++) {
      writer.putKey(accesses.get(i), NOTHING);
    }
    return new RunBytes(out.array(), writer.attached);
  }

  /**
   * Appends a run for another node. A large fetched value that differs by much from the new one
   * stays behind, and the run then stands only if its key is not written at all.
   *
   * @param call the request, if the leader may have to run it again
   * @return false if the bytes are too many. A part of them has then been appended
   */
  public static boolean putShipped(
      RunHeader header, @Nullable Request call, List<KeyAccess> accesses, ByteWriter out) {
    var writer = new FlatRunWriter(out, true);
    int mostBytes = out.size() + MOST_SHIPPED_BYTES;
    byte[] arguments = writer.putHeader(header, call, accesses.size());
    long valueBytes = 0;
    for (int i = 0; i < accesses.size() && out.size() <= mostBytes; i++) {
      KeyAccess access = accesses.get(i);
      // Credit is charged by what is sent, so that must not unfold into many times as much.
      valueBytes += access.value == null ? 0 : access.value.length;
      writer.putKey(access, valueBytes <= 2L * arguments.length ? arguments : NOTHING);
    }
    return out.size() <= mostBytes;
  }

  /** Returns the arguments that it wrote, if any. */
  @CanIgnoreReturnValue
  private byte[] putHeader(RunHeader header, @Nullable Request call, int keys) {
    Envelope envelope = header.envelope();
    Verdict verdict = header.verdict();
    String caller = envelope.caller().name();
    String procedure = verdict == null ? "" : envelope.procedure();
    byte[] id = envelope.packedId().array();
    byte[] key = header.requestKey() == null ? NOTHING : header.requestKey().bytes();
    byte[] body = header.body().array();
    boolean hasTimes = header.expiryMillis() != RunHeader.NEVER || header.earliestMillis() != 0;
    boolean hasCall = call != null && call.operation() instanceof Operation.Call;
    int at = out.skip(RunFormat.HEADER_BYTES);
    byte[] array = out.array();
    ByteWriter.LONG.set(array, at + RunFormat.CODE, header.code());
    ByteWriter.LONG.set(array, at + RunFormat.TERM, header.version().term());
    ByteWriter.LONG.set(array, at + RunFormat.SEQNO, header.version().seqno());
    ByteWriter.LONG.set(array, at + RunFormat.MILLIS, envelope.millis());
    long names = (long) caller.length() << Character.SIZE | procedure.length();
    long lengths = names << Integer.SIZE | (long) id.length << Character.SIZE | key.length;
    ByteWriter.LONG.set(array, at + RunFormat.LENGTHS, lengths);
    array[at + RunFormat.ROLE] = (byte) Envelope.codeOf(envelope.caller().role());
    array[at + RunFormat.VERDICT] =
        (byte) (verdict == null ? RunFormat.NO_VERDICT : verdict.code());
    array[at + RunFormat.PARTS] =
        (byte) ((hasTimes ? RunFormat.WITH_TIMES : 0) | (hasCall ? RunFormat.WITH_CALL : 0));
    ByteWriter.INT.set(array, at + RunFormat.BODY_LENGTH, body.length);
    ByteWriter.INT.set(array, at + RunFormat.KEYS, keys);
    ByteWriter.INT.set(array, at + RunFormat.RUN_NANOS, Ints.saturatedCast(header.runNanos()));
    ByteWriter.LONG.set(array, at + RunFormat.FINGERPRINT, envelope.fingerprint());
    out.putAscii(caller).putAscii(procedure).put(id, 0, id.length).put(key, 0, key.length);
    out.put(body, 0, body.length);
    if (hasTimes) {
      out.putLong(header.expiryMillis()).putLong(header.earliestMillis());
    }
    return call != null && call.operation() instanceof Operation.Call(_, Bytes arguments)
        ? putCall(call, arguments)
        : NOTHING;
  }

  private byte[] putCall(Request call, Bytes arguments) {
    put(arguments.array());
    int rest = out.beginSized();
    put(Objects.requireNonNullElse(call.requestId(), Bytes.EMPTY).array());
    out.putNumber(call.firstAttemptMillis());
    put(Bytes.utf8(call.serial()).array());
    out.endSized(rest);
    return arguments.array();
  }

  private void putKey(KeyAccess access, byte[] arguments) {
    int keyStart = out.size();
    byte[] key = access.key.bytes();
    int flags = flagsOf(access);
    out.putLong(0).put(key, 0, key.length);
    if (access.value != null) {
      putValue(access.value, arguments);
    }
    if (access.dateOffset != KeyAccess.UNDATED) {
      out.putInt(access.dateOffset);
    }
    if (access.fetched != null && !putFetched(access.fetched, access.value)) {
      access.forgetLargeValue();
      out.truncate(keyStart);
      putKey(access, arguments);
      return;
    }
    if ((flags & RunFormat.PREDICTED) != 0) {
      put(Objects.requireNonNull(access.seen));
    }
    if (access.hasAdd()) {
      flags |= putAdds(access.delta(), access.forDelta(access.bounds()));
    }
    long shape = KeyShape.of(key, 0, key.length);
    ByteWriter.LONG.set(
        out.array(),
        keyStart,
        shape << RunFormat.SHAPE_SHIFT | (long) key.length << RunFormat.LENGTH_SHIFT | flags);
  }

  private void putValue(byte[] value, byte[] source) {
    if (isAttached(value)) {
      out.putInt(attach(value));
    } else if (Delta.isWorthTrying(value, source)) {
      Delta.put(value, source, out.putInt(RunFormat.DELTA));
    } else {
      out.putInt(value.length).put(value, 0, value.length);
    }
  }

  /** Returns its index. */
  private int attach(byte[] value) {
    attached.add(value);
    return attached.size() - 1;
  }

  private boolean isAttached(byte @Nullable [] value) {
    return !isShipped && value != null && value.length >= SHORTEST_ATTACHED;
  }

  /** Returns the flags of their limits. */
  private int putAdds(long delta, List<Bound> all) {
    long min = Long.MIN_VALUE;
    long max = Long.MAX_VALUE;
    int limits = 0;
    for (int i = 0; i < all.size(); i++) {
      Bound bound = all.get(i);
      min = Math.max(min, bound.min());
      max = Math.min(max, bound.max());
      limits |= bound.absent() == null ? 0 : RunFormat.MUST_EXIST;
    }
    limits |= min == Long.MIN_VALUE ? 0 : RunFormat.HAS_MIN;
    limits |= max == Long.MAX_VALUE ? 0 : RunFormat.HAS_MAX;
    out.putLong(delta);
    if (min != Long.MIN_VALUE) {
      out.putLong(min);
    }
    if (max != Long.MAX_VALUE) {
      out.putLong(max);
    }
    if (limits != 0) {
      int list = out.putInt(0).size();
      for (int i = 0; i < all.size(); i++) {
        putBound(all.get(i));
      }
      ByteWriter.INT.set(out.array(), list - Integer.BYTES, out.size() - list);
    }
    return limits;
  }

  /** Returns false if the fetched value takes too much to be shipped. */
  private boolean putFetched(Versioned fetched, byte @Nullable [] value) {
    int valueStart = out.putLong(fetched.term()).putLong(fetched.seqno()).size();
    if (fetched.value().length == Long.BYTES) {
      out.put(fetched.value(), 0, Long.BYTES);
      return true;
    }
    if (isAttached(fetched.value())) {
      out.putNumber(attach(fetched.value()));
    } else {
      Delta.put(fetched.value(), isShipped && value != null ? value : NOTHING, out);
    }
    return !isShipped || out.size() - valueStart <= MOST_FETCHED_BYTES;
  }

  @SuppressWarnings("ReferenceEquality") // Most bounds are constants, and a miss costs only bytes.
  private void putBound(Bound bound) {
    for (int i = 0; i < RECENT_BOUNDS; i++) {
      if (recentBounds[i] == bound) {
        out.putNumber(recentBoundOffsets[i]);
        return;
      }
    }
    int slot = bounds++ % RECENT_BOUNDS;
    recentBounds[slot] = bound;
    recentBoundOffsets[slot] = out.putByte(RunFormat.NEW_BOUND).size() - start;
    BoundCodec.put(bound, out);
  }

  private int flagsOf(KeyAccess access) {
    int flags =
        switch (access.dependence) {
          case NONE -> 0;
          case VALUE -> RunFormat.READS_VALUE;
          case VERSION -> RunFormat.READS_VERSION;
        };
    byte[] fetched = access.fetched == null ? null : access.fetched.value();
    if (!Arrays.equals(access.seen, fetched)) {
      flags |= access.seen == null ? RunFormat.PREDICTED_ABSENT : RunFormat.PREDICTED;
    }
    return flags
        | (isAttached(access.value) ? RunFormat.VALUE_ATTACHED : 0)
        | (isAttached(fetched) ? RunFormat.FETCHED_ATTACHED : 0)
        | (fetched != null && fetched.length == Long.BYTES ? RunFormat.FETCHED_COUNTER : 0)
        | (access.isFetched ? RunFormat.FETCHED : 0)
        | (access.fetched != null ? RunFormat.FOUND : 0)
        | (access.isSet ? RunFormat.SET : 0)
        | (access.value != null ? RunFormat.PUT : 0)
        | (access.hasAdd() ? RunFormat.ADD : 0)
        | (access.dateOffset != KeyAccess.UNDATED ? RunFormat.DATED : 0);
  }

  private void put(byte[] bytes) {
    out.putSized(bytes, 0, bytes.length);
  }
}
