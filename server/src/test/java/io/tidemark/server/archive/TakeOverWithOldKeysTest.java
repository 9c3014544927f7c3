package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.server.keys.Keyring;
import io.tidemark.server.provenance.Signers;
import io.tidemark.server.transfer.Restoration.Point;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A take-over of a backup, from a copy of the folder that was made before a rotation. */
class TakeOverWithOldKeysTest {
  private static final long RESTORED = 2_000_000;
  private static final URI OLD = URI.create("s3://old");
  private static final URI OWN = URI.create("s3://own");

  private final Random random = new Random(1);
  private final FaultyStore oldPlace = new FaultyStore(random);
  private final FaultyStore ownPlace = new FaultyStore(random);
  private final Keyring oldKeys = Keyring.generate();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anArchiveThatNeedsANewerKeyIsNotLost(boolean callsItLost, @TempDir Path scratch)
      throws IOException {
    var archive = new Archive(oldPlace, new ArchiveKey(oldKeys.withNewKey()), "c", 0);
    var old =
        new ArchivedCluster(archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    old.commit();
    var backup = new Point(old.committed.position(), old.terms(), 0);
    old.commit();
    old.settle();
    Restorer restorer = restorer(callsItLost);

    assertThatIOException()
        .isThrownBy(
            () -> {
              var _ = restorer.survey(Signers.UNKNOWN);
              restorer.judge(backup);
            })
        .withMessageContaining("needs key")
        .withMessageNotContaining("--old-archive-lost");
  }

  private Restorer restorer(boolean callsItLost) {
    Heir.Places places =
        url ->
            new Archive(
                url.equals(OLD) ? oldPlace : ownPlace, new ArchiveKey(oldKeys), "c", RESTORED);
    return new Restorer(
        new Restorer.Order(null, true, true, callsItLost, null, false),
        new Restorer.Folder(
            RESTORED,
            List.of(),
            new ParentCluster(0, List.of(), TxId.ZERO, 0),
            new SeenArchive(TxId.ZERO, OLD)),
        new Heir(places, OWN),
        InstantSource.system(),
        _ -> {});
  }
}
