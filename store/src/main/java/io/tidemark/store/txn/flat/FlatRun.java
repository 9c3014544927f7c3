package io.tidemark.store.txn.flat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.EnvelopeSlices;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;
import io.tidemark.store.window.counter.PlacedKey;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a run's bytes where they lie, and validates its keys against the window. One thread reuses
 * it for run after run, so that an ordinary run makes no garbage.
 */
public final class FlatRun {
  /** The readers of so many keys are kept for the next run. */
  private static final int KEPT_KEYS = 64;

  private final ByteReader in = new ByteReader();
  private final ByteSlice bytes = new ByteSlice();
  private final EnvelopeSlices envelope = new EnvelopeSlices();
  private final PlacedKey requestKey = new PlacedKey();
  private final ByteSlice body = new ByteSlice();
  private final ByteSlice arguments = new ByteSlice();
  private final ByteSlice restOfCall = new ByteSlice();
  private List<byte[]> attached = List.of();
  private FlatKey[] keys = {};
  private int keyCount;

  /** How many of the readers may still point into some run. */
  private int usedKeys;

  private long term;
  private long seqno;
  private long expiryMillis;
  private long earliestMillis;
  private boolean lacksCounters;
  private int verdictCode;

  /** Reads a run that this process made. */
  @CanIgnoreReturnValue
  public FlatRun open(RunBytes run) {
    attached = run.attached();
    var _ = read(run.flat(), 0, run.flat().length);
    return this;
  }

  /** Reads another node's run. Returns false unless the program with this code encoded it. */
  public boolean tryOpen(byte[] array, int offset, int length, long code) {
    try {
      if (length < RunFormat.HEADER_BYTES || longAt(array, offset + RunFormat.CODE) != code) {
        return false;
      }
      attached = List.of();
      return read(array, offset, length) == offset + length && isTransaction();
    } catch (FormatException | IndexOutOfBoundsException malformed) {
      return false;
    }
  }

  /** Lets go of all bytes that it has read. */
  public void clear() {
    for (int i = 0; i < usedKeys; i++) {
      keys[i].clear();
    }
    if (keys.length > KEPT_KEYS) {
      keys = Arrays.copyOf(keys, KEPT_KEYS);
    }
    usedKeys = 0;
    keyCount = 0;
    envelope.clear();
    requestKey.setAbsent();
    body.setAbsent();
    arguments.setAbsent();
    restOfCall.setAbsent();
    bytes.setAbsent();
    attached = List.of();
    in.reset(bytes.array(), 0, 0);
  }

  public ByteSlice bytes() {
    return bytes;
  }

  /** This and {@link #seqno} give the version on which it ran. */
  public long term() {
    return term;
  }

  public long seqno() {
    return seqno;
  }

  /** The wall time from which on the run no longer holds. */
  public long expiryMillis() {
    return expiryMillis;
  }

  /** The run holds only if it gets this date or a later one. */
  public long earliestMillis() {
    return earliestMillis;
  }

  public long runNanos() {
    return (int) ByteWriter.INT.get(bytes.array(), bytes.offset() + RunFormat.RUN_NANOS);
  }

  /** False for a refusal or a duplicate, which the sequencer only delivers. */
  public boolean isTransaction() {
    return verdictCode != RunFormat.NO_VERDICT;
  }

  public Verdict verdict() {
    return Verdict.ofCode(verdictCode);
  }

  /** The result that the run came to. */
  public ByteSlice body() {
    return body;
  }

  public EnvelopeSlices envelope() {
    return envelope;
  }

  /** The key of the row that remembers the request. Absent if the run writes none. */
  public PlacedKey requestKey() {
    return requestKey;
  }

  /** Makes it a run without a request ID, as that belongs to an earlier attempt that only read. */
  public void dropRequestId() {
    requestKey.setAbsent();
    envelope.packedId.setAbsent();
  }

  /** The request, if it came along with the run. */
  public @Nullable Request call(Principal caller) {
    if (arguments.isAbsent()) {
      return null;
    }
    var rest = new ByteReader(restOfCall.toArray());
    Bytes requestId = Bytes.wrap(rest.getBytes(rest.getLength()));
    return new Request(
        caller,
        requestId.isEmpty() ? null : requestId,
        rest.getNumber(),
        new Operation.Call(envelope.procedure.asUtf8(), Bytes.wrap(arguments.toArray())),
        Bytes.wrap(rest.getBytes(rest.getLength())).asUtf8());
  }

  public int keyCount() {
    return keyCount;
  }

  public FlatKey key(int index) {
    return keys[index];
  }

  public Stream<FlatKey> keys() {
    return Arrays.stream(keys, 0, keyCount);
  }

  /**
   * Brings each key's prior up to date, until it meets one whose read no longer holds. The window
   * must have every write since the run's version.
   */
  public @Nullable FlatKey findStaleRead(Window window) {
    lacksCounters = false;
    for (int i = 0; i < keyCount; i++) {
      FlatKey key = keys[i];
      if (!key.findKept(window)) {
        key.catchUp(window, seqno);
        if (!key.isCurrent()) {
          return key;
        }
        lacksCounters |= key.lacksBase();
      }
    }
    return null;
  }

  /**
   * Reads the counters that the run left to the sequencer, and that {@link #findStaleRead} did not
   * find. That is rare. No write to those is above the run's version.
   *
   * @param head reads the state at that version or a later one, and may throw
   */
  public void readMissingCounters(Function<StoredKey, @Nullable Versioned> head) {
    for (int i = 0; lacksCounters && i < keyCount; i++) {
      if (keys[i].lacksBase()) {
        keys[i].setBase(head.apply(keys[i].toStoredKey()));
      }
    }
  }

  /** Adds to the priors. If it returns false, {@link FailedAdds} says why. */
  public boolean resolveAdds() {
    for (int i = 0; i < keyCount; i++) {
      if (keys[i].hasAdd() && !keys[i].resolve()) {
        return false;
      }
    }
    return true;
  }

  /** Adds to the values that the run saw, and returns false if that breaks a bound. */
  public boolean predictAdds() {
    return keys().allMatch(key -> !key.hasAdd() || key.predict());
  }

  /** Whether each add came to the sum that the run could foresee. */
  public boolean addedToWhatWasSeen() {
    return keys().allMatch(FlatKey::addsToWhatWasSeen);
  }

  ByteSlice arguments() {
    return arguments;
  }

  List<byte[]> attached() {
    return attached;
  }

  /** Reads the rest of the run, from this place in its array. */
  ByteReader readerAt(int at) {
    return in.reset(bytes.array(), at, bytes.end() - at);
  }

  /** Returns where the run ends. Only the caller checks that this is not beyond its length. */
  private int read(byte[] array, int offset, int length) {
    bytes.set(array, offset, length);
    keyCount = 0;
    term = longAt(array, offset + RunFormat.TERM);
    seqno = longAt(array, offset + RunFormat.SEQNO);
    int count =
        Objects.checkIndex((int) ByteWriter.INT.get(array, offset + RunFormat.KEYS), length);
    int at = readEnvelope(array, offset);
    expiryMillis = RunHeader.NEVER;
    earliestMillis = 0;
    arguments.setAbsent();
    if (array[offset + RunFormat.PARTS] != 0) {
      at = readParts(array[offset + RunFormat.PARTS], readerAt(at));
    }
    if (count > keys.length) {
      growTo(count);
    }
    usedKeys = Math.max(usedKeys, count);
    for (int i = 0; i < count; i++) {
      at = keys[i].read(array, at, this);
    }
    keyCount = count;
    return at;
  }

  private int readEnvelope(byte[] array, int offset) {
    envelope.millis = longAt(array, offset + RunFormat.MILLIS);
    envelope.fingerprint = longAt(array, offset + RunFormat.FINGERPRINT);
    envelope.role = array[offset + RunFormat.ROLE];
    verdictCode = array[offset + RunFormat.VERDICT];
    long lengths = longAt(array, offset + RunFormat.LENGTHS);
    int at = offset + RunFormat.HEADER_BYTES;
    at = envelope.caller.set(array, at, (char) (lengths >>> 48)).end();
    at = envelope.procedure.set(array, at, (char) (lengths >>> 32)).end();
    at = envelope.packedId.set(array, at, (char) (lengths >>> 16)).end();
    int keyLength = (char) lengths;
    if (keyLength == 0) {
      requestKey.setAbsent();
    } else {
      requestKey.point(array, at, keyLength);
    }
    int bodyLength = (int) ByteWriter.INT.get(array, offset + RunFormat.BODY_LENGTH);
    return body.set(array, at + keyLength, Objects.checkIndex(bodyLength, array.length)).end();
  }

  private int readParts(int parts, ByteReader rest) {
    if ((parts & RunFormat.WITH_TIMES) != 0) {
      expiryMillis = rest.getLong();
      earliestMillis = rest.getLong();
    }
    if ((parts & RunFormat.WITH_CALL) != 0) {
      rest.getSized(arguments);
      rest.getSized(restOfCall);
    }
    return rest.position();
  }

  private static long longAt(byte[] array, int at) {
    return (long) ByteWriter.LONG.get(array, at);
  }

  private void growTo(int count) {
    int had = keys.length;
    keys = Arrays.copyOf(keys, count);
    for (int i = had; i < count; i++) {
      keys[i] = new FlatKey();
    }
  }
}
