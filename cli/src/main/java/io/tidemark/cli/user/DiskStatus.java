package io.tidemark.cli.user;

import io.tidemark.store.engine.DiskUsage;
import io.tidemark.store.period.UndatedIdRoom;
import io.tidemark.wire.v1.Counters;
import io.tidemark.wire.v1.NodeStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The disk of the node that will fill first, or else of the one with the least room. A disk with a
 * warning goes before all others.
 *
 * @param daysLeft null until the node has seen its state grow for ten minutes
 * @param tableBytes estimates, largest first; empty for a caller who may not read everything
 * @param warning null unless undated request IDs are running out of room
 */
record DiskStatus(
    String node,
    long usedBytes,
    long freeBytes,
    @Nullable Double daysLeft,
    Map<String, Long> tableBytes,
    @Nullable String warning) {
  private static final int TABLES_IN_TEXT = 4;

  static DiskStatus of(Collection<NodeStatus> answers) {
    return answers.stream()
        .map(DiskStatus::ofNode)
        .min(
            Comparator.comparing((DiskStatus disk) -> disk.warning == null)
                .thenComparingDouble(
                    disk -> Objects.requireNonNullElse(disk.daysLeft, Double.MAX_VALUE))
                .thenComparingLong(DiskStatus::freeBytes))
        .orElseThrow();
  }

  String text() {
    String lasts =
        daysLeft == null ? "" : String.format(Locale.ROOT, ", enough for %.1f days", daysLeft);
    String largest =
        tableBytes.entrySet().stream()
            .limit(TABLES_IN_TEXT)
            .map(table -> table.getKey() + " " + size(table.getValue()))
            .collect(Collectors.joining(", "));
    return "%s uses %s and has %s free%s%s%s"
        .formatted(
            node,
            size(usedBytes),
            size(freeBytes),
            lasts,
            largest.isEmpty() ? "" : ": " + largest,
            warning == null ? "" : ". WARNING: " + warning);
  }

  private static DiskStatus ofNode(NodeStatus status) {
    Counters counters = status.getCounters();
    Map<String, Long> tables = new LinkedHashMap<>();
    counters.getTablesList().forEach(table -> tables.put(table.getName(), table.getBytes()));
    return new DiskStatus(
        status.getNode(),
        counters.getDataDiskBytes(),
        counters.getFreeDiskBytes(),
        counters.hasDiskDaysLeft() ? counters.getDiskDaysLeft() : null,
        tables,
        warningOf(counters, tables));
  }

  private static @Nullable String warningOf(Counters counters, Map<String, Long> tables) {
    var room =
        new UndatedIdRoom(
            counters.getUndatedIdBytes(),
            counters.getFreeDiskBytes(),
            counters.getTotalDiskBytes());
    if (!room.isRunningOut()) {
      return null;
    }
    var text =
        new StringBuilder(
            "undated request IDs take %s, and will fill the disk".formatted(size(room.idBytes())));
    tables.forEach(
        (name, bytes) -> {
          if (name.startsWith(DiskUsage.UNDATED_OF)) {
            String identity = name.substring(DiskUsage.UNDATED_OF.length(), name.length() - 1);
            text.append(
                "; %s holds %s%s"
                    .formatted(
                        identity,
                        size(bytes),
                        room.refusesHolderOf(bytes)
                            ? " and is refused new ones while this node leads"
                            : ""));
          }
        });
    return text.toString();
  }

  private static String size(long bytes) {
    return bytes < 1 << 30
        ? String.format(Locale.ROOT, "%.1f MiB", bytes / (double) (1 << 20))
        : String.format(Locale.ROOT, "%.1f GiB", bytes / (double) (1 << 30));
  }
}
