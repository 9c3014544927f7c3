package io.tidemark.server.heads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.SignedHead;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeadVerifierTest {
  static final Head HEAD =
      new Head(
          Epoch.parse("000102030405060708090a0b0c0d0e0f/7"),
          new TxId(9, 24),
          0xfedcba9876543210L,
          20,
          0x0123456789abcdefL);

  private final CertificateAuthority authority = CertificateAuthority.create("c1");
  private final Set<String> revoked = new HashSet<>();
  private final HeadVerifier verifier =
      new HeadVerifier(
          "c1", () -> List.of(authority.certificate()), id -> revoked.contains(id.serial()));
  private final Credential node = node(authority, "a-1", Duration.ofDays(1));

  @Test
  void aKeyThatTheVerifierNeverSawIsKnownByTheAuthorityAlone() {
    SignedHead signed = sign(node);
    assertThat(verifier.verify(signed.note())).contains(signed);
    assertThat(SignedHead.parse(signed.note())).isEqualTo(signed);
  }

  @Test
  void noLineOfALaterCertificateRevivesAHeadOfARevokedOne() throws IOException {
    var credential = new AtomicReference<>(node);
    var signer = new HeadSigner("a-1", credential::get);
    HeadNote old = HeadNote.parse(signer.sign(HEAD).note());
    credential.set(node(authority, "a-1", Duration.ofDays(1)));
    revoked.add(node.identity().serial());

    assertThat(isAcceptedWith(HeadNote.parse(signer.sign(HEAD).note()).signatures(), old))
        .isFalse();
    assertThat(isAcceptedWith(signer.countersign(HEAD.epoch(), old.text(), Instant.EPOCH), old))
        .isFalse();
  }

  @Test
  void noLineOfALaterCertificateRevivesAHeadThatTheRevokedVotersKeySigned() throws IOException {
    NoteSigner key = NoteSigner.fresh();
    HeadNote old =
        HeadNote.parse(new HeadSigner("a-1", () -> node, key, () -> key).sign(HEAD).note());
    Credential renewed = node(authority, "a-1", Duration.ofDays(1));
    revoked.add(node.identity().serial());
    var lines =
        new HeadSigner("a-1", () -> renewed, key)
            .countersign(HEAD.epoch(), old.text(), Instant.EPOCH);

    assertThat(isAcceptedWith(lines, old)).as("accepted under the new certificate").isFalse();
  }

  /** Whether a head verifies with the last of these lines in place of its own key's. */
  private boolean isAcceptedWith(List<HeadNote.Signature> lines, HeadNote head) {
    var edited =
        new HeadNote(
            head.head(), head.text(), List.of(head.signatures().getFirst(), lines.getLast()));
    try {
      return verifier.verify(edited.encode()).isPresent();
    } catch (TidemarkException _) {
      return false;
    }
  }

  @Test
  void aCrowdThatShowsOneHeadCostsOneCheckOfEachOfItsThreeSignatures() {
    SignedHead signed = sign(node);

    IntStream.range(0, 200)
        .parallel()
        .forEach(_ -> assertThat(verifier.verify(signed.note())).contains(signed));

    assertThat(verifier.signaturesChecked()).isEqualTo(3);
  }

  @Test
  void aHeadThatHasPassedVouchesNeitherForAChangedOneNorOnceItsAuthorityIsDropped() {
    var trusted = new AtomicReference<>(List.of(authority.certificate()));
    var rotating = new HeadVerifier("c1", trusted::get, _ -> false);
    Bytes note = sign(node).note();
    assertThat(rotating.verify(note)).isPresent();

    Bytes raised = Bytes.utf8(note.asUtf8().replace("committed 9.24", "committed 9.25"));
    assertThatThrownBy(() -> rotating.verify(raised)).cause().hasMessageContaining("did not sign");
    trusted.set(List.of(CertificateAuthority.create("c1").certificate()));
    assertThatThrownBy(() -> rotating.verify(note)).cause().hasMessageContaining("did not issue");
  }

  @Test
  void aHeadOutlivesItsSignersCertificate() {
    assertThat(verifier.verify(sign(node(authority, "a-1", Duration.ofMinutes(-5))).note()))
        .isPresent();
  }

  @Test
  void afterARotationOnlyTheRevokedCertificatesHeadsAreIgnored() throws IOException {
    var present = new AtomicReference<>(node);
    var signer = new HeadSigner("a-1", present::get);
    SignedHead before = signer.sign(HEAD);
    present.set(node(authority, "a-1", Duration.ofDays(1)));
    SignedHead after = signer.sign(HEAD);
    assertThat(verifier.verify(before.note())).isPresent();
    assertThat(signer.hasPresentCertificate(before)).isFalse();
    assertThat(signer.hasPresentCertificate(after)).isTrue();

    revoked.add(node.identity().serial());
    assertThat(verifier.verify(before.note())).isEmpty();
    assertThat(verifier.verify(after.note())).isPresent();
  }

  @Test
  void onlyTheRoleOfANodeCanSign() {
    for (Role role : Role.values()) {
      if (role != Role.NODE) {
        assertForged(sign(authority.issue(new Principal("a-1", role))).note(), "not that node's");
      }
    }
  }

  @Test
  void aNodeCannotSignInAnothersName() {
    assertForged(sign(node(authority, "a-2", Duration.ofDays(1))).note(), "not that node's");
  }

  @Test
  void anotherAuthorityOfTheSameNameIsRefused() {
    Credential stranger = node(CertificateAuthority.create("c1"), "a-1", Duration.ofDays(1));
    assertForged(sign(stranger).note(), "did not issue");
  }

  @Test
  void aNodesPublicCertificateDoesNotEndorseAnothersKey() {
    Credential bank = authority.issue(new Principal("bank", Role.MEMBER));
    assertForged(sign(new Credential(node.certificate(), bank.key())).note(), "does not endorse");
  }

  @Test
  void aChangedIdBreaksTheSignature() {
    String raised = sign(node).note().asUtf8().replace("committed 9.24", "committed 9.25");
    assertForged(Bytes.utf8(raised), "did not sign");
  }

  @Test
  void aCountersignatureOfAnUnknownKeyIsPassedOver() {
    Bytes note = sign(node).note().concat(Bytes.utf8("— notary.example AAAAAAAAAAAA\n"));
    assertThat(verifier.verify(note).map(SignedHead::head)).contains(HEAD);
  }

  @Test
  void aMutatedNoteIsRefusedAsABadRequestOrStillMeansTheSameHead() {
    Bytes genuine = sign(node).note();
    var random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 2000; i++) {
      Bytes mutant = i % 2 == 0 ? mutate(genuine, random) : mutateASignature(genuine, random);
      try {
        SignedHead accepted = verifier.verify(mutant).orElseThrow();
        assertThat(accepted.head()).isEqualTo(HEAD);
        assertThat(accepted.signer()).isEqualTo("a-1");
      } catch (TidemarkException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.BAD_REQUEST);
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(1900);
  }

  @Test
  void theParserRefusesAnyBytesAsABadRequestOrReadsThemAsItWritesThem() {
    Bytes genuine = sign(node).note();
    var random = new Random(2);
    for (int i = 0; i < 50_000; i++) {
      Bytes mutant = mutate(i % 3 == 0 ? mutate(genuine, random) : genuine, random);
      HeadNote parsed;
      try {
        parsed = HeadNote.parse(mutant);
      } catch (TidemarkException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.BAD_REQUEST);
        continue;
      }
      assertThat(HeadNote.parse(parsed.encode())).isEqualTo(parsed);
    }
  }

  /** Damages the bytes beneath the Base64, which the parser cannot notice. */
  private static Bytes mutateASignature(Bytes note, Random random) {
    HeadNote parsed = HeadNote.parse(note);
    var lines = new ArrayList<>(parsed.signatures());
    int index = random.nextInt(lines.size());
    HeadNote.Signature line = lines.get(index);
    lines.set(index, new HeadNote.Signature(line.name(), mutate(line.value(), random)));
    return new HeadNote(parsed.head(), parsed.text(), lines).encode();
  }

  private static Bytes mutate(Bytes bytes, Random random) {
    int from = random.nextInt(bytes.length() + 1);
    int to = Math.min(bytes.length(), from + 1 + random.nextInt(random.nextBoolean() ? 1 : 200));
    byte[] noise = new byte[to - from];
    random.nextBytes(noise);
    Bytes part = bytes.slice(from, to);
    Bytes middle =
        switch (random.nextInt(4)) {
          case 0 -> Bytes.EMPTY;
          case 1 -> part.concat(part);
          case 2 -> Bytes.utf8(List.of("\n", "=", " ", "9", "/", "—").get(random.nextInt(6)));
          default -> Bytes.wrap(noise);
        };
    return bytes.slice(0, from).concat(middle).concat(bytes.slice(to, bytes.length()));
  }

  private void assertForged(Bytes note, String why) {
    assertThatThrownBy(() -> verifier.verify(note))
        .isInstanceOf(TidemarkException.class)
        .cause()
        .hasMessageContaining(why);
  }

  private static SignedHead sign(Credential credential) {
    return new HeadSigner("a-1", () -> credential).sign(HEAD);
  }

  static Credential node(CertificateAuthority by, String name, Duration validity) {
    return by.issue(new Principal(name, Role.NODE), List.of("localhost"), validity);
  }
}
