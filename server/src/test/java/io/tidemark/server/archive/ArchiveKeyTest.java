package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import io.tidemark.api.Bytes;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.history.SignedHead;
import io.tidemark.known.KnownIssue;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.server.heads.HeadVerifier;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.keys.Keyring;
import io.tidemark.server.keys.MissingKeyException;
import io.tidemark.server.provenance.SignatureRecord;
import io.tidemark.server.provenance.SignedSince;
import io.tidemark.server.provenance.SigningNode;
import io.tidemark.server.transfer.Restoration.Hindsight;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rotation of the archive's keys, and its objects' signatures. */
class ArchiveKeyTest {
  private static final byte[] PAID = {2, 5};
  private static final byte[] EDITED = {7, 5};

  private final CertificateAuthority authority = CertificateAuthority.create();
  private final FaultyStore store = new FaultyStore(new Random(1));
  private final Keyring first = Keyring.generate();
  private final String chunk = under(first).nameOf(new Archive.Span(1, 9));

  @TempDir Path folder;

  @Test
  void aKeyThatIsMissingIsNamedAndIsNotDamage() throws IOException {
    Keyring rotated = first.withNewKey();
    under(first).put("c/old", PAID);
    under(rotated).put(chunk, PAID);

    assertThat(under(rotated).get("c/old")).isEqualTo(PAID);
    assertThatThrownBy(() -> under(first).get(chunk))
        .isExactlyInstanceOf(MissingKeyException.class)
        .hasMessageContaining("needs key " + rotated.newest().id());
  }

  @Test
  void anyFlippedOrMissingByteIsDamageAndSoIsAnotherClustersObject() throws IOException {
    Archive archive = signing(first.withNewKey());
    archive.put(chunk, PAID);
    byte[] whole = store.get(chunk).clone();
    for (int at = 0; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, at))) {
        store.put(chunk, damaged);
        assertThatThrownBy(() -> archive.get(chunk)).isInstanceOf(DamagedObjectException.class);
      }
    }
    under(Keyring.generate().withNewKey()).put(chunk, PAID);
    assertThatThrownBy(() -> archive.get(chunk)).isInstanceOf(DamagedObjectException.class);
  }

  @Test
  void aRunningNodeWritesWithANewKeyOnlyOnceItsPeersHaveIt() throws IOException {
    Keyring rotated = first.withNewKey();
    Path file = folder.resolve("archive.key");
    rotated.write(file);
    var key = new ArchiveKey(first);

    var _ = rotationOf(key, false).step();
    assertThat(key.ring().keys()).hasSize(2);
    assertThat(key.writing().id()).isEqualTo(first.newest().id());

    var _ = rotationOf(key, true).step();
    first.replace(file);
    assertThatThrownBy(rotationOf(key, true)::step).hasMessageContaining("lacks keys");
    assertThat(key.writing().id()).isEqualTo(rotated.newest().id());
  }

  @Test
  void whoeverHasOnlyTheArchivesKeyCannotEditAnObject() throws IOException {
    Archive checked = under(first).checkedBy(SigningNode.signersIn(folder, authority));
    signing(first).put(chunk, PAID);
    Bytes note = checked.contentOf(chunk).note();

    under(first).put(chunk, new ArchiveKey.Content(Bytes.wrap(EDITED), note));
    assertThatThrownBy(() -> checked.get(chunk))
        .hasMessageContaining("changed after it was signed");

    under(first).put(chunk, EDITED);
    assertThatThrownBy(() -> checked.get(chunk)).hasMessageContaining("has no signature");

    String piece = StateCopy.pieceFolder(checked, "n1") + checked.key().nameOf(PAID);
    under(first).put(piece, EDITED);
    assertThatThrownBy(() -> checked.get(piece)).hasMessageContaining("its name is not its hash");
  }

  @Test
  void anUpgradedClustersChunksNeedASignatureFromTheUpgradeOn() throws IOException {
    var old = CertificateAuthority.create("tm-0123456789ab");
    new SignedSince(0, new TxId(1, 9)).noteBeside(folder.resolve("ca.pem"));
    Archive archive =
        new Archive(store, new ArchiveKey(first), old.cluster(), 0)
            .checkedBy(SigningNode.signersIn(folder, old));
    String before = archive.nameOf(new Archive.Span(1, 9));
    String after = archive.nameOf(new Archive.Span(5, 10));
    archive.put(before, PAID);
    archive.put(after, EDITED);

    assertThat(archive.get(before)).isEqualTo(PAID);
    assertThatThrownBy(() -> archive.get(after)).hasMessageContaining("has no signature");
  }

  @Test
  void aRangeOfASignedObjectUnderALaterKeyIsRead() throws IOException {
    Archive archive = signing(first.withNewKey());
    byte[] content = new byte[200_000];
    new Random(1).nextBytes(content);
    archive.put(chunk, content);

    assertThat(new ObjectRanges(archive).read(chunk, content.length, 60_000, 140_000))
        .isEqualTo(Arrays.copyOfRange(content, 60_000, 200_000));
  }

  @Test
  void aNodeThatStartsGoesOnWithTheKeyThatTheClusterUses() throws IOException {
    Keyring second = first.withNewKey();
    new ChunkHead(LogPosition.ORIGIN, 0, 0, Bytes.EMPTY).put(under(second), "n2", true);
    Archive restarted = under(second.withNewKey());

    assertThat(rotationOf(restarted.key(), false).resume(restarted)).isTrue();

    assertThat(restarted.key().writing().id()).isEqualTo(second.newest().id());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatStartsNeverGoesBackToAKeyThatItHasLeft(boolean startedWithTheNewKey)
      throws IOException {
    new ChunkHead(LogPosition.ORIGIN, 0, 0, Bytes.EMPTY).put(under(first), "n2", true);
    Keyring second = first.withNewKey();
    second.write(folder.resolve("archive.key"));
    var _ = rotationOf(new ArchiveKey(startedWithTheNewKey ? second : first), true).step();
    Archive restarted = under(second.withNewKey());

    assertThat(rotationOf(restarted.key(), false).resume(restarted)).isTrue();

    assertThat(restarted.key().writing().id()).isEqualTo(second.newest().id());
  }

  @ParameterizedTest
  @EnumSource(names = {"HELD", "LACKED"})
  void aNodeWithNoNoteOfItsKeyArchivesNothingUntilItsPeersHaveAnswered(KeyRotation.Answer answer)
      throws IOException {
    Keyring second = first.withNewKey();
    second.write(folder.resolve("archive.key"));
    Archive archive = under(first);
    var cluster =
        new ArchivedCluster(
                archive, new MemoryEngine(), LogPosition.ORIGIN, null, new Random(1), folder)
            .withCycles();
    new NewArchive(cluster.nodes.getFirst().notes).grant();
    cluster.commit();
    cluster.settle();
    Set<String> before = Set.copyOf(store.objects.keySet());
    archive.key().readWith(second);
    var said = new AtomicReference<>(KeyRotation.Answer.AWAITED);
    KeyRotation rotation = rotationOf(archive.key(), _ -> said.get());
    assertThat(rotation.resume(archive)).isTrue();

    var _ = rotation.step();
    cluster.commit();
    cluster.runFor(25);
    assertThat(store.objects).containsOnlyKeys(before);

    said.set(answer);
    var _ = rotation.step();
    cluster.settle();
    String last = store.names("/log/").getLast();
    assertThat(archive.key().keyOf(last, store.get(last)).id())
        .isEqualTo((answer == KeyRotation.Answer.HELD ? second : first).newest().id());
  }

  @Test
  void anEmptiedChunkIsRefusedAndWithoutSignaturesIsDamaged() throws IOException {
    Archive checked = under(first).checkedBy(SigningNode.signersIn(folder, authority));
    under(first).put(chunk, new byte[0]);

    assertThatThrownBy(() -> checked.get(chunk)).hasMessageContaining("has no signature");
    assertThatThrownBy(() -> under(first).get(new Archive.Span(1, 9)))
        .isInstanceOf(DamagedObjectException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeGoesByNoHeadThatANodeHasNotSigned(boolean wasUpgraded) throws IOException {
    var issuer = wasUpgraded ? CertificateAuthority.create("tm-0123456789ab") : authority;
    Archive node = asANodeOf(issuer);
    var beyond = LogPosition.ORIGIN.after(new LogEntry(1, 1, 99, LogEntry.Kind.DATA, PAID));
    var head = new ChunkHead(beyond, 0, 0, Bytes.EMPTY);

    head.put(node.with(ObjectSignatures.NONE), "n1", true);
    assertThat(LogReach.endOf(node, TxId.ZERO)).isEmpty();

    head.put(node, "n1", true);
    assertThat(LogReach.endOf(node, TxId.ZERO)).contains(beyond);
  }

  @Test
  void aRevocationCannotBeTurnedOnAnotherAndOneThatNoNodeMadeFailsASync() throws IOException {
    Bytes north = Bytes.utf8("north");
    Bytes south = Bytes.utf8("south");
    Archive node = asANodeOf(authority);
    node.putRevocation(north, north);
    node.requireNoStrangeRevocation(List.of());

    under(first).putRevocation(south, south);
    assertThatThrownBy(() -> node.requireNoStrangeRevocation(List.of()))
        .hasMessageContaining("south");

    under(first).put(node.revocationName(north), node.get(node.revocationName(south)));
    assertThatThrownBy(under(first)::revocations).hasMessageContaining("was changed");
  }

  @Test
  @KnownIssue(
      value = "A holder of the archive's key can forge a take-over, which stops the cluster",
      failsWith = "the successor")
  void aTakeOverThatNoNodeHasSignedStopsNobody() throws IOException {
    Archive forger = under(first).in(5);
    ArchiveIdentity.add(forger, ArchiveIdentity.Kind.TAKEOVER, "6-1.1", new byte[0]);

    assertThat(ArchiveIdentity.read(asANodeOf(authority)).all(ArchiveIdentity.Kind.TAKEOVER))
        .as("the successor")
        .isEmpty();
  }

  @Test
  void aRecoveryAppliesNoRevocationThatNoNodeHasSigned() throws IOException {
    Archive node = asANodeOf(authority);
    var cluster =
        new ArchivedCluster(
                node, new MemoryEngine(), LogPosition.ORIGIN, null, new Random(1), folder)
            .withCycles();
    new NewArchive(cluster.nodes.getFirst().notes).grant();
    cluster.commit();
    cluster.settle();
    node.putRevocation(Bytes.utf8("name/north"), Bytes.utf8("admin"));
    under(first).putRevocation(Bytes.utf8("name/south"), Bytes.utf8("admin"));

    assertThat(ArchivedRevocations.in(node, Set.of()))
        .isEqualTo(new ArchivedRevocations(Set.of("name/north"), Set.of("name/south")));
  }

  @Test
  void aNodeSignsTheRevocationsOfItsClusterThatAnEarlierReleaseArchived() throws IOException {
    Archive node = asANodeOf(authority);
    KeyClaim.make(node);
    under(first).putRevocation(Bytes.utf8("name/north"), Bytes.utf8("admin"));

    node.mendRevocation(Bytes.utf8("name/north"), Bytes.utf8("admin"), _ -> {});

    assertThat(ArchivedRevocations.in(node, Set.of()).signed()).containsOnly("name/north");
  }

  @Test
  void whatAnUndoneTakeOverOfTheLastReleaseRevokedFailsNoSync() throws IOException {
    under(first).putRevocation(Bytes.utf8("4eb3b292"), Hindsight.BY_RESTORE);

    assertThat(catchIOException(() -> asANodeOf(authority).requireNoStrangeRevocation(List.of())))
        .isNull();
  }

  @Test
  void aRestoreDoubtsARevocationThatNoNodeMade() throws IOException {
    asANodeOf(authority).putRevocation(Bytes.utf8("north"), Bytes.EMPTY);
    Archive bare = under(first);
    bare.putRevocation(Bytes.utf8("south"), Bytes.EMPTY);

    assertThat(
            UnsignedRevocations.among(
                bare.revocations().keySet(), bare, SigningNode.signersIn(folder, authority)))
        .containsOnlyKeys(Bytes.utf8("south"));
  }

  @Test
  void whatARevokedKeySignsPassesSinceNothingShowsWhenItWasSigned() throws IOException {
    Archive thief = asANodeOf(authority);
    thief.put(chunk, PAID);
    SignatureRecord.beside(folder.resolve("ca.pem"))
        .noteRevoked(
            List.of(HeadVerifier.serialOf(SignedHead.parse(thief.contentOf(chunk).note()))));
    Archive restore = under(first).checkedBy(SigningNode.signersIn(folder, authority));
    assertThat(restore.get(chunk)).as("what it signed in time").isEqualTo(PAID);

    thief.put(chunk, EDITED);

    assertThat(restore.get(chunk)).isEqualTo(EDITED);
  }

  @Test
  void aChunkThatContradictsTheLogAndThatNoNodeHasSignedIsWrittenAgain() throws IOException {
    Archive archive = asANodeOf(authority);
    var cluster =
        new ArchivedCluster(
            archive, new MemoryEngine(), LogPosition.ORIGIN, null, new Random(1), folder);
    cluster.keepsLog = true;
    cluster.commit();
    cluster.settle();
    LogChunk real = archive.lastChunk().orElseThrow();
    under(first).put(new LogChunk(real.end(), real.hash() + 1, real.terms(), 0, real.entries()));

    cluster.nodes.getFirst().restart(TxId.ZERO);
    cluster.settle();

    assertThat(archive.lastChunk()).contains(real);
    assertThat(cluster.damage.getFirst()).hasMessageContaining("was changed");
  }

  @Test
  void anotherAuthoritysObjectIsNoDamageAndIsReadOnceTheRunningNodeHasThatAuthority()
      throws IOException {
    var second = CertificateAuthority.create(authority.cluster());
    asANodeOf(second).put(chunk, PAID);
    Archive running = asANodeOf(authority);
    assertThatThrownBy(() -> running.get(chunk)).isExactlyInstanceOf(IOException.class);

    var _ = SigningNode.signersIn(folder, second);

    assertThat(running.get(chunk)).isEqualTo(PAID);
  }

  private Archive asANodeOf(CertificateAuthority issuer) throws IOException {
    var signatures =
        new ObjectSignatures(
            SigningNode.under(issuer, Role.NODE), SigningNode.signersIn(folder, issuer), "", true);
    return new Archive(store, new ArchiveKey(first), issuer.cluster(), 0).with(signatures);
  }

  private Archive signing(Keyring ring) {
    return under(ring)
        .with(new ObjectSignatures(SigningNode.under(authority, Role.NODE), null, ""));
  }

  private KeyRotation rotationOf(ArchiveKey key, boolean peersHold) {
    return rotationOf(key, _ -> peersHold ? KeyRotation.Answer.HELD : KeyRotation.Answer.LACKED);
  }

  private KeyRotation rotationOf(ArchiveKey key, Function<String, KeyRotation.Answer> peers) {
    var notes = new FileDisk(folder.resolve("notes"));
    return new KeyRotation(folder.resolve("archive.key"), key, notes, peers);
  }

  private Archive under(Keyring ring) {
    return new Archive(store, new ArchiveKey(ring), authority.cluster(), 0);
  }
}
