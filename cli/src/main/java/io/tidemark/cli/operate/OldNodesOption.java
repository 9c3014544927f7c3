package io.tidemark.cli.operate;

import picocli.CommandLine.Option;

/** The operator's word, which a take-over needs unless the old nodes give their own. */
final class OldNodesOption {
  @Option(
      names = "--old-nodes-stopped",
      description =
          "For a take-over: you vouch that the old cluster's nodes are off for good. Any that are"
              + " only cut off would go on confirming writes, which are then lost.")
  boolean areStopped;

  /** Without a take-over, the word would leave a rehearsal that is taken for the real cluster. */
  void requireOnlyIf(boolean takesOver) {
    if (areStopped && !takesOver) {
      throw new IllegalArgumentException("--old-nodes-stopped needs --take-over");
    }
  }
}
