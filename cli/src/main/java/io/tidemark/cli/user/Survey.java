package io.tidemark.cli.user;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.cli.slowness.Diagnosis;
import io.tidemark.client.Admin;
import io.tidemark.server.app.HotKeysQuery;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.StatusRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts one question to all nodes at once. A node that does not answer is left out. */
final class Survey {
  static final Duration PATIENCE = Duration.ofMillis(1500);

  private final Admin admin;
  private final NodeStatus first;
  private final boolean isOfOneNode;
  private List<String> nodes;

  /** Throws if no node answers. */
  Survey(Admin admin, Connection connection) {
    this.admin = admin;
    first = admin.status();
    isOfOneNode = connection.node != null;
    nodes = isOfOneNode ? List.of(first.getNode()) : names(List.of(first));
  }

  /** The names of the nodes that are asked. */
  List<String> nodes() {
    return nodes;
  }

  /** Each node's status. There is at least the one that the survey began with. */
  Map<String, NodeStatus> statuses() {
    Map<String, NodeStatus> answers =
        isOfOneNode ? new TreeMap<>() : ask(StatusRequest.getDefaultInstance(), PATIENCE);
    answers.putIfAbsent(first.getNode(), first);
    return answers;
  }

  /** The answers by name, which may be none. The next question also goes to any new members. */
  Map<String, NodeStatus> ask(StatusRequest request, Duration patience) {
    Map<String, NodeStatus> answers =
        gather(nodes, node -> admin.statusAsync(node, request, patience), (_, _) -> {});
    if (!isOfOneNode && !answers.isEmpty()) {
      nodes = names(answers.values());
    }
    return answers;
  }

  /** The races lost on each node, as more than one may have led in the last minute. */
  List<HotKeysQuery.Answer> hotKeys(BiConsumer<String, Throwable> onFailure) {
    return List.copyOf(
        gather(nodes, node -> admin.hotKeysAsync(node).thenApply(Survey::readHotKeys), onFailure)
            .values());
  }

  /** The key to blame, if the answers show that there is one and a node names it in time. */
  Diagnosis.@Nullable HotKey hottest(Map<String, NodeStatus> answers) {
    if (!Diagnosis.isContended(ClusterStatus.vitalsOf(answers).values())) {
      return null;
    }
    Predicate<NodeStatus> seesFights =
        node -> ClusterStatus.leads(node) || Diagnosis.holdsTurns(node.getVitals());
    return promptHotKeys(answers, seesFights, admin::hotKeysNowAsync).stream()
        .findFirst()
        .map(
            hot ->
                new Diagnosis.HotKey(
                    hot.table(), hot.key() == null ? null : Text.show(hot.key()), hot.procedures()))
        .orElse(null);
  }

  /** The keys most fought over, as far as the nodes that lead say so in time. */
  List<HotKeysQuery.HotKey> leadersHotKeys(Map<String, NodeStatus> answers) {
    return promptHotKeys(answers, ClusterStatus::leads, admin::hotKeysAsync);
  }

  private static List<HotKeysQuery.HotKey> promptHotKeys(
      Map<String, NodeStatus> answers,
      Predicate<NodeStatus> asked,
      Function<String, CompletableFuture<Bytes>> question) {
    Map<String, HotKeysQuery.Answer> fought =
        gather(
            answers.values().stream().filter(asked).map(NodeStatus::getNode).toList(),
            node ->
                question
                    .apply(node)
                    .thenApply(Survey::readHotKeys)
                    .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS),
            (_, _) -> {});
    return HotKeysQuery.Answer.sum(List.copyOf(fought.values())).keys();
  }

  private static HotKeysQuery.Answer readHotKeys(Bytes json) {
    return Json.readKnown(json, HotKeysQuery.Answer.class);
  }

  private static List<String> names(Collection<NodeStatus> answers) {
    return answers.stream()
        .flatMap(
            status ->
                Stream.concat(
                    Stream.of(status.getNode()),
                    status.getReplicasList().stream().map(Replica::getName)))
        .distinct()
        .toList();
  }

  private static <T> Map<String, T> gather(
      List<String> nodes,
      Function<String, CompletableFuture<T>> question,
      BiConsumer<String, Throwable> onFailure) {
    Map<String, CompletableFuture<T>> asked = new TreeMap<>();
    nodes.forEach(node -> asked.put(node, question.apply(node)));
    Map<String, T> answers = new TreeMap<>();
    asked.forEach(
        (node, answer) -> {
          try {
            answers.put(node, answer.join());
          } catch (CompletionException e) {
            onFailure.accept(node, Objects.requireNonNullElse(e.getCause(), e));
          }
        });
    return answers;
  }
}
