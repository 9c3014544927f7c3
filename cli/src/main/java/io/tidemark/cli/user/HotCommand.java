package io.tidemark.cli.user;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.client.Admin;
import io.tidemark.server.app.HotKeysQuery;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Adds up the races lost on every node, as more than one may have led in the last minute. */
@Command(name = "hot", description = "Show the keys most fought over in the last minute.")
public final class HotCommand extends ClientCommand {
  private record Line(
      String table,
      @Nullable String index,
      @Nullable String key,
      long losses,
      List<String> procedures) {}

  @Override
  protected Exit run() throws IOException {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("LOSSES", "TABLE", "KEY", "PROCEDURES"));
    for (HotKeysQuery.HotKey hot : HotKeysQuery.Answer.sum(askAll()).keys()) {
      String key = hot.key() == null ? null : Text.show(hot.key());
      if (printsJson()) {
        print(new Line(hot.table(), hot.index(), key, hot.losses(), hot.procedures()), () -> "");
      }
      rows.add(
          List.of(
              Long.toString(hot.losses()),
              hot.table() + (hot.index() == null ? "" : ", index " + hot.index()),
              Objects.toString(key, "(not yours to read)"),
              String.join(", ", hot.procedures())));
    }
    if (!printsJson()) {
      out().println(rows.size() > 1 ? Text.table(rows) : "No race was lost in the last minute");
    }
    return Exit.OK;
  }

  private List<HotKeysQuery.Answer> askAll() throws IOException {
    Admin admin = client().admin();
    NodeStatus status = admin.status();
    Map<String, CompletableFuture<Bytes>> asked = new TreeMap<>();
    asked.put(status.getNode(), admin.hotKeysAsync(status.getNode()));
    if (connection.node == null) {
      status
          .getReplicasList()
          .forEach(each -> asked.computeIfAbsent(each.getName(), admin::hotKeysAsync));
    }
    List<HotKeysQuery.Answer> answers = new ArrayList<>();
    Throwable last = null;
    for (var node : asked.entrySet()) {
      try {
        answers.add(Json.readKnown(node.getValue().join(), HotKeysQuery.Answer.class));
      } catch (CompletionException e) {
        last = requireNonNull(e.getCause());
        remark("The races lost on %s are left out: %s".formatted(node.getKey(), last.getMessage()));
      }
    }
    if (answers.isEmpty() && last instanceof TidemarkException refusal) {
      throw refusal;
    }
    return answers;
  }
}
