package io.tidemark.cli.operate;

import io.tidemark.api.TxId;
import io.tidemark.server.archive.Restorer;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say whether a restore is the real one, and what its operator accepts. */
final class RestoreFate {
  @Option(
      names = "--take-over",
      description =
          "This is the real restore. The new cluster serves banks and writes to the archive, later"
              + " restores follow it, and the old cluster is told to stop.")
  boolean takesOver;

  @Option(
      names = "--rehearsal",
      description =
          "This is a trial. The new cluster serves only administrators and auditors, leaves the old"
              + " one alone, and never becomes real.")
  boolean rehearses;

  @Option(
      names = "--old-nodes-stopped",
      description =
          "For a take-over: you vouch that the old cluster's nodes are off for good. Any that are"
              + " only cut off would go on confirming writes, which are then lost.")
  boolean areOldNodesStopped;

  @Option(
      names = "--old-archive-lost",
      description =
          "Take over though the old cluster's archive is out of reach. Its commits and revocations"
              + " are then unknown, and it cannot stop the old cluster.")
  boolean isOldArchiveLost;

  @Option(
      names = "--give-up",
      paramLabel = "TXID",
      description =
          "Take over though commits are lost. This is the last of them, which the refusal names.")
  @Nullable String giveUp;

  @Option(
      names = "--given-up",
      description =
          "The restored point may be one that a recovery or a take-over gave up. Restore that"
              + " history.")
  boolean takesGivenUp;

  /** Throws unless the options fit together. */
  Restorer.Order order(@Nullable URI source) {
    if (takesOver == rehearses) {
      throw new IllegalArgumentException(
          "give either --take-over, for the real restore, or --rehearsal, which serves no bank and"
              + " never becomes real");
    }
    if (rehearses && (areOldNodesStopped || giveUp != null)) {
      throw new IllegalArgumentException("--old-nodes-stopped and --give-up need --take-over");
    }
    return new Restorer.Order(
        source,
        takesOver,
        areOldNodesStopped,
        isOldArchiveLost,
        giveUp == null ? null : TxId.parse(giveUp),
        takesGivenUp);
  }
}
