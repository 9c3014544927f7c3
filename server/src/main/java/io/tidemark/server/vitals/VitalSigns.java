package io.tidemark.server.vitals;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toUnmodifiableMap;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.consensus.Overview;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.status.Report;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ExplainRequest;
import io.tidemark.wire.v1.Explanation;
import io.tidemark.wire.v1.PeerVitals;
import io.tidemark.wire.v1.Vitals;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes this node's vitals once a second, on a thread that waits for neither the disk nor the core.
 */
public final class VitalSigns implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(VitalSigns.class);

  private static final long LOOK_NANOS = Duration.ofMillis(100).toNanos();
  private static final long READING_NANOS = Duration.ofSeconds(1).toNanos();

  private final String self;
  private final ReplicaService replica;
  private final VitalsMeter meter;
  private final WriteNotes notes;
  private final PeersVitals peers;
  private final LastSeconds seconds = new LastSeconds();
  private final VitalsHistory history = new VitalsHistory();
  private final SlowCommits slowCommits = new SlowCommits();
  private final Thread thread = Thread.ofPlatform().daemon().name("vitals").unstarted(this::run);
  private volatile Vitals latest = Vitals.getDefaultInstance();

  // These belong to the thread.
  private @Nullable CompletableFuture<Report> asked;
  private @Nullable Report report;
  private long appliedAtLastLook;
  private boolean areCommitsSlow;

  public VitalSigns(
      String self, ReplicaService replica, VitalsMeter meter, WriteNotes notes, PeersVitals peers) {
    this.peers = peers;
    this.self = self;
    this.replica = replica;
    this.meter = meter;
    this.notes = notes;
  }

  public void start() {
    thread.start();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  public Vitals latest() {
    return latest;
  }

  public List<PeerVitals> ofPeers() {
    return peers.fresh();
  }

  public List<Vitals> history() {
    return history.all();
  }

  /** A member learns nothing about the other senders. */
  public static Vitals shownTo(Principal caller, Vitals vitals) {
    List<Vitals.Sender> shown =
        vitals.getSendersList().stream()
            .filter(each -> caller.role() != Role.MEMBER || each.getName().equals(caller.name()))
            .toList();
    return vitals.toBuilder().clearSenders().addAllSenders(shown).build();
  }

  /** What this node remembers of a write. Throws if the caller may not ask. */
  public Explanation explain(Principal caller, ExplainRequest request) {
    String named = request.getIdentity().isEmpty() ? caller.name() : request.getIdentity();
    if (!caller.readsEverything() && !named.equals(caller.name())) {
      throw TidemarkException.forbidden(
          "only an administrator or an auditor may ask about another identity's requests");
    }
    Predicate<Principal> shown = sender -> caller.readsEverything() || sender.equals(caller);
    Explanation.Builder explanation = Explanation.newBuilder();
    if (!request.getRequestId().isEmpty()) {
      explanation.addAllNotes(
          notes.of(request.getRequestId(), shown.and(sender -> sender.name().equals(named))));
    } else if (request.hasTxid()) {
      explanation.addAllNotes(notes.of(request.getTxid(), shown));
    }
    Optional<Vitals> then = Optional.empty();
    if (request.hasTxid()) {
      TxId id = Wire.txId(request.getTxid());
      explanation.addAllWaitedFor(slowCommits.waitedFor(id));
      then = history.at(id);
    }
    (request.getAtMs() == 0 ? then : history.at(request.getAtMs()))
        .ifPresent(vitals -> explanation.setVitals(shownTo(caller, vitals)));
    return explanation.build();
  }

  private void run() {
    long readNanos = System.nanoTime();
    while (!thread.isInterrupted()) {
      LockSupport.parkNanos(LOOK_NANOS);
      long nowNanos = System.nanoTime();
      boolean isReadingDue = nowNanos - readNanos >= READING_NANOS;
      readNanos = isReadingDue ? nowNanos : readNanos;
      try {
        takeReport();
        look(isReadingDue);
      } catch (RuntimeException e) {
        LOG.debug("The vitals were not taken", e);
      }
    }
  }

  /** The core is asked for a report only once a second, unless commits are slow. */
  private void look(boolean isReadingDue) {
    ReplicaStatus status = replica.replicaStatus();
    areCommitsSlow = status.leading() && status.committed().seqno() < appliedAtLastLook;
    appliedAtLastLook = status.applied().seqno();
    if (asked == null && (isReadingDue || areCommitsSlow || slowCommits.isOpen())) {
      asked = replica.report();
    }
    if (isReadingDue && report != null) {
      latest = seconds.add(meter.read(self, report));
      history.add(latest, status.committed());
      peers.tell(
          report.members().stream().map(Overview.Member::name).filter(not(self::equals)).toList(),
          latest);
    }
  }

  private void takeReport() {
    if (asked == null || !asked.isDone()) {
      return;
    }
    Future<Report> answer = asked;
    asked = null;
    report = answer.resultNow();
    ReplicaStatus status = report.replicaStatus();
    long last = status.applied().seqno();
    var durable =
        report.members().stream()
            .filter(member -> member.suffrage().votes())
            .collect(toUnmodifiableMap(Overview.Member::name, member -> last - member.lag()));
    slowCommits.add(
        new SlowCommits.Look(status.applied(), status.committed().seqno(), durable),
        areCommitsSlow && status.leading());
  }
}
