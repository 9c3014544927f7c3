package io.tidemark.cli.user;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tidemark.api.TxId;
import io.tidemark.consensus.history.Missing;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.NodeStop;
import io.tidemark.wire.v1.Replica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Why the cluster serves nothing although its nodes run, from all the nodes that say so.
 *
 * @param missing the proved commits that it lacks, oldest first
 * @param silent the members that did not answer. Any of them may hold those commits too
 */
record StopStatus(String kind, String reason, List<Commit> missing, List<String> silent) {
  /** Gravest first. A node that a recovery gave up stops only itself, and is not among them. */
  private static final List<String> KINDS = List.of("FORKED", "TAKEN_OVER", "MISSING");

  record Commit(TxId txid, List<String> holders, List<String> possibleHolders) {
    /** One that lacks it may be silent to another, so a possible holder is one that all name. */
    static Commit of(TxId id, List<NodeStop.Missing> reports) {
      var holders = new TreeSet<String>();
      var possible = new TreeSet<>(reports.getFirst().getPossibleHoldersList());
      for (NodeStop.Missing report : reports) {
        holders.addAll(report.getHoldersList());
        possible.retainAll(report.getPossibleHoldersList());
      }
      return new Commit(id, List.copyOf(holders), List.copyOf(possible));
    }

    String describe() {
      return txid + ", " + new Missing(txid, holders, possibleHolders).whereabouts();
    }
  }

  /**
   * While a leader commits, a node that merely lacks a commit is behind, and nothing has stopped.
   */
  static @Nullable StopStatus of(Map<String, NodeStatus> answers, NodeStatus best) {
    List<NodeStop> stops =
        new TreeMap<>(answers)
            .values().stream()
                .map(NodeStatus::getStop)
                .filter(stop -> KINDS.contains(stop.getKind()))
                .filter(stop -> !(best.getWritable() && stop.getKind().equals("MISSING")))
                .sorted(Comparator.comparingInt(stop -> KINDS.indexOf(stop.getKind())))
                .toList();
    if (stops.isEmpty()) {
      return null;
    }
    Map<TxId, List<NodeStop.Missing>> reports =
        stops.stream()
            .flatMap(stop -> stop.getMissingList().stream())
            .collect(groupingBy(each -> Wire.txId(each.getTxid()), TreeMap::new, toList()));
    List<Commit> missing = new ArrayList<>();
    reports.forEach((id, ofId) -> missing.add(Commit.of(id, ofId)));
    List<String> silent =
        best.getReplicasList().stream()
            .map(Replica::getName)
            .filter(name -> !answers.containsKey(name))
            .toList();
    return new StopStatus(
        stops.getFirst().getKind(), stops.getFirst().getReason(), missing, silent);
  }

  List<List<String>> lines() {
    List<List<String>> lines = new ArrayList<>();
    missing.forEach(each -> lines.add(List.of("Missing", each.describe())));
    if (!missing.isEmpty() && !silent.isEmpty()) {
      lines.add(
          List.of(
              "No answer",
              String.join(", ", silent) + ". Keep each disk: it may hold what is missing"));
    }
    return lines;
  }
}
