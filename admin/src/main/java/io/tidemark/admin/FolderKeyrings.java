package io.tidemark.admin;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.keys.EncryptedBackup;
import io.tidemark.server.keys.Keyring;
import io.tidemark.server.provenance.Signers;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The keyrings among a cluster's certificates, and their copies in the nodes' folders. */
public record FolderKeyrings(ClusterFolder folder) {
  /** Makes the next form of a keyring. Null stands for the backups' while there is none. */
  public interface Change {
    @Nullable Keyring apply(@Nullable Keyring ring) throws IOException;
  }

  /** The keyrings that exist, by their files' names. */
  public Map<String, Keyring> read() throws IOException {
    Map<String, Keyring> rings = new TreeMap<>();
    for (String name : List.of(ArchiveKey.FILE_NAME, EncryptedBackup.KEYRING_NAME)) {
      if (!Files.notExists(file(name)) && !ArchiveKey.isAClients(file(name))) {
        rings.put(name, Keyring.read(file(name)));
      }
    }
    return rings;
  }

  /** Gives a new cluster its parent's keyring for backups, or else one of its own. */
  public void begin(@Nullable ClusterFolder parent) throws IOException {
    Path own = file(EncryptedBackup.KEYRING_NAME);
    if (Files.notExists(own)) {
      Path parents = parent == null ? own : parent.caFile().resolveSibling(own.getFileName());
      (Files.notExists(parents) ? Keyring.generate() : Keyring.read(parents)).write(own);
    }
  }

  /** Copies the backups' keyring to a node's folder, where a restore looks for it. */
  public void handTo(String node) throws IOException {
    String name = EncryptedBackup.KEYRING_NAME;
    Keyring.read(file(name)).write(folder.configFile(node).resolveSibling(name));
  }

  /** Changes every keyring and its copies. If a key service fails, no file changes. */
  public Map<String, Keyring> rewrite(Change change) throws IOException {
    if (!Signers.beside(folder.caFile()).hasBegunToSign()) {
      throw new IllegalStateException(
          "release 0.2.0 reads neither such keys nor what they encrypt. Upgrade every node, and run 'tidemark status' from this folder first");
    }
    try (var lock =
            FileChannel.open(
                file("keys.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = lock.lock()) {
      Map<String, Keyring> before = read();
      Map<String, Keyring> after = new TreeMap<>();
      for (String name : Sets.union(before.keySet(), Set.of(EncryptedBackup.KEYRING_NAME))) {
        Keyring changed = change.apply(before.get(name));
        if (changed != null) {
          after.put(name, changed);
        }
      }
      if (after.isEmpty()) {
        throw new IllegalStateException("this folder has no keys; 'tidemark key rotate' makes one");
      }
      for (var ring : after.entrySet()) {
        save(ring.getKey(), ring.getValue());
      }
      return after;
    }
  }

  /** The folder's own file comes first, so that no node ever has a key that it lacks. */
  private void save(String name, Keyring ring) throws IOException {
    if (Files.exists(file(name))) {
      ring.replace(file(name));
    } else {
      ring.write(file(name));
    }
    // A member that was removed still has its folder.
    for (Path each : MoreFiles.listFiles(folder.root())) {
      Path copy = each.resolve(name);
      if (Files.exists(folder.configFile(each.getFileName().toString()))
          && !Files.notExists(copy)) {
        renew(copy, file(name));
      }
    }
  }

  /** Makes or replaces a copy of a keyring, unless that would lose a key. */
  public static void renew(Path copy, Path original) throws IOException {
    Keyring ring = Keyring.read(original);
    if (Files.notExists(copy)) {
      ring.write(copy);
    } else if (ring.continues(Keyring.read(copy))) {
      ring.replace(copy);
    } else {
      throw new IOException(
          "%s has a key that %s lacks, and so was left alone".formatted(copy, original));
    }
  }

  /** Makes the first key of an archive, which is wrapped if the backups' keys are. */
  public void beginArchive() throws IOException {
    Keyring backups = read().get(EncryptedBackup.KEYRING_NAME);
    Keyring.generate()
        .wrappedBy(backups == null ? null : backups.service())
        .write(file(ArchiveKey.FILE_NAME));
  }

  private Path file(String name) {
    return folder.caFile().resolveSibling(name);
  }
}
