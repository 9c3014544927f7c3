package io.tidemark.store.txn;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.txn.Access.Dependence;
import io.tidemark.store.txn.Prepared.Ending;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A procedure's run on one replica, as bytes for the sequencer of another.
 *
 * <pre>
 * shipment = code, term, seqno, wall millis, run nanos, result, record, call, count, access*
 * access   = flags, key, [term, seqno, fetched value], [value], [delta, count, bound*]
 * </pre>
 *
 * <p>The code identifies the programs on both sides, and so this format too. Nothing after it is
 * read unless it matches.
 *
 * @param call the request, if the run read something and so may have to run again
 */
record Shipment(
    TxId version,
    long wallMillis,
    long runNanos,
    Ending.Ran ending,
    @Nullable Request call,
    List<Access> accesses) {
  /** Decoding is done on a thread that serves everybody, so it has to be brief. */
  private static final int MAX_BYTES = 32 << 10;

  private static final int DEPENDENCE = 3;
  private static final int FETCHED = 4;
  private static final int FOUND = 8;
  private static final int SET = 16;
  private static final int PUT = 32;
  private static final int ADD = 64;
  private static final List<Dependence> DEPENDENCES = List.of(Dependence.values());

  private record KnownBound(Bytes encoded, Bound bound) {}

  /** Applications have few bounds. Threads race to fill this, and a loss costs one decoding. */
  private static final @Nullable KnownBound[] KNOWN_BOUNDS = new KnownBound[64];

  /** The bytes, or null if they would be too many. */
  byte @Nullable [] encode(long code) {
    var out = new ByteWriter(1024);
    out.putNumber(code).putNumber(version.term()).putNumber(version.seqno());
    out.putNumber(wallMillis).putNumber(runNanos);
    switch (ending.result()) {
      case Result.Returned(Bytes json) -> put(out.putByte(0), json.array());
      case Result.Declined(String reason) -> put(out.putByte(1), reason);
    }
    RequestRecord record = ending.record();
    out.putByte(record == null ? 0 : 1);
    if (record != null) {
      put(out.putNumber(record.fingerprint()), record.key().bytes());
    }
    putCall(out);
    out.putNumber(accesses.size());
    for (int i = 0; i < accesses.size() && out.size() <= MAX_BYTES; i++) {
      putAccess(out, accesses.get(i));
    }
    return out.size() <= MAX_BYTES ? out.toArray() : null;
  }

  /** The shipment, or null if these are not the bytes of one that this program encoded. */
  static @Nullable Shipment decode(byte[] bytes, long code, Principal caller) {
    var in = new ByteReader(bytes);
    try {
      return in.getNumber() == code ? decode(in, caller) : null;
    } catch (RuntimeException malformed) {
      return null;
    }
  }

  private static Shipment decode(ByteReader in, Principal caller) {
    var version = new TxId(in.getNumber(), in.getNumber());
    long wallMillis = in.getNumber();
    long runNanos = in.getNumber();
    Result result =
        in.getByte() == 0
            ? new Result.Returned(Bytes.wrap(bytes(in)))
            : new Result.Declined(text(in));
    RequestRecord record =
        in.getByte() == 0 ? null : new RequestRecord(in.getNumber(), new StoredKey(bytes(in)));
    Request call = in.getByte() == 0 ? null : call(in, caller);
    int count = in.getLength();
    List<Access> accesses = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      accesses.add(access(in));
    }
    return new Shipment(
        version, wallMillis, runNanos, new Ending.Ran(result, record), call, accesses);
  }

  private void putCall(ByteWriter out) {
    if (call != null && call.operation() instanceof Operation.Call(var procedure, var arguments)) {
      Bytes requestId = call.requestId();
      put(out.putByte(1), (requestId == null ? Bytes.EMPTY : requestId).array());
      put(out.putNumber(call.firstAttemptMillis()), procedure);
      put(out, arguments.array());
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
        new Operation.Call(text(in), Bytes.wrap(bytes(in))));
  }

  private static void putAccess(ByteWriter out, Access access) {
    out.putByte(
        DEPENDENCES.indexOf(access.dependence)
            | (access.isFetched ? FETCHED : 0)
            | (access.fetched != null ? FOUND : 0)
            | (access.isSet ? SET : 0)
            | (access.value != null ? PUT : 0)
            | (access.hasAdd() ? ADD : 0));
    put(out, access.key.bytes());
    if (access.fetched != null) {
      out.putNumber(access.fetched.term()).putNumber(access.fetched.seqno());
      put(out, access.fetched.value());
    }
    if (access.value != null) {
      put(out, access.value);
    }
    if (access.hasAdd()) {
      List<Bound> bounds = access.bounds();
      putSigned(out, access.delta()).putNumber(bounds.size());
      bounds.forEach(bound -> putBound(out, bound));
    }
  }

  private static Access access(ByteReader in) {
    int flags = in.getByte();
    var access = new Access(new StoredKey(bytes(in)));
    access.dependence = DEPENDENCES.get(flags & DEPENDENCE);
    access.isFetched = (flags & FETCHED) != 0;
    if ((flags & FOUND) != 0) {
      access.fetched = new Versioned(in.getNumber(), in.getNumber(), bytes(in));
      access.seen = access.fetched.value();
    }
    if ((flags & SET) != 0) {
      access.set((flags & PUT) != 0 ? bytes(in) : null);
    }
    if ((flags & ADD) != 0) {
      long delta = signed(in);
      for (int left = in.getLength(); left > 0; left--) {
        access.add(left == 1 ? delta : 0, bound(in));
      }
    }
    return access;
  }

  /** The limits count from the ends of the range, where most of them are. */
  private static void putBound(ByteWriter out, Bound bound) {
    var encoded = new ByteWriter(64);
    encoded.putNumber(bound.min() - Long.MIN_VALUE).putNumber(Long.MAX_VALUE - bound.max());
    put(encoded, bound.outside().reason());
    put(encoded, bound.absent() == null ? "" : bound.absent().reason());
    out.putSized(encoded.array(), 0, encoded.size());
  }

  private static Bound bound(ByteReader in) {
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
    return new Bound(min, max, outside, absent.isEmpty() ? null : new Decline(absent));
  }

  private static ByteWriter putSigned(ByteWriter out, long value) {
    return out.putNumber(value << 1 ^ value >> 63);
  }

  private static long signed(ByteReader in) {
    long folded = in.getNumber();
    return folded >>> 1 ^ -(folded & 1);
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
