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
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * The chain of take-overs in an archive, which says which incarnation is the real cluster.
 *
 * <p>Release 0.2.0 recorded none, and let any restored cluster write. So where two incarnations
 * have both written since the last take-over, the operator has to choose.
 */
public final class Succession {
  /** The restore that began an incarnation, and was then declared to be the real cluster. */
  record TakeOver(long incarnation, long firstTerm, TxId restored, ArchiveIdentity.Entry record) {
    static TakeOver of(ArchiveIdentity.Entry record) {
      String[] parts = record.value().split("-", 2);
      return new TakeOver(
          record.incarnation(), Long.parseLong(parts[0]), TxId.parse(parts[1]), record);
    }
  }

  /** Where an incarnation's log ends, by the names of its chunks. */
  record End(long incarnation, long seqno) {}

  /** The content of a history's record: where the other incarnations ended when it was made. */
  record Registration(int format, List<End> others) {}

  /** The content of a take-over's record: its wall time. Release 0.3.0 stored none. */
  record Moment(int format, long millis) {}

  private static final int FORMAT = 1;

  private final Archive archive;
  private final ArchiveIdentity identity;
  private final List<TakeOver> chain;
  private final Epochs epochs;

  Succession(Archive archive, ArchiveIdentity identity) {
    this.archive = archive;
    this.identity = identity;
    epochs = Epochs.of(identity);
    chain = identity.all(Kind.TAKEOVER).stream().map(TakeOver::of).toList();
  }

  /** Reads the chain. */
  public static Succession of(Archive archive) throws IOException {
    return new Succession(archive, ArchiveIdentity.read(archive));
  }

  List<TakeOver> takeOvers() {
    return chain;
  }

  /** Whether the place has nothing of this cluster. */
  public boolean isEmpty() throws IOException {
    return identity.records().isEmpty() && !KeyClaim.holds(archive);
  }

  /** The highest term that any incarnation has archived, taken over with, or been recovered in. */
  public long highestTerm() throws IOException {
    return chain.stream().mapToLong(TakeOver::firstTerm).reduce(highestTermInUse(), Math::max);
  }

  /** The same, without the own incarnation's restores that never ran, and so may be redone. */
  public long highestTermInUse() throws IOException {
    return LongStream.concat(
            inForce().stream().mapToLong(TakeOver::firstTerm),
            epochs.recoveries().stream().mapToLong(Epochs.Recovery::term))
        .reduce(archive.highestTerm(), Math::max);
  }

  private List<TakeOver> inForce() throws IOException {
    long own = archive.incarnation();
    return identity.historyOf(own).isPresent() || !archive.chunksFrom(0).isEmpty()
        ? chain
        : chain.stream().filter(each -> each.incarnation != own).toList();
  }

  /**
   * Records that the archive's own incarnation succeeds all earlier ones, which stops their nodes.
   * It can be repeated.
   *
   * @param firstTerm the term of the restore's mark
   * @param restored the last ID that the restore kept
   */
  public void takeOver(long firstTerm, TxId restored, long wallMillis) throws IOException {
    if (isRecorded(firstTerm)) {
      return;
    }
    requireMayTakeOver(firstTerm);
    KeyClaim.make(archive);
    // One that has archived here already was no rehearsal, and may have been the real one for long.
    byte[] content =
        writers().contains(archive.incarnation())
            ? new byte[0]
            : Json.write(new Moment(FORMAT, wallMillis)).array();
    var record =
        new ArchiveIdentity.Entry(archive.incarnation(), Kind.TAKEOVER, firstTerm + "-" + restored);
    record.putInto(archive, content);
    // A move too writes its record and then looks again, so at least one sees the other.
    try {
      of(archive).requireNoneLeft();
    } catch (ConflictException e) {
      record.deleteFrom(archive);
      throw e;
    }
  }

  private void requireNoneLeft() throws IOException {
    for (long each : incarnations()) {
      if (!isSucceeded(each)) {
        requireNotLeft(each);
      }
    }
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
    requireNoneLeft();
    long own = archive.incarnation();
    for (long other : incarnations()) {
      long tookOver = takeOverBy(other).map(TakeOver::firstTerm).orElse(0L);
      if (tookOver >= own
          || (other != own
              && Math.max(epochs.lastPartOf(other), lastPartOf(other).lastTerm()) >= own)) {
        throw new ConflictException(
            ("incarnation %d was restored after this cluster's 'tidemark init', and has used the"
                    + " archive. To replace it, restore into a new folder from 'tidemark init --from'")
                .formatted(other));
      }
    }
  }

  /**
   * The same for the restore with this first term, which may have taken the archive over already.
   */
  void requireMayTakeOver(long firstTerm) throws IOException {
    if (isRecorded(firstTerm)) {
      return;
    }
    requireMayTakeOver();
    if (takeOverBy(archive.incarnation()).filter(own -> own.firstTerm > firstTerm).isPresent()) {
      throw new ConflictException(
          "a later restore into this cluster's folder has taken the archive over");
    }
  }

  /** Records that the take-over is an operator's order, and not only a new archive's beginning. */
  public void declareReal(long firstTerm) throws IOException {
    ArchiveIdentity.add(archive, Kind.DECLARED, Long.toString(firstTerm), new byte[0]);
  }

  /** Whether {@link #declareReal} has been called for the restore with this first term. */
  boolean isDeclaredReal(long firstTerm) {
    return identity
        .records()
        .contains(
            new ArchiveIdentity.Entry(
                archive.incarnation(), Kind.DECLARED, Long.toString(firstTerm)));
  }

  /**
   * Whether this is a rehearsal's archive, or one that a restored cluster began and that nobody has
   * declared real. Neither knows what became of the cluster that it was restored from.
   */
  boolean mayBeARehearsals() throws IOException {
    long owner = lastOtherOwner();
    if (owner > 0
        && lastPartOf(owner)
            .lastReadableChunk()
            .filter(end -> end.terms().isRehearsal())
            .isPresent()) {
      return true;
    }
    return owner > 0
        && identity.first(Kind.DECLARED, owner).isEmpty()
        && identity.records().stream().allMatch(record -> record.incarnation() >= owner)
        && writers().headSet(owner).isEmpty();
  }

  /** The last incarnation but the archive's own that has taken it over, or else 0. */
  long lastOtherOwner() {
    return chain.stream()
        .mapToLong(TakeOver::incarnation)
        .filter(each -> each != archive.incarnation())
        .max()
        .orElse(0);
  }

  /** Records that the archive's own incarnation goes on in another place. */
  public void leaveFor(URI url) throws IOException {
    byte[] text = url.toString().getBytes(UTF_8);
    ArchiveIdentity.add(archive, Kind.LEFT, archive.key().nameOf(text), text);
  }

  /**
   * The same for a move, which has put its ID into the other place. It replaces the records of
   * earlier moves, where the store allows that.
   */
  void leaveFor(URI url, String move) throws IOException {
    if (nextPlaces().contains(url)) {
      return;
    }
    ArchiveIdentity.add(archive, Kind.LEFT, move, url.toString().getBytes(UTF_8));
    try {
      for (ArchiveIdentity.Entry earlier : departuresOf(archive.incarnation())) {
        earlier.deleteFrom(archive);
      }
    } catch (IOException _) {
      // Both places are named then, and the earlier leads on to the later.
    }
  }

  /** Whether the archive's own incarnation has gone on in another place. */
  boolean hasLeft() {
    return !departuresOf(archive.incarnation()).isEmpty();
  }

  /** Where it has gone on, as far as those records can be read. */
  List<URI> nextPlaces() throws IOException {
    List<URI> urls = new ArrayList<>();
    for (ArchiveIdentity.Entry left : departuresOf(archive.incarnation())) {
      contentOf(left).ifPresent(url -> urls.add(URI.create(url.asUtf8())));
    }
    return urls;
  }

  private List<ArchiveIdentity.Entry> departuresOf(long incarnation) {
    return departures().stream().filter(left -> left.incarnation() == incarnation).toList();
  }

  /** A place that also has a move's arrival has since become a mirror of where that move led. */
  private List<ArchiveIdentity.Entry> departures() {
    List<String> arrived =
        identity.all(Kind.ARRIVING).stream().map(ArchiveIdentity.Entry::value).toList();
    return identity.all(Kind.LEFT).stream()
        .filter(left -> !arrived.contains(left.value()))
        .toList();
  }

  /** Release 0.3.0 let such an incarnation mark its successor's archive as moved. */
  private boolean isSucceeded(long incarnation) {
    return chain.stream()
        .anyMatch(
            next ->
                next.incarnation > incarnation && identity.historyOf(next.incarnation).isPresent());
  }

  /** Names the history that writes as the archive's own incarnation. */
  void register(HistoryId history) throws IOException {
    KeyClaim.make(archive);
    SortedSet<Long> others = writers();
    others.remove(archive.incarnation());
    byte[] content = Json.write(new Registration(FORMAT, endsOf(others))).array();
    ArchiveIdentity.add(archive, Kind.HISTORY, history.hex(), content);
  }

  /** Whether the restore with this first term has taken the archive over. */
  public boolean isRecorded(long firstTerm) {
    return takeOverBy(archive.incarnation()).filter(own -> own.firstTerm == firstTerm).isPresent();
  }

  /** The parts that the archive's own has succeeded, and whose objects its writer may delete. */
  List<Long> succeeded() throws IOException {
    long own = epochs.incarnationOf(archive.incarnation());
    return archive.incarnations().stream()
        .filter(part -> part < archive.incarnation())
        .filter(part -> takeOverBy(own).isPresent() || epochs.incarnationOf(part) == own)
        .toList();
  }

  /** Whether the restore with this first term took the archive over, and has since been redone. */
  boolean wasRedone(long firstTerm) {
    return !isRecorded(firstTerm)
        && chain.stream()
            .anyMatch(
                each -> each.incarnation == archive.incarnation() && each.firstTerm == firstTerm);
  }

  /** The archive at the part in which an incarnation's history goes on. */
  Archive lastPartOf(long incarnation) {
    return archive.in(epochs.lastPartOf(incarnation));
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
    for (ArchiveIdentity.Entry left : departuresOf(incarnation)) {
      urls.add(contentOf(left).map(Bytes::asUtf8).orElse("another place"));
    }
    if (!urls.isEmpty()) {
      throw new ConflictException(
          "the archive has moved to %s; use that url".formatted(String.join(" or ", urls)));
    }
  }

  /** Where the archive's own incarnation must look for its parent's archive, if not here. */
  Optional<URI> parentsNextPlace() throws IOException {
    if (isEmpty()) {
      throw new IOException("it has nothing of this cluster");
    }
    for (ArchiveIdentity.Entry left : departures().reversed()) {
      if (left.incarnation() < archive.incarnation() && !isSucceeded(left.incarnation())) {
        Bytes url =
            contentOf(left)
                .orElseThrow(
                    () -> new IOException("it has moved, and the note of where to is damaged"));
        return Optional.of(URI.create(url.asUtf8()));
      }
    }
    return Optional.empty();
  }

  /** What the archive records rules the request out, so asking again will not help. */
  static final class ConflictException extends IOException {
    private static final long serialVersionUID = 1;

    ConflictException(String message) {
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
    identity.requireNoneDoubtful(archive);
    var rivals = new TreeSet<Long>();
    for (long incarnation : incarnations().reversed()) {
      if (hadTheArchiveBy(incarnation, millis)) {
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
    LogChunk newest = lastPartOf(rivals.last()).lastReadableChunk().orElse(null);
    boolean newestHasAll = named.size() < 2;
    List<String> choices = new ArrayList<>();
    for (long rival : rivals) {
      Archive part = lastPartOf(rival);
      TxId end = part.lastReadableChunk().map(LogChunk::end).orElse(TxId.ZERO);
      TxId vouched = LogReach.provedIn(part).lastCommit();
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
      ends.add(new End(each, lastPartOf(each).lastSpan().map(Archive.Span::last).orElse(0L)));
    }
    return ends;
  }

  /** A restored cluster is a rehearsal until its take-over, however long before that it ran. */
  private boolean hadTheArchiveBy(long incarnation, long millis) throws IOException {
    TakeOver recorded = takeOverBy(incarnation).orElse(null);
    if (recorded == null) {
      // Its terms began at the millisecond of its restore, which may be long after its init.
      Archive part = lastPartOf(incarnation);
      long term = part.incarnation() == incarnation ? part.lastTerm() : incarnation;
      boolean hasWritten =
          part.incarnation() != incarnation || term > 0 || part.lastSpan().isPresent();
      return hasWritten
          && incarnation <= millis
          && (term <= millis
              || part.lastReadableChunk()
                  .filter(chunk -> chunk.terms().incarnation().term() <= millis)
                  .isPresent());
    }
    if (millis == Long.MAX_VALUE) {
      return true;
    }
    Optional<Bytes> content = contentOf(recorded.record);
    if (content.isPresent()) {
      Moment moment = Json.read(content.get(), Moment.class);
      Archive.requireFormat(moment.format(), FORMAT);
      return Math.max(moment.millis(), recorded.firstTerm) <= millis;
    }
    if (recorded.firstTerm <= millis) {
      requireSurelyBefore(recorded, millis);
    }
    return recorded.firstTerm <= millis;
  }

  /**
   * A take-over of unknown time came before its cluster's first copy of the state, and at most a
   * moment before its parent's last commit. That matters only if the parent ran on after the
   * restore.
   */
  private void requireSurelyBefore(TakeOver undated, long millis) throws IOException {
    SortedSet<Long> earlier = writers().headSet(undated.incarnation);
    if (earlier.isEmpty()) {
      return;
    }
    long parentsLast = ArchiveRestore.latestMillis(lastPartOf(earlier.last()), _ -> true);
    Archive own = archive.in(undated.incarnation);
    if (parentsLast > undated.firstTerm
        && (parentsLast > millis
            || StateCopy.until(own, millis).stream()
                .noneMatch(copy -> copy.millis() >= parentsLast))) {
      throw new IOException(
          ("the archive does not say whether incarnation %d had taken it over from incarnation %d by"
                  + " then, and both were running. Give --incarnation the number that you mean")
              .formatted(undated.incarnation, earlier.last()));
    }
  }

  /** The incarnations that have a part here. */
  private SortedSet<Long> writers() throws IOException {
    var all = new TreeSet<Long>();
    archive.incarnations().forEach(part -> all.add(epochs.incarnationOf(part)));
    epochs.recoveries().forEach(recovery -> all.add(recovery.incarnation()));
    return all;
  }

  private SortedSet<Long> incarnations() throws IOException {
    SortedSet<Long> all = writers();
    inForce().forEach(each -> all.add(each.incarnation));
    return all;
  }

  /** Of a restore that was redone, the last counts. */
  Optional<TakeOver> takeOverBy(long incarnation) {
    return chain.stream()
        .filter(each -> each.incarnation == incarnation)
        .max(Comparator.comparingLong(TakeOver::firstTerm));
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
