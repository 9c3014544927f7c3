package io.tidemark.sim;

import io.tidemark.api.TxId;
import io.tidemark.consensus.history.Stop;
import io.tidemark.log.Ancestry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.TermHistory;
import io.tidemark.log.Vote;
import io.tidemark.replica.founding.FoundingOrder;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.sim.Branches.Point;
import io.tidemark.store.data.TxBatch;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One node's committed state, from which the whole cluster can be restored. */
record Backup(List<TxBatch> state, TermHistory terms, Point end) {
  /** Backs up what a node has committed. */
  static Backup of(Node node, Branches branches) {
    node.storage().store().drain();
    var engine = node.machine().folder().engine();
    TxId position = engine.flush();
    return new Backup(
        engine.durableBatches(),
        node.storage().log().terms().truncateAfter(position.seqno()),
        branches.ancestorAt(branches.lastOn(node), position.seqno()));
  }

  static boolean hasStoppedAtAFork(Node node) {
    Stop stop = node.replicaStatus().stop();
    return stop != null && stop.kind() == Stop.Kind.FORKED && !stop.missing().isEmpty();
  }

  /** Empties all machines, restores one of them, and founds the cluster on that. */
  void restore(Cluster cluster, Branches branches) {
    World world = cluster.world();
    List<Machine> all = cluster.machines();
    all.forEach(Machine::powerOff);
    all.forEach(Machine::wipe);
    world.run(Duration.ofSeconds(1));

    Machine first = world.pick(all);
    Machine.Folder folder = first.folder();
    folder.engine().replaceWith(state);
    long term = first.wallClock().toEpochMilli();
    LogPosition mark = Restoration.resume(folder.engine(), terms, term, Map.of());
    try (var files = SegmentedLog.open(folder.disk(), cluster.profile().log(), world.random(), 0)) {
      files.log().saveVote(new Vote(term, null));
      files.log().reset(mark);
      files.writer().step();
    }
    branches.add(Point.of(mark), end);
    world.trace(first, "is restored to " + end.id());

    var disks = new TreeMap<String, String>();
    all.forEach(machine -> disks.put(machine.name(), machine.folder().label().id()));
    var restore =
        new FoundingOrder.Restore(first.name(), mark.id(), Ancestry.of(terms, Cluster.ID).id());
    var order = new FoundingOrder(Cluster.ID, first.protocol(), disks, restore);
    all.forEach(machine -> machine.relabel(machine.folder().label().given(order)));
    cluster.heal(all);
  }
}
