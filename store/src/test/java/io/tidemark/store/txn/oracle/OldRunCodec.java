package io.tidemark.store.txn.oracle;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.oracle.OldKeyAccess.Dependence;
import io.tidemark.store.txn.oracle.OldPrepared.Ending;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A procedure's run on one replica, as bytes for the sequencer of another.
 *
 * <pre>
 * encoded = code, term, seqno, wall millis, life, run nanos, result, record, call, count, access*
 * access   = flags, key, [value], [date's offset], [term, seqno, fetched value],
 *            [sum of adds, count, bound*]
 * </pre>
 *
 * <p>A rewrite of a large value crosses the link about once, and not three times. The value is a
 * {@link OldDelta} from the call's arguments, and the fetched value one from that. A large fetched
 * value that differs by much stays behind, and the run then stands only if its key is not written
 * at all.
 *
 * <p>The code identifies the programs on both sides, and so this format too. Nothing after it is
 * read unless it matches.
 *
 * @param expiryMillis is sent as its distance from the run's time, or as zero if there is none
 * @param call the request, if the run read something and so may have to run again
 */
record OldRunCodec(
    TxId version,
    long wallMillis,
    long expiryMillis,
    long runNanos,
    Ending.Ran ending,
    @Nullable Request call,
    List<OldKeyAccess> accesses) {
  /** Decoding is done on a thread that serves everybody, so it has to be brief. */
  private static final int MAX_BYTES = 32 << 10;

  /** A fetched value that takes more stays behind. The log could make no use of it either. */
  private static final int MOST_FETCHED_BYTES = 96;

  private static final int WITH_CALL = 2;
  private static final byte[] NOTHING = new byte[0];
  private static final int DEPENDENCE = 3;
  private static final int FETCHED = 4;
  private static final int FOUND = 8;
  private static final int SET = 16;
  private static final int PUT = 32;
  private static final int ADD = 64;
  private static final int DATED = 128;
  private static final List<Dependence> DEPENDENCES = List.of(Dependence.values());

  private record KnownBound(Bytes encoded, Bound bound) {}

  /** Applications have few bounds. Threads race to fill this, and a loss costs one decoding. */
  private static final @Nullable KnownBound[] KNOWN_BOUNDS = new KnownBound[64];

  /** The same for encoding. */
  private static final @Nullable KnownBound[] SENT_BOUNDS = new KnownBound[64];

  /** Appends its bytes. Returns false, and leaves a part of them, if they are too many. */
  boolean encode(long code, ByteWriter out) {
    int mostBytes = out.size() + MAX_BYTES;
    out.putNumber(code).putNumber(version.term()).putNumber(version.seqno());
    out.putNumber(wallMillis);
    out.putNumber(expiryMillis == OldPrepared.NEVER ? 0 : expiryMillis - wallMillis)
        .putNumber(runNanos);
    switch (ending.result()) {
      case Result.Returned(Bytes json) -> put(out.putByte(0), json.array());
      case Result.Declined(String reason, _) -> put(out.putByte(1), reason);
    }
    ending.record().writeTo(out);
    putCall(out);
    out.putNumber(accesses.size());
    byte[] arguments = argumentsOf(call);
    long valueBytes = 0;
    for (int i = 0; i < accesses.size() && out.size() <= mostBytes; i++) {
      OldKeyAccess access = accesses.get(i);
      // Credit is charged by what is sent, so that must not unfold into many times as much.
      valueBytes += access.value == null ? 0 : access.value.length;
      putAccess(out, access, valueBytes <= 2L * arguments.length ? arguments : NOTHING);
    }
    return out.size() <= mostBytes;
  }

  /** The encoded, or null if these are not the bytes of one that this program encoded. */
  static @Nullable OldRunCodec decode(byte[] bytes, long code, Principal caller) {
    var in = new ByteReader(bytes);
    try {
      return in.getNumber() == code ? decode(in, caller) : null;
    } catch (RuntimeException malformed) {
      return null;
    }
  }

  private static OldRunCodec decode(ByteReader in, Principal caller) {
    var version = new TxId(in.getNumber(), in.getNumber());
    long wallMillis = in.getNumber();
    long lifeMillis = in.getNumber();
    long runNanos = in.getNumber();
    Result result =
        in.getByte() == 0
            ? new Result.Returned(Bytes.wrap(bytes(in)))
            : new Result.Declined(text(in));
    OldRequestRecord record = OldRequestRecord.readFrom(in, caller, wallMillis);
    Request call =
        switch (in.getByte()) {
          case 0 -> null;
          case WITH_CALL -> call(in, caller);
          default -> throw new FormatException("a shipped call has an unknown form");
        };
    int count = in.getLength();
    List<OldKeyAccess> accesses = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      accesses.add(access(in, argumentsOf(call)));
    }
    return new OldRunCodec(
        version,
        wallMillis,
        lifeMillis == 0 ? OldPrepared.NEVER : wallMillis + lifeMillis,
        runNanos,
        new Ending.Ran(result, record),
        call,
        accesses);
  }

  private void putCall(ByteWriter out) {
    if (call != null && call.operation() instanceof Operation.Call(var procedure, var arguments)) {
      Bytes requestId = call.requestId();
      put(out.putByte(WITH_CALL), (requestId == null ? Bytes.EMPTY : requestId).array());
      put(out.putNumber(call.firstAttemptMillis()), procedure);
      put(out, arguments.array());
      put(out, call.serial());
    } else {
      out.putByte(0);
    }
  }

  private static Request call(ByteReader in, Principal caller) {
    Bytes requestId = Bytes.wrap(bytes(in));
    return new Request(
        caller,
        requestId.isEmpty() ? null : requestId,
        in.getNumber(),
        new Operation.Call(text(in), Bytes.wrap(bytes(in))),
        text(in));
  }

  private static byte[] argumentsOf(@Nullable Request call) {
    return call != null && call.operation() instanceof Operation.Call(_, Bytes arguments)
        ? arguments.array()
        : NOTHING;
  }

  private static void putAccess(ByteWriter out, OldKeyAccess access, byte[] arguments) {
    int start = out.size();
    out.putByte(flagsOf(access));
    put(out, access.key.bytes());
    if (access.value != null) {
      OldDelta.put(access.value, arguments, out);
    }
    if (access.dateOffset != OldKeyAccess.UNDATED) {
      out.putNumber(access.dateOffset);
    }
    if (access.fetched != null && !putFetched(out, access.fetched, access.value)) {
      access.forgetLargeValue();
      out.array()[start] = (byte) flagsOf(access);
    }
    if (access.hasAdd()) {
      List<Bound> bounds = access.bounds();
      out.putSigned(access.delta()).putNumber(bounds.size());
      bounds.forEach(bound -> putBound(out, bound));
    }
  }

  /** Returns false, and appends nothing, if the fetched value would take too much. */
  private static boolean putFetched(ByteWriter out, Versioned fetched, byte @Nullable [] value) {
    int before = out.size();
    int start = out.putNumber(fetched.term()).putNumber(fetched.seqno()).size();
    OldDelta.put(fetched.value(), value == null ? NOTHING : value, out);
    boolean fits = out.size() - start <= MOST_FETCHED_BYTES;
    if (!fits) {
      out.truncate(before);
    }
    return fits;
  }

  private static int flagsOf(OldKeyAccess access) {
    return DEPENDENCES.indexOf(access.dependence)
        | (access.isFetched ? FETCHED : 0)
        | (access.fetched != null ? FOUND : 0)
        | (access.isSet ? SET : 0)
        | (access.value != null ? PUT : 0)
        | (access.hasAdd() ? ADD : 0)
        | (access.dateOffset != OldKeyAccess.UNDATED ? DATED : 0);
  }

  private static OldKeyAccess access(ByteReader in, byte[] arguments) {
    int flags = in.getByte();
    var access = new OldKeyAccess(new StoredKey(bytes(in)));
    access.dependence = DEPENDENCES.get(flags & DEPENDENCE);
    access.isFetched = (flags & FETCHED) != 0;
    if ((flags & SET) != 0) {
      access.set((flags & PUT) != 0 ? OldDelta.get(in, arguments, MAX_BYTES) : null);
    }
    if ((flags & DATED) != 0) {
      int room = Objects.requireNonNull(access.value).length;
      access.dateOffset = Objects.checkFromIndexSize(in.getInt(room), LedgerTime.DATE_BYTES, room);
    }
    if ((flags & FOUND) != 0) {
      byte[] value = access.value == null ? NOTHING : access.value;
      access.fetched =
          new Versioned(
              in.getNumber(), in.getNumber(), OldDelta.get(in, value, Limits.VALUE_BYTES));
      access.seen = access.fetched.value();
    }
    if ((flags & ADD) != 0) {
      long delta = in.getSigned();
      for (int left = in.getLength(); left > 0; left--) {
        access.add(left == 1 ? delta : 0, bound(in));
      }
    }
    return access;
  }

  /** The limits count from the ends of the range, where most of them are. */
  private static Bytes encode(Bound bound) {
    var encoded = new ByteWriter(64);
    encoded.putNumber(bound.min() - Long.MIN_VALUE).putNumber(Long.MAX_VALUE - bound.max());
    put(encoded, bound.outside().reason());
    put(encoded, bound.absent() == null ? "" : bound.absent().reason());
    encoded.putByte(bound.named() ? 1 : 0);
    return Bytes.wrap(encoded.toArray());
  }

  static void putBound(ByteWriter out, Bound bound) {
    int slot = System.identityHashCode(bound) & (SENT_BOUNDS.length - 1);
    KnownBound known = SENT_BOUNDS[slot];
    if (known == null || !known.bound().equals(bound)) {
      known = new KnownBound(encode(bound), bound);
      SENT_BOUNDS[slot] = known;
    }
    put(out, known.encoded().array());
  }

  static Bound bound(ByteReader in) {
    int length = in.getLength();
    int from = in.skip(length);
    int slot = (int) KeyHash.of(in.array(), from, length) & (KNOWN_BOUNDS.length - 1);
    KnownBound known = KNOWN_BOUNDS[slot];
    if (known == null
        || !Arrays.equals(
            known.encoded().array(),
            0,
            known.encoded().length(),
            in.array(),
            from,
            from + length)) {
      byte[] encoded = Arrays.copyOfRange(in.array(), from, from + length);
      known = new KnownBound(Bytes.wrap(encoded), parseBound(new ByteReader(encoded)));
      KNOWN_BOUNDS[slot] = known;
    }
    return known.bound();
  }

  private static Bound parseBound(ByteReader in) {
    long min = in.getNumber() + Long.MIN_VALUE;
    long max = Long.MAX_VALUE - in.getNumber();
    var outside = new Decline(text(in));
    String absent = text(in);
    return new Bound(
        min, max, outside, absent.isEmpty() ? null : new Decline(absent), in.getByte() != 0);
  }

  private static void put(ByteWriter out, String text) {
    put(out, Bytes.utf8(text).array());
  }

  private static void put(ByteWriter out, byte[] bytes) {
    out.putSized(bytes, 0, bytes.length);
  }

  private static String text(ByteReader in) {
    return Bytes.wrap(bytes(in)).asUtf8();
  }

  private static byte[] bytes(ByteReader in) {
    return in.getBytes(in.getLength());
  }
}
