package io.tidemark.api.receipt;

import static io.tidemark.api.receipt.SavedText.require;

import io.tidemark.api.Bytes;
import io.tidemark.api.Names;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.HeadNote;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * A named Ed25519 key, which checks one signature line of a head.
 *
 * @param cosigns whether its lines are C2SP's {@code cosignature/v1}, which also signs the time,
 *     and not plain signatures of the text
 */
public record NoteKey(String name, boolean cosigns, Bytes publicKey) {
  /** With a node's name, the name of its cosignature. */
  public static final String VOTER_PREFIX = "tidemark/voter/";

  /** With an identity's name, the name of its notary's cosignature. */
  public static final String NOTARY_PREFIX = "tidemark/notary/";

  public static final int KEY_BYTES = 32;

  private static final int ID_BYTES = 4;
  private static final int SIGNATURE_BYTES = 64;

  /** The length of a cosignature's value: the key's ID, the time and the signature. */
  public static final int COSIGNATURE_BYTES = ID_BYTES + Long.BYTES + SIGNATURE_BYTES;

  private static final byte PLAIN_TYPE = 1;
  private static final byte COSIGNATURE_TYPE = 4;

  /** What X.509 puts before an Ed25519 key, in which form Java takes it. */
  private static final Bytes X509_PREFIX =
      Bytes.wrap(HexFormat.of().parseHex("302a300506032b6570032100"));

  public NoteKey {
    require(publicKey.length() == KEY_BYTES, "an Ed25519 key has " + KEY_BYTES + " bytes");
  }

  /** A node's key in the part of C2SP's <em>log</em>, whose name is the heads' origin. */
  public static NoteKey log(Epoch epoch, Bytes publicKey) {
    return new NoteKey(HeadNote.ORIGIN_PREFIX + epoch, false, publicKey);
  }

  public static NoteKey voter(String node, Bytes publicKey) {
    return new NoteKey(VOTER_PREFIX + Names.require("voter", node), true, publicKey);
  }

  public static NoteKey notary(String identity, Bytes publicKey) {
    return new NoteKey(NOTARY_PREFIX + Names.require("notary", identity), true, publicKey);
  }

  /** Reads C2SP's verifier key, {@code NAME+ID+KEY}. */
  public static NoteKey parse(String text) {
    String[] parts = text.split("\\+", 3);
    String damaged = "the key " + Bytes.utf8(text) + " is damaged";
    require(parts.length == 3, damaged);
    Bytes typed = SavedText.fromBase64("the key " + Bytes.utf8(text), parts[2]);
    require(typed.length() == 1 + KEY_BYTES, damaged);
    var key =
        new NoteKey(parts[0], typed.byteAt(0) == COSIGNATURE_TYPE, typed.slice(1, typed.length()));
    require(key.toString().equals(text), damaged);
    return key;
  }

  /** What a cosignature signs. */
  public static Bytes cosigned(Bytes text, long epochSeconds) {
    return Bytes.utf8("cosignature/v1\ntime " + Long.toUnsignedString(epochSeconds) + "\n")
        .concat(text);
  }

  /** The time in a cosignature, in seconds since 1970. */
  public static long secondsOf(HeadNote.Signature cosignature) {
    return cosignature.value().slice(ID_BYTES, ID_BYTES + Long.BYTES).asLong();
  }

  /** The node or identity, which is the last part of the name. */
  public String holder() {
    return name.substring(name.lastIndexOf('/') + 1);
  }

  /** The four bytes that start each of its signatures. */
  public Bytes id() {
    return MerkleHashes.sha256(Bytes.utf8(name + "\n").concat(typed())).slice(0, ID_BYTES);
  }

  /**
   * This key's line in the note, if it has one. A line that claims to be, and is not, is refused.
   */
  public Optional<HeadNote.Signature> verifiedLineIn(HeadNote note) {
    Bytes id = id();
    List<HeadNote.Signature> lines =
        note.signatures().stream()
            .filter(line -> line.name().equals(name) && line.value().startsWith(id))
            .toList();
    require(
        lines.stream().allMatch(line -> signs(line, note.text())),
        "the head was changed: the signature of " + name + " does not match it");
    return lines.stream().findFirst();
  }

  /** Whether the note has a line of this name that this key has not signed. */
  boolean isBeliedBy(HeadNote note) {
    return note.signatures().stream()
        .anyMatch(line -> line.name().equals(name) && !signs(line, note.text()));
  }

  @Override
  public String toString() {
    return name + "+" + HexFormat.of().formatHex(id().array()) + "+" + SavedText.base64(typed());
  }

  private Bytes typed() {
    return Bytes.wrap(new byte[] {cosigns ? COSIGNATURE_TYPE : PLAIN_TYPE}).concat(publicKey);
  }

  private boolean signs(HeadNote.Signature line, Bytes text) {
    int length = line.value().length();
    if (length != (cosigns ? COSIGNATURE_BYTES : ID_BYTES + SIGNATURE_BYTES)) {
      return false;
    }
    try {
      var key = new X509EncodedKeySpec(X509_PREFIX.concat(publicKey).array());
      Signature ed25519 = Signature.getInstance("Ed25519");
      ed25519.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(key));
      ed25519.update((cosigns ? cosigned(text, secondsOf(line)) : text).array());
      return ed25519.verify(line.value().array(), length - SIGNATURE_BYTES, SIGNATURE_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this Java lacks Ed25519", e);
    } catch (GeneralSecurityException e) {
      return false; // The key or the signature is no point of the curve.
    }
  }
}
