package io.tidemark.api.receipt;

import static io.tidemark.api.receipt.SavedText.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Bytes;
import io.tidemark.api.history.HeadNote;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The proof that one row is in the tree, as a C2SP {@code tlog-proof}. Its extra data is the salt
 * and the row.
 *
 * @param salt keeps those who see the leaf's hash in their own proofs from guessing the row
 * @param row what {@link ProvedRow#encode} gives
 * @param path from the leaf's sibling up to a child of the root
 */
public record RowProof(Bytes salt, Bytes row, long index, List<Bytes> path, HeadNote head) {
  public static final int SALT_BYTES = 16;

  static final String FIRST_LINE = "c2sp.org/tlog-proof@v1";

  private static final String EXTRA = "extra ";
  private static final Pattern INDEX = Pattern.compile("index ([0-9]{1,18})");
  private static final int LINES_BEFORE_PATH = 3;

  public static RowProof parse(String text) {
    require(text.startsWith(FIRST_LINE + "\n"), "a proof does not begin with " + FIRST_LINE);
    int gap = text.indexOf("\n\n");
    require(gap > 0, "a proof is cut short");
    List<String> lines = List.of(text.substring(0, gap).split("\n", LINES_BEFORE_PATH + Long.SIZE));
    require(
        lines.size() >= LINES_BEFORE_PATH && lines.get(1).startsWith(EXTRA), "a proof has no row");
    Bytes extra = SavedText.fromBase64("a proof's row", lines.get(1).substring(EXTRA.length()));
    require(extra.length() > SALT_BYTES, "a proof has no row");
    Matcher index = INDEX.matcher(lines.get(2));
    require(index.matches(), "a proof has no index");
    var proof =
        new RowProof(
            extra.slice(0, SALT_BYTES),
            extra.slice(SALT_BYTES, extra.length()),
            Long.parseLong(index.group(1)),
            lines.stream()
                .skip(LINES_BEFORE_PATH)
                .map(line -> SavedText.fromBase64("a proof's path", line))
                .toList(),
            HeadNote.parse(Bytes.wrap(text.substring(gap + 2).getBytes(UTF_8))));
    require(proof.text().equals(text), "a number or a Base64 value in a proof was changed");
    return proof;
  }

  public String text() {
    var text = new StringBuilder(FIRST_LINE).append('\n');
    text.append(EXTRA).append(SavedText.base64(salt.concat(row))).append('\n');
    text.append("index ").append(index).append('\n');
    path.forEach(hash -> text.append(SavedText.base64(hash)).append('\n'));
    return text.append('\n').append(head.encode().asUtf8()).toString();
  }

  /** Whether the path leads from the row to the head's root. That says nothing of who signed it. */
  public boolean reachesRoot() {
    Bytes leaf = MerkleHashes.leaf(salt.concat(row));
    return MerkleHashes.provesInclusion(leaf, index, path, head.tree());
  }
}
