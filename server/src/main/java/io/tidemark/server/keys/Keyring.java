package io.tidemark.server.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import io.tidemark.api.Bytes;
import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys in one file, oldest first, one on each line. A plain key is 64 hexadecimal digits.
 * Wrapped keys follow a line {@code command PROGRAM}, each as its fingerprint and its wrapped bytes
 * in Base64.
 *
 * @param service null if the keys are plain
 */
public record Keyring(List<DataKey> keys, @Nullable KeyService service) {
  private static final String COMMAND = "command ";
  private static final int MOST_BYTES = 16 << 20;
  private static final Pattern PLAIN = Pattern.compile("\\p{XDigit}{64}");
  private static final Pattern WRAPPED = Pattern.compile("([0-9a-f]{64}) (\\S+)");

  /** A ring of one new key. */
  public static Keyring generate() {
    return new Keyring(List.of(DataKey.generate()), null);
  }

  /** Reads a file. It runs no program until a key is used. */
  public static Keyring read(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      String text = new String(in.readNBytes(MOST_BYTES), UTF_8);
      return parse(text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList());
    } catch (IllegalArgumentException e) {
      throw new IOException(
          file + " is not a file of keys, each of which is 64 hexadecimal digits or is wrapped", e);
    }
  }

  private static Keyring parse(List<String> lines) {
    KeyService service =
        !lines.isEmpty() && lines.getFirst().startsWith(COMMAND)
            ? new KeyService(Path.of(lines.getFirst().substring(COMMAND.length())))
            : null;
    List<DataKey> keys =
        lines.stream().skip(service == null ? 0 : 1).map(line -> keyIn(line, service)).toList();
    Preconditions.checkArgument(!keys.isEmpty());
    return new Keyring(keys, service);
  }

  private static DataKey keyIn(String line, @Nullable KeyService service) {
    Matcher parts = (service == null ? PLAIN : WRAPPED).matcher(line);
    Preconditions.checkArgument(parts.matches());
    if (service == null) {
      return new DataKey(HexFormat.of().parseHex(line));
    }
    Bytes wrapped = Bytes.wrap(Base64.getDecoder().decode(parts.group(2)));
    return new DataKey(parts.group(1), new DataKey.Wrapped(service, wrapped));
  }

  public DataKey newest() {
    return keys.getLast();
  }

  public Optional<DataKey> find(String id) {
    return keys.stream().filter(key -> key.id().equals(id)).findAny();
  }

  public List<String> ids() {
    return keys.stream().map(DataKey::id).toList();
  }

  /** Has the key service, if there is one, unwrap every key. */
  public void requireUsable() throws IOException {
    for (DataKey key : keys) {
      var _ = key.secret();
    }
  }

  /** Whether this ring begins with all the keys of another. */
  public boolean continues(Keyring earlier) {
    return keys.stream()
        .limit(earlier.keys.size())
        .map(DataKey::fingerprint)
        .toList()
        .equals(earlier.keys.stream().map(DataKey::fingerprint).toList());
  }

  public Keyring withNewKey() throws IOException {
    DataKey added = DataKey.generate().wrappedBy(service);
    return new Keyring(Stream.concat(keys.stream(), Stream.of(added)).toList(), service);
  }

  /** The same keys, wrapped anew by a service; or with none, in plain. */
  public Keyring wrappedBy(@Nullable KeyService other) throws IOException {
    List<DataKey> wrapped = new ArrayList<>();
    for (DataKey key : keys) {
      wrapped.add(key.wrappedBy(other));
    }
    return new Keyring(List.copyOf(wrapped), other);
  }

  /** Whether both would be written as the same file. */
  public boolean isStoredLike(Keyring other) throws IOException {
    return text().equals(other.text());
  }

  /** Writes a new file that only its owner can read. */
  public void write(Path file) throws IOException {
    save(file);
  }

  /** Replaces a file in one step, so that a node that rereads it never sees a part. */
  public void replace(Path file) throws IOException {
    save(file.toRealPath(), StandardCopyOption.ATOMIC_MOVE);
  }

  private void save(Path file, StandardCopyOption... options) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    Path draft = Files.createTempFile(folder, ".keys", ".new");
    try {
      Files.writeString(draft, text(), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(draft, file, options);
      FileDisk.sync(folder);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private String text() throws IOException {
    var text = new StringBuilder(service == null ? "" : COMMAND + service.program() + "\n");
    for (DataKey key : keys) {
      text.append(key.line()).append('\n');
    }
    return text.toString();
  }
}
