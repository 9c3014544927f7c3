package io.tidemark.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import io.tidemark.server.archive.ArchiveIdentity.Kind;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The chain of take-overs in an archive, which says which incarnation is the real cluster.
 *
 * <p>Release 0.2.0 recorded none, and let any restored cluster write. So where two incarnations
 * have both written since the last take-over, the operator has to choose.
 */
public final class Succession {
  /** The restore that began an incarnation, and was then declared to be the real cluster. */
  private record TakeOver(long incarnation, long firstTerm, TxId restored) {
    static TakeOver of(ArchiveIdentity.Entry record) {
      String[] parts = record.value().split("-", 2);
      return new TakeOver(record.incarnation(), Long.parseLong(parts[0]), TxId.parse(parts[1]));
    }
  }

  /** Where an incarnation's log ends, by the names of its chunks. */
  record End(long incarnation, long seqno) {}

  /** The content of a history's record: where the other incarnations ended when it was made. */
  record Registration(int format, List<End> others) {}

  private static final int FORMAT = 1;

  private final Archive archive;
  private final ArchiveIdentity identity;
  private final List<TakeOver> chain;

  Succession(Archive archive, ArchiveIdentity identity) {
    this.archive = archive;
    this.identity = identity;
    chain = identity.all(Kind.TAKEOVER).stream().map(TakeOver::of).toList();
  }

  /** Reads the chain. */
  public static Succession of(Archive archive) throws IOException {
    return new Succession(archive, ArchiveIdentity.read(archive));
  }

  /** Whether the place has nothing of this cluster. */
  public boolean isEmpty() throws IOException {
    return identity.records().isEmpty() && !KeyClaim.holds(archive);
  }

  /** The highest term that any incarnation has archived, or has taken the archive over with. */
  public long highestTerm() throws IOException {
    return chain.stream().mapToLong(TakeOver::firstTerm).reduce(archive.highestTerm(), Math::max);
  }

  /**
   * Records that the archive's own incarnation succeeds all earlier ones, which stops their nodes.
   * It can be repeated.
   *
   * @param firstTerm the term of the restore's mark
   * @param restored the last ID that the restore kept
   */
  public void takeOver(long firstTerm, TxId restored) throws IOException {
    if (isRecorded(firstTerm)) {
      return;
    }
    requireMayTakeOver();
    KeyClaim.make(archive);
    ArchiveIdentity.add(archive, Kind.TAKEOVER, firstTerm + "-" + restored, new byte[0]);
  }

  /**
   * Throws unless this incarnation is later than all that has happened here. A reader finds a
   * term's entries with the newest incarnation at or below that term, so their terms must not
   * interleave.
   */
  public void requireMayTakeOver() throws IOException {
    if (identity.isArriving()) {
      throw unfinishedMove();
    }
    long own = archive.incarnation();
    for (long other : incarnations()) {
      requireNotLeft(other);
      long tookOver = takeOverBy(other).map(TakeOver::firstTerm).orElse(0L);
      if (tookOver >= own
          || (other != own && Math.max(other, archive.in(other).lastTerm()) >= own)) {
        throw new ConflictException(
            ("incarnation %d was restored after this cluster's 'tidemark init', and has used the"
                    + " archive. To replace it, restore into a new folder from 'tidemark init --from'")
                .formatted(other));
      }
    }
  }

  /** The last term in which a cluster that writes here was seen to have forked, or 0. */
  public long forkedTerm() {
    return identity.all(Kind.FORKED).stream()
        .mapToLong(fork -> Long.parseLong(fork.value()))
        .max()
        .orElse(0);
  }

  /** Records a fork for later restores, which cannot see it in the side that they load. */
  void noteFork(long term) throws IOException {
    if (term > forkedTerm()) {
      ArchiveIdentity.add(archive, Kind.FORKED, Long.toString(term), new byte[0]);
    }
  }

  /** Records that the archive's own incarnation goes on in another place. */
  public void leaveFor(URI url) throws IOException {
    byte[] text = url.toString().getBytes(UTF_8);
    ArchiveIdentity.add(archive, Kind.LEFT, archive.key().nameOf(text), text);
  }

  /** Names the history that writes as the archive's own incarnation. */
  void register(HistoryId history) throws IOException {
    KeyClaim.make(archive);
    var others = new TreeSet<>(archive.incarnations());
    others.remove(archive.incarnation());
    byte[] content = Json.write(new Registration(FORMAT, endsOf(others))).array();
    ArchiveIdentity.add(archive, Kind.HISTORY, history.hex(), content);
  }

  /** Whether the restore with this first term has taken the archive over. */
  public boolean isRecorded(long firstTerm) {
    return takeOverBy(archive.incarnation()).filter(own -> own.firstTerm == firstTerm).isPresent();
  }

  /** The incarnations that the archive's own has succeeded, and whose objects it may delete. */
  List<Long> succeeded() throws IOException {
    return takeOverBy(archive.incarnation()).isEmpty()
        ? List.of()
        : archive.incarnations().stream().filter(other -> other < archive.incarnation()).toList();
  }

  /** Describes the cluster that has taken over from the archive's own incarnation, if one has. */
  Optional<String> successor() {
    return chain.stream()
        .filter(next -> next.incarnation > archive.incarnation())
        .findFirst()
        .map(
            next ->
                "the archive was taken over by incarnation %d, which was restored through %s"
                    .formatted(next.incarnation, next.restored));
  }

  void requireNotLeft(long incarnation) throws IOException {
    List<String> urls = new ArrayList<>();
    for (ArchiveIdentity.Entry left : identity.all(Kind.LEFT)) {
      if (left.incarnation() == incarnation) {
        urls.add(contentOf(left).map(Bytes::asUtf8).orElse("another place"));
      }
    }
    if (!urls.isEmpty()) {
      throw new ConflictException(
          "the archive has moved to %s; use that url".formatted(String.join(" or ", urls)));
    }
  }

  /** What the archive records rules the request out, so asking again will not help. */
  static final class ConflictException extends IOException {
    private static final long serialVersionUID = 1;

    private ConflictException(String message) {
      super(message);
    }
  }

  static IOException unfinishedMove() {
    return new IOException("a move to this place has not ended; run 'tidemark archive move' again");
  }

  /** The incarnation that was the real cluster at a time. It throws if the archive cannot tell. */
  long incarnationAt(long millis) throws IOException {
    if (identity.isArriving()) {
      throw unfinishedMove();
    }
    var rivals = new TreeSet<Long>();
    for (long incarnation : incarnations().reversed()) {
      // An incarnation's number is the time of init, which may be long before its restore.
      if (incarnation <= millis && firstTermOf(incarnation).filter(t -> t <= millis).isPresent()) {
        rivals.add(incarnation);
        if (takeOverBy(incarnation).isPresent()) {
          break;
        }
      }
    }
    if (rivals.isEmpty()) {
      throw new IOException("the archive has nothing of cluster " + archive.cluster() + " by then");
    }
    return rivals.size() == 1 ? rivals.first() : among(rivals);
  }

  /** Where the log of an incarnation that has taken over begins. */
  Optional<TxId> restoredBy(long incarnation) {
    return takeOverBy(incarnation).map(TakeOver::restored);
  }

  private long among(SortedSet<Long> rivals) throws IOException {
    List<ArchiveIdentity.Entry> named =
        identity.all(Kind.HISTORY).stream()
            .filter(record -> rivals.contains(record.incarnation()))
            .toList();
    if (named.size() == 1 && hasBeenAloneSince(named.getFirst(), rivals)) {
      return named.getFirst().incarnation();
    }
    LogChunk newest = archive.in(rivals.last()).lastReadableChunk().orElse(null);
    boolean newestHasAll = named.size() < 2;
    List<String> choices = new ArrayList<>();
    for (long rival : rivals) {
      Archive part = archive.in(rival);
      TxId end = part.lastReadableChunk().map(LogChunk::end).orElse(TxId.ZERO);
      TxId vouched = LogReach.of(part).vouched();
      for (TxId id : List.of(end, vouched)) {
        newestHasAll &=
            rival == rivals.last()
                || (newest != null && newest.terms().termAt(id.seqno()) == id.term());
      }
      choices.add(
          "incarnation %d ends at %s".formatted(rival, end)
              + (vouched.seqno() > end.seqno() ? " but once reached " + vouched : ""));
    }
    if (newestHasAll) {
      return rivals.last();
    }
    throw new IOException(
        ("several clusters have written to the archive, and none of them took it over from the"
                + " others: %s. Give --to the ID that you mean, or --incarnation the real cluster's"
                + " number")
            .formatted(String.join(", and ", choices)));
  }

  /** Whether no rival has written since a running cluster put its history's name on the archive. */
  private boolean hasBeenAloneSince(ArchiveIdentity.Entry named, SortedSet<Long> rivals)
      throws IOException {
    Optional<Bytes> content = contentOf(named);
    if (content.isEmpty()) {
      return false;
    }
    Registration registration = Json.read(content.get(), Registration.class);
    Archive.requireFormat(registration.format(), FORMAT);
    return endsOf(rivals).stream()
        .allMatch(
            end -> end.incarnation() == named.incarnation() || registration.others().contains(end));
  }

  private List<End> endsOf(SortedSet<Long> incarnations) throws IOException {
    List<End> ends = new ArrayList<>();
    for (long each : incarnations) {
      ends.add(new End(each, archive.in(each).lastSpan().map(Archive.Span::last).orElse(0L)));
    }
    return ends;
  }

  /**
   * The millisecond of an incarnation's restore. Empty if it has neither taken over nor any log.
   */
  private Optional<Long> firstTermOf(long incarnation) throws IOException {
    Optional<TakeOver> recorded = takeOverBy(incarnation);
    if (recorded.isPresent()) {
      return recorded.map(TakeOver::firstTerm);
    }
    // Its later terms differ from the first only by a few.
    Archive part = archive.in(incarnation);
    long term = part.lastTerm();
    return term > 0 || part.lastSpan().isPresent() ? Optional.of(term) : Optional.empty();
  }

  private SortedSet<Long> incarnations() throws IOException {
    var all = new TreeSet<>(archive.incarnations());
    chain.forEach(each -> all.add(each.incarnation));
    return all;
  }

  private Optional<TakeOver> takeOverBy(long incarnation) {
    return chain.stream().filter(each -> each.incarnation == incarnation).findFirst();
  }

  private Optional<Bytes> contentOf(ArchiveIdentity.Entry record) throws IOException {
    try {
      return Optional.of(Bytes.wrap(archive.get(record.nameIn(archive))))
          .filter(content -> content.length() > 0);
    } catch (DamagedObjectException _) {
      return Optional.empty();
    }
  }
}
