package io.tidemark.sim;

import io.tidemark.api.TxId;
import io.tidemark.consensus.host.Host;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.Log;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.LogWriter;
import io.tidemark.log.Logbook;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.TrimmedException;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.meta.Stored;
import io.tidemark.replica.CheckpointInstall;
import io.tidemark.replica.founding.Founder;
import io.tidemark.replica.start.DiskEvidence.FolderFacts;
import io.tidemark.replica.start.DiskEvidence.MachineFacts;
import io.tidemark.replica.start.DiskEvidence.StateFacts;
import io.tidemark.replica.start.Start;
import io.tidemark.replica.start.StartDecision;
import io.tidemark.replica.start.StartDecision.Refuse;
import io.tidemark.replica.start.StateRepair;
import io.tidemark.server.transfer.UnarchivedLog;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** A node's threads that wait for the disk: log writer, log reader, drain and checkpoint fetch. */
final class Storage {
  private final Cluster cluster;
  private final World world;
  private final Machine machine;
  private final Node node;
  private final SegmentedLog files;
  private final StartDecision decision;
  private final boolean hasState;
  private final Store store;
  private LongSupplier archivedSeqno = () -> Long.MAX_VALUE;
  private UnarchivedLog unarchived = UnarchivedLog.NONE;
  private boolean writing;
  private boolean fetching;
  private boolean replacing;
  private boolean hasPreferredCheckpoint;
  private boolean isFetchOptional;

  Storage(Cluster cluster, Machine machine, Node node) {
    this.cluster = cluster;
    this.machine = machine;
    this.node = node;
    world = cluster.world();
    Opened opened = open();
    files = opened.files();
    decision = opened.decision();
    hasState = opened.hasState();
    machine.opened(hasState);
    if (decision instanceof StartDecision.Found) {
      machine.relabel(machine.folder().label().asUsed());
    }
    store = new Store(engine(), cluster.profile().window());
    world.after(world.millis(20, 300), () -> node.now(this::drain));
  }

  /**
   * A real node waits for space if it must write, and sets data aside that it cannot use. If it
   * exits for its configuration, an operator corrects that.
   */
  private Opened open() {
    try {
      Opened opened = decide(true);
      if (opened.decision() instanceof Refuse refusal
          && refusal.fault() == StartDecision.Fault.STATE) {
        // An empty engine is refused only if the log is trimmed, so a peer's copy is the remedy.
        opened = decide(false);
        world.tally().count("start without a state");
        if (StateRepair.choose(opened.files().log(), true) == StateRepair.GIVE_UP_DATA) {
          setAside(refusal);
          return open();
        }
      }
      cluster.note(machine, opened.decision().describe());
      if (!(opened.decision() instanceof Refuse refusal)) {
        return opened;
      }
      machine.setStartFiles(StartFiles.UNREMARKABLE);
      if (refusal.fault() != StartDecision.Fault.CONFIGURATION) {
        setAside(refusal);
      }
    } catch (DiskFullException full) {
      machine.fillDisk(false);
    } catch (DamagedLogException unusable) {
      setAside(unusable);
    }
    return open();
  }

  private record Opened(SegmentedLog files, StartDecision decision, boolean hasState) {}

  private Opened decide(boolean withState) {
    Machine.Folder folder = machine.folder();
    StartFiles found = machine.startFiles();
    TxId position = withState ? engine().position() : TxId.ZERO;
    var log =
        SegmentedLog.open(folder.disk(), cluster.profile().log(), world.random(), position.seqno());
    var founder =
        new Founder(
            Cluster.ID,
            machine.name(),
            Set.copyOf(cluster.profile().names()),
            folder.label(),
            null);
    return new Opened(
        log,
        Start.on(
            log,
            withState
                ? new StateFacts(position, found.flushed(), Optional.of(folder.checkpoint()))
                : null,
            new FolderFacts(
                found.identityIsSound(), machine.folderIsCopy(), found.recorded(), founder),
            new MachineFacts(
                found.configured(),
                found.incarnation(),
                machine.witness(),
                machine.logbook().held()),
            members ->
                machine.setStartFiles(found.withMembers(new Stored.Present<>(members), members))),
        withState);
  }

  private void setAside(Object why) {
    Violation.unless(machine.forgetful(), Violation.Rule.NODE_STOPPED, machine, why);
    machine.clearWitness();
    machine.wipe();
  }

  StartDecision decision() {
    return decision;
  }

  boolean hasState() {
    return hasState;
  }

  /** Whether no checkpoint is being fetched or installed. */
  boolean isAtRest() {
    return !fetching;
  }

  boolean canReadLog() {
    return !files.isOutOfReach();
  }

  Log log() {
    return files.log();
  }

  LogReader reader() {
    return files.reader();
  }

  /** Stops all trimming at this point, as an archive does. */
  void keepLogAfter(LongSupplier seqno, UnarchivedLog log) {
    unarchived = log;
    archivedSeqno = seqno;
  }

  Store store() {
    return store;
  }

  void afterStep() {
    if (!writing && log().durableTicket() < log().ticket()) {
      writing = true;
      long usual = world.chance(0.05) ? world.millis(3, 100) : world.millis(0.3, 3);
      int syncs = log().vote().equals(log().durableVote()) ? 1 : 2;
      node.later(
          (machine.hasQuickDisk() ? World.MS / 4 : usual) + syncs * machine.syncNanos(),
          this::write);
    }
  }

  private void write() {
    if (machine.diskStalled() || files.writer().step() == LogWriter.Step.DISK_FULL) {
      node.later(world.millis(20, 60), this::write);
    } else {
      writing = false;

      node.wakeIfIdle();
    }
  }

  /** Writes what is queued, as the process ends on purpose. */
  void writeAll() {
    for (int steps = 0; steps < 3 && !machine.diskStalled(); steps++) {
      files.writer().step();
    }
  }

  /** Gets some way through what is queued, as the power goes. */
  void writePartly() {
    machine.folder().disk().failAfter(world.random().nextInt(5));
    try {
      files.writer().step();
    } catch (UncheckedIOException cutShort) {
      world.tally().count("write cut short");
    }
  }

  void read(Host.LogRead read) {
    world.tally().count("log read begun");
    node.later(
        world.millis(0.1, 20) + machine.readNanos(),
        () -> {
          try {
            List<LogEntry> entries = files.reader().read(read.afterSeqno(), read.maxBytes());
            world.tally().count("log read from disk");
            node.later(world.millis(0.1, 20), () -> node.deliver(r -> r.logRead(read, entries)));
          } catch (TrimmedException | DamagedLogException unreadable) {
            world.trace(machine, unreadable);
            node.deliver(r -> r.logRead(read, List.of()));
          }
        });
  }

  private void drain() {
    Logbook.heldIn(log(), node.replicaStatus().head()).ifPresent(machine.logbook()::note);
    if (!hasState) {
      String leader = Objects.requireNonNullElse(node.replicaStatus().leader(), machine.name());
      fetchCheckpoint(leader, files.reader().base().seqno());
    } else if (!machine.engineStalled() && !replacing) {
      store.drain();
      if (world.chance(0.5)) {
        engine().flush();
      }
      // A real node stops keeping entries for its followers when its disk budget runs out.
      long needed = world.chance(0.2) ? Long.MAX_VALUE : node.replica().logNeededAfter();
      files.writer().maintain(engine().flushed().seqno(), needed, archivedSeqno.getAsLong());
    }
    node.later(world.millis(50, 400), this::drain);
  }

  /** As on a real node, it is tried only once. */
  void preferCheckpoint(String leader, long throughSeqno) {
    world.tally().count("checkpoint preferred");
    Machine.PreferredCopy copy = machine.preferredCopy();
    if (copy == null || hasPreferredCheckpoint || fetching) {
      return;
    }
    hasPreferredCheckpoint = true;
    fetch(
        leader,
        throughSeqno,
        install -> node.later(copy.nanos(), copy.arrives() ? install : () -> fetching = false));
    isFetchOptional = fetching;
  }

  boolean isPreferredCheckpointComing() {
    return fetching && isFetchOptional;
  }

  void fetchCheckpoint(String followed, long throughSeqno) {
    fetch(followed, throughSeqno, install -> node.later(world.millis(10, 600), install));
  }

  private void fetch(String followed, long throughSeqno, Executor onArrival) {
    List<Storage> sources =
        cluster.nodes().stream()
            .filter(other -> !other.equals(node) && !other.paused())
            .filter(other -> cluster.network().connects(other.machine(), machine))
            .map(Node::storage)
            .filter(other -> !other.replacing && other.engine().position().seqno() >= throughSeqno)
            .toList();
    if (fetching || sources.isEmpty()) {
      return;
    }
    Storage source = world.pick(sources);
    LogPosition position;
    try {
      position = source.files.reader().positionAt(source.engine().flush().seqno());
    } catch (TrimmedException | DamagedLogException | IllegalArgumentException notOnDisk) {
      return; // As when the source has only just installed one itself. The node asks again.
    }
    if (!position.id().equals(source.engine().position())) {
      return; // Its disk still has the log from before that. A real source refuses likewise.
    }
    if (!node.replica().mayTake(position, source.machine.name().equals(followed))) {
      return;
    }
    try {
      unarchived.take(source.unarchived::piece, position);
    } catch (IOException | DiskFullException | DamagedLogException e) {
      world.trace(machine, "cannot take the unarchived log: " + e.getMessage());
      return;
    }
    List<TxBatch> state = source.engine().durableBatches();
    fetching = true;
    isFetchOptional = false;
    onArrival.execute(() -> install(state, position));
  }

  /** As a real node does, it starts again on the copy, and replays its log from there. */
  void takeInPlaceOfLostState(List<TxBatch> state, LogPosition position) {
    fetching = false;
    if (!machine.engineStalled()
        && position.seqno() >= files.reader().base().seqno()
        && node.replica().mayTake(position, true)) {
      machine.kill();
      engine().replaceWith(state);
      machine.replaceEngine(engine(), position);
      machine.start();
    }
  }

  private void install(List<TxBatch> state, LogPosition position) {
    if (!hasState) {
      takeInPlaceOfLostState(state, position);
      return;
    }
    Executor core = task -> node.later(world.millis(1, 300), () -> node.execute(task));
    Executor drain = task -> node.later(world.millis(1, 300), task);
    Runnable replaceEngine =
        () -> {
          replacing = true;
          engine().replaceWith(state);
          machine.replaceEngine(engine(), position);
        };
    var _ =
        new CheckpointInstall(node.replica(), store, core, drain)
            .run(position, replaceEngine)
            .thenAccept(
                installed -> {
                  if (installed) {
                    world.tally().count("checkpoint installed");
                  }
                  replacing = false;
                  fetching = false;
                });
  }

  private MemoryEngine engine() {
    return machine.folder().engine();
  }
}
