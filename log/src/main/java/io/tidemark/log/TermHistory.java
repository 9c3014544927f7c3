package io.tidemark.log;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The first sequence number of every term that has entries in a log, trimmed entries included.
 * Together with the watermark it gives the final status of an ID of any age. Immutable.
 *
 * <p>A term may begin after a {@link Gap}. An ID that sorts between the last entry before the gap
 * and that term may have been Committed in a history that is gone, so it is lost and not Invalid. A
 * recovery also reaches back over the terms that were not known to have committed anything: that
 * such a term follows an ID does not show that the ID was undone.
 *
 * <p>It also keeps the ID of each history that an order founded, from which {@link Ancestry} is
 * read. So that survives wherever the terms do: in trimmed logs, checkpoints, backups and archives.
 * The same goes for the mark of a {@linkplain #isRehearsal rehearsal}.
 */
public final class TermHistory {
  public static final TermHistory EMPTY =
      new TermHistory(
          new long[0], new long[0], new Gap[0], new int[0], new long[0], List.of(), false);

  /** Why the log may lack commits that were made just before a term. */
  public enum Gap {
    NONE,
    /** An operator gave up members whose disks may have held more. */
    RECOVERY,
    /** The cluster was restored from a backup or an archive, which begins a new incarnation. */
    RESTORE
  }

  /** A gap is stored in the sign bit: of the term for a restore, and else of its first number. */
  private static final long GAP_BIT = Long.MIN_VALUE;

  /** Set in the stored count if each term is stored with its reach. */
  private static final int HAS_REACHES = Integer.MIN_VALUE;

  /** Set in the stored count if foundings follow the terms. Releases before 0.3.0 store none. */
  private static final int HAS_FOUNDINGS = 1 << 30;

  /** Set in the stored count if each term is stored with its hash. */
  private static final int HAS_HASHES = 1 << 29;

  /** Set in the stored count of a rehearsal. Releases before 0.5.0 refuse such terms. */
  private static final int IS_REHEARSAL = 1 << 28;

  private static final int BYTES_PER_TERM = 2 * Long.BYTES;
  private static final int BYTES_PER_FOUNDING = Long.BYTES + HistoryId.BYTES;

  /** The entry at {@code seqno} gave its history this ID. */
  private record Founding(long seqno, HistoryId id) {}

  // Both strictly increasing.
  private final long[] terms;
  private final long[] firstSeqnos;

  private final Gap[] gaps;

  /** Over how many terms before it each term's gap reaches back. */
  private final int[] reaches;

  private final List<Founding> foundings;

  /** See {@link #hashOf}. */
  private final long[] hashes;

  private final boolean isRehearsal;

  /** Caches {@link #termsThroughLastGap}, plus one. Threads that race store the same value. */
  private int throughLastGap;

  private TermHistory(
      long[] terms,
      long[] firstSeqnos,
      Gap[] gaps,
      int[] reaches,
      long[] hashes,
      List<Founding> foundings,
      boolean isRehearsal) {
    this.isRehearsal = isRehearsal;
    this.hashes = hashes;
    this.foundings = foundings;
    this.reaches = reaches;
    this.gaps = gaps;
    this.terms = terms;
    this.firstSeqnos = firstSeqnos;
  }

  /** The term that holds {@code seqno}: 0 before the first entry, the last term past the end. */
  public long termAt(long seqno) {
    int started = countAtOrBelow(firstSeqnos, seqno);
    return started == 0 ? 0 : terms[started - 1];
  }

  /** Where the first term above {@code term} starts, or empty if there is none. */
  public OptionalLong firstSeqnoAfter(long term) {
    int index = countAtOrBelow(terms, term);
    return index == terms.length ? OptionalLong.empty() : OptionalLong.of(firstSeqnos[index]);
  }

  /** The highest term, or 0. */
  public long lastTerm() {
    return terms.length == 0 ? 0 : terms[terms.length - 1];
  }

  /** The number of terms. */
  public int size() {
    return terms.length;
  }

  /**
   * This history after an entry of {@code term} at {@code firstSeqno}; itself if nothing is new.
   */
  public TermHistory with(long term, long firstSeqno) {
    int size = terms.length;
    if (size > 0 && term == terms[size - 1]) {
      return this;
    }
    return afterGap(Gap.NONE, term, firstSeqno);
  }

  /** This history after the first entry of a new term, which follows a gap. */
  public TermHistory afterGap(Gap gap, long term, long firstSeqno) {
    int size = terms.length;
    if (term <= lastTerm() || firstSeqno <= (size == 0 ? 0 : firstSeqnos[size - 1])) {
      throw new IllegalArgumentException(
          "term %d from %d does not follow %s".formatted(term, firstSeqno, this));
    }
    TermHistory longer = resized(size + 1);
    longer.gaps[size] = gap;
    longer.terms[size] = term;
    longer.firstSeqnos[size] = firstSeqno;
    return longer;
  }

  /** The same for a recovery, when the latest known commit was of {@code committedTerm}. */
  public TermHistory afterRecovery(long term, long firstSeqno, long committedTerm) {
    TermHistory longer = afterGap(Gap.RECOVERY, term, firstSeqno);
    longer.reaches[size()] = size() - countAtOrBelow(terms, committedTerm);
    return longer;
  }

  /**
   * This history after a restore's mark. The restored one may have forked unnoticed, and the other
   * side may have committed any ID that this side lacks, so the gap reaches back over all terms.
   */
  public TermHistory afterRestore(long term, long firstSeqno) {
    TermHistory longer = afterGap(Gap.RESTORE, term, firstSeqno);
    longer.reaches[size()] = size();
    return longer;
  }

  /** This history after the entry at {@code seqno}, which names the history that it begins. */
  public TermHistory withFounding(long seqno, HistoryId id) {
    return withFoundings(
        Stream.concat(foundings.stream(), Stream.of(new Founding(seqno, id)))
            .sorted(Comparator.comparingLong(Founding::seqno))
            .toList());
  }

  private TermHistory withFoundings(List<Founding> all) {
    return new TermHistory(terms, firstSeqnos, gaps, reaches, hashes, all, isRehearsal);
  }

  /** This history as that of a rehearsal. Nothing takes the mark off again. */
  public TermHistory asRehearsal() {
    return new TermHistory(terms, firstSeqnos, gaps, reaches, hashes, foundings, true);
  }

  /** Whether {@code restore --rehearsal} began this history, or one that it was restored from. */
  public boolean isRehearsal() {
    return isRehearsal;
  }

  /** The ID that an entry in this range gave its history, if one did. */
  Optional<HistoryId> foundingIn(long firstSeqno, long lastSeqno) {
    return foundings.stream()
        .filter(founding -> firstSeqno <= founding.seqno() && founding.seqno() <= lastSeqno)
        .map(Founding::id)
        .findAny();
  }

  /** This history, with the running hash after the first entry of its last term. */
  TermHistory withLastHash(long hash) {
    TermHistory copy = resized(size());
    copy.hashes[size() - 1] = hash;
    return copy;
  }

  /**
   * The running hash after a term's first entry. It is 0 if this history lacks the term, or the
   * term began before {@link Membership#HEADS_PROTOCOL}.
   */
  public long hashOf(long term) {
    int index = Arrays.binarySearch(terms, term);
    return index < 0 ? 0 : hashes[index];
  }

  /**
   * Whether a term with this {@linkplain #hashOf hash} came from another election than this
   * history's term of the same number. Only a cluster that has gone back holds both elections.
   */
  public boolean isOtherElection(long term, long hash) {
    long own = hashOf(term);
    return own != 0 && hash != 0 && own != hash;
  }

  /** The head of a log that has this history, and whose last entry ends at {@code seqno}. */
  public Head head(HistoryId history, long seqno, long logHash) {
    return new Head(
        epochOf(history),
        new TxId(lastTerm(), seqno),
        logHash,
        size() == 0 ? 0 : firstSeqnos[size() - 1],
        hashOf(lastTerm()));
  }

  /** The epoch of the last term. A restore begins another history, and so its first epoch. */
  public Epoch epochOf(HistoryId history) {
    int count = termsThroughLastGap();
    return new Epoch(history, count > 0 && gaps[count - 1] == Gap.RECOVERY ? terms[count - 1] : 0);
  }

  /** The term that the last recovery or restore began, or 0. */
  public long breakTerm() {
    int count = termsThroughLastGap();
    return count == 0 ? 0 : terms[count - 1];
  }

  private int termsThroughLastGap() {
    int cached = throughLastGap;
    if (cached == 0) {
      List<Gap> all = Arrays.asList(gaps);
      cached = Math.max(all.lastIndexOf(Gap.RECOVERY), all.lastIndexOf(Gap.RESTORE)) + 2;
      throughLastGap = cached;
    }
    return cached - 1;
  }

  /** This history without the terms that start after {@code seqno}. */
  public TermHistory truncateAfter(long seqno) {
    int kept = countAtOrBelow(firstSeqnos, seqno);
    TermHistory shorter = kept == terms.length ? this : resized(kept);
    return foundings.isEmpty() || foundings.getLast().seqno() <= seqno
        ? shorter
        : shorter.withFoundings(foundings.stream().filter(f -> f.seqno() <= seqno).toList());
  }

  /** Whether the ID falls into a gap, so that this history cannot say what became of it. */
  public boolean isLost(TxId id) {
    int next = countAtOrBelow(terms, id.term());
    if (!mayFollowALoss(next)) {
      return false;
    }
    var lastKept = new TxId(next == 0 ? 0 : terms[next - 1], firstSeqnos[next] - 1);
    // A branch that was given up may have had a term 2 from 2.4, where this one's begins at 2.6.
    boolean isOfOtherElection =
        next > 0
            && id.seqno() > 0
            && id.seqno() < firstSeqnos[next - 1]
            && mayFollowALoss(next - 1);
    return id.compareTo(lastKept) > 0 || isOfOtherElection;
  }

  private boolean mayFollowALoss(int index) {
    for (int i = index; i < terms.length; i++) {
      if (gaps[i] != Gap.NONE && i - reaches[i] <= index) {
        return true;
      }
    }
    return false;
  }

  /** Whether a restore took this sequence number for its mark, which is in no log. */
  public boolean isRestoreAt(long seqno) {
    int index = Arrays.binarySearch(firstSeqnos, seqno);
    return index >= 0 && gaps[index] == Gap.RESTORE;
  }

  /** The ID at which the last restore resumed, or 0.0. Logs that differ in it are unrelated. */
  public TxId incarnation() {
    int index = Arrays.asList(gaps).lastIndexOf(Gap.RESTORE);
    return index < 0 ? TxId.ZERO : new TxId(terms[index], firstSeqnos[index]);
  }

  /** Whether a leader has written an entry since the log was made, or last restored. */
  public boolean hasBegun() {
    return terms.length > 0 && gaps[terms.length - 1] != Gap.RESTORE;
  }

  /** The ID at which each restore resumed, oldest first. */
  List<TxId> restores() {
    return IntStream.range(0, terms.length)
        .filter(i -> gaps[i] == Gap.RESTORE)
        .mapToObj(i -> new TxId(terms[i], firstSeqnos[i]))
        .toList();
  }

  /** The term that the last recovery began, or 0. */
  public long recoveryTerm() {
    int index = Arrays.asList(gaps).lastIndexOf(Gap.RECOVERY);
    return index < 0 ? 0 : terms[index];
  }

  private TermHistory resized(int size) {
    return new TermHistory(
        Arrays.copyOf(terms, size),
        Arrays.copyOf(firstSeqnos, size),
        Arrays.copyOf(gaps, size),
        Arrays.copyOf(reaches, size),
        Arrays.copyOf(hashes, size),
        foundings,
        isRehearsal);
  }

  public int encodedBytes() {
    int tail = foundings.isEmpty() ? 0 : Integer.BYTES + foundings.size() * BYTES_PER_FOUNDING;
    return Integer.BYTES + terms.length * bytesPerTerm(hasReaches(), hasHashes()) + tail;
  }

  private boolean hasReaches() {
    return Arrays.stream(reaches).anyMatch(reach -> reach > 0);
  }

  private boolean hasHashes() {
    return Arrays.stream(hashes).anyMatch(hash -> hash != 0);
  }

  private static int bytesPerTerm(boolean withReach, boolean withHash) {
    return BYTES_PER_TERM + (withReach ? Integer.BYTES : 0) + (withHash ? Long.BYTES : 0);
  }

  public void encode(ByteBuffer out) {
    boolean withReaches = hasReaches();
    boolean withHashes = hasHashes();
    out.putInt(
        terms.length
            | (isRehearsal ? IS_REHEARSAL : 0)
            | (withHashes ? HAS_HASHES : 0)
            | (withReaches ? HAS_REACHES : 0)
            | (foundings.isEmpty() ? 0 : HAS_FOUNDINGS));
    for (int i = 0; i < terms.length; i++) {
      out.putLong(terms[i] | (gaps[i] == Gap.RESTORE ? GAP_BIT : 0));
      out.putLong(firstSeqnos[i] | (gaps[i] == Gap.RECOVERY ? GAP_BIT : 0));
      if (withReaches) {
        out.putInt(reaches[i]);
      }
      if (withHashes) {
        out.putLong(hashes[i]);
      }
    }
    if (!foundings.isEmpty()) {
      out.putInt(foundings.size());
      foundings.forEach(founding -> out.putLong(founding.seqno()).put(founding.id().bytes()));
    }
  }

  /** Reads what {@link #encode} wrote, or throws {@link IllegalArgumentException}. */
  public static TermHistory decode(ByteBuffer in) {
    int count = in.remaining() < Integer.BYTES ? Integer.MAX_VALUE : in.getInt();
    boolean withReaches = count < 0;
    boolean withHashes = (count & HAS_HASHES) != 0;
    int size = count & ~(HAS_HASHES | HAS_REACHES | HAS_FOUNDINGS | IS_REHEARSAL);
    if (size > in.remaining() / bytesPerTerm(withReaches, withHashes)) {
      throw new IllegalArgumentException("term history is cut short");
    }
    var history = ((count & IS_REHEARSAL) == 0 ? EMPTY : EMPTY.asRehearsal()).resized(size);
    for (int i = 0; i < size; i++) {
      long term = in.getLong();
      long firstSeqno = in.getLong();
      history.terms[i] = term & ~GAP_BIT;
      history.firstSeqnos[i] = firstSeqno & ~GAP_BIT;
      history.gaps[i] = term < 0 ? Gap.RESTORE : firstSeqno < 0 ? Gap.RECOVERY : Gap.NONE;
      history.reaches[i] = withReaches ? in.getInt() : 0;
      history.hashes[i] = withHashes ? in.getLong() : 0;
      if (history.terms[i] <= (i == 0 ? 0 : history.terms[i - 1])
          || history.firstSeqnos[i] <= (i == 0 ? 0 : history.firstSeqnos[i - 1])) {
        throw new IllegalArgumentException("term history is out of order at " + i);
      }
    }
    return (count & HAS_FOUNDINGS) == 0 ? history : history.withFoundings(decodeFoundings(in));
  }

  private static List<Founding> decodeFoundings(ByteBuffer in) {
    int count = in.remaining() < Integer.BYTES ? 0 : in.getInt();
    if (count < 1 || count > in.remaining() / BYTES_PER_FOUNDING) {
      throw new IllegalArgumentException("term history is cut short");
    }
    var foundings = new ArrayList<Founding>();
    for (int i = 0; i < count; i++) {
      long seqno = in.getLong();
      byte[] id = new byte[HistoryId.BYTES];
      in.get(id);
      foundings.add(new Founding(seqno, HistoryId.of(id)));
    }
    return List.copyOf(foundings);
  }

  private static int countAtOrBelow(long[] sorted, long value) {
    int index = Arrays.binarySearch(sorted, value);
    return index >= 0 ? index + 1 : -index - 1;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof TermHistory that
        && Arrays.equals(terms, that.terms)
        && Arrays.equals(firstSeqnos, that.firstSeqnos)
        && Arrays.equals(gaps, that.gaps)
        && Arrays.equals(reaches, that.reaches)
        && Arrays.equals(hashes, that.hashes)
        && isRehearsal == that.isRehearsal
        && foundings.equals(that.foundings);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(terms) + Arrays.hashCode(firstSeqnos);
  }

  @Override
  public String toString() {
    var text = new StringJoiner(" ", isRehearsal ? "rehearsal [" : "[", "]");
    for (int i = 0; i < terms.length; i++) {
      text.add((gaps[i] == Gap.NONE ? "" : gaps[i] + " ") + terms[i] + "." + firstSeqnos[i]);
    }
    return text.toString();
  }
}
