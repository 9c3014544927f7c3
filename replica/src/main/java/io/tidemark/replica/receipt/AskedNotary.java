package io.tidemark.replica.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.receipt.ReceiptPolicy;
import io.tidemark.wire.v1.ReceiptRequest;
import java.util.HexFormat;
import java.util.List;

/**
 * A notary as a request names it: {@code NAME}, or {@code NAME:KEY_ID}.
 *
 * @param keyId how its signature must start; empty if any key will do
 */
record AskedNotary(String identity, Bytes keyId) {
  static List<AskedNotary> allIn(ReceiptRequest request) {
    Limits.require(
        "the number of notaries", request.getNotariesCount(), ReceiptPolicy.MAX_NOTARIES);
    return request.getNotariesList().stream().map(AskedNotary::parse).toList();
  }

  static AskedNotary parse(String text) {
    String[] parts = text.split(":", 2);
    String identity = Names.require("notary", parts[0]);
    if (parts.length == 1) {
      return new AskedNotary(identity, Bytes.EMPTY);
    }
    if (!parts[1].matches("\\p{XDigit}{8}")) {
      throw TidemarkException.badRequest(
          "the ID of a notary's key has 8 hexadecimal digits, unlike that of " + identity);
    }
    return new AskedNotary(identity, Bytes.wrap(HexFormat.of().parseHex(parts[1])));
  }
}
