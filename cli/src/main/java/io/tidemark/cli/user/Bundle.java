package io.tidemark.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.util.JsonFormat;
import io.tidemark.api.Json;
import io.tidemark.api.Names;
import io.tidemark.store.app.Deployment;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Support;
import io.tidemark.wire.v1.Vitals;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** A ZIP file with what support needs of each node. It has no row, request ID or secret. */
final class Bundle {
  private static final JsonFormat.Printer PRINTER =
      JsonFormat.printer().preservingProtoFieldNames();

  private Bundle() {}

  /** Closes the stream. */
  static void write(Map<String, NodeStatus> answers, OutputStream out) throws IOException {
    Map<String, NodeStatus> nodes = new TreeMap<>();
    answers.forEach((name, status) -> nodes.put(name, withoutData(status)));
    ClusterStatus cluster = ClusterStatus.of(nodes, FolderKey.UNKNOWN, null);
    try (var zip = new ZipOutputStream(out)) {
      add(zip, "status.txt", cluster.text() + "\n");
      add(zip, "status.json", Json.write(cluster).asUtf8() + "\n");
      for (var node : nodes.entrySet()) {
        addNode(zip, Names.require("node", node.getKey()) + "/", node.getValue());
      }
    }
  }

  private static void addNode(ZipOutputStream zip, String folder, NodeStatus status)
      throws IOException {
    add(zip, folder + "status.json", PRINTER.print(status.toBuilder().clearSupport()) + "\n");
    if (!status.hasSupport()) {
      return;
    }
    Support support = status.getSupport();
    add(zip, folder + "machine.json", Json.write(new TreeMap<>(support.getMachineMap())).asUtf8());
    add(zip, folder + "metrics.txt", support.getMetrics());
    add(zip, folder + "threads.txt", support.getThreads());
    var lines = new StringBuilder();
    for (Vitals vitals : support.getHistoryList()) {
      lines.append(PRINTER.omittingInsignificantWhitespace().print(vitals)).append('\n');
    }
    add(zip, folder + "vitals.jsonl", lines.toString());
  }

  /** An application's refusal may quote a row, and a warning a procedure's message. */
  private static NodeStatus withoutData(NodeStatus status) {
    NodeStatus.Builder kept = status.toBuilder().clearWarnings();
    kept.addAllWarnings(status.getSupport().getWarningsList())
        .getApplicationsBuilderList()
        .forEach(each -> each.setReason(Deployment.Refusal.withoutRow(each.getReason())));
    return kept.build();
  }

  private static void add(ZipOutputStream zip, String name, String text) throws IOException {
    zip.putNextEntry(new ZipEntry(name));
    zip.write(text.getBytes(UTF_8));
  }
}
