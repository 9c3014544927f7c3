package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import io.tidemark.log.LogPosition;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A file of the archive's writer has a flipped bit, which no read has met yet. */
class RottenStateTest {
  private static final EngineOptions SMALL =
      EngineOptions.DEFAULT.withMemoryBytes(EngineOptions.LEAST_MEMORY_BYTES);
  private static final AtOnce ONE = new AtOnce(Runnable::run, 1);

  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);
  private ArchivedCluster cluster;
  private RocksEngine rotten;

  @TempDir Path folder;

  @BeforeEach
  void archiveTheLogAndFlipABit() throws IOException {
    cluster =
        new ArchivedCluster(archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, folder);
    cluster.commit();
    cluster.settle();
    cluster.committed.flush();
    for (String copy : store.names("/state/")) {
      store.delete(copy);
    }
    rotten = RocksEngine.open(folder.resolve("rotten"), SMALL);
    rotten.apply(cluster.committed.durableBatches());
    rotten.flush();
    flipABit();
  }

  private void flipABit() throws IOException {
    // A link to the file of the rows.
    Path file =
        MoreFiles.listFiles(folder.resolve("rotten/db")).stream()
            .filter(path -> path.toString().endsWith("-small"))
            .findFirst()
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(file);
    bytes[10] ^= 1;
    FileTime written = Files.getLastModifiedTime(file);
    Files.setLastModifiedTime(Files.write(file, bytes), written);
  }

  @AfterEach
  void close() {
    rotten.close();
  }

  @Test
  void itIsNotArchivedAndItsNodeLearnsOfTheDamage() throws IOException {
    assertThatThrownBy(() -> copy(rotten)).isInstanceOf(EngineException.class);

    assertThat(StateCopy.list(archive)).isEmpty();
    assertThat(rotten.damage()).isPresent();
  }

  @Test
  void aRestorePassesOverACopyThatHasIt() throws IOException {
    copy(
        Reflection.newProxy(
            Engine.class,
            (_, method, to) ->
                method.getName().equals("checksumsIn")
                    ? List.of()
                    : rotten.checkpoint((Path) to[0])));
    assertThat(StateCopy.list(archive)).hasSize(1);

    assertRestores();
  }

  @Test
  void aFileThatWasSoundAtTheLastCopyIsReadAgainOnlyIfTheArchiveLosesIt() throws IOException {
    flipABit();
    StateCopier copier = copierOf(rotten);
    copier.step();
    flipABit();

    store.names("/state/").forEach(store.objects::remove);
    copier.step();
    assertThat(StateCopy.list(archive)).hasSize(1);
    assertThat(rotten.damage()).isEmpty();
    assertRestores();

    store.names("/pieces/").forEach(store.objects::remove);
    assertThatThrownBy(copier::step).hasMessageContaining("has changed");
    assertThatThrownBy(copier::step).isInstanceOf(EngineException.class);
  }

  @Test
  void aFileThatWasSoundAtTheLastCopyIsNotReadAgainAfterARestart() throws IOException {
    flipABit();
    copy(rotten);
    flipABit();

    store.names("/state/").forEach(store.objects::remove);
    copy(rotten);

    assertThat(StateCopy.list(archive)).hasSize(1);
    assertThat(rotten.damage()).isEmpty();
    assertRestores();
  }

  @Test
  void bytesThatAreWrongOnlyWhileTheyAreUploadedAreInNoCopy() throws IOException {
    flipABit();
    InvocationHandler flipsAfterTheCheck =
        (_, method, arguments) -> {
          Object result = method.invoke(rotten, arguments);
          if (method.getName().equals("verifiedCheckpoint")) {
            flipABit();
          }
          return result;
        };

    assertThatThrownBy(() -> copy(Reflection.newProxy(Engine.class, flipsAfterTheCheck)))
        .hasMessageContaining("was read wrongly");
    assertThat(StateCopy.list(archive)).isEmpty();

    flipABit();
    copy(rotten);
    assertThat(StateCopy.list(archive)).hasSize(1);
  }

  @Test
  void aPieceOfTheRecordThatChangesAfterItsCheckIsNotHandedOut() throws IOException {
    Path file = Files.writeString(folder.resolve("record"), "2500");
    var summed = SummedFile.of(file);
    assertThat(summed.piece(0)).asString().isEqualTo("2500");

    Files.writeString(file, "7500");

    assertThatThrownBy(() -> summed.piece(0)).hasMessageContaining("different bytes");
  }

  private void assertRestores() throws IOException {
    try (RocksEngine restored = RocksEngine.open(folder.resolve("restored"), SMALL)) {
      var _ =
          ArchiveRestore.to(archive, rotten.position())
              .into(restored, folder.resolve("fetched"), ONE, _ -> {});

      try (View state = restored.view()) {
        assertThat(StateDigest.of(state)).isEqualTo(StateDigest.of(cluster.committed.view()));
      }
    }
  }

  private void copy(Engine engine) throws IOException {
    copierOf(engine).step();
  }

  private StateCopier copierOf(Engine engine) {
    var due = new Archiver.Progress(rotten.position(), false, true, cluster.millis, 0);
    InstantSource clock = InstantSource.system();
    return new StateCopier(
        archive, "n", engine, folder.resolve("copy"), null, () -> due, clock, clock, ONE, _ -> {});
  }
}
