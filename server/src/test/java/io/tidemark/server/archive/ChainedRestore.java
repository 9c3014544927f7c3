package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.server.archive.ChainModel.Archived;
import io.tidemark.server.archive.ChainModel.Backup;
import io.tidemark.server.archive.ChainModel.Order;
import io.tidemark.server.provenance.Signers;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.server.transfer.Restoration.Hindsight;
import io.tidemark.server.transfer.Restoration.Point;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Takes the {@link Restorer} through its steps as the command does, but into memory. */
record ChainedRestore(Order order, Heir.Places places, Signers signers, long millis, Path scratch) {
  /** The options with which an operator accepts a loss. */
  record Consent(@Nullable TxId giveUp, boolean takesGivenUp, boolean isOldArchiveLost) {
    private static final Pattern GIVE_UP = Pattern.compile("--give-up ([0-9]+\\.[0-9]+)");

    /** With the options that a refusal asks for, except that no archive is called lost. */
    Consent following(String refusal) {
      Matcher named = GIVE_UP.matcher(refusal);
      return new Consent(
          named.find() ? TxId.parse(named.group(1)) : giveUp,
          takesGivenUp || refusal.contains("--given-up"),
          isOldArchiveLost);
    }
  }

  /**
   * A node that is ready to start.
   *
   * @param stateHash that of the state before the restore's mark
   */
  record Restored(MemoryEngine engine, LogPosition start, String stateHash) {}

  Restored run(Consent consent) throws IOException {
    Restorer restorer = restorerFor(consent);
    Hindsight since = restorer.survey(signers);
    var engine = new MemoryEngine();
    TermHistory terms =
        switch (order.source()) {
          case Backup backup -> {
            restorer.judge(new Point(backup.commit().id, backup.terms(), 0));
            engine.replaceWith(backup.rows());
            yield backup.terms();
          }
          case Archived archived -> {
            Archive source = places.open(archived.place().url).checkedBy(signers);
            ArchiveRestore plan =
                restorer.plan(source, new Restorer.Target(targetOf(archived), null, false));
            restorer.judge(plan.preview());
            yield plan.into(engine, scratch, new AtOnce(Runnable::run, 3), _ -> {});
          }
        };
    var loaded = new Point(engine.position(), terms, 0);
    String stateHash = StateDigest.of(engine.view()).hash();
    long term = Math.max(millis, since.highestTerm() + 1);
    LogPosition start = Restoration.resume(engine, terms, term, since.revoked());
    return new Restored(engine, restorer.settle(loaded, start), stateHash);
  }

  private Restorer restorerFor(Consent consent) {
    ChainModel.Folder folder = order.folder();
    TxId synced = folder.synced() == null ? TxId.ZERO : folder.synced().id;
    return new Restorer(
        new Restorer.Order(
            order.source() instanceof Archived archived ? archived.place().url : null,
            order.takesOver(),
            order.takesOver(),
            consent.isOldArchiveLost,
            consent.giveUp,
            consent.takesGivenUp),
        new Restorer.Folder(
            order.incarnation(),
            List.of(),
            new ParentCluster(0, List.of(), TxId.ZERO, 0),
            new SeenArchive(synced, folder.place().url)),
        new Heir(places, order.own().url),
        () -> Instant.ofEpochMilli(millis),
        _ -> {});
  }

  private static @Nullable String targetOf(Archived source) {
    return switch (source.naming()) {
      case END -> null;
      case ID -> source.commit().id.toString();
      case TIME -> Instant.ofEpochMilli(source.commit().millis).toString();
    };
  }
}
