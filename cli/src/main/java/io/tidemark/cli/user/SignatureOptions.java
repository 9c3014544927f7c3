package io.tidemark.cli.user;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.server.provenance.Signers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a verb that judges the signature of a backup, an export or the archive. */
public final class SignatureOptions {
  @Option(
      names = "--authority",
      paramLabel = "FILE",
      description = "The ca.pem of the cluster that must have signed it.")
  @Nullable Path authority;

  @Option(
      names = "--unsigned",
      description = "Take it even if it lacks a signature that it should have. You vouch for it.")
  boolean takesUnsigned;

  /** Whether the user has said whose it must be. */
  public boolean namesAuthority() {
    return authority != null;
  }

  public boolean takesUnsigned() {
    return takesUnsigned;
  }

  /** Those of {@code --authority}, or else of the authority that the verb knows anyway. */
  public Signers signers(Optional<Path> usualCaFile) throws IOException {
    Path caFile = authority != null ? authority : usualCaFile.orElse(null);
    Signers known =
        caFile == null
            ? Signers.UNKNOWN
            : Signers.beside(caFile).knowingRevoked(ClusterFolder.revokedSignersBeside(caFile));
    return known.takingUnsigned(takesUnsigned);
  }
}
