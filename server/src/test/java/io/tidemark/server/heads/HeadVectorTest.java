package io.tidemark.server.heads;

import static io.tidemark.server.heads.HeadVerifierTest.HEAD;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.SignedHead;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import io.tidemark.server.identity.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.junit.jupiter.api.Test;

/** Banks keep heads for years, so {@code head.note} must verify for ever. Never rewrite it. */
class HeadVectorTest {
  private static final Path VECTORS = Path.of("src/test/resources/io/tidemark/server/heads");

  /** The secret key of the first test vector of RFC 8032. */
  static final String SECRET = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";

  @Test
  void theFrozenNoteVerifiesAgainstItsAuthority() throws IOException {
    var authority = Pem.readCertificates(VECTORS.resolve("authority.crt"));
    assertThat(new HeadVerifier("c1", () -> authority, _ -> false).verify(frozen()))
        .contains(new SignedHead(HEAD, "a-1", frozen()));
  }

  @Test
  void theSameKeyStillGivesTheFrozenTextAndSignature() throws IOException {
    Credential tls =
        HeadVerifierTest.node(CertificateAuthority.create("c1"), "a-1", Duration.ofDays(1));
    var key = new Ed25519PrivateKeyParameters(HexFormat.of().parseHex(SECRET));
    HeadNote fresh =
        HeadNote.parse(
            new HeadSigner("a-1", () -> tls, NoteSigner.fresh(), () -> new NoteSigner(key))
                .sign(HEAD)
                .note());
    HeadNote frozen = HeadNote.parse(frozen());
    assertThat(fresh.text()).isEqualTo(frozen.text());
    assertThat(fresh.signatures().getFirst()).isEqualTo(frozen.signatures().getFirst());
  }

  private static Bytes frozen() throws IOException {
    return Bytes.wrap(Files.readAllBytes(VECTORS.resolve("head.note")));
  }
}
