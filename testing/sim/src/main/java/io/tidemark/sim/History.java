package io.tidemark.sim;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.log.LogEntry;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.sim.Violation.Rule;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Every transaction that any leader has issued, as a tree, and the one branch that is committed. It
 * is the model: it shares no code with the status rules or the store that it judges.
 */
final class History {
  /** One transaction, and the state that running its branch one by one leads to. */
  static final class Version {
    private final TxId id;
    private final @Nullable Version parent;
    private final @Nullable LogEntry entry;
    private Bank.@Nullable Move move;
    private Bank.@Nullable State state;
    private int syncedBy;
    private @Nullable Membership members;

    private Version(TxId id, @Nullable Version parent, @Nullable LogEntry entry) {
      this.id = id;
      this.parent = parent;
      this.entry = entry;
      if (entry != null && entry.kind() == LogEntry.Kind.MEMBERS) {
        members = Membership.decode(ByteBuffer.wrap(entry.payload()));
      } else if (parent != null) {
        members = parent.members;
      }
    }

    TxId id() {
      return id;
    }

    Version parent() {
      return requireNonNull(parent);
    }

    LogEntry entry() {
      return requireNonNull(entry);
    }

    Bank.@Nullable Move move() {
      return move;
    }

    Bank.State state() {
      var unknown = new ArrayDeque<Version>();
      Version known = this;
      for (; known.state == null; known = known.parent()) {
        unknown.push(known);
      }
      Bank.State running = known.state;
      for (Version next : unknown) {
        boolean data =
            next.entry != null
                && next.entry.kind() == LogEntry.Kind.DATA
                && (next.move != null || Bank.isMove(next.entry, next.id));
        Violation.unless(!data || next.move != null, Rule.ONCE_ONLY, next.id, "answers no request");
        if (next.move != null) {
          boolean stale = running.conflictsWith(next.move);
          Violation.unless(!stale, Rule.SERIALIZABLE, next.id, "is", next.move, "after", running);
          running = running.after(next.move, next.id);
        }
        next.state = running;
      }
      return running;
    }

    /** Whether {@code other} is this version or comes before it on its branch. */
    boolean includes(TxId other) {
      Version version = this;
      while (version.id.seqno() > other.seqno()) {
        version = version.parent();
      }
      return version.id.equals(other);
    }
  }

  private final Map<TxId, Version> versions = new HashMap<>();
  private final Dates dates = new Dates();
  private final List<TxId> issued = new ArrayList<>();
  private final List<Version> termStarts = new ArrayList<>();
  private final List<Version> committed = new ArrayList<>();
  private final Map<Integer, Bank.Move> requested = new HashMap<>();
  private final Map<Integer, Integer> attempts = new HashMap<>();
  private final Map<Integer, List<TxId>> idsByRequest = new HashMap<>();

  private final List<Version> memberChanges = new ArrayList<>();
  private final Map<NodeId, Integer> bits = new HashMap<>();

  History(Membership founders) {
    var origin = new Version(TxId.ZERO, null, null);
    origin.state = Bank.State.OPENING;
    origin.members = founders;
    versions.put(TxId.ZERO, origin);
    committed.add(origin);
  }

  void enrol(Machine machine) {
    bits.put(machine.id(), 1 << machine.index());
  }

  /** The members as of the watermark. */
  Membership members() {
    return requireNonNull(committed.getLast().members);
  }

  /** Whether no change of members is on its way, and every roll call would know that. */
  boolean membersAreSettled() {
    List<Version> kept =
        memberChanges.stream().filter(change -> status(change.id) != TxStatus.INVALID).toList();
    List<NodeId> staying = members().votersAndStaging();
    return kept.stream().allMatch(change -> status(change.id) == TxStatus.COMMITTED)
        && kept.reversed().stream()
            .limit(2)
            .allMatch(v -> staying.containsAll(requireNonNull(v.members).votersAndStaging()));
  }

  /** Whether the last two Committed lists, which a roll call goes by, both leave the node out. */
  boolean hasLeft(NodeId node) {
    return !members().contains(node)
        && memberChanges.reversed().stream()
            .filter(change -> status(change.id) == TxStatus.COMMITTED)
            .limit(2)
            .noneMatch(change -> requireNonNull(change.members).contains(node));
  }

  /** A leader counts by its latest list, which may come after the version that it commits. */
  private boolean isOnAMajority(Version version) {
    return isOnAMajority(version, requireNonNull(version.members))
        || memberChanges.stream()
            .filter(change -> change.includes(version.id))
            .anyMatch(change -> isOnAMajority(version, requireNonNull(change.members)));
  }

  private boolean isOnAMajority(Version version, Membership members) {
    return 2 * votersAmong(version.syncedBy, members) > members.voters().size();
  }

  Version version(TxId id) {
    Version version = versions.get(id);
    if (version == null) {
      throw new Violation(Rule.UNIQUE_IDS, id + " was never issued");
    }
    return version;
  }

  /**
   * Whether it is wrong to call the ID not issued. The one exception is consensus's own entries
   * from before the first term that committed: no client saw them, and they look like a restored
   * cluster's old IDs.
   */
  boolean isIssued(TxId id) {
    Version version = versions.get(id);
    return version != null
        && (version.move != null
            || (committed.size() > 1 && id.term() >= committed.get(1).id.term()));
  }

  List<TxId> issued() {
    return issued;
  }

  /** The highest watermark that any node has published. */
  TxId watermark() {
    return committed.getLast().id;
  }

  Version committedAt(long seqno) {
    return committed.get((int) seqno);
  }

  /** The status that an ID had when the {@link #watermark} stood at {@code watermark}. */
  TxStatus status(TxId id, TxId watermark) {
    if (id.seqno() <= watermark.seqno()) {
      return committed.get((int) id.seqno()).id.equals(id) ? TxStatus.COMMITTED : TxStatus.INVALID;
    }
    return id.term() < watermark.term() ? TxStatus.INVALID : TxStatus.PENDING;
  }

  TxStatus status(TxId id) {
    return status(id, watermark());
  }

  /** Takes note of an entry that follows {@code previous} in some node's log. */
  void appended(LogEntry entry, TxId previous) {
    Version known = versions.get(new TxId(entry.term(), entry.firstSeqno()));
    if (known != null) {
      boolean same = Objects.equals(entry, known.entry) && known.parent().id.equals(previous);
      Violation.unless(same, Rule.UNIQUE_IDS, entry, "after", previous, "is also", known.entry);
      return;
    }
    dates.appended(entry, previous);
    Version parent = version(previous);
    for (long seqno = entry.firstSeqno(); seqno <= entry.lastSeqno(); seqno++) {
      parent = new Version(new TxId(entry.term(), seqno), parent, entry);
      Violation.unless(versions.put(parent.id, parent) == null, Rule.UNIQUE_IDS, parent.id);
      issued.add(parent.id);
    }
    if (entry.kind() == LogEntry.Kind.DATA) {
      Bank.movesIn(entry).forEach((seqno, move) -> executed(new TxId(entry.term(), seqno), move));
    }
    if (entry.kind() == LogEntry.Kind.MEMBERS) {
      memberChanges.add(parent);
    }
    if (entry.term() != previous.term()) {
      termStarts.add(parent);
    }
  }

  void requested(Bank.Move move) {
    requested.put(move.number(), move);
    attempts.merge(move.number(), 1, Integer::sum);
  }

  int attemptsAt(Bank.Move move) {
    return attempts.getOrDefault(move.number(), 0);
  }

  /** Whether any log has ever held a transaction for the move. */
  boolean wasSequenced(Bank.Move move) {
    return idsByRequest.containsKey(move.number());
  }

  /** Whether any version from {@code since} on, on any branch, changes what the move read. */
  boolean hasConflict(Bank.Move move, TxId since) {
    return versions.values().stream()
        .anyMatch(v -> v.id.seqno() >= since.seqno() && v.state().conflictsWith(move));
  }

  /** The moves that are Committed. */
  List<Bank.Move> committedMoves() {
    return committed.stream().map(Version::move).filter(Objects::nonNull).toList();
  }

  /** Takes note of which request the log says that a new transaction answers. */
  private void executed(TxId id, int number) {
    Bank.Move move = requireNonNull(requested.get(number));
    Version version = version(id);
    Violation.unless(version.move == null, Rule.UNIQUE_IDS, id, "is", move, "and", version.move);
    version.move = move;
    List<TxId> earlier = idsByRequest.computeIfAbsent(move.number(), _ -> new ArrayList<>());
    for (TxId other : earlier) {
      Violation.unless(!version.includes(other), Rule.ONCE_ONLY, move, "is", other, "and", id);
    }
    earlier.add(id);
  }

  void synced(Machine machine, TxId through) {
    int bit = 1 << machine.index();
    for (Version v = version(through); v != null && (v.syncedBy & bit) == 0; v = v.parent) {
      v.syncedBy |= bit;
    }
  }

  /** Takes note of a node's watermark, and says whether it is a new highest. */
  boolean commit(TxId id, Node node) {
    TxId before = watermark();
    Version version = version(id);
    boolean higher = id.seqno() > before.seqno();
    boolean agrees = higher ? version.includes(before) : status(id) == TxStatus.COMMITTED;
    Violation.unless(agrees, Rule.COMMITTED_FOR_GOOD, node, "commits", id, "beside", before);
    if (higher) {
      Violation.unless(isOnAMajority(version), Rule.SYNCED_BY_MAJORITY, node, "commits", id);
      requireUnbeatable(version, node);
      requireNoRivalList(version, node);
      int end = committed.size();
      for (Version v = version; v.id.seqno() > before.seqno(); v = v.parent()) {
        committed.add(v);
      }
      Collections.reverse(committed.subList(end, committed.size()));
    }
    return higher;
  }

  /**
   * A log that lacks a commit and ends in a later term could still win an election, unless a
   * majority holds the commit under an entry of a later term still.
   */
  private void requireUnbeatable(Version commit, Node node) {
    long rivalTerm = 0;
    long shieldTerm = commit.id.term();
    for (Version start : termStarts) {
      if (start.id.term() <= commit.id.term()) {
        continue;
      }
      if (!start.includes(commit.id)) {
        rivalTerm = Math.max(rivalTerm, start.id.term());
      } else if (isOnAMajority(start)) {
        shieldTerm = Math.max(shieldTerm, start.id.term());
      }
    }
    Violation.unless(
        rivalTerm < shieldTerm,
        Rule.COMMITTED_FOR_GOOD,
        node,
        "commits",
        commit.id,
        "which could lose to term",
        rivalTerm);
  }

  /**
   * A list of members that lost out must leave its voters no majority that would still vote for it.
   */
  private void requireNoRivalList(Version commit, Node node) {
    for (Version rival : memberChanges) {
      if (rival.id.term() < commit.id.term() && !committedIncludes(commit, rival)) {
        int ahead = 0;
        for (Version start : termStarts) {
          ahead |= start.id.term() > rival.id.term() ? start.syncedBy : 0;
        }
        Membership list = requireNonNull(rival.members);
        Violation.unless(
            list.voters().size() - votersAmong(ahead, list) < list.quorum(),
            Rule.COMMITTED_FOR_GOOD,
            node,
            "commits",
            commit.id,
            "which could lose to",
            list);
      }
    }
  }

  private boolean committedIncludes(Version commit, Version other) {
    return other.id.seqno() <= watermark().seqno()
        ? status(other.id) == TxStatus.COMMITTED
        : commit.includes(other.id);
  }

  private long votersAmong(int machines, Membership members) {
    return members.voters().stream()
        .filter(id -> (machines & bits.getOrDefault(id, 0)) != 0)
        .count();
  }
}
