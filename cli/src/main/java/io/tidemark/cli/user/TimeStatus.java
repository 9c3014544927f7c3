package io.tidemark.cli.user;

import com.google.common.base.Strings;
import io.tidemark.wire.v1.Clocks;
import io.tidemark.wire.v1.NodeStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's time, beside the wall clocks.
 *
 * @param ledger the date that a transaction would get now; null until a leader has started its
 *     clock
 * @param clocks the time of the majority's wall clocks
 * @param warnings where they disagree
 * @param refusal why dated rows, such as payments, are refused; null if they are not
 */
record TimeStatus(
    @Nullable Instant ledger, Instant clocks, List<String> warnings, @Nullable String refusal) {
  private static final long NOTABLE_MILLIS = 2000;

  /** Goes by the answer {@code best}. Null if that node does not know the time. */
  static @Nullable TimeStatus of(NodeStatus best, Collection<NodeStatus> answers) {
    if (!best.hasClocks()) {
      return null;
    }
    Clocks clocks = best.getClocks();
    List<String> warnings = new ArrayList<>();
    long ahead = clocks.hasLedgerMs() ? clocks.getLedgerMs() - clocks.getMajorityMs() : 0;
    if (Math.abs(ahead) > NOTABLE_MILLIS) {
      warnings.add(
          "the ledger's time is %s the clocks. If they are right, %s; if not, set them"
              .formatted(
                  distance(ahead),
                  ahead > 0
                      ? "it runs slowly until they catch up"
                      : "run 'tidemark advance-time'"));
    }
    answers.stream()
        .filter(node -> Math.abs(errorMillis(node)) > NOTABLE_MILLIS)
        .map(
            node ->
                "the clock of %s is %s the time that it goes by"
                    .formatted(node.getNode(), distance(errorMillis(node))))
        .sorted()
        .forEach(warnings::add);
    return new TimeStatus(
        clocks.hasLedgerMs() ? Instant.ofEpochMilli(clocks.getLedgerMs()) : null,
        Instant.ofEpochMilli(clocks.getMajorityMs()),
        warnings,
        Strings.emptyToNull(clocks.getRefusal()));
  }

  String text() {
    String times =
        ledger == null || warnings.isEmpty()
            ? clocks.toString()
            : "%s in the ledger, %s by the clocks".formatted(ledger, clocks);
    return warnings.stream().map(". WARNING: "::concat).collect(Collectors.joining("", times, ""));
  }

  private static long errorMillis(NodeStatus node) {
    return node.getClocks().getOwnMs() - node.getClocks().getMajorityMs();
  }

  private static String distance(long aheadMillis) {
    long seconds = Math.round(Math.abs(aheadMillis) / 1e3);
    return String.format(Locale.ROOT, "%,d s %s", seconds, aheadMillis > 0 ? "ahead of" : "behind");
  }
}
