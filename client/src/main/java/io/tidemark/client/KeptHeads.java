package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a client knows to be Committed, and in which history. To keep that across a restart, save
 * the {@link #toString text} of {@link TidemarkClient#heads}, and give it to {@link
 * ClientBuilder#heads}. Immutable, and holds no secret.
 *
 * <p>Each history has its own heads, so a visit to a rehearsal replaces none of production's. A
 * later ID alone replaces nothing either: a cluster that went back may commit 4.6 and lack 3.24.
 *
 * <p>A head that is no longer shown, because one of a later term stands for it or the cluster has
 * given it up, is still remembered. Nodes that were restored from one side of an unnoticed fork
 * take the other side's commits for Invalid, and only such a head can tell the client otherwise.
 */
public final class KeptHeads {
  public static final KeptHeads NONE = new KeptHeads(List.of(), List.of(), List.of());

  private static final int MAX_HISTORIES = 16;

  /** A client that follows a restore shows the heads of two histories. */
  private static final int MAX_PER_HISTORY = CarriedHead.MAX_SHOWN / 2;

  private static final int MAX_PAST = 64;

  private static final String FIRST_LINE = "tidemark heads 1";
  private static final String EPOCH = "epoch ";
  private static final String HEAD = "head ";
  private static final String PAST = "past ";
  private static final Comparator<CarriedHead> BY_ID = Comparator.comparing(h -> h.head().id());

  /** One for each history that is pinned. The one in use is last. */
  private final List<Epoch> epochs;

  private final List<CarriedHead> heads;

  /**
   * The heads that are no longer shown, one for each leader, in the order of their setting aside.
   */
  private final List<Head> past;

  private KeptHeads(List<Epoch> epochs, List<CarriedHead> heads, List<Head> past) {
    this.past = past;
    this.epochs = epochs;
    this.heads = heads;
  }

  /** Reads what {@link #toString} gave, or refuses it with {@code BAD_REQUEST}. */
  public static KeptHeads parse(String text) {
    List<String> lines = text.strip().lines().toList();
    if (lines.isEmpty()
        || !lines.get(0).equals(FIRST_LINE)
        || !last(lines).equals(checksum(lines.subList(0, lines.size() - 1)))) {
      throw damaged();
    }
    List<Epoch> epochs = new ArrayList<>();
    List<CarriedHead> heads = new ArrayList<>();
    List<Head> past = new ArrayList<>();
    for (String line : lines.subList(1, lines.size() - 1)) {
      if (line.startsWith(EPOCH)) {
        epochs.add(Epoch.parse(line.substring(EPOCH.length())));
      } else if (line.startsWith(HEAD)) {
        heads.add(CarriedHead.parse(line.substring(HEAD.length())));
      } else if (line.startsWith(PAST)) {
        past.add(CarriedHead.parse(line.substring(PAST.length())).head());
      } else {
        throw damaged();
      }
    }
    return new KeptHeads(epochs, List.of(), List.of()).withAll(heads).remembering(past);
  }

  /** The epoch that the client is in. Empty until a node has named one. */
  public Optional<Epoch> epoch() {
    return epochs.isEmpty() ? Optional.empty() : Optional.of(last(epochs));
  }

  /** The last ID of that epoch that the client knows to be Committed, or 0.0. */
  public TxId committed() {
    return newest(!awaitsSignature());
  }

  /** Whether the client was told of a commit that none of its signed heads reaches. */
  public boolean awaitsSignature() {
    return newest(false).compareTo(newest(true)) > 0;
  }

  /**
   * These heads, with the changes that took one client from {@code before} to {@code after}. With
   * it, clients that share a file lose none of each other's heads.
   */
  public KeptHeads merge(KeptHeads before, KeptHeads after) {
    List<Epoch> pinned = new ArrayList<>(epochs);
    after.epochs.stream()
        .filter(each -> !pins(each.history()))
        .forEach(each -> pinned.add(0, each));
    List<Head> setAside = after.past.stream().filter(head -> !before.past.contains(head)).toList();
    var merged = new KeptHeads(pinned, heads, past).remembering(setAside);
    Optional<Epoch> inUse =
        after.epoch().equals(before.epoch()) ? epoch().or(after::epoch) : after.epoch();
    merged =
        merged
            .without(before.without(after.heads).heads)
            .withAll(after.without(before.heads).heads);
    List<HistoryId> wanted = after.epochs.stream().map(Epoch::history).toList();
    return inUse.isEmpty() ? merged : merged.using(inUse.get(), wanted);
  }

  boolean pins(HistoryId history) {
    for (Epoch epoch : epochs) {
      if (epoch.history().equals(history)) {
        return true;
      }
    }
    return false;
  }

  List<CarriedHead> of(HistoryId history) {
    return heads.stream().filter(kept -> historyOf(kept).equals(history)).toList();
  }

  /** Whether a head of the present epoch, or one from the past, shows the ID to be Committed. */
  boolean showsCommitted(TxId id) {
    Stream<Head> present =
        heads.stream().map(CarriedHead::head).filter(head -> isInUse(head.epoch()));
    return Stream.concat(present, past.stream())
        .filter(head -> head.id().term() == id.term())
        .anyMatch(
            head ->
                id.seqno() <= head.id().seqno()
                    && id.seqno() >= (head.termStart() > 0 ? head.termStart() : head.id().seqno()));
  }

  /** Whether the ID's term began at a later sequence number, so that it was never issued. */
  boolean showsTermBeganAfter(TxId id) {
    return heads.stream()
        .map(CarriedHead::head)
        .anyMatch(
            head ->
                isInUse(head.epoch())
                    && head.id().term() == id.term()
                    && id.seqno() < head.termStart());
  }

  boolean isInUse(Epoch epoch) {
    return !epochs.isEmpty() && last(epochs).equals(epoch);
  }

  /**
   * Moves to an epoch. Its oldest and newest ancestors are pinned too, so that a client whose first
   * contact was a rehearsal still accepts production.
   */
  KeptHeads follow(Epoch epoch, List<HistoryId> ancestors) {
    List<HistoryId> wanted =
        ancestors.isEmpty() ? ancestors : List.of(ancestors.get(0), last(ancestors));
    List<Epoch> pinned = new ArrayList<>(epochs);
    wanted.stream().distinct().filter(id -> !pins(id)).forEach(id -> pinned.add(new Epoch(id, 0)));
    return new KeptHeads(pinned, heads, past).using(epoch, wanted);
  }

  /**
   * Adds a head from a node, in place of those of its kind that it stands for.
   *
   * @param confirmed the heads that this node has found in its own log
   */
  KeptHeads with(CarriedHead fresh, Collection<CarriedHead> confirmed) {
    List<CarriedHead> kept = new ArrayList<>(heads.size() + 1);
    KeptHeads before = this;
    for (CarriedHead old : heads) {
      boolean alike = old.isSigned() == fresh.isSigned() && historyOf(old).equals(historyOf(fresh));
      boolean sameLeader = alike && areOfOneLeader(old.head(), fresh.head());
      boolean later = BY_ID.compare(old, fresh) > 0;
      if (sameLeader && later) {
        return this;
      }
      if (!sameLeader && (!alike || later || !confirmed.contains(old))) {
        kept.add(old);
      } else if (!sameLeader && !old.isSigned()) {
        before = before.remembering(List.of(old.head()));
      }
    }
    kept.add(fresh);
    var result = new KeptHeads(epochs, kept, before.past);
    return kept.size() <= MAX_PER_HISTORY
        ? result
        : result.without(
            result.of(historyOf(fresh)).stream()
                .sorted(BY_ID.reversed())
                .skip(MAX_PER_HISTORY)
                .toList());
  }

  KeptHeads without(Collection<CarriedHead> dropped) {
    return new KeptHeads(
        epochs, heads.stream().filter(kept -> !dropped.contains(kept)).toList(), past);
  }

  /** Remembers heads that will not be shown any more. Beyond the bound, the first is forgotten. */
  KeptHeads remembering(List<Head> setAside) {
    List<Head> all = new ArrayList<>(past);
    for (Head head : setAside) {
      all.removeIf(old -> areOfOneLeader(old, head) && old.id().compareTo(head.id()) <= 0);
      if (all.stream().noneMatch(old -> areOfOneLeader(old, head))) {
        all.add(head);
      }
    }
    return new KeptHeads(
        epochs, heads, List.copyOf(all.subList(Math.max(0, all.size() - MAX_PAST), all.size())));
  }

  private KeptHeads withAll(List<CarriedHead> fresh) {
    KeptHeads result = this;
    for (CarriedHead head : fresh) {
      result = result.with(head, List.of());
    }
    return result;
  }

  /** Beyond the bound, forgets the histories that were used longest ago and are not wanted. */
  private KeptHeads using(Epoch epoch, List<HistoryId> wanted) {
    List<Epoch> pinned = new ArrayList<>(epochs);
    pinned.removeIf(each -> each.history().equals(epoch.history()));
    List<HistoryId> forgotten =
        pinned.stream()
            .map(Epoch::history)
            .filter(history -> !wanted.contains(history))
            .limit(Math.max(0, pinned.size() + 1 - MAX_HISTORIES))
            .toList();
    pinned.removeIf(each -> forgotten.contains(each.history()));
    pinned.add(epoch);
    return new KeptHeads(
        pinned, heads.stream().filter(kept -> !forgotten.contains(historyOf(kept))).toList(), past);
  }

  private TxId newest(boolean signed) {
    return heads.stream()
        .filter(kept -> kept.isSigned() == signed && isInUse(kept.head().epoch()))
        .max(BY_ID)
        .map(kept -> kept.head().id())
        .orElse(TxId.ZERO);
  }

  static boolean areOfOneLeader(Head one, Head other) {
    return one.id().term() == other.id().term()
        && one.termHash() == other.termHash()
        && one.epoch().equals(other.epoch());
  }

  private static <T> T last(List<T> list) {
    return list.get(list.size() - 1);
  }

  private static HistoryId historyOf(CarriedHead carried) {
    return carried.head().epoch().history();
  }

  private static TidemarkException damaged() {
    return TidemarkException.badRequest("the saved heads are damaged, or of a later release");
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeptHeads that
        && epochs.equals(that.epochs)
        && heads.equals(that.heads)
        && past.equals(that.past);
  }

  @Override
  public int hashCode() {
    return Objects.hash(epochs, heads, past);
  }

  /** Lines of ASCII, usually under 10 KiB. */
  @Override
  public String toString() {
    List<String> lines = new ArrayList<>(List.of(FIRST_LINE));
    epochs.forEach(epoch -> lines.add(EPOCH + epoch));
    heads.forEach(head -> lines.add(HEAD + head.token()));
    past.forEach(head -> lines.add(PAST + CarriedHead.unsigned(head).token()));
    lines.add(checksum(lines));
    return String.join("\n", lines) + "\n";
  }

  private static String checksum(List<String> lines) {
    var crc = new CRC32C();
    crc.update(Bytes.utf8(String.join("\n", lines)).array());
    return "crc32c %08x".formatted(crc.getValue());
  }
}
