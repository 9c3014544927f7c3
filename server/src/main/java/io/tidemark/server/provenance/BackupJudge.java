package io.tidemark.server.provenance;

import io.tidemark.api.Bytes;
import io.tidemark.log.TermHistory;
import io.tidemark.store.history.Restore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides whether one backup is as a node made it, and remembers who that was. */
public final class BackupJudge implements Restore.Judge {
  private final Signers signers;
  private final boolean mustBeOwn;
  private final Function<String, Signers> signersOf;
  private String cluster = "";
  private @Nullable Provenance provenance;
  private String verified = "";

  /** {@code mustBeOwn} says whether a backup of another cluster than the signers' is refused. */
  public BackupJudge(Signers signers, boolean mustBeOwn) {
    this(signers, mustBeOwn, _ -> signers);
  }

  private BackupJudge(Signers signers, boolean mustBeOwn, Function<String, Signers> signersOf) {
    this.signers = signers;
    this.mustBeOwn = mustBeOwn;
    this.signersOf = signersOf;
  }

  /** Unlike a restore into a new cluster, a check passes no other cluster's backup on a warning. */
  public static BackupJudge forACheck(Signers signers, boolean mustBeOwn) {
    return new BackupJudge(signers, mustBeOwn, signers::about);
  }

  @Override
  public void unsigned(Restore backup) throws IOException {
    try {
      noteCluster(backup);
      signersOf.apply(cluster).judgeUnsigned(cluster);
      // Terms have hashes only once the cluster signs.
      TermHistory terms =
          backup
              .terms()
              .map(bytes -> TermHistory.decode(ByteBuffer.wrap(bytes.array())))
              .orElse(TermHistory.EMPTY);
      signers.refuseUnsignedIf(terms.hashOf(terms.lastTerm()) != 0);
    } catch (IOException e) {
      throw new IOException("the backup is refused: " + e.getMessage(), e);
    }
  }

  @Override
  public void signed(Restore backup, Bytes note, String statement) throws IOException {
    try {
      noteCluster(backup);
      provenance = signersOf.apply(cluster).verifyFile(cluster, note, statement);
      verified = statement;
    } catch (IOException e) {
      throw new IOException("the backup is refused: " + e.getMessage(), e);
    }
  }

  /** Null for an unsigned backup. Ask once it has been read to its end. */
  public @Nullable Provenance provenance() {
    return provenance;
  }

  /** See {@link Signers#noteSeen}. */
  public void noteSeen() throws IOException {
    if (provenance != null) {
      signers.noteSeen(provenance, verified);
    }
  }

  /** The verdict, for a person. */
  public String describe() {
    return Provenance.describe(provenance, cluster);
  }

  private void noteCluster(Restore backup) throws IOException {
    cluster = backup.cluster();
    if (mustBeOwn) {
      signers.requireOwn(cluster);
    }
  }
}
