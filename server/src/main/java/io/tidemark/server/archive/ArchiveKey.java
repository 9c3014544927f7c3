package io.tidemark.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.server.keys.DataKey;
import io.tidemark.server.keys.Keyring;
import io.tidemark.server.keys.MissingKeyException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The keys of one cluster's archive, and how an object is stored under them. Thread-safe.
 *
 * <pre>
 * object = [label], {@link ObjectCipher}'s stream
 * label  = LABELLED, key ID (8), check of that ID (8), length of the note (2), signed note
 * </pre>
 *
 * An object with no label is unsigned and under the first key, as release 0.2.0 wrote them all. The
 * first key also names pieces, and makes each label's check. So a key ID with a good check is
 * neither damaged nor another cluster's, even if the key itself is missing here.
 */
public final class ArchiveKey {
  /** The keys' file in a node's folder, and among the cluster's certificates. */
  public static final String FILE_NAME = "archive.key";

  /** The cipher's own header begins with its length, which is 40. */
  private static final byte LABELLED = 'K';

  private static final int NOTE_OFFSET = 1 + 2 * DataKey.ID_BYTES + Short.BYTES;

  /** An object's plain bytes, and the note that vouches for them or else nothing. */
  record Content(Bytes plain, Bytes note) {}

  private record Keys(Keyring ring, DataKey writing, boolean isInDoubt) {}

  private final AtomicReference<Keys> keys;
  private final ObjectSignatures signatures;

  private ArchiveKey(AtomicReference<Keys> keys, ObjectSignatures signatures) {
    this.keys = keys;
    this.signatures = signatures;
  }

  ArchiveKey(Keyring ring) {
    this(new AtomicReference<>(new Keys(ring, ring.newest(), false)), ObjectSignatures.NONE);
  }

  public static ArchiveKey generate() {
    return new ArchiveKey(Keyring.generate());
  }

  /** Reads a {@link Keyring}. It asks no key service yet. */
  public static ArchiveKey read(Path file) throws IOException {
    return new ArchiveKey(Keyring.read(file));
  }

  /** Whether it is a PEM file, as the key of a client named "archive" has the same file name. */
  public static boolean isAClients(Path file) throws IOException {
    return Files.isReadable(file)
        && new String(Files.readAllBytes(file), UTF_8).strip().startsWith("-----BEGIN");
  }

  /** Writes a new file that only its owner can read. */
  public void write(Path file) throws IOException {
    ring().write(file);
  }

  /** The same keys, also after a rotation, with other rules for signatures. */
  ArchiveKey with(ObjectSignatures other) {
    return new ArchiveKey(keys, other);
  }

  Keyring ring() {
    return current().ring();
  }

  /** The key of new objects. */
  DataKey writing() {
    return current().writing();
  }

  void readWith(Keyring ring) {
    keys.updateAndGet(before -> new Keys(ring, before.writing, before.isInDoubt));
  }

  void writeWith(DataKey writing) {
    keys.updateAndGet(before -> new Keys(before.ring, writing, before.isInDoubt));
  }

  /**
   * Whether the other nodes may have left the {@link #writing} key, so that nothing is archived.
   */
  boolean isInDoubt() {
    return current().isInDoubt();
  }

  void setInDoubt(boolean isInDoubt) {
    keys.updateAndGet(before -> new Keys(before.ring, before.writing, isInDoubt));
  }

  /** That of the first key, which no rotation changes. */
  String fingerprint() {
    return first().fingerprint();
  }

  /** A name for some content, which tells nothing about it to those without the key. */
  String nameOf(byte[] content) {
    try {
      return hashOf(content).toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The content with this node's signature, if such an object gets one. */
  Content sign(String name, byte[] plain) {
    return new Content(Bytes.wrap(plain), signatures.noteFor(name, plain));
  }

  /** See {@link ObjectSignatures#vouchesFor}. */
  boolean isSigned(String name, Content content) {
    return signatures.vouchesFor(name, content);
  }

  /** Whether signatures are checked here, and no node is shown to have stored a revocation. */
  boolean lacksSignature(String name, Content content) {
    return signatures.signers() != null && !isSigned(name, content);
  }

  byte[] seal(String name, Content content) throws IOException {
    DataKey key = writing();
    boolean needsLabel = !content.note().isEmpty() || !key.id().equals(first().id());
    Bytes label = needsLabel ? label(key, content.note()) : Bytes.EMPTY;
    return new ObjectCipher(name, label, key).seal(content.plain().array());
  }

  /** Throws {@link DamagedObjectException} only for damage, and never for a key that it lacks. */
  Content open(String name, byte[] stored) throws IOException {
    ObjectCipher cipher = cipherOf(name, stored);
    Bytes label = cipher.label();
    var content =
        new Content(
            Bytes.wrap(cipher.open(stored)),
            label.isEmpty() ? label : label.slice(NOTE_OFFSET, label.length()));
    signatures.check(name, content, this);
    return content;
  }

  /** The length of the label with which these bytes begin. */
  static int labelBytesIn(byte[] start) {
    return start.length < NOTE_OFFSET || start[0] != LABELLED
        ? 0
        : NOTE_OFFSET + ByteBuffer.wrap(start).getChar(NOTE_OFFSET - Short.BYTES);
  }

  /** The cipher of an object, from as much of its start as holds the label. */
  ObjectCipher cipherOf(String name, byte[] start) throws IOException {
    DataKey key = keyOf(name, start);
    return new ObjectCipher(name, Bytes.wrap(start).slice(0, labelBytesIn(start)), key);
  }

  /** The same for its key. */
  DataKey keyOf(String name, byte[] start) throws IOException {
    int labelBytes = labelBytesIn(start);
    if (labelBytes == 0) {
      return first();
    }
    var fields = ByteBuffer.wrap(start).position(1);
    String id = HexFormat.of().toHexDigits(fields.getLong());
    if (fields.getLong() != checkOf(id) || labelBytes > start.length) {
      throw new DamagedObjectException(name, new IOException("its label is not this archive's"));
    }
    return ring().find(id).orElseThrow(() -> lacking(name, id));
  }

  private static IOException lacking(String name, String id) {
    return new MissingKeyException(
        "%s needs key %s, which this archive.key lacks. Copy the newest one here, from the cluster's certs/ or from another node"
            .formatted(name, id));
  }

  private Bytes label(DataKey key, Bytes note) throws IOException {
    var label = ByteBuffer.allocate(NOTE_OFFSET + note.length()).put(LABELLED);
    label.putLong(HexFormat.fromHexDigitsToLong(key.id())).putLong(checkOf(key.id()));
    return Bytes.wrap(label.putChar((char) note.length()).put(note.array()).array());
  }

  private long checkOf(String keyId) throws IOException {
    return hashOf(("key " + keyId).getBytes(UTF_8)).asLong();
  }

  private HashCode hashOf(byte[] content) throws IOException {
    return Hashing.hmacSha256(first().secret()).hashBytes(content);
  }

  private DataKey first() {
    return ring().keys().getFirst();
  }

  private Keys current() {
    return requireNonNull(keys.get());
  }
}
