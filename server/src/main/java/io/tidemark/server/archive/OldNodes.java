package io.tidemark.server.archive;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.server.config.Address;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.peer.Peers.Greeted;
import io.tidemark.wire.v1.Peer.Greeting;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The nodes that a take-over replaces. One that is cut off cannot tell a take-over from an outage,
 * and would go on confirming writes. So no take-over is recorded until each has said that it will
 * stop, or the operator vouches for that.
 *
 * @param successors the new cluster's members
 */
public record OldNodes(ParentCluster parent, List<NodeConfig.Member> successors) {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final int MOST_POLLS = 120;

  /** A node that has just started may miss a handshake. */
  private static final int MOST_CALLS = 2;

  /** Greets the node at an address. The future has its answer, or fails within seconds. */
  interface Greeter {
    CompletableFuture<Greeted> greet(Address address, boolean dismisses);
  }

  /** Throws unless none of them can run. This is for a restore, which has no node to ask them. */
  public void requireNoneCanRun(Succession succession) throws IOException {
    List<Address> others = thatCanRun(succession);
    if (!others.isEmpty()) {
      throw refusal("the old nodes at %s may still run".formatted(others));
    }
  }

  /**
   * Asks them, records the take-over in both archives, and only then stops them. So a cluster that
   * cannot write there stops nobody, and each stop has a record that says whose it is.
   *
   * @param lastKnown where the parent had its archive, which may be the own place
   * @throws IOException only if nothing has been done
   */
  void replace(
      Archive own, Heir heir, URI lastKnown, long firstTerm, TxId restored, Greeter greeter)
      throws IOException {
    Succession succession = Succession.of(own);
    succession.requireMayTakeOver(firstTerm);
    requireParentIsLast(succession);
    URI place = find(heir, lastKnown);
    List<Address> running =
        heir.visit(place, parents -> requireAllAnswer(Succession.of(parents), firstTerm, greeter));
    try {
      long now = System.currentTimeMillis();
      succession.takeOver(firstTerm, restored, now);
      heir.succeed(place, firstTerm, restored, now);
      // Of two successors that have asked at once, at least one sees the other's record.
      requireParentIsLast(heir.visit(place, Succession::of));
    } catch (IOException e) {
      throw new TidemarkException(
          ErrorCode.UNKNOWN, "the take-over is not complete: " + ArchiveHealth.reasonOf(e));
    }
    stop(running, greeter);
  }

  private static URI find(Heir heir, URI lastKnown) throws IOException {
    try {
      return heir.findParent(lastKnown);
    } catch (IOException e) {
      throw refusal(
          "the old archive %s cannot be read (%s), and so cannot show which nodes last had it"
              .formatted(lastKnown, ArchiveHealth.reasonOf(e)));
    }
  }

  /**
   * Returns those that run, and throws unless each of them can be stopped. It stops none.
   *
   * @param succession that of the parent's archive
   */
  List<Address> requireAllAnswer(Succession succession, long firstTerm, Greeter greeter)
      throws IOException {
    succession.requireMayTakeOver(firstTerm);
    Map<Identity, Greeting> answers = new ConcurrentHashMap<>();
    List<Address> running = thatCanRun(succession);
    List<Address> silent = running;
    for (int calls = 0; calls < MOST_CALLS; calls++) {
      silent =
          without(
              silent,
              greeter,
              false,
              found -> {
                answers.put(found.node(), found.answer());
                return canStop(found.answer());
              });
    }
    if (!silent.isEmpty()) {
      throw refusal("the old nodes at %s do not confirm that they will stop".formatted(silent));
    }
    if (answers.values().stream().map(Greeting::getMachines).distinct().count() > 1) {
      throw refusal("the old nodes do not agree on their machines, so some may have been replaced");
    }
    if (!succession.isRecorded(firstTerm)
        && answers.values().stream().anyMatch(Greeting::getStopped)) {
      throw refusal("the old nodes were stopped by another successor, whose nodes may still run");
    }
    if (!running.isEmpty() && !succession.isKnownToBeReal(parent.incarnation())) {
      throw refusal(
          "the old nodes may be those of a rehearsal, and those that it was made from may still run");
    }
    requireNoneReplaced(answers.keySet(), succession.lastPartOf(parent.incarnation()));
    return running;
  }

  /** A machine that was replaced or removed may not know it, but its certificate is revoked. */
  private static void requireNoneReplaced(Set<Identity> nodes, Archive parents) throws IOException {
    List<String> gone = new ArrayList<>();
    for (Identity node : nodes) {
      String name = node.principal().name();
      if (parents.distrusts(node.serial()) || parents.distrusts(Revocations.NAME_PREFIX + name)) {
        gone.add(name);
      }
    }
    if (!gone.isEmpty()) {
      throw refusal(
          "the machines that answer as %s are revoked, so other old nodes may have replaced them"
              .formatted(gone.stream().sorted().toList()));
    }
  }

  /** Tells these nodes to stop, and waits until each has noted that on its disk. */
  void stop(List<Address> nodes, Greeter greeter) {
    List<Address> running = nodes;
    for (int polls = 0; !running.isEmpty(); polls++) {
      if (polls == MOST_POLLS) {
        throw new TidemarkException(
            ErrorCode.UNKNOWN,
            "the old nodes at %s were told to stop, and have yet to confirm it; ask again"
                .formatted(running));
      }
      Uninterruptibles.sleepUninterruptibly(polls == 0 ? Duration.ZERO : POLL);
      running =
          without(
              running,
              greeter,
              true,
              found -> canStop(found.answer()) && found.answer().getStopped());
    }
  }

  /** A node that knows of more members than were listed may be outvoted by those. */
  private boolean canStop(Greeting answer) {
    return answer.hasStopped()
        && answer.getIncarnation() == parent.incarnation()
        && answer.getMembers() <= parent.peers().size();
  }

  /** Two nodes cannot listen on one address of loopback. Any other may name two machines. */
  private List<Address> thatCanRun(Succession succession) throws IOException {
    requireParentIsLast(succession);
    return parent.peers().stream()
        .map(Address::parse)
        .filter(
            old ->
                successors.stream().noneMatch(own -> own.isOnLoopback() && own.peer().equals(old)))
        .toList();
  }

  private void requireParentIsLast(Succession succession) throws IOException {
    if (parent.peers().isEmpty() || succession.lastOtherOwner() != parent.incarnation()) {
      throw refusal("this cluster's folder does not list the nodes that last had the archive");
    }
  }

  /** Greets all at once, and leaves out those that answer as wanted. */
  private static List<Address> without(
      List<Address> nodes, Greeter greeter, boolean dismisses, Predicate<Greeted> wanted) {
    var answers = nodes.stream().map(node -> greeter.greet(node, dismisses)).toList();
    List<Address> rest = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i++) {
      if (!answers.get(i).thenApply(wanted::test).exceptionally(_ -> false).join()) {
        rest.add(nodes.get(i));
      }
    }
    return rest;
  }

  static IOException refusal(String reason) {
    return new Succession.ConflictException(
        ("the take-over is refused, since %s. Whatever they confirmed afterwards would be lost. Turn"
                + " them off for good, and then give --old-nodes-stopped")
            .formatted(reason));
  }
}
