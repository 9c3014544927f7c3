package io.tidemark.server.transfer;

import io.tidemark.api.TxId;
import io.tidemark.log.DataFolder;
import io.tidemark.log.LogOptions;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogWriter;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.TermHistory;
import io.tidemark.log.Vote;
import io.tidemark.server.config.Memory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.Pem;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.history.Restore;
import java.io.IOException;
import java.io.InputStream;
import java.security.SecureRandom;

/**
 * Fills a node of a new cluster from a backup. One node is enough, since the others copy from it at
 * their first roll call; restoring the same backup on several gives them the same state.
 *
 * @param backedUp the old cluster's version that the backup held
 * @param position the same state's version in the new cluster
 */
public record Restoration(TxId backedUp, TxId position) {
  private static final long LEAST_TERM_JUMP = 1000;

  /** After a failure the node refuses to start, until a restore succeeds. */
  public static Restoration run(InputStream backup, NodeConfig config) throws IOException {
    var restore = new Restore(backup);
    if (restore.cluster().equals(config.cluster())) {
      throw new IOException(
          "the backup is of this same cluster, whose history it would fork. Make a new cluster with"
              + " 'tidemark init'; or, if this node has only lost its disk, start it empty");
    }
    long term = firstTerm(config, restore.version());
    try (var data = DataFolder.openToRestore(config.data(), config.cluster(), config.name())) {
      Folders.deleteTree(data.enginePath());
      Folders.deleteTree(data.logPath());
      var options =
          EngineOptions.DEFAULT.withMemoryBytes(Memory.given().engineBytes(config.budget()));
      TxId position;
      try (var engine = RocksEngine.open(data.enginePath(), options)) {
        position = restore.into(engine, term, System.currentTimeMillis());
      }
      startLog(data, term, position, restore.version());
      data.finishRestore();
      return new Restoration(restore.version(), position);
    }
  }

  /**
   * The old cluster may have gone on after the backup, and may itself have been restored. So terms
   * start at the second at which the new cluster's authority was made: every node knows it, and it
   * is above all terms of an older cluster, unless that held an election every second.
   */
  private static long firstTerm(NodeConfig config, TxId backedUp) throws IOException {
    var authority = Pem.readCertificates(config.tls().ca()).getFirst();
    long founded = authority.getNotBefore().toInstant().getEpochSecond();
    return Math.max(founded, backedUp.term() + LEAST_TERM_JUMP);
  }

  private static void startLog(DataFolder data, long term, TxId position, TxId backedUp)
      throws IOException {
    try (var opened =
        SegmentedLog.open(data.logDisk(), LogOptions.DEFAULT, new SecureRandom(), 0)) {
      opened.log().saveVote(new Vote(term, null));
      if (position.seqno() > 0) {
        // Nodes restored from different backups differ in their hash, and so notice.
        long hash = (backedUp.term() << 40) ^ backedUp.seqno();
        opened.log().reset(new LogPosition(position, hash, TermHistory.EMPTY.with(term, 1)));
      }
      opened.writer().step();
      if (opened.writer().step() != LogWriter.Step.IDLE) {
        throw new IOException("the disk of " + data.path() + " is full");
      }
    }
  }
}
