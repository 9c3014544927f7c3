package io.tidemark.server.node;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.replica.lead.JitWarmUp;
import io.tidemark.replica.lead.Proposal;
import io.tidemark.replica.lead.ProposalCodec;
import io.tidemark.replica.message.Delegated;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.replica.propose.Proposer;
import io.tidemark.replica.propose.Runner;
import io.tidemark.server.heads.LeadersHash;
import io.tidemark.server.peer.Messages;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.Topic;
import io.tidemark.server.thread.Workers;
import io.tidemark.store.os.Brake;
import io.tidemark.store.os.Scheduler;
import io.tidemark.wire.v1.PeerProposal;
import io.tidemark.wire.v1.PeerSequenced;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Real threads and links for the write path: a proposer's executors, and its lane. */
final class Proposing implements Proposer.Host, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Proposing.class);
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** More than there are cores, because they also wait for the disk. Most sleep unless they do. */
  private static final int EXECUTORS = Math.clamp(4L * CORES, 8, 32);

  /** Only this many compete for CPU as equals with the core thread and the event loops. */
  private static final int FIRST_EXECUTORS = Math.clamp(CORES / 2, 1, 6);

  private static final int SPARE_NICENESS = 7;

  /** One run in this many is measured, as that takes two system calls. */
  private static final int RUNS_PER_SAMPLE = 32;

  private final BlockingGauge blocking = new BlockingGauge();
  private final CoreGauge cores = new CoreGauge(CORES);
  private final LeadersHash leadersHash;
  private Supplier<@Nullable Head> committedHead = () -> null;
  private final String self;
  private final CoreThread core;
  private final CompletableFuture<Proposer> proposer = new CompletableFuture<>();
  private final JitWarmUp warmUp;
  private final DutyLoop rehearsing;
  private final DutyLoop answering;
  private final Workers executors;

  /** By the number of the thread that owns it. */
  private final @Nullable Runner[] runners = new Runner[EXECUTORS];

  private final Messages<PeerProposal> proposals;
  private final Messages<PeerSequenced> answers;

  Proposing(
      String self,
      Peers peers,
      CoreThread core,
      JitWarmUp warmUp,
      LeadersHash leadersHash,
      Consumer<Throwable> onFailure) {
    this.warmUp = warmUp;
    this.leadersHash = leadersHash;
    rehearsing = new DutyLoop("rehearsal", warmUp::rehearse, onFailure);
    answering = new DutyLoop("answerer", cores::sampleIfDue, onFailure);
    this.self = self;
    this.core = core;
    executors =
        new Workers(
            "executor",
            EXECUTORS,
            number -> number < FIRST_EXECUTORS ? 0 : SPARE_NICENESS,
            this::execute,
            (_, failure) -> onFailure.accept(failure));
    proposals = peers.open(Topic.PROPOSAL, PeerProposal.parser(), this::receive);
    answers = peers.open(Topic.SEQUENCED, PeerSequenced.parser(), (_, message) -> receive(message));
  }

  /** Call it before the core thread starts. */
  void start(Proposer owned, Supplier<@Nullable Head> committedHead) {
    this.committedHead = committedHead;
    proposer.complete(owned);
    core.afterStep(owned::advance);
    rehearsing.execute(() -> Scheduler.yieldBy(SPARE_NICENESS));
    rehearsing.start();
    answering.execute(Scheduler::takeShortTurns);
    answering.start();
  }

  /** The core thread calls this, once it has published the status that the message speaks of. */
  void send(String to, Sequenced message) {
    if (to.equals(self)) {
      proposer.join().receive(message);
    } else {
      answers.send(to, ProposalCodec.encode(message, hashAtWatermark(message)));
    }
  }

  private long hashAtWatermark(Sequenced message) {
    Head head = committedHead.get();
    return head != null && head.id().equals(new TxId(message.term(), message.committedSeqno()))
        ? head.logHash()
        : 0;
  }

  void delegate(List<Delegated> requests) {
    proposer.join().runForOthers(requests);
  }

  @Override
  public void send(String leader, Proposal proposal) {
    if (leader.equals(self)) {
      core.propose(self, proposal);
    } else {
      proposals.send(leader, ProposalCodec.encode(proposal));
      warmUp.observe(proposal);
    }
  }

  private void receive(String from, PeerProposal message) {
    Proposal proposal = ProposalCodec.decode(message);
    core.propose(from, proposal);
  }

  /** Until the proposer has started, an answer can only be for an earlier process. */
  private void receive(PeerSequenced message) {
    if (proposer.isDone()) {
      leadersHash.hear(
          new TxId(message.getTerm(), message.getCommittedSeqno()), message.getCommittedHash());
      proposer.join().receive(ProposalCodec.decode(message));
    }
  }

  @Override
  public int executors() {
    return EXECUTORS;
  }

  @Override
  public int firstExecutors() {
    return FIRST_EXECUTORS;
  }

  @Override
  public boolean runsBlock() {
    return blocking.isHigh();
  }

  @Override
  public int loadPercent() {
    return cores.percent();
  }

  @Override
  public void startExecutor() {
    executors.start();
  }

  @Override
  public void offload(Runnable task) {
    answering.execute(task);
  }

  @Override
  public void note(String event) {
    LOG.warn("{}", event);
  }

  @Override
  public void close() {
    rehearsing.close();
    answering.close();
    executors.close();
  }

  private void execute(int number) {
    Runner runner = runners[number];
    if (runner == null) {
      Thread thread = Thread.currentThread();
      runner = proposer.join().newRunner(number >= FIRST_EXECUTORS, () -> Brake.interrupt(thread));
      runners[number] = runner;
    }
    Runner.Step step;
    while ((step = runner.next()) != Runner.Step.STOP && !executors.isClosed()) {
      var _ = Thread.interrupted(); // Meant for the last run.
      if (step == Runner.Step.REST) {
        LockSupport.parkNanos(runner.restNanos());
      } else {
        run(runner);
      }
    }
  }

  private void run(Runner runner) {
    if (ThreadLocalRandom.current().nextInt(RUNS_PER_SAMPLE) == 0) {
      long sleeps = Scheduler.sleepsOfThisThread();
      long startNanos = System.nanoTime();
      runner.run();
      blocking.add(System.nanoTime() - startNanos, Scheduler.sleepsOfThisThread() > sleeps);
    } else {
      runner.run();
    }
  }
}
