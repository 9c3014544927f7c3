package io.tidemark.server.provenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.log.TermHistory;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Pem;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.Backup;
import io.tidemark.store.history.Restore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each edited backup here has good checksums and a good digest, so only its signature can tell. */
class EditedBackupTest {
  private final CertificateAuthority authority = CertificateAuthority.create();
  private final String cluster = authority.cluster();
  private final Attestor node = SigningNode.under(authority, Role.NODE);

  @TempDir Path folder;

  @Test
  void aGenuineBackupIsKnownForThatByItsClustersIdAlone() throws IOException {
    Provenance found = judge(signed(cluster, 2500, node::sign), Signers.UNKNOWN);

    assertThat(found.node()).isEqualTo("n1");
    assertThat(found.unknownAuthority()).isNull();
  }

  @Test
  void otherRowsUnderTheGenuineSignatureAreRefused() throws IOException {
    var note = new AtomicReference<Bytes>();
    var _ =
        judge(
            signed(cluster, 2500, statement -> note.updateAndGet(_ -> node.sign(statement))),
            Signers.UNKNOWN);

    assertRefused(() -> signed(cluster, 7500, _ -> note.get()), "changed after it was signed");
    assertRefused(() -> signed(cluster, 7500, _ -> Bytes.EMPTY), "forged");
    assertRefused(
        () ->
            signed(
                cluster,
                7500,
                statement -> Bytes.utf8(note.get().asUtf8().replaceFirst("backup .*", statement))),
        "forged");
  }

  @Test
  void aSignatureOfAForgedAuthorityOrOfAnAdministratorIsRefused() throws IOException {
    Attestor stranger = SigningNode.under(CertificateAuthority.create(cluster), Role.NODE);
    Attestor admin = SigningNode.under(authority, Role.ADMIN);

    assertRefused(() -> signed(cluster, 7500, stranger::sign), "forged");
    assertRefused(() -> signed(cluster, 7500, admin::sign), "forged");
  }

  @Test
  void theUnsignedFormatIsRefusedForAClusterThatAlwaysSignedUnlessTheOperatorVouches()
      throws IOException {
    assertRefused(() -> unsigned(cluster), "has no signature");
    assertThat(judge(unsigned(cluster), Signers.UNKNOWN.takingUnsigned(true))).isNull();
  }

  @Test
  void anUpgradedClustersUnsignedBackupNeedsTheOperatorsWordWhateverVersionItClaims()
      throws IOException {
    var old = CertificateAuthority.create("tm-0123456789ab");

    for (TxId upgrade : List.of(new TxId(1, 1), new TxId(1, 2))) {
      Signers signers = upgradedAt(upgrade, old);
      for (String claimed : List.of(old.cluster(), "tm-ba9876543210")) {
        assertThatThrownBy(() -> judge(unsigned(claimed), signers))
            .hasMessageContaining("has no signature");
        assertThat(judge(unsigned(claimed), signers.takingUnsigned(true))).isNull();
      }
    }
  }

  @Test
  void aBackupOutlastsTwoChangesOfTheAuthority() throws IOException {
    Path caFile = folder.resolve("ca.pem");
    Pem.writeCertificate(caFile, authority.certificate());
    for (String successor : List.of("second", "third")) {
      Path next = folder.resolve(successor, "ca.pem");
      Pem.writeCertificate(next, CertificateAuthority.create(cluster).certificate());
      Signers.handOn(caFile, next);
      caFile = next;
    }

    assertThat(judge(signed(cluster, 2500, node::sign), Signers.beside(caFile)).node())
        .isEqualTo("n1");
  }

  @Test
  void aBackupThatAStolenKeySignsAfterItsRevocationIsRefused() throws IOException {
    Path caFile = folder.resolve("ca.pem");
    BackupJudge early =
        read(signed(cluster, 2500, node::sign), SigningNode.signersIn(folder, authority));
    early.noteSeen();
    SignatureRecord.beside(caFile).noteTable(List.of());
    SignatureRecord.beside(caFile).noteRevoked(List.of(early.provenance().certificate()));
    Path next = Files.createDirectory(folder.resolve("next"));
    Signers.handOn(caFile, Files.copy(caFile, next.resolve("ca.pem")));

    for (Path each : List.of(folder, next)) {
      Signers signers = SigningNode.signersIn(each, authority);
      assertThatThrownBy(() -> judge(signed(cluster, 7500, node::sign), signers))
          .hasMessageContaining("was revoked");
      assertThat(judge(signed(cluster, 2500, node::sign), signers)).isNotNull();
      assertThat(judge(signed(cluster, 7500, node::sign), signers.takingUnsigned(true)))
          .isNotNull();
    }
  }

  @Test
  void aCheckCountsOnlyOnceItsSignerIsKnownToHaveOutlastedIt() throws IOException {
    Signers signers = SigningNode.signersIn(folder, authority);
    var record = SignatureRecord.beside(folder.resolve("ca.pem"));
    BackupJudge early = read(signed(cluster, 2500, node::sign), signers);
    early.noteSeen();
    record.noteAllRevoked(List.of());
    read(signed(cluster, 7500, node::sign), signers).noteSeen();

    record.noteAllRevoked(List.of(early.provenance().certificate()));
    record.noteRevoked(List.of("0a"));

    assertThat(judge(signed(cluster, 2500, node::sign), signers)).isNotNull();
    assertThatThrownBy(() -> judge(signed(cluster, 7500, node::sign), signers))
        .hasMessageContaining("was revoked");
  }

  @Test
  void aRevocationThatOnlyTheArchiveHasCountsByNameToo() throws IOException {
    Signers signers = SigningNode.signersIn(folder, authority).knowingRevoked(Set.of("name/n1"));

    assertThatThrownBy(() -> judge(signed(cluster, 7500, node::sign), signers))
        .hasMessageContaining("was revoked");
  }

  @Test
  void aBackupWhoseSignatureWasRemovedIsRefusedWithNoFolder() {
    assertThatThrownBy(() -> judge(unsigned("tm-0123456789ab"), Signers.UNKNOWN))
        .hasMessageContaining("has no signature");
  }

  @Test
  void aBackupThatWasSignedAgainUnderTheForgersAuthorityIsRefused() {
    Attestor forger = SigningNode.under(CertificateAuthority.create("tm-0123456789ab"), Role.NODE);

    assertThatThrownBy(() -> judge(signed("tm-0123456789ab", 7500, forger::sign), Signers.UNKNOWN))
        .hasMessageContaining("--authority");
  }

  private Signers upgradedAt(TxId id, CertificateAuthority old) throws IOException {
    Path certs = Files.createDirectory(folder.resolve(id.toString()));
    new SignedSince(0, id).noteBeside(certs.resolve("ca.pem"));
    return SigningNode.signersIn(certs, old);
  }

  /** Both with the cluster's folder, and with the file alone. */
  private void assertRefused(Supplier<Backup> edited, String why) throws IOException {
    for (Signers signers : List.of(SigningNode.signersIn(folder, authority), Signers.UNKNOWN)) {
      assertThatThrownBy(() -> judge(edited.get(), signers))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(why);
    }
  }

  private static Provenance judge(Backup backup, Signers signers) throws IOException {
    return read(backup, signers).provenance();
  }

  private static BackupJudge read(Backup backup, Signers signers) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (backup) {
      for (Bytes frame = backup.next(); frame != null; frame = backup.next()) {
        bytes.write(frame.array());
      }
    }
    var judge = new BackupJudge(signers, false);
    var _ = new Restore(new ByteArrayInputStream(bytes.toByteArray()), judge).verify();
    return judge;
  }

  private static Backup signed(String cluster, long amount, Function<String, Bytes> signer) {
    return Backup.signed(stateWith(amount).view(), cluster, noTerms(), Bytes.EMPTY, signer);
  }

  private static Backup unsigned(String cluster) {
    return Backup.of(stateWith(7500).view(), cluster, noTerms());
  }

  private static Bytes noTerms() {
    var terms = ByteBuffer.allocate(TermHistory.EMPTY.encodedBytes());
    TermHistory.EMPTY.encode(terms);
    return Bytes.wrap(terms.array());
  }

  private static MemoryEngine stateWith(long amount) {
    var writer = new BatchWriter();
    writer.begin(1, 1, 0);
    writer.write(
        new Space(Family.SMALL, "paid").key(Bytes.utf8("north")), Bytes.ofLong(amount).array());
    writer.endTransaction();
    var engine = new MemoryEngine();
    engine.apply(List.of(writer.seal()));
    return engine;
  }
}
