package io.tidemark.cli.operate;

import io.tidemark.cli.user.Text;
import io.tidemark.server.keys.DataKey;
import io.tidemark.server.keys.EncryptedBackup;
import io.tidemark.server.keys.Keyring;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Finds the keys of backups, and opens their files. */
final class BackupKeys {
  /** A key, and the keyring that it is in. */
  record Found(DataKey key, Path keyring) {}

  @Option(
      names = "--keyring",
      paramLabel = "FILE",
      description = "The backups' keys. Default: backup.keyring, beside the cluster's ca.pem.")
  @Nullable Path given;

  private @Nullable Path usual;
  private @Nullable Found found;

  /** Has it look beside this authority's certificate too. */
  void lookBeside(Path caFile) {
    usual = caFile.resolveSibling(EncryptedBackup.KEYRING_NAME);
  }

  /** The key that was last used, if any. */
  @Nullable Found used() {
    return found;
  }

  /** Empties a file, for a backup that is encrypted if there is a keyring. */
  OutputStream begin(Path file) throws IOException {
    Path keyring =
        given != null || usual == null || Files.notExists(usual, LinkOption.NOFOLLOW_LINKS)
            ? given
            : usual;
    if (keyring == null) {
      found = null;
      return Files.newOutputStream(file);
    }
    DataKey key = Keyring.read(keyring).newest();
    found = new Found(key, keyring);
    return EncryptedBackup.begin(file, key, keyring).writeAfter(key, 0);
  }

  /** Goes on with a file after so many of its plain bytes, as it was begun. */
  OutputStream writeAfter(Path file, long keptBytes) throws IOException {
    EncryptedBackup encrypted = EncryptedBackup.in(file).orElse(null);
    return encrypted == null
        ? Channels.newOutputStream(
            FileChannel.open(file, StandardOpenOption.APPEND).truncate(keptBytes))
        : encrypted.writeAfter(keyOf(encrypted, file + " is encrypted"), keptBytes);
  }

  /** The plain bytes of a whole backup. Without its key, the error says whether it is damaged. */
  InputStream read(Path file) throws IOException {
    EncryptedBackup encrypted =
        Files.isRegularFile(file) ? EncryptedBackup.in(file).orElse(null) : null;
    if (encrypted == null) {
      return Files.newInputStream(file);
    }
    if (find(encrypted) == null) {
      encrypted.requireUndamaged();
    }
    return encrypted.read(keyOf(encrypted, file + " shows no damage, but is encrypted"));
  }

  /** The plain bytes of a backup that may lack its end. */
  InputStream readPartial(Path file) throws IOException {
    EncryptedBackup encrypted = EncryptedBackup.in(file).orElse(null);
    return encrypted == null
        ? Files.newInputStream(file)
        : encrypted.read(keyOf(encrypted, file + " is encrypted"));
  }

  private DataKey keyOf(EncryptedBackup backup, String subject) throws IOException {
    Found key = find(backup);
    if (key == null) {
      throw new IOException(
          "%s with key %s, which was not found. Give --keyring the file that was %s when the backup was made, or a later copy of it"
              .formatted(subject, backup.keyId(), Text.printable(backup.keyringPath())));
    }
    return key.key();
  }

  private @Nullable Found find(EncryptedBackup backup) throws IOException {
    if (found != null && found.key().id().equals(backup.keyId())) {
      return found;
    }
    Path own = given != null || usual == null || Files.notExists(usual) ? given : usual;
    found = own == null ? null : keyIn(Keyring.read(own), own, backup);
    if (found == null && given == null) {
      found = whereItWasMade(backup);
    }
    return found;
  }

  /** A backup must not choose a program to run, so a wrapped keyring is not taken on its word. */
  private static @Nullable Found whereItWasMade(EncryptedBackup backup) {
    try {
      Path file = Path.of(backup.keyringPath());
      Keyring ring = Files.isRegularFile(file) ? Keyring.read(file) : null;
      return ring == null || ring.service() != null ? null : keyIn(ring, file, backup);
    } catch (IOException | IllegalArgumentException _) {
      return null;
    }
  }

  private static @Nullable Found keyIn(Keyring ring, Path file, EncryptedBackup backup) {
    return ring.find(backup.keyId()).map(key -> new Found(key, file)).orElse(null);
  }
}
