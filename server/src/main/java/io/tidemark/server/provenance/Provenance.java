package io.tidemark.server.provenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.history.HeadNote;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;

/**
 * Who has vouched for a backup or an export.
 *
 * @param node the node that signed it
 * @param certificate the serial number of that node's certificate
 * @param head how far the history was Committed at that moment
 * @param reportedBy who made the file; null if the node did
 * @param rows the {@link RowChain} that nodes have read for that caller; null if they took its word
 * @param unknownAuthority the SHA-256 of the authority behind the signature, if nothing but the
 *     file itself says that this is the cluster's
 */
public record Provenance(
    String node,
    String certificate,
    TxId head,
    @Nullable String reportedBy,
    @Nullable String rows,
    @Nullable String unknownAuthority) {
  /** In a statement, it comes before the name of the client who reported the act. */
  public static final String BY = " by ";

  /** It comes after that name, and before the hash of an export's rows. */
  public static final String WITH_ROWS = " with rows ";

  /** What a signed head vouches for. */
  public static String statementIn(HeadNote note) {
    return note.text().asUtf8().lines().toList().getLast();
  }

  /** What a node states about an act that a client reports, before it adds the client's name. */
  public static String statementOf(String act, String details) {
    return "reported " + act + " " + Hashing.sha256().hashString(details, UTF_8);
  }

  /** A sentence or two for a person. Null stands for an unsigned file. */
  public static String describe(@Nullable Provenance found, String cluster) {
    if (found == null) {
      return "Warning: this is not signed, as nothing was before release 0.3.0, so an edit would not show. It claims to be of cluster %s."
          .formatted(cluster);
    }
    return "Node %s of cluster %s signed this at %s%s."
            .formatted(
                found.node,
                cluster,
                found.head,
                found.reportedBy == null ? "" : ", for " + found.reportedBy)
        + (found.reportedBy == null || found.rows != null
            ? ""
            : " It took that caller's word for the content.")
        + (found.unknownAuthority == null
            ? ""
            : " Warning: nothing here shows that its authority, with SHA-256 %s, is that cluster's. Give --authority to check that."
                .formatted(found.unknownAuthority));
  }

  static Bytes encode(X509Certificate certificate) {
    try {
      return Bytes.wrap(certificate.getEncoded());
    } catch (CertificateException e) {
      throw new IllegalStateException("a certificate that was read cannot be written", e);
    }
  }
}
