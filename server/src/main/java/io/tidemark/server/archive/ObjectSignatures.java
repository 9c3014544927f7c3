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
 * Signs the revocations and the objects in an incarnation's folder, and checks them. Encryption
 * already stops an edit by anybody without the archive's key. A signature also stops those who have
 * only that key.
 *
 * <p>The pieces of a state need none: each is named by its hash, and a signed object lists them.
 *
 * @param attestor null to sign nothing
 * @param signers null to check nothing
 * @param checkedFolder the objects of incarnations before this one are not checked
 * @param refusesAsDamage whether a refused object counts as damaged, and so is passed over or
 *     replaced
 */
record ObjectSignatures(
    @Nullable Attestor attestor,
    @Nullable Signers signers,
    String checkedFolder,
    boolean refusesAsDamage) {
  static final ObjectSignatures NONE = new ObjectSignatures(null, null, "");

  private static final Pattern SIGNED = Pattern.compile("([^/]+)/([0-9]{15})/.*");
  private static final Pattern PIECE = Pattern.compile("[^/]+/[0-9]+/pieces/[^/]+/[0-9a-f]{64}");
  private static final Pattern REVOCATION = Pattern.compile("([^/]+)/revoked/.*");

  /** Of these, only the names count. */
  private static final Pattern EMPTY = Pattern.compile("[^/]+/[0-9]+/(tokens|index|seen)/.*");

  private static final Pattern LAST_SEQNO =
      Pattern.compile("/(?:(?:log|appends|announced)/[0-9]+/[0-9]+|state)/([0-9]{18})-");

  /** For a restore or a sync, which must not pass over an edit in silence. */
  ObjectSignatures(@Nullable Attestor attestor, @Nullable Signers signers, String checkedFolder) {
    this(attestor, signers, checkedFolder, false);
  }

  /** Empty if the object gets no signature. */
  Bytes noteFor(String name, byte[] plain) {
    return attestor != null
            && plain.length > 0
            && (SIGNED.matcher(name).matches() || REVOCATION.matcher(name).matches())
            && !PIECE.matcher(name).matches()
            && attestor.isActive()
        ? attestor.sign(statementOf(name, plain))
        : Bytes.EMPTY;
  }

  /** Throws unless the object is as a node stored it. */
  void check(String name, ArchiveKey.Content content, ArchiveKey key) throws IOException {
    Matcher parts = SIGNED.matcher(name);
    if (signers == null || name.compareTo(checkedFolder) < 0 || !parts.matches()) {
      return;
    }
    byte[] plain = content.plain().array();
    try {
      if (PIECE.matcher(name).matches()) {
        // No piece can mislead a node, so only a restore and a sync take the time.
        if (!refusesAsDamage && !name.endsWith(key.nameOf(plain))) {
          throw new IOException("it was changed, as its name is not its hash");
        }
      } else if (!content.note().isEmpty()) {
        var _ = signers.verify(parts.group(1), content.note(), statementOf(name, plain));
      } else if (plain.length > 0 || !EMPTY.matcher(name).matches()) {
        signers.judgeUnsigned(Long.parseLong(parts.group(2)), seqnoOf(name));
        signers.refuseUnsignedIf(attestor != null && attestor.wasSigningAt(seqnoOf(name)));
      }
    } catch (Signers.UnknownSignerException e) {
      // Like a key that is missing, this is never damage: the object may hold real commits.
      throw new IOException(
          "%s: %s. If the cluster has had another authority, add its certificate to former-authorities, beside ca.pem"
              .formatted(name, e.getMessage()),
          e);
    } catch (IOException e) {
      throw refusesAsDamage
          ? DamagedObjectException.forged(name, e)
          : new IOException(name + ": " + e.getMessage(), e);
    }
  }

  /** Whether a node is shown to have stored a revocation. None that 0.3.0 stored is. */
  boolean vouchesFor(String name, ArchiveKey.Content content) {
    Matcher parts = REVOCATION.matcher(name);
    if (signers == null || content.note().isEmpty() || !parts.matches()) {
      return false;
    }
    try {
      var _ =
          signers.verify(
              parts.group(1), content.note(), statementOf(name, content.plain().array()));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** How far in the log the name says that its object reaches, or 0. */
  private static long seqnoOf(String name) {
    Matcher last = LAST_SEQNO.matcher(name);
    return last.find()
        ? Long.parseLong(last.group(1))
        : ChunkHead.parse(name).map(head -> head.end().seqno()).orElse(0L);
  }

  private static String statementOf(String name, byte[] plain) {
    return "archived " + name + " " + Hashing.sha256().hashBytes(plain);
  }
}
