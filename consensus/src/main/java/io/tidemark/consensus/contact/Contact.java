package io.tidemark.consensus.contact;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.api.TxId;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.consensus.pace.RoundTrip;
import io.tidemark.log.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What hellos have shown of one other member. Timing, leases and {@code status} rely on it. */
public final class Contact {
  /** The distance of a member that reaches no majority. */
  public static final long FAR = Duration.ofHours(1).toNanos();

  /** Five minutes of hellos. Round trips are remembered for one or two such spans. */
  private static final int SAMPLES_PER_SPAN = 1200;

  private static final long NEIGHBOUR_NANOS = Duration.ofMillis(5).toNanos();

  private final NodeId node;
  private final Timing timing;
  private final Supplier<List<Contact>> all;
  private final RoundTrip recent = new RoundTrip();
  private Drift drift;
  private long driftBoot;
  private long shortestOfSpan = FAR;
  private long shortestOfLastSpan = FAR;
  private int samples;
  private double worstShare;
  private boolean neighbour;
  private @Nullable Report report;
  private long heardAt = NEVER;
  private long returnedAt = NEVER;
  private long advancedAt = NEVER;
  private @Nullable TxId otherHistory;

  /** {@code all} gives the contacts with all other members, this one included. */
  Contact(NodeId node, Timing timing, Supplier<List<Contact>> all) {
    this.node = node;
    this.timing = timing;
    this.all = all;
    drift = new Drift(timing);
  }

  void record(Report latest, long now) {
    if (report != null) {
      if (latest.stamp() <= report.stamp()) {
        return;
      }
      if (!reachable(now) || latest.from().boot() != report.from().boot()) {
        returnedAt = now;
      }
    }
    if (!reachable(now) || latest.durable() != durableSeqno()) {
      advancedAt = now;
    }
    worstShare = Math.max(worstShare(now), latest.pausedPermille() / 1000.0);
    otherHistory = null;
    report = latest;
    heardAt = now;
    if (++samples == SAMPLES_PER_SPAN) {
      samples = 0;
      shortestOfLastSpan = shortestOfSpan;
      shortestOfSpan = FAR;
    }
    shortestOfSpan = Math.clamp(now - latest.stamp(), 0, shortestOfSpan);
    measure(now - latest.stamp());
    driftOf(latest.from().boot()).measure(latest.stamp(), latest.answeredAt(), now);
    neighbour |= shortestOfSpan <= NEIGHBOUR_NANOS;
  }

  /** Takes the time that it took to answer a hello or a heartbeat. A pause counts as one lease. */
  public void measure(long roundTrip) {
    recent.measure(Math.clamp(roundTrip, 0, timing.lease()));
  }

  /**
   * It outlasts terms, so a new leader knows it at once. A new boot may have another clock, and is
   * measured afresh. But whatever drift has been proved of any member may be this one's own.
   */
  public Drift driftOf(long boot) {
    if (boot != driftBoot) {
      driftBoot = boot;
      var fresh = new Drift(timing);
      all.get().forEach(contact -> fresh.presume(contact.drift));
      drift = fresh;
    }
    return drift;
  }

  /** The round trip of late, load included. */
  public RoundTrip recent() {
    return recent;
  }

  /** How long it took to answer the last hello. */
  public long lastRoundTrip() {
    return report == null ? 0 : Math.max(0, heardAt - report.stamp());
  }

  /** Until it has said which, it is taken to be in a region of its own. */
  public String region() {
    return report == null ? node.toString() + "?" : report.region();
  }

  /** The newest version of the protocol that it speaks, or 0 if that is not known now. */
  public int protocol(long now) {
    return report != null && reachable(now) ? report.protocol() : 0;
  }

  /** Takes note that its log is unrelated to this one, and says whether that is news. */
  boolean holdsOtherHistory(Origin stranger) {
    boolean news = otherHistory == null;
    otherHistory = stranger.incarnation();
    return news;
  }

  public NodeId node() {
    return node;
  }

  public String name() {
    return node.name();
  }

  /** Whether its log is ahead of {@code last}, and has no place for the member. */
  boolean hasDropped(NodeId member, TxId last) {
    return report != null && report.hasDropped(member, last);
  }

  /** Whether it has only just returned, or has synced more lately. A full disk does neither. */
  boolean advances(long now) {
    return now - advancedAt < timing.probation();
  }

  public boolean stalled() {
    return report != null && report.stalled();
  }

  /** Whether it last said that its process was about to end. */
  public boolean stopping() {
    return report != null && report.stopping();
  }

  /** Whether it has vanished without notice, or has been gone for a minute. */
  public boolean isInOutage(long now) {
    return now - heardAt >= (stopping() ? timing.withdrawal() : timing.patience());
  }

  /** The names of the members that, as it last said, do not answer it. */
  public List<String> unreached() {
    return report == null ? List.of() : report.unreached();
  }

  public boolean reachable(long now) {
    return now - heardAt < timing.patience();
  }

  /** What its wall clock shows, if it has answered a recent hello. */
  public Optional<Instant> date(long now) {
    return Optional.ofNullable(report)
        .filter(last -> now - last.stamp() < timing.patience())
        .map(last -> last.date().plusNanos(now - heardAt));
  }

  boolean hasAnsweredSince(long time) {
    return heardAt >= time;
  }

  public boolean confirmed() {
    return report != null && report.confirmed();
  }

  /** Whether it has not dropped out lately, so that it is worth handing leadership to. */
  public boolean steady(long now) {
    return reachable(now) && now - returnedAt > timing.probation();
  }

  /** The shortest round trip of the last minutes, so that it tells of the link and not the load. */
  public long roundTrip(long now) {
    return reachable(now) ? Math.min(shortestOfSpan, shortestOfLastSpan) : FAR;
  }

  /** Whether it has ever answered so quickly that it must be in the same place as this member. */
  public boolean neighbour() {
    return neighbour;
  }

  public long distance(long now) {
    return report != null && reachable(now) ? report.distanceNanos() : FAR;
  }

  /** For how much of the last seconds its process was kept from running, as it last said. */
  public double pausedShare() {
    return report == null ? 0 : report.pausedPermille() / 1000.0;
  }

  /** The highest such share that it has told of, which fades over many minutes. */
  public double worstShare(long now) {
    return worstShare * Math.exp((double) (heardAt - now) / timing.spellMemory());
  }

  public long lastSeqno() {
    return report == null ? 0 : report.last().seqno();
  }

  long durableSeqno() {
    return report == null ? 0 : report.durable();
  }

  @Override
  public String toString() {
    if (otherHistory == null) {
      return node.toString();
    }
    return "%s (which holds another history, %s)"
        .formatted(
            node, otherHistory.seqno() == 0 ? "never restored" : "restored at " + otherHistory);
  }
}
