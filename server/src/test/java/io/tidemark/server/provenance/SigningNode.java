package io.tidemark.server.provenance;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.heads.HeadSigner;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import io.tidemark.server.identity.Pem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Makes a node that signs, for tests that run no cluster. */
public final class SigningNode {
  private SigningNode() {}

  /** It signs as {@code n1}, with a certificate of this role. */
  public static Attestor under(CertificateAuthority authority, Role role) {
    Credential credential =
        authority.issue(
            new Principal("n1", role),
            role == Role.NODE ? List.of("localhost") : List.of(),
            Duration.ofDays(1));
    var id = new TxId(1, 9);
    var head = new Head(new Epoch(HistoryId.of(new byte[HistoryId.BYTES]), 0), id, 7);
    var status =
        new ReplicaStatus(
            1,
            "n1",
            true,
            true,
            true,
            id,
            id,
            TermHistory.EMPTY,
            id,
            0,
            null,
            null,
            head,
            head,
            null);
    return new Attestor(
        new HeadSigner("n1", () -> credential),
        () -> status,
        () -> List.of(authority.certificate()));
  }

  /** What a folder with only this authority's certificate knows. */
  public static Signers signersIn(Path folder, CertificateAuthority authority) throws IOException {
    Pem.writeCertificate(folder.resolve("ca.pem"), authority.certificate());
    return Signers.beside(folder.resolve("ca.pem"));
  }
}
