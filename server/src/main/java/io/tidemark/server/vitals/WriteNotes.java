package io.tidemark.server.vitals;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.flow.Delay;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Version;
import io.tidemark.wire.v1.WriteNote;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This node's latest writes that were slow, declined or not Committed. Each identity fills pages of
 * its own, and the one with the most gives up its oldest, so a flood pushes out only its sender's
 * notes. Thread-safe.
 */
public final class WriteNotes {
  static final int PAGE_BYTES = 8 << 10;

  /** A request may have been sent again and again. */
  static final int MOST_FOUND = 8;

  /** Before each note, so that a search parses few: its length, request ID's hash and seqno. */
  private static final int HEADER_BYTES = Short.BYTES + Integer.BYTES + Long.BYTES;

  /** A page as far as it was filled, which never changes. */
  private record Filled(Principal sender, ByteBuffer notes) {}

  private interface Header {
    boolean matches(int requestHash, long seqno);
  }

  private final Map<Principal, Deque<ByteBuffer>> pages = new HashMap<>();
  private long freePages;

  public WriteNotes() {
    this(Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 100));
  }

  WriteNotes(long mostBytes) {
    freePages = Math.max(1, mostBytes / PAGE_BYTES);
  }

  /** Takes a write that is final, and keeps nothing of one that went well. */
  public void settled(
      Request request,
      Outcome.Applied outcome,
      TxStatus status,
      long waitNanos,
      @Nullable Delay delay) {
    boolean isCommitted = status == TxStatus.COMMITTED;
    boolean declined = isCommitted && outcome.result() instanceof Result.Declined;
    if (!isCommitted || declined || waitNanos >= Delay.SLOW_NANOS) {
      add(
          request.caller(),
          begin(idOf(request), waitNanos, delay)
              .setTxid(Wire.version(outcome.id()))
              .setStatus(Wire.status(status))
              .setDeclined(declined));
    }
  }

  /** Takes a write that the proposer has ended with an error. */
  public void failed(
      Request request, TidemarkException error, long waitNanos, @Nullable Delay delay) {
    WriteNote.Builder note = begin(idOf(request), waitNanos, delay).setError(error.code().name());
    // Any other error's version is one that the write named or ran into.
    if (error.code() == ErrorCode.UNKNOWN) {
      error.version().map(Wire::version).ifPresent(note::setTxid);
    }
    add(request.caller(), note);
  }

  /** Takes a write that was refused on its arrival. */
  public void turnedAway(Principal sender, ByteString requestId, TidemarkException error) {
    add(sender, begin(requestId, 0, null).setError(error.code().name()));
  }

  /** The notes of one transaction, among those of some senders. Oldest first. */
  public List<WriteNote> of(Version txid, Predicate<Principal> senders) {
    return find(senders, (_, seqno) -> seqno == txid.getSeqno(), n -> n.getTxid().equals(txid));
  }

  /** The notes of one request. Oldest first. */
  public List<WriteNote> of(ByteString requestId, Predicate<Principal> senders) {
    int wanted = requestId.hashCode();
    return find(senders, (hash, _) -> hash == wanted, n -> n.getRequestId().equals(requestId));
  }

  private static ByteString idOf(Request request) {
    return request.requestId() == null ? ByteString.EMPTY : Wire.bytes(request.requestId());
  }

  private static WriteNote.Builder begin(ByteString id, long waitNanos, @Nullable Delay delay) {
    WriteNote.Builder note =
        WriteNote.newBuilder()
            .setRequestId(id.size() > Limits.REQUEST_ID_BYTES ? ByteString.EMPTY : id)
            .setAtMs(System.currentTimeMillis())
            .setWaitMicros(NANOSECONDS.toMicros(waitNanos));
    if (delay != null) {
      note.setGate(delay.gate() == null ? "" : delay.gate().label())
          .getStagesBuilder()
          .setQueueMicros(NANOSECONDS.toMicros(delay.queueNanos()))
          .setLeaderMicros(NANOSECONDS.toMicros(delay.leaderNanos()))
          .setCommitMicros(NANOSECONDS.toMicros(delay.commitNanos()));
    }
    return note;
  }

  private void add(Principal sender, WriteNote.Builder builder) {
    WriteNote note = builder.build();
    byte[] bytes = note.toByteArray();
    int hash = note.getRequestId().hashCode();
    synchronized (this) {
      pageWithRoom(sender, HEADER_BYTES + bytes.length)
          .putShort((short) bytes.length)
          .putInt(hash)
          .putLong(note.getTxid().getSeqno())
          .put(bytes);
    }
  }

  private ByteBuffer pageWithRoom(Principal sender, int bytes) {
    Deque<ByteBuffer> own = pages.get(sender);
    if (own != null && own.getLast().remaining() >= bytes) {
      return own.getLast();
    }
    if (freePages > 0) {
      freePages--;
    } else {
      var largest =
          Collections.max(pages.entrySet(), Comparator.comparingInt(e -> e.getValue().size()));
      largest.getValue().removeFirst();
      if (largest.getValue().isEmpty()) {
        pages.remove(largest.getKey());
      }
    }
    var page = ByteBuffer.allocate(PAGE_BYTES);
    pages.computeIfAbsent(sender, _ -> new ArrayDeque<>()).addLast(page);
    return page;
  }

  /** It searches outside the lock, so that no write waits for it. */
  private List<WriteNote> find(
      Predicate<Principal> senders, Header header, Predicate<WriteNote> wanted) {
    Deque<WriteNote> found = new ArrayDeque<>();
    for (Filled page : filled(senders)) {
      ByteBuffer notes = page.notes();
      while (notes.hasRemaining()) {
        int length = notes.getShort();
        if (header.matches(notes.getInt(), notes.getLong())) {
          WriteNote note = parse(page.sender(), notes.slice(notes.position(), length));
          if (wanted.test(note) && found.add(note) && found.size() > MOST_FOUND) {
            found.removeFirst();
          }
        }
        notes.position(notes.position() + length);
      }
    }
    return List.copyOf(found);
  }

  private synchronized List<Filled> filled(Predicate<Principal> senders) {
    List<Filled> filled = new ArrayList<>();
    pages.forEach(
        (sender, own) -> {
          if (senders.test(sender)) {
            own.forEach(page -> filled.add(new Filled(sender, page.duplicate().flip())));
          }
        });
    return filled;
  }

  private static WriteNote parse(Principal sender, ByteBuffer bytes) {
    try {
      return WriteNote.parseFrom(bytes).toBuilder()
          .setIdentity(sender.name())
          .setRole(sender.role().name().toLowerCase(Locale.ROOT))
          .build();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a note that this node wrote is malformed", e);
    }
  }
}
