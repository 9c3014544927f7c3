package io.tidemark.cli.operate;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.client.Change;
import io.tidemark.client.Feed;
import io.tidemark.client.View;
import io.tidemark.store.period.RecordHash;
import io.tidemark.store.period.Summary;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Reads periods from the archive, through a node, and hashes them again. */
@Command(
    name = "check",
    description =
        "Check each period's record against its hash. Exits with 6 if one differs, and 1 if the archive lacks one.")
final class ArchiveCheck extends ClientCommand {
  private static final Comparator<Change> COMMIT_ORDER =
      Comparator.comparing(Change::id).thenComparingInt(change -> RecordKey.number(change.key()));

  @Option(names = "--from", paramLabel = "PERIOD", description = "Where to start. Default: 0.")
  long from;

  /** From best to worst. */
  private enum Finding {
    MATCHES("matches its hash", Exit.OK),
    GIVEN_UP("is older than the archive's retention", Exit.OK),
    GONE("is not in the archive", Exit.FAILED),
    DIFFERS("DOES NOT MATCH its hash", Exit.UNHEALTHY);

    private final String words;
    private final Exit exit;

    Finding(String words, Exit exit) {
      this.words = words;
      this.exit = exit;
    }
  }

  private record Checked(long period, TxId last, String hash, Finding finding) {}

  @Override
  protected Exit run() throws IOException, InterruptedException {
    Set<Finding> findings = EnumSet.noneOf(Finding.class);
    TxId after = TxId.ZERO;
    List<Row> rows = page(KeyRange.ALL);
    while (!rows.isEmpty()) {
      for (Row row : rows) {
        Summary summary = Summary.decode(row.value());
        if (summary.period() >= from) {
          Finding finding = check(after, summary);
          print(
              new Checked(summary.period(), summary.last(), summary.hash(), finding),
              () ->
                  "Period %d, through %s, %s."
                      .formatted(summary.period(), summary.last(), finding.words));
          findings.add(finding);
        }
        after = summary.last();
      }
      rows = page(KeyRange.ALL.after(rows.getLast().key()));
    }
    if (findings.isEmpty()) {
      remark("No such period has a hash yet. With an archive, each gets one after it is sealed.");
      return Exit.OK;
    }
    return Collections.max(findings).exit;
  }

  private Finding check(TxId after, Summary summary) throws IOException, InterruptedException {
    try {
      return hash(after, summary).equals(summary.hash()) ? Finding.MATCHES : Finding.DIFFERS;
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.TOO_OLD) {
        throw e;
      }
      return e.version().isPresent() ? Finding.GIVEN_UP : Finding.GONE;
    }
  }

  /** Each page is read at the newest version, so that a check of days holds none. */
  private List<Row> page(KeyRange range) throws IOException {
    return client().scan(Summary.TABLE.name(), range, View.LINEARIZABLE).stream()
        .limit(100)
        .toList();
  }

  private String hash(TxId after, Summary summary) throws IOException, InterruptedException {
    var hash = new RecordHash();
    long last = summary.last().seqno();
    if (summary.rows().isEmpty()) {
      return hash.finish();
    }
    try (ProgressBar bar = progress("Period " + summary.period(), last - after.seqno());
        Feed feed = client().admin().archivedFeed(after, List.copyOf(summary.rows().keySet()))) {
      while (feed.position().seqno() < last) {
        feed.poll(Duration.ofSeconds(1)).stream()
            .filter(change -> change.id().seqno() <= last && change.isAppend())
            .sorted(COMMIT_ORDER)
            .forEachOrdered(
                change ->
                    hash.add(
                        change.table(),
                        new Row(change.key(), requireNonNull(change.value()), change.id())));
        bar.stepTo(Math.min(feed.position().seqno(), last) - after.seqno());
      }
    }
    return hash.finish();
  }
}
