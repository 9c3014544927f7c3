package io.tidemark.log;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import java.nio.ByteBuffer;

/**
 * Everything that a log needs in order to go on from an entry's end without the entries before it.
 *
 * @param hash the running hash of all entries through {@code id}
 * @param terms the term history through {@code id}
 * @param members the changes of members through {@code id}
 */
public record LogPosition(TxId id, long hash, TermHistory terms, MemberHistory members) {
  /** Set in the stored sequence number if a member history follows the terms. */
  private static final long HAS_MEMBERS = Long.MIN_VALUE;

  /** Where an empty log starts. */
  public static final LogPosition ORIGIN = new LogPosition(new TxId(0, 0), 0, TermHistory.EMPTY);

  public LogPosition {
    if (terms.lastTerm() != id.term() || terms.termAt(id.seqno()) != id.term()) {
      throw new IllegalArgumentException("term history %s does not end at %s".formatted(terms, id));
    }
  }

  /** A position that names no members, so that those of the configuration are taken. */
  public LogPosition(TxId id, long hash, TermHistory terms) {
    this(id, hash, terms, MemberHistory.EMPTY);
  }

  /** The position after {@code entry}, which must come next. */
  public LogPosition after(LogEntry entry) {
    if (entry.firstSeqno() != id.seqno() + 1) {
      throw new IllegalArgumentException("%s does not follow %s".formatted(entry, id));
    }
    long next = mix(hash, entry.term());
    next = mix(next, entry.lastSeqno());
    next = mix(next, (long) entry.payload().length << Byte.SIZE | entry.kind().code());
    next = mix(next, entry.checksum());
    // A break that names no term reaches back over none.
    TermHistory termsAfter =
        entry.kind() == LogEntry.Kind.RECOVERY
            ? terms.afterRecovery(
                entry.term(), entry.firstSeqno(), BreakEntry.sharedTermIn(entry).orElse(id.term()))
            : terms.with(entry.term(), entry.firstSeqno());
    MemberHistory membersAfter = members;
    if (entry.kind() == LogEntry.Kind.MEMBERS) {
      var payload = ByteBuffer.wrap(entry.payload());
      membersAfter = members.with(entry.lastSeqno(), Membership.decode(payload));
      if (payload.remaining() >= HistoryId.BYTES) {
        byte[] founded = new byte[HistoryId.BYTES];
        payload.get(founded);
        termsAfter = termsAfter.withFounding(entry.lastSeqno(), HistoryId.of(founded));
      }
    }
    if (entry.term() != id.term()
        && membersAfter
            .latest()
            .filter(m -> m.protocol() >= Membership.HEADS_PROTOCOL)
            .isPresent()) {
      termsAfter = termsAfter.withLastHash(next);
    }
    return new LogPosition(entry.lastId(), next, termsAfter, membersAfter);
  }

  /** This restore's mark, as the start of a {@linkplain TermHistory#isRehearsal rehearsal}. */
  public LogPosition asRehearsal() {
    return new LogPosition(id, hash, terms.asRehearsal(), members);
  }

  /** The claim that this history is Committed through here. */
  public Head head(HistoryId history) {
    return terms.head(history, id.seqno(), hash);
  }

  /**
   * The payload of a history's first {@code MEMBERS} entry: the members, its ID, and a number that
   * sets this election apart from any other that old images of the same disks might hold.
   */
  public static byte[] foundingPayload(Membership founders, HistoryId history, long nonce) {
    byte[] list = founders.encode();
    var payload = ByteBuffer.allocate(list.length + HistoryId.BYTES + Long.BYTES);
    return payload.put(list).put(history.bytes()).putLong(nonce).array();
  }

  /** Another position of this log: an earlier one, or one with no new term or members between. */
  LogPosition at(long seqno, long hashThere) {
    return new LogPosition(
        new TxId(terms.termAt(seqno), seqno),
        hashThere,
        terms.truncateAfter(seqno),
        members.truncateAfter(seqno));
  }

  public long seqno() {
    return id.seqno();
  }

  public byte[] encode() {
    boolean named = members.changedAt() > 0;
    byte[] tail = named ? members.encode() : new byte[0];
    var out = ByteBuffer.allocate(2 * Long.BYTES + terms.encodedBytes() + tail.length);
    terms.encode(out.putLong(id.seqno() | (named ? HAS_MEMBERS : 0)).putLong(hash));
    return out.put(tail).array();
  }

  /** Reads what {@link #encode} wrote, or throws {@link IllegalArgumentException}. */
  public static LogPosition decode(ByteBuffer in) {
    if (in.remaining() < 2 * Long.BYTES) {
      throw new IllegalArgumentException("log position is cut short");
    }
    long seqno = in.getLong();
    long hash = in.getLong();
    var terms = TermHistory.decode(in);
    var members = seqno < 0 ? MemberHistory.decode(in) : MemberHistory.EMPTY;
    return new LogPosition(new TxId(terms.lastTerm(), seqno & ~HAS_MEMBERS), hash, terms, members);
  }

  // A bijection in each argument, so two logs that differ in one entry differ ever after.
  private static long mix(long hash, long value) {
    long mixed = (hash ^ value) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 29);
  }
}
