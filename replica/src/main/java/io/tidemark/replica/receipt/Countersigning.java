package io.tidemark.replica.receipt;

import com.google.common.collect.Lists;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.TreeHead;
import io.tidemark.api.receipt.RevokedSerials;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.tree.TreeView;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Peer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a majority comes to sign one head. The leader signs a head and sends it to all. Each node
 * that has that commit on its own disk, and has come to the same root by itself, signs the same
 * text and sends that to all. So every node has the signatures, and no log entry is needed.
 *
 * <p>One thread steps it. Any thread may call {@link #hear} and {@link #notarised}.
 */
final class Countersigning {
  private static final Logger LOG = LoggerFactory.getLogger(Countersigning.class);

  /** The least time between two heads, while the tree or the signers change. */
  private static final long BUSY_GAP_NANOS = Duration.ofMillis(290).toNanos();

  /** Otherwise the leader asks this often, which also makes up for lost messages and restarts. */
  private static final long IDLE_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** Notaries ask twice as often, so they all sign the same heads. */
  private static final long NOTARY_GAP_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * How long a head that has its majority waits for the other voters. With their signatures too, a
   * receipt still verifies under a policy in which a minority has other keys.
   */
  private static final long STRAGGLER_NANOS = Duration.ofMillis(250).toNanos();

  private static final Comparator<SharedHead> BY_AGE =
      Comparator.comparing((SharedHead each) -> each.head().id())
          .thenComparingLong(each -> each.tree().size());

  private static final int MOST_HEADS = 64;
  private static final int MOST_WAITING = 2048;
  private static final int MOST_LINES_IN_A_MESSAGE = 48;

  /** What the node has found for itself: a head that is Committed and on its disk, and its tree. */
  record Own(
      ReplicaStatus status, Head head, @Nullable TreeView tree, @Nullable StoredSigners signers) {}

  /** A head that a majority has signed, and that agrees with this node's own log and tree. */
  record Agreed(SharedHead head, boolean isForNotaries) {}

  private record Heard(String from, Peer.Countersigned message) {}

  private record Notarised(SharedHead head, HeadNote.Signature line) {}

  private static final class Round {
    final SharedHead head;
    boolean isAsked;
    boolean isForNotaries;
    boolean isConfirmed;
    boolean isRefused;
    OptionalLong majorityAtNanos = OptionalLong.empty();
    @Nullable Agreed listed;

    Round(SharedHead head) {
      this.head = head;
    }

    boolean isListed() {
      return listed != null && listed.isForNotaries == isForNotaries;
    }
  }

  private final SigningHost host;
  private final Queue<Heard> inbox = new ArrayBlockingQueue<>(MOST_WAITING);
  private final Queue<Notarised> notarised = new ArrayBlockingQueue<>(MOST_WAITING);
  private final SequencedMap<Bytes, Round> rounds = new LinkedHashMap<>();
  private final Map<String, Bytes> keys = new TreeMap<>();
  private List<Agreed> agreed = List.of();
  private @Nullable SharedHead lastAsked;
  private long askedAtNanos;
  private long askedNotariesAtNanos;
  private long disagreements;
  private volatile boolean isWanted;
  private boolean hasSaidWanted;

  Countersigning(SigningHost host, long nowNanos) {
    this.host = host;
    keys.put(host.name(), host.publicKey());
    askedAtNanos = nowNanos - IDLE_GAP_NANOS;
    askedNotariesAtNanos = nowNanos - NOTARY_GAP_NANOS;
  }

  void hear(String from, Peer.Countersigned message) {
    var _ = inbox.offer(new Heard(from, message));
  }

  /** Adds a notary's cosignature to a head, here at once and soon on the other nodes. */
  void notarised(SharedHead head, HeadNote.Signature line) {
    head.addNotary(line);
    var _ = notarised.offer(new Notarised(head, line));
  }

  /** A client has asked this node for a receipt or a policy. Its messages tell the leader so. */
  void want() {
    isWanted = true;
  }

  /** Whether a client has asked this node or another. */
  boolean isWanted() {
    return isWanted;
  }

  /** The key with which each node was last heard to sign. */
  Map<String, Bytes> keys() {
    return Collections.unmodifiableMap(keys);
  }

  /** How many heads had another root than this node's tree. */
  long disagreements() {
    return disagreements;
  }

  /** Signs and sends what is due. Returns the recent heads that are agreed, oldest first. */
  List<Agreed> step(Own own, long nowNanos) {
    for (Heard heard = inbox.poll(); heard != null; heard = inbox.poll()) {
      take(heard.from, heard.message);
    }
    if (own.status.leading() && own.status.hasLease(nowNanos)) {
      askIfDue(own, nowNanos);
    }
    passOnNotaries();
    List<String> voters = host.members().voters().stream().map(NodeId::name).toList();
    if (!agreed.isEmpty() && !agreed.getLast().head.head().epoch().equals(own.head.epoch())) {
      agreed = List.of();
    }
    if (isWanted && !hasSaidWanted && own.signers == null && !rounds.isEmpty()) {
      rounds.lastEntry().getValue().isAsked = true;
    }
    for (Round round : rounds.values()) {
      if ((round.isAsked || !round.isListed())
          && round.head.head().epoch().equals(own.head.epoch())
          && confirm(round, own)) {
        if (round.isAsked) {
          sign(round, false);
        }
        if (!round.isListed() && isSettled(round, voters, nowNanos)) {
          list(round);
        }
      }
    }
    return agreed;
  }

  private void list(Round round) {
    round.listed = new Agreed(round.head, round.isForNotaries);
    List<Agreed> all = new ArrayList<>(agreed);
    int place = all.size();
    while (place > 0 && BY_AGE.compare(all.get(place - 1).head, round.head) > 0) {
      place--;
    }
    all.add(place, round.listed);
    agreed = List.copyOf(all.subList(Math.max(0, all.size() - MOST_HEADS), all.size()));
  }

  private void take(String from, Peer.Countersigned message) {
    HeadNote note = HeadNote.parse(Wire.bytes(message.getNote()));
    Round round = roundOf(note.head(), note.text());
    if (message.getWanted()) {
      isWanted = true;
    }
    round.isAsked |= message.getAsks();
    round.isForNotaries |= message.getForNotaries();
    if (message.getPublicKey().isEmpty()) {
      note.signatures().forEach(round.head::addNotary);
    } else {
      Bytes key = Wire.bytes(message.getPublicKey());
      keys.put(from, key);
      round.head.add(from, key, note.signatures());
    }
  }

  private void askIfDue(Own own, long nowNanos) {
    // A tree that was just read from the state may be ahead of the head that was read before it.
    if (own.tree != null && own.tree.hashedSeqno() > own.head.id().seqno()) {
      return;
    }
    TreeHead tree = own.tree == null ? TreeHead.EMPTY : own.tree.head();
    boolean isNew =
        lastAsked == null || !lastAsked.tree().equals(tree) || !lastAsked.names(own.signers);
    if (nowNanos - askedAtNanos < (isNew ? BUSY_GAP_NANOS : IDLE_GAP_NANOS)) {
      return;
    }
    String lines =
        (own.signers == null ? "" : own.signers.line() + "\n")
            + RevokedSerials.lineOf(host.revokedSerials())
            + "\n";
    Round round = roundOf(own.head, HeadNote.textOf(own.head, tree).concat(Bytes.utf8(lines)));
    if (nowNanos - askedNotariesAtNanos >= NOTARY_GAP_NANOS) {
      askedNotariesAtNanos = nowNanos;
      round.isForNotaries = true;
    }
    askedAtNanos = nowNanos;
    lastAsked = round.head;
    sign(round, true);
  }

  /** Whether this node has found all that the head says for itself. */
  private boolean confirm(Round round, Own own) {
    TxId id = round.head.head().id();
    if (round.isConfirmed
        || round.isRefused
        || id.seqno() > own.head.id().seqno()
        || !round.head.names(own.signers)) {
      return round.isConfirmed;
    }
    TermHistory terms = own.status.terms();
    if (terms.termAt(id.seqno()) != id.term()
        || terms.isOtherElection(id.term(), round.head.head().termHash())) {
      round.isRefused = true;
      return false;
    }
    TreeHead theirs = round.head.tree();
    TreeHead mine =
        theirs.size() == 0
            ? TreeHead.EMPTY
            : own.tree == null ? null : own.tree.headAt(theirs.size());
    round.isConfirmed = theirs.equals(mine);
    if (mine != null && !round.isConfirmed) {
      round.isRefused = true;
      if (Long.bitCount(++disagreements) == 1) {
        LOG.error(
            "This node does not sign the head at {}: its record has another hash at {} rows",
            id,
            theirs.size());
      }
    }
    return round.isConfirmed;
  }

  private static boolean isSettled(Round round, List<String> voters, long nowNanos) {
    if (round.majorityAtNanos.isPresent()
        && nowNanos - round.majorityAtNanos.getAsLong() >= STRAGGLER_NANOS) {
      return true;
    }
    long signatures = round.head.signaturesOf(voters);
    if (round.majorityAtNanos.isEmpty() && signatures >= Membership.majorityOf(voters.size())) {
      round.majorityAtNanos = OptionalLong.of(nowNanos);
    }
    return signatures == voters.size();
  }

  private void sign(Round round, boolean asks) {
    SharedHead head = round.head;
    List<HeadNote.Signature> lines = host.countersign(head.head().epoch(), head.text());
    head.add(host.name(), host.publicKey(), lines);
    round.isAsked = false;
    hasSaidWanted = isWanted;
    host.broadcast(
        message(head, lines)
            .setPublicKey(Wire.bytes(host.publicKey()))
            .setAsks(asks)
            .setWanted(hasSaidWanted)
            .setForNotaries(round.isForNotaries)
            .build());
  }

  private void passOnNotaries() {
    Map<SharedHead, List<HeadNote.Signature>> byHead = new LinkedHashMap<>();
    for (Notarised next = notarised.poll(); next != null; next = notarised.poll()) {
      byHead.computeIfAbsent(next.head, _ -> new ArrayList<>()).add(next.line);
    }
    byHead.forEach(
        (head, all) ->
            Lists.partition(all, MOST_LINES_IN_A_MESSAGE)
                .forEach(lines -> host.broadcast(message(head, lines).build())));
  }

  private static Peer.Countersigned.Builder message(
      SharedHead head, List<HeadNote.Signature> lines) {
    Bytes note = new HeadNote(head.head(), head.text(), lines).encode();
    return Peer.Countersigned.newBuilder().setNote(Wire.bytes(note));
  }

  private Round roundOf(Head head, Bytes text) {
    Round round = rounds.computeIfAbsent(text, _ -> new Round(new SharedHead(head, text)));
    if (rounds.size() > MOST_HEADS) {
      rounds.pollFirstEntry();
    }
    return round;
  }
}
