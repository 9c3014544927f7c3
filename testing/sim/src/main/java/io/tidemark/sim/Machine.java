package io.tidemark.sim;

import static java.util.Objects.requireNonNull;

import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.host.LeadPreference;
import io.tidemark.log.LogPosition;
import io.tidemark.log.Logbook;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.log.WitnessState;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.SimulatedDisk;
import io.tidemark.replica.Replica;
import io.tidemark.replica.founding.DiskLabel;
import io.tidemark.store.app.Library;
import io.tidemark.store.engine.MemoryEngine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What outlives a node's process: its disk, its witness and its clock. */
final class Machine {
  /**
   * The data folder: the log's files, the engine, where an installed checkpoint stood, and its
   * label.
   */
  record Folder(SimulatedDisk disk, MemoryEngine engine, LogPosition checkpoint, DiskLabel label) {
    Folder copy() {
      return new Folder(disk.copy(), engine.afterCrash(), checkpoint, label);
    }
  }

  /** All that a machine has besides its process, as when it stands by or is in a snapshot. */
  record Image(Folder folder, @Nullable WitnessState witness, long clockOffset, long clock) {}

  /** How a checkpoint fares that its node asks for in place of a long log. */
  record PreferredCopy(long nanos, boolean arrives) {}

  private static final double MAX_DRIFT = 0.01;

  private final Cluster cluster;
  private final World world;
  private final NodeId id;
  private final int index;
  private double clockRate;
  private long clockOffset;
  private long stoodStillNanos;
  private Duration clockDoubt = Duration.ZERO;
  private Duration wallClockError = Duration.ZERO;
  private Folder folder;
  private Folder backup;
  private StartFiles startFiles = StartFiles.UNREMARKABLE;
  private final Set<String> revoked = new HashSet<>();
  private Set<NodeId> unlistedCallers = Set.of();
  private @Nullable WitnessState witness;
  private Logbook logbook = blankLogbook();
  private @Nullable Node node;
  private @Nullable PreferredCopy preferredCopy;
  private @Nullable Library jars;
  private @Nullable WitnessState outdatedWitness;
  private long syncNanos;
  private boolean quickDisk;
  private long readNanos;
  private long runNanos;
  private long handInNanos;
  private boolean diskStalled;
  private boolean engineStalled;
  private boolean forgetful;
  private boolean lacksState;
  private boolean folderIsCopy;
  private int disksMade;
  private ArchiveEvidence archive = ArchiveEvidence.NONE;
  private int protocol = Membership.NEWEST_PROTOCOL;

  /** What a scenario has told this machine of where the leader should be. */
  LeadPreference leadPreference = LeadPreference.NONE;

  Machine(Cluster cluster, NodeId id, int index) {
    this.cluster = cluster;
    this.id = id;

    this.index = index;
    world = cluster.world();
    clockRate = 1 + MAX_DRIFT * world.random().nextInt(-1, 2);
    resetClock();
    folder = emptyFolder();
    backup = emptyFolder();
  }

  NodeId id() {
    return id;
  }

  /** What its node knows of the archive. */
  ArchiveEvidence archive() {
    return archive;
  }

  void setArchive(ArchiveEvidence view) {
    archive = view;
  }

  Logbook logbook() {
    return logbook;
  }

  void setLogbook(Logbook other) {
    logbook = other;
  }

  /** Stops the process, and removes what would tell the next one of a loss in the data folder. */
  void loseLogbook() {
    loseData("loses its logbook");
  }

  StartFiles startFiles() {
    return startFiles;
  }

  void setStartFiles(StartFiles files) {
    startFiles = files;
  }

  /** Does to the data folder alone what would otherwise befall the whole machine. */
  void toTheDataOnly(Consumer<Machine> loss) {
    Logbook kept = logbook;
    loss.accept(this);
    logbook = kept;
  }

  void relabel(DiskLabel label) {
    folder = new Folder(folder.disk(), folder.engine(), folder.checkpoint(), label);
  }

  /** Installs the machine afresh on blank disks. Running the result puts the old ones back. */
  Runnable reinstall() {
    return swapDisks(this::wipe);
  }

  /** Reboots it onto an old data folder, of which only this sign tells. The result undoes that. */
  Runnable setBack(Folder image, OldFolders.Sign sign) {
    Logbook found =
        switch (sign) {
          case LOGBOOK -> logbook;
          case DAMAGED_LOGBOOK -> damagedLogbook();
          case BIRTH_MARK -> blankLogbook();
        };
    return swapDisks(
        () -> {
          loseData("gets an old data folder, as its " + sign + " shows");
          folder = image;
          logbook = found;
          folderIsCopy = sign == OldFolders.Sign.BIRTH_MARK;
        });
  }

  /** What a birth mark would say. */
  boolean folderIsCopy() {
    return folderIsCopy;
  }

  /** A start renews the birth mark. */
  void opened(boolean withState) {
    folderIsCopy = false;
    lacksState = !withState;
  }

  /** Deletes the engine, and leaves the log. */
  void loseState() {
    toTheDataOnly(_ -> loseData("loses its state"));
    replaceEngine(new MemoryEngine(), folder.checkpoint());
  }

  private Runnable swapDisks(Runnable swap) {
    powerOff();
    Folder oldFolder = folder;
    Logbook oldLogbook = logbook;
    boolean wasForgetful = forgetful;
    swap.run();
    return () -> {
      powerOff();
      world.trace(this, "gets its disks back");
      folder = oldFolder;
      logbook = oldLogbook;
      forgetful = wasForgetful;
    };
  }

  int protocol() {
    return protocol;
  }

  void setProtocol(int newest) {
    protocol = newest;
  }

  /** Restarts it with a release whose newest version of the peer protocol is this. */
  void install(int newest) {
    kill();
    protocol = newest;
    start();
  }

  String name() {
    return id.name();
  }

  /** The serial number of its certificate. */
  String serial() {
    return Integer.toHexString(index + 1);
  }

  /** The serial numbers that its node knows to be revoked. A story may add some. */
  Set<String> revoked() {
    return revoked;
  }

  int index() {
    return index;
  }

  long clock() {
    return clockOffset + (long) (world.now() * clockRate);
  }

  /** Its kernel's timers go by its clock. */
  long pulses() {
    return Math.floorDiv(clock() - stoodStillNanos, 1024 * World.MS);
  }

  /** From now on its clock runs at this rate, which may be beyond what leases allow for. */
  void setClockRate(double rate) {
    long reading = clock();
    clockRate = rate;
    clockOffset += reading - clock();
  }

  /** Whether its clock is slower than leases allow for. */
  boolean isTooSlow() {
    return clockRate < 1 - MAX_DRIFT;
  }

  Instant wallClock() {
    return Node.EPOCH.plusNanos(world.now()).plus(wallClockError);
  }

  /** Steps its wall clock, so that it is this far ahead of the true time. */
  void setWallClockError(Duration error) {
    world.trace(this, "has a wall clock that is off by " + error);
    wallClockError = error;
  }

  Duration clockDoubt() {
    return clockDoubt;
  }

  void setClockDoubt(Duration doubt) {
    clockDoubt = doubt;
  }

  Set<NodeId> unlistedCallers() {
    return unlistedCallers;
  }

  /** Simulated links turn nobody away, so a story cuts them and says whom. */
  void turnAway(Set<NodeId> callers) {
    unlistedCallers = callers;
  }

  /** When this machine's clock shows the reading, unless it is rebooted first. */
  long trueTimeAt(long reading) {
    return (long) ((reading - clockOffset) / clockRate);
  }

  Folder folder() {
    return folder;
  }

  /** The running process, paused or not. */
  @Nullable Node node() {
    return node;
  }

  Node running() {
    return requireNonNull(node, id + " is down");
  }

  @Nullable WitnessState witness() {
    return witness;
  }

  void witness(WitnessState state) {
    witness = state;
    // Only a confirmed node writes its witness, but one that resumes from an image is mistaken.
    forgetful &=
        state.bootId() == WitnessState.ENDED
            || (outdatedWitness != null && outdatedWitness.bootId() == state.bootId());
  }

  void clearWitness() {
    witness = null;
  }

  /** Whether it has lost synced data and not been confirmed since, or still lacks its state. */
  boolean forgetful() {
    return forgetful || lacksState;
  }

  boolean diskStalled() {
    return diskStalled;
  }

  void deliver(Consumer<Replica> input) {
    if (node != null) {
      node.deliver(input);
    }
  }

  void start() {
    if (node == null) {
      world.trace(this, "starts");
      if (folder.label().order() == null) {
        // As a deployment script might, this gives the cluster's one order to every new disk.
        relabel(folder.label().given(cluster.foundingOrder()));
      }
      node = new Node(cluster, this);
    }
  }

  /** Gives the next process these versions of applications, beside the built-in bank. */
  void install(Library installed) {
    jars = installed;
  }

  @Nullable Library jars() {
    return jars;
  }

  /** Ends the process. What it wrote stays in the page cache, and the witness stays too. */
  void kill() {
    if (node != null) {
      world.trace(this, "is killed");
      node.stop();
      node = null;
      folder.disk().failAfter(-1);
      folder =
          new Folder(
              folder.disk(), folder.engine().afterCrash(), folder.checkpoint(), folder.label());
    }
  }

  /** Ends a process that has retired, as a node does on SIGTERM. */
  void stopCleanly() {
    if (node != null) {
      node.replica().consensus().prepareForReboot();
      if (witness != null && witness.bootId() == WitnessState.ENDED) {
        world.tally().count("stop that prepared for a reboot");
      }
      node.storage().writeAll();
    }
    kill();
  }

  /** Cuts the power, perhaps in the middle of a write. */
  void powerOff() {
    if (node != null && !diskStalled) {
      node.storage().writePartly();
    }
    kill();
    world.trace(this, "loses power");
    folder.disk().crash();
    clearWitness();
    resetClock();
  }

  void backUp() {
    backup = folder.copy();
  }

  void restoreBackup() {
    loseData("gets its old disk back");
    folder = backup.copy();
  }

  void wipe() {
    loseData("gets an empty disk");
    folder = emptyFolder();
  }

  Image image() {
    return new Image(folder.copy(), witness, clockOffset, clock());
  }

  /**
   * Stops the process, and puts another machine in this one's place, with a copy of the disk or an
   * empty one. Returns the first machine, which is not rebooted.
   */
  Image moveToSpare(boolean withDisk) {
    loseData("moves to a spare");
    Image first = image();
    folder = withDisk ? folder : emptyFolder();
    clearWitness();
    resetClock();
    return first;
  }

  void goBackTo(Image image) {
    loseData("goes back to an earlier disk and its witness");
    folder = image.folder().copy();
    witness = image.witness();
    outdatedWitness = witness;
    clockOffset = image.clockOffset();
  }

  /** Goes back as a hypervisor resumes a snapshot: the clock runs on from where it stood then. */
  void resume(Image snapshot) {
    goBackTo(snapshot);
    setClock(snapshot.clock());
  }

  /**
   * Takes a snapshot that has the process too. Running the result goes back to it once, with the
   * clock moved on. A process cannot be copied, so it is set aside, and a new one runs meanwhile.
   */
  Runnable snapshotWithMemory() {
    Node process = running();
    process.pause();
    var snapshot = new Image(folder, witness, clockOffset, clock());
    Logbook itsLogbook = logbook;
    node = null;
    folder = folder.copy();
    logbook = blankLogbook();
    start();
    return () -> {
      goBackTo(snapshot);
      folder = snapshot.folder();
      logbook = itsLogbook;
      stoodStillNanos += clock() - snapshot.clock();
      node = process;
      cluster.started(process);
      process.resume();
    };
  }

  void setClock(long reading) {
    clockOffset += reading - clock();
  }

  void flipBit() {
    loseData("has a bit flipped");
    folder.disk().flipBit();
  }

  /** Overwrites the start of one of the log's files. */
  void damage(String name) {
    loseData("has " + name + " damaged");
    try (Disk.File file = folder.disk().open(name)) {
      file.write(0, ByteBuffer.allocate(Long.BYTES));
    }
  }

  /** Makes each sync take this much longer. */
  void slowSyncs(long nanos) {
    syncNanos = nanos;
  }

  long syncNanos() {
    return syncNanos;
  }

  /** Has every sync take a fraction of a millisecond, where otherwise one in twenty stalls. */
  void fitQuickDisk() {
    quickDisk = true;
  }

  boolean hasQuickDisk() {
    return quickDisk;
  }

  /** Without one, no peer gives a checkpoint unless it is needed. */
  void setPreferredCopy(@Nullable PreferredCopy copy) {
    preferredCopy = copy;
  }

  @Nullable PreferredCopy preferredCopy() {
    return preferredCopy;
  }

  /** Makes each read of the log take this much longer. */
  void slowReads(long nanos) {
    readNanos = nanos;
  }

  long readNanos() {
    return readNanos;
  }

  /** Makes each run and rerun of a write take this much longer. */
  void slowRuns(long nanos) {
    runNanos = nanos;
  }

  long runNanos() {
    return runNanos;
  }

  /** Holds up the executor of the next run for this long, between the run and handing it in. */
  void delayNextHandIn(long nanos) {
    handInNanos = nanos;
  }

  long takeHandInNanos() {
    long nanos = handInNanos;
    handInNanos = 0;
    return nanos;
  }

  void stallDisk(boolean stalled) {
    diskStalled = stalled;
  }

  /** Stops the drain alone, as when the disk has room for the log's spare files and no more. */
  void stallEngine(boolean stalled) {
    engineStalled = stalled;
  }

  boolean engineStalled() {
    return engineStalled || diskStalled;
  }

  void fillDisk(boolean full) {
    folder.disk().setFull(full);
  }

  void replaceEngine(MemoryEngine engine, LogPosition checkpoint) {
    folder = new Folder(folder.disk(), engine, checkpoint, folder.label());
  }

  private void loseData(String how) {
    kill();
    world.trace(this, how);
    folder.disk().syncFolder();
    forgetful = true;
    logbook = blankLogbook();
  }

  private static Logbook damagedLogbook() {
    var disk = new SimulatedDisk(new SplittableRandom(0));
    disk.create("logbook").close();
    return new Logbook(() -> disk, "logbook");
  }

  private static Logbook blankLogbook() {
    var disk = new SimulatedDisk(new SplittableRandom(0));
    return new Logbook(() -> disk, "logbook");
  }

  private Folder emptyFolder() {
    var label = new DiskLabel(id + "/" + ++disksMade);
    return new Folder(
        new SimulatedDisk(world.random()), new MemoryEngine(), LogPosition.ORIGIN, label);
  }

  private void resetClock() {
    clockOffset = world.random().nextLong(-100_000 * World.MS, 100_000 * World.MS);
  }

  @Override
  public String toString() {
    return id.toString();
  }
}
