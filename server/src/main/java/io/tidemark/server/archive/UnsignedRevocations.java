package io.tidemark.server.archive;

import io.tidemark.api.Bytes;
import io.tidemark.server.provenance.Signers;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds the revocations that release 0.3.0 has archived, or a holder of the key has made up. */
public final class UnsignedRevocations {
  private UnsignedRevocations() {}

  /** Of these keys, those whose objects no node has signed, each with its object's name. */
  public static Map<Bytes, String> among(Set<Bytes> keys, Archive archive, Signers signers)
      throws IOException {
    Archive checked = archive.checkedBy(signers);
    Map<Bytes, String> unsigned = new TreeMap<>();
    for (Bytes key : keys) {
      String name = checked.revocationName(key);
      if (!checked.key().isSigned(name, checked.contentOf(name))) {
        unsigned.put(key, name);
      }
    }
    return unsigned;
  }
}
