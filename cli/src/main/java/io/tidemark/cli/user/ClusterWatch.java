package io.tidemark.cli.user;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.EvictingQueue;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.cli.slowness.Diagnosis;
import io.tidemark.cli.slowness.Pace;
import io.tidemark.client.TidemarkClient;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Counters;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.Traffic.EventReader;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Looks at the cluster again and again, and remembers the last minutes. It only reads. */
public final class ClusterWatch {
  /** How often {@link #look} is meant to be called. */
  public static final Duration PERIOD = Duration.ofMillis(500);

  private static final StatusRequest TRAFFIC = StatusRequest.newBuilder().setTraffic(true).build();
  private static final int MOMENTS = 600;
  private static final int ROWS = 8;

  private final TidemarkClient client;
  private final Connection connection;
  private final Principal caller;
  private final FolderKey key;
  private final Survey survey;
  private final Map<String, NodeStatus> before = new HashMap<>();
  private final Queue<Glance.Moment> history = EvictingQueue.create(MOMENTS);
  private final Queue<Glance.Rollback> rollbacks = EvictingQueue.create(ROWS);

  /** For each node's last ID, how many of the versions up to it were found Invalid. */
  private final Map<TxId, Long> ruledOut = new HashMap<>();

  ClusterWatch(TidemarkClient client, Connection connection, Principal caller, FolderKey key) {
    this.client = client;
    this.connection = connection;
    this.caller = caller;
    this.key = key;
    survey = new Survey(client.admin(), connection);
  }

  /** Asks every node, and returns a {@link Glance} as JSON. One thread at a time may call this. */
  public Bytes look() {
    Map<String, NodeStatus> answers = survey.ask(TRAFFIC, Survey.PATIENCE);
    long nowMs = Instant.now().toEpochMilli();
    ClusterStatus cluster = null;
    Top top = null;
    if (!answers.isEmpty()) {
      Diagnosis.HotKey hottest = survey.hottest(answers);
      cluster = ClusterStatus.of(answers, key, hottest);
      boolean hasRates = answers.keySet().stream().anyMatch(before::containsKey);
      top = hasRates ? Top.between(before, answers, hottest) : null;
    }
    List<Glance.Replica> replicas = cluster == null ? List.of() : replicasOf(cluster, answers);
    history.add(
        new Glance.Moment(
            nowMs,
            top == null ? null : top.total(),
            replicas.stream().mapToLong(Glance.Replica::pending).max().orElse(0),
            replicas.stream().mapToLong(Glance.Replica::invalid).max().orElse(0)));
    answers.values().forEach(answer -> noteRollback(answer, nowMs));
    before.putAll(answers);
    return Json.write(
        new Glance(
            cluster,
            replicas,
            Glance.Link.between(ClusterStatus.vitalsOf(answers), ClusterStatus.regionsOf(answers)),
            top == null ? List.of() : top.banks().stream().limit(ROWS).toList(),
            hotKeys(answers),
            feeds(answers),
            List.copyOf(rollbacks).reversed(),
            List.copyOf(history)));
  }

  /** What {@code tidemark explain} prints. Any thread may call this. */
  public String explain(@Nullable String bank, String id) {
    return new Explainer(caller, bank, id)
        .tell(client, new Survey(client.admin(), connection))
        .text();
  }

  private List<Glance.Replica> replicasOf(ClusterStatus cluster, Map<String, NodeStatus> answers) {
    ruledOut
        .keySet()
        .retainAll(answers.values().stream().map(node -> Wire.txId(node.getApplied())).toList());
    return cluster.nodes().stream()
        .map(
            node -> {
              NodeStatus answer = answers.get(node.name());
              return Glance.Replica.of(
                  node, answer, answer == null ? 0 : invalidOn(answer, cluster));
            })
        .toList();
  }

  /** Only a commit of a later term rules versions out, and it rules out the last ones. */
  private long invalidOn(NodeStatus node, ClusterStatus cluster) {
    TxId last = Wire.txId(node.getApplied());
    TxId committed = Wire.txId(node.getCommitted());
    // With two terms beyond the watermark, the IDs between would not be known.
    if (committed.term() != last.term() || cluster.committed().term() <= last.term()) {
      return 0;
    }
    try {
      return ruledOut.computeIfAbsent(last, _ -> last.seqno() - lastValid(committed, last));
    } catch (CompletionException _) {
      return 0; // They show as Pending until a node can tell.
    }
  }

  private long lastValid(TxId committed, TxId last) {
    long valid = committed.seqno();
    for (long most = last.seqno(); valid < most; ) {
      long middle = most - (most - valid) / 2;
      TxStatus status =
          client
              .statusAsync(new TxId(last.term(), middle), /* untilFinal= */ true)
              .orTimeout(Survey.PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
              .join();
      if (status == TxStatus.INVALID) {
        most = middle - 1;
      } else {
        valid = middle;
      }
    }
    return valid;
  }

  private void noteRollback(NodeStatus answer, long nowMs) {
    NodeStatus earlier = before.get(answer.getNode());
    Counters now = answer.getCounters();
    boolean isSameRun =
        earlier != null && earlier.getTraffic().getBoot() == answer.getTraffic().getBoot();
    long known = earlier != null && isSameRun ? earlier.getCounters().getRollbacks() : 0;
    if (now.getRollbacks() > known) {
      rollbacks.add(
          new Glance.Rollback(
              earlier == null ? null : nowMs,
              answer.getNode(),
              now.getLastRollbackVersions(),
              Pace.round(now.getLastRollbackMicros() / 1000.0)));
    }
  }

  private List<Glance.HotKey> hotKeys(Map<String, NodeStatus> answers) {
    return survey.leadersHotKeys(answers).stream()
        .limit(ROWS)
        .map(
            hot ->
                new Glance.HotKey(
                    hot.table(), hot.key() == null ? null : Text.show(hot.key()), hot.losses()))
        .toList();
  }

  private static List<FeedLag> feeds(Map<String, NodeStatus> answers) {
    return answers.values().stream()
        .flatMap(node -> node.getTraffic().getEventReadersList().stream())
        .collect(groupingBy(ClusterWatch::readerOf))
        .entrySet()
        .stream()
        .map(each -> FeedLag.of(each.getKey(), each.getValue()))
        .sorted(FeedLag.WORST_FIRST.thenComparing(FeedLag::bank))
        .limit(ROWS)
        .toList();
  }

  private static String readerOf(EventReader reader) {
    return reader.getName() + " (" + reader.getApplication() + ")";
  }
}
