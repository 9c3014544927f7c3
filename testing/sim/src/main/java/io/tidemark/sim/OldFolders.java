package io.tidemark.sim;

import io.tidemark.api.TxId;
import io.tidemark.log.Log;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Sets every data folder back, in a way that just one fact of the start decision shows. A minority
 * of old disks is harmless, so only this fault makes those facts matter.
 */
record OldFolders(Cluster cluster, Nemesis nemesis, WrongDisks wrongDisks) {
  /** What tells a starting node that its folder may be old. */
  enum Sign {
    LOGBOOK,
    DAMAGED_LOGBOOK,
    BIRTH_MARK
  }

  private record Copy(Machine.Folder folder, TxId last) {}

  /** Copies the folders now, and puts the copies in their place a little later. */
  void begin() {
    var copies = new ArrayList<Copy>();
    for (Machine machine : cluster.machines()) {
      Node node = machine.node();
      if (node == null || !node.storage().log().durableVote().intact()) {
        return;
      }
      Log log = node.storage().log();
      copies.add(
          new Copy(machine.folder().copy(), Collections.max(List.of(log.last(), log.durable()))));
    }
    nemesis.after(cluster.world().millis(300, 1500), () -> setBackTo(copies));
  }

  private void setBackTo(List<Copy> copies) {
    List<Machine> machines = cluster.machines();
    if (machines.size() != copies.size()) {
      return;
    }
    var signs = new ArrayList<>(List.of(Sign.values()));
    if (!machines.stream()
        .allMatch(machine -> hasNotedMore(machine, copies.get(machine.index())))) {
      signs.remove(Sign.LOGBOOK);
    }
    Sign sign = cluster.world().pick(signs);
    cluster.world().tally().count("old folders, shown by " + sign);
    wrongDisks.begin(machine -> machine.setBack(copies.get(machine.index()).folder(), sign));
  }

  private static boolean hasNotedMore(Machine machine, Copy copy) {
    return machine.logbook().held().ifSound().orElse(TxId.ZERO).compareTo(copy.last()) > 0;
  }
}
