package io.tidemark.api.history;

import io.tidemark.api.Bytes;
import java.util.Base64;

/**
 * The record's Merkle tree at one size.
 *
 * @param size how many rows it has, which are its leaves in commit order
 * @param root its SHA-256 root, as RFC 9162 defines it
 */
public record TreeHead(long size, Bytes root) {
  /** Every tree continues this one. Its root is the hash of no bytes. */
  public static final TreeHead EMPTY =
      new TreeHead(
          0,
          Bytes.wrap(Base64.getDecoder().decode("47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=")));
}
