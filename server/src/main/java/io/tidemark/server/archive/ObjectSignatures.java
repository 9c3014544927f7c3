package io.tidemark.server.archive;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.server.provenance.Attestor;
import io.tidemark.server.provenance.Signers;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Signs the objects in an incarnation's folder, and checks them. Encryption already stops an edit
 * by anybody without the archive's key. A signature also stops those who have only that key.
 *
 * <p>The pieces of a state need none: each is named by its hash, and a signed object lists them.
 *
 * @param attestor null to sign nothing
 * @param signers null to check nothing
 * @param checkedFolder only the names that start with this are checked
 */
record ObjectSignatures(
    @Nullable Attestor attestor, @Nullable Signers signers, String checkedFolder) {
  static final ObjectSignatures NONE = new ObjectSignatures(null, null, "");

  private static final Pattern SIGNED = Pattern.compile("([^/]+)/([0-9]{15})/.*");
  private static final Pattern PIECE = Pattern.compile("[^/]+/[0-9]+/pieces/[^/]+/[0-9a-f]{64}");
  private static final Pattern LAST_SEQNO =
      Pattern.compile("/(?:(?:log|appends)/[0-9]+/[0-9]+|state)/([0-9]{18})-");

  /** Empty if the object gets no signature. */
  Bytes noteFor(String name, byte[] plain) {
    return attestor != null
            && plain.length > 0
            && SIGNED.matcher(name).matches()
            && !PIECE.matcher(name).matches()
            && attestor.isActive()
        ? attestor.sign(statementOf(name, plain))
        : Bytes.EMPTY;
  }

  /**
   * A refusal is not a {@link DamagedObjectException}, so that nobody passes over it in silence.
   */
  void check(String name, ArchiveKey.Content content, ArchiveKey key) throws IOException {
    Matcher parts = SIGNED.matcher(name);
    if (signers == null || !name.startsWith(checkedFolder) || !parts.matches()) {
      return;
    }
    byte[] plain = content.plain().array();
    try {
      if (PIECE.matcher(name).matches()) {
        if (!name.endsWith(key.nameOf(plain))) {
          throw new IOException("it was changed, as its name is not its hash");
        }
      } else if (!content.note().isEmpty()) {
        var _ = signers.verify(parts.group(1), content.note(), statementOf(name, plain));
      } else if (plain.length > 0) {
        Matcher last = LAST_SEQNO.matcher(name);
        signers.judgeUnsigned(
            Long.parseLong(parts.group(2)), last.find() ? Long.parseLong(last.group(1)) : 0);
      }
    } catch (IOException e) {
      throw new IOException(name + ": " + e.getMessage(), e);
    }
  }

  private static String statementOf(String name, byte[] plain) {
    return "archived " + name + " " + Hashing.sha256().hashBytes(plain);
  }
}
