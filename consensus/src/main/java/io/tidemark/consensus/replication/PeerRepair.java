package io.tidemark.consensus.replication;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.contact.Contact;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.message.Message.Append;
import io.tidemark.consensus.message.Message.Gap;
import io.tidemark.consensus.message.Message.GapRequest;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Route;
import io.tidemark.consensus.message.Route.Hop;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets followers in one region fill each other's gaps. They get their copies over different long
 * links, so a packet that one has lost has usually reached the other. TCP or the leader would take
 * a long round trip to mend that, and a neighbour takes a short one.
 *
 * <p>Both must be aligned with the same leader, so whatever one holds is that leader's. A gap is
 * asked for once. If no answer comes, it is mended as any other.
 */
public final class PeerRepair {
  private final ConsensusSettings settings;
  private final HardState state;
  private final ReplicatedLog log;
  private final EarlyEntries early;
  private final Roster roster;
  private final Host host;
  private final RepeatBudget budget;

  private @Nullable Origin leader;
  private long askedThrough;
  private long heldThrough;
  private long lookedAt = NEVER;
  private long levelledAt = NEVER;
  private int turn;

  public PeerRepair(
      ConsensusSettings settings,
      HardState state,
      ReplicatedLog log,
      EarlyEntries early,
      Roster roster,
      Host host,
      long now) {
    this.settings = settings;
    this.state = state;
    this.log = log;
    this.early = early;
    this.roster = roster;
    this.host = host;
    budget = new RepeatBudget(settings, now);
  }

  public void onAppend(Append append, long now) {
    leader = append.from();
    budget.onReceived(Inflights.weight(append.entries()), now);
  }

  /** Asks for the gaps that were already there at the last look, and so are no mere reordering. */
  public void askIfDue(long now) {
    if (now - lookedAt < settings.timing().reordering()) {
      return;
    }
    long last = log.last().seqno();
    if (heldThrough > Math.max(last, askedThrough)) {
      List<Gap> gaps =
          early.gapsAfter(last).stream()
              .filter(gap -> gap.through() > askedThrough && gap.through() < heldThrough)
              .toList();
      askedThrough = heldThrough;
      List<Contact> lenders = gaps.isEmpty() ? List.of() : lenders(now);
      if (!lenders.isEmpty()) {
        host.send(
            lenders.get(Math.floorMod(turn++, lenders.size())).name(),
            new GapRequest(state.origin(), state.term(), gaps));
      }
    }
    heldThrough = early.lastSeqno();
    lookedAt = heldThrough > Math.max(last, askedThrough) ? now : NEVER;
  }

  /**
   * Asks for what others hold beyond this log, once the leader has been silent for a while. Nobody
   * votes for a shorter log than its own. The leader's neighbours stand first, and the voters that
   * decide commits get each entry before them, so those neighbours ask every voter.
   */
  public void levelIfSilent(long leaderHeardAt, long now) {
    if (now - leaderHeardAt >= settings.timing().suspicion() && levelledAt < leaderHeardAt) {
      levelledAt = now;
      roster.greetSoon(now); // The answers show who else is lost.
      var rest = new Gap(log.last().seqno(), Long.MAX_VALUE);
      var request = new GapRequest(state.origin(), state.term(), List.of(rest));
      (isBesideLeader(now) ? roster.otherVoters() : lenders(now))
          .forEach(lender -> host.send(lender.name(), request));
    }
  }

  /** There are none in the leader's own region, where entries cross no long link. */
  private List<Contact> lenders(long now) {
    return leader == null || isBesideLeader(now) ? List.of() : neighbours(now);
  }

  private boolean isBesideLeader(long now) {
    Origin author = leader;
    return author != null
        && neighbours(now).stream().anyMatch(other -> other.name().equals(author.member()));
  }

  private List<Contact> neighbours(long now) {
    return roster.others().stream()
        .filter(other -> other.reachable(now) && other.region().equals(settings.region()))
        .toList();
  }

  /** Relays what it holds of each gap, as far as the budget for repeats goes. */
  public void lend(GapRequest request, long committed, long now) {
    String self = settings.self().name();
    String borrower = request.from().member();
    if (leader == null || leader.member().equals(borrower)) {
      return;
    }
    var route = new Route(List.of(new Hop(leader.member(), self), new Hop(self, borrower)));
    for (Gap gap : request.gaps()) {
      List<LogEntry> entries = heldAtStartOf(gap);
      if (!entries.isEmpty() && budget.trySpend(Inflights.weight(entries), now)) {
        host.sendBulk(route, new Append(leader, state.term(), committed, entries));
      }
    }
  }

  private List<LogEntry> heldAtStartOf(Gap gap) {
    List<LogEntry> held = new ArrayList<>();
    if (gap.after() >= log.last().seqno()) {
      held.addAll(early.runAfter(gap.after(), settings.messageBytes()));
    } else if (log.inMemoryAfter(gap.after())) {
      held.addAll(log.messageAfter(gap.after()));
    }
    held.removeIf(entry -> entry.firstSeqno() > gap.through());
    return held;
  }
}
