package io.tidemark.store.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.store.StoredTable;
import io.tidemark.store.app.StoredVersion.StoredJar;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.txn.StoredTransaction;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StoredJarsTest {
  private static final Bytes LIBRARY = randomBytes(2 * StoredJars.PIECE_BYTES + 7);

  private volatile Instant now = Instant.ofEpochMilli(1_800_000_000_000L);

  @AutoClose final EmbeddedStore store = EmbeddedStore.inMemory(() -> now);

  @Test
  void aJarOfSeveralPiecesComesBackWhole() {
    upload(LIBRARY);

    assertThat(read(LIBRARY)).isEqualTo(LIBRARY);
  }

  @Test
  void aVersionIsRefusedIfItsPiecesAreMissingOrDoNotMakeItsJar() {
    StoredJar right = StoredJar.of(LIBRARY);
    assertThatThrownBy(() -> putVersion(List.of(right))).hasMessageContaining("is missing");

    putPieces(LIBRARY);
    var shuffled = new StoredJar(right.hash(), right.pieces().reversed());
    assertThatThrownBy(() -> putVersion(List.of(shuffled))).hasMessageContaining("do not make");
  }

  @Test
  void oldVersionsGoButNotOneInUseNorALibraryThatOthersShare() {
    String active = upload(jar(0));
    store.update(
        tx ->
            ((StoredTransaction) tx)
                .set(
                    new StoredTable(Deployment.TABLE).key(Bytes.utf8("shop")),
                    Json.write(Deployment.NEW.withActive(active, List.of(), List.of())).array()));
    for (int i = 1; i <= 17; i++) {
      upload(jar(i), LIBRARY);
    }

    assertThatThrownBy(() -> read(jar(1))).hasMessageContaining("is missing");
    for (Bytes kept : List.of(jar(0), jar(2), LIBRARY)) {
      assertThat(read(kept)).isEqualTo(kept);
    }
  }

  @Test
  void anUnfinishedUploadIsDeletedOnlyAfterADay() {
    putPieces(LIBRARY);
    upload(jar(1));
    assertThat(read(LIBRARY)).isEqualTo(LIBRARY);

    now = now.plus(Duration.ofHours(25));
    upload(jar(2));
    assertThatThrownBy(() -> read(LIBRARY)).hasMessageContaining("is missing");
    assertThat(read(jar(1))).isEqualTo(jar(1));
  }

  private String upload(Bytes... jars) {
    List.of(jars).forEach(this::putPieces);
    return putVersion(List.of(jars).stream().map(StoredJar::of).toList());
  }

  private void putPieces(Bytes jar) {
    for (Bytes piece : StoredVersion.split(jar)) {
      store.update(tx -> StoredJars.putPiece((StoredTransaction) tx, piece));
    }
  }

  private String putVersion(List<StoredJar> jars) {
    var version = new StoredVersion(jars, List.of("Shop"), List.of("shop"), false, true);
    store.update(tx -> StoredJars.putVersion((StoredTransaction) tx, version));
    return version.name();
  }

  private Bytes read(Bytes jar) {
    return store.compute(tx -> StoredJars.read(tx, StoredJar.of(jar)));
  }

  private static Bytes jar(int number) {
    return Bytes.utf8("jar " + number);
  }

  private static Bytes randomBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(1).nextBytes(bytes);
    return Bytes.wrap(bytes);
  }
}
