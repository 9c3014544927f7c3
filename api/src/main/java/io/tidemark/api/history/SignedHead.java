package io.tidemark.api.history;

import io.tidemark.api.Bytes;

/**
 * A head that a node has vouched for.
 *
 * @param signer the name of that node, whose own disk had the commit or was about to get it
 * @param note the signed text, with all that is needed to verify it against the cluster's authority
 */
public record SignedHead(Head head, String signer, Bytes note) {
  /** Reads what a note claims, without verifying it. Refuses damage with {@code BAD_REQUEST}. */
  public static SignedHead parse(Bytes note) {
    HeadNote parsed = HeadNote.parse(note);
    return new SignedHead(parsed.head(), parsed.signer(), note);
  }
}
