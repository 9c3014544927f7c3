package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.HistoryId;
import io.tidemark.api.receipt.Endorsement;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.api.receipt.RevokedSerials;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What the holder of one node's key can and cannot make of heads. */
class AgreedHeadsTest {
  private final X509Bundle authority = newAuthority();
  private final X509Bundle first = issue(authority, "node", "a");
  private final X509Bundle second = issue(authority, "node", "b");

  AgreedHeadsTest() throws Exception {}

  private record Signer(String name, X509Bundle certificate, long seconds) {}

  @Test
  void aHeadIsOnlyAsFreshAsItsSecondNewestSignature() throws Exception {
    assertThat(timeOf(List.of(), List.of(), new Signer("b", second, 100)))
        .contains(Instant.ofEpochSecond(100));
  }

  @Test
  void theSecondSignatureMustBeThatOfAnotherNodeOfThisCluster() throws Exception {
    for (Signer other :
        List.of(
            new Signer("a", issue(authority, "node", "a"), 900),
            new Signer("b", first, 900),
            new Signer("A", first, 900),
            new Signer("b", issue(authority, "member", "b"), 900),
            new Signer("b", issue(newAuthority(), "node", "b"), 900))) {
      assertThat(timeOf(List.of(), List.of(), other)).isEmpty();
    }
  }

  @Test
  void aRevokedNodeCanNeitherSignNorLeaveItselfOutOfTheList() throws Exception {
    List<String> revoked = List.of(first.getCertificate().getSerialNumber().toString(16));

    assertThat(timeOf(revoked, revoked, new Signer("b", second, 900))).isEmpty();
    assertThat(timeOf(revoked, List.of(), new Signer("b", second, 900))).isEmpty();
  }

  /** Checks a head that the first node has signed at 900 s, together with another signer. */
  private Optional<Instant> timeOf(List<String> revoked, List<String> admitted, Signer other)
      throws Exception {
    var head = new Head(new Epoch(HistoryId.of(new byte[16]), 0), new TxId(1, 1), 0);
    Bytes text = HeadNote.textOf(head).concat(Bytes.utf8(RevokedSerials.lineOf(revoked) + "\n"));
    List<HeadNote.Signature> lines = new ArrayList<>(linesOf(new Signer("a", first, 900), text));
    lines.addAll(linesOf(other, text));
    return new AgreedHeads(List.of(authority.getCertificate()))
        .timeOf(new HeadNote(head, text, lines).encode(), admitted);
  }

  private static List<HeadNote.Signature> linesOf(Signer signer, Bytes text) throws Exception {
    KeyPair pair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    Bytes encoded = Bytes.wrap(pair.getPublic().getEncoded());
    NoteKey key =
        NoteKey.voter(
            signer.name, encoded.slice(encoded.length() - NoteKey.KEY_BYTES, encoded.length()));
    Signature ed25519 = Signature.getInstance("Ed25519");
    ed25519.initSign(pair.getPrivate());
    ed25519.update(NoteKey.cosigned(text, signer.seconds).array());
    Bytes cosignature =
        key.id().concat(Bytes.ofLong(signer.seconds)).concat(Bytes.wrap(ed25519.sign()));
    X509Bundle tls = signer.certificate;
    Endorsement endorsement =
        Endorsement.by(
            tls.getCertificate(), tls.getKeyPair().getPrivate(), signer.name, key.publicKey());
    return List.of(
        new HeadNote.Signature(key.name(), cosignature),
        new HeadNote.Signature(HeadNote.ENDORSEMENT_PREFIX + signer.name, endorsement.encode()));
  }

  private static X509Bundle newAuthority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private static X509Bundle issue(X509Bundle authority, String role, String name) throws Exception {
    return new CertificateBuilder()
        .subject("CN=" + name + ",OU=" + role + ",O=c")
        .buildIssuedBy(authority);
  }
}
