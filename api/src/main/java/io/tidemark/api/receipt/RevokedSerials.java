package io.tidemark.api.receipt;

import io.tidemark.api.Bytes;
import java.util.Collection;
import java.util.stream.Collectors;

/** Ties the list of revoked certificates to a head, so that no node can leave itself out of it. */
public final class RevokedSerials {
  private RevokedSerials() {}

  /** The line by which a head names these serial numbers. */
  public static String lineOf(Collection<String> serials) {
    String sorted =
        serials.stream().sorted().map(serial -> serial + "\n").collect(Collectors.joining());
    return "revoked " + SavedText.base64(MerkleHashes.sha256(Bytes.utf8(sorted)));
  }
}
