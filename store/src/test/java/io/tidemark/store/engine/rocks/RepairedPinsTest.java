package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.rocks.files.StateFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairedPinsTest {
  @TempDir Path temp;

  @Test
  void aKeptStateOutlivesAnErrorThatPasses() throws IOException {
    Path checkpoint = temp.resolve("checkpoint");
    try (var peer = new Rig(temp.resolve("peer"), Rig.SMALLEST);
        var own = new Rig(temp.resolve("own"), Rig.SMALLEST)) {
      TxId pinned = own.put(Rig.BALANCES, "a", "old");
      own.engine.holdHistory(pinned::seqno);
      peer.put(Rig.BALANCES, "a", "old");
      peer.put(Rig.BALANCES, "a", "new");
      peer.pass(Duration.ofHours(1));
      peer.engine.checkpoint(checkpoint);
      own.engine.replaceWith(checkpoint);
      Path list =
          MoreFiles.listFiles(new StateFolder(own.folder).pinned()).getFirst().resolve("CURRENT");
      Path away = Files.move(list, temp.resolve("away"));
      Files.createDirectory(list);
      own.restart();
      Files.move(away, list, StandardCopyOption.REPLACE_EXISTING);

      own.engine.holdHistory(pinned::seqno);
      own.engine.maintain();

      assertThat(own.read(pinned, Rig.BALANCES, "a")).isEqualTo("old");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplacedStateKeepsItsVersionsIfTheyAreOfTheSameHistory(boolean isSame) throws IOException {
    Path checkpoint = temp.resolve("checkpoint");
    try (var peer = new Rig(temp.resolve("peer"), Rig.SMALLEST);
        var own = new Rig(temp.resolve("own"), Rig.SMALLEST)) {
      TxId pinned = own.put(Rig.BALANCES, "a", "old");
      own.put(Rig.BALANCES, "a", "new");
      peer.put(Rig.BALANCES, "a", "old");
      peer.put(Rig.BALANCES, "a", "new");
      peer.pass(Duration.ofHours(1));
      peer.engine.checkpoint(checkpoint);

      var folder = new StateFolder(own.folder);
      folder.keepWhenReplacedBy(checkpoint, _ -> isSame);
      folder.stage(checkpoint);
      own.restart();

      assertThat(own.engine.oldest()).isGreaterThan(pinned);
      if (isSame) {
        assertThat(own.read(pinned, Rig.BALANCES, "a")).isEqualTo("old");
        own.engine.maintain(); // Nothing pins it any more.
      }
      assertThatThrownBy(() -> own.read(pinned, Rig.BALANCES, "a"))
          .isInstanceOf(TidemarkException.class);
    }
  }
}
