package io.tidemark.cli.operate;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.FolderKeyrings;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.cli.user.Text;
import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.keys.DataKey;
import io.tidemark.server.keys.EncryptedBackup;
import io.tidemark.server.keys.KeyService;
import io.tidemark.server.keys.Keyring;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The verbs of the keys that encrypt backups and the archive. None needs a restart. */
@Command(
    name = "key",
    description = "List, rotate and wrap the keys of backups and of the archive.",
    subcommands = {
      KeyCommand.ListKeys.class,
      KeyCommand.Rotate.class,
      KeyCommand.Wrap.class,
      KeyCommand.Unwrap.class
    })
public final class KeyCommand {
  @Command(
      name = "list",
      description = "List the folder's keys, oldest first, and who writes with each.")
  static final class ListKeys extends ClientCommand {
    private record Listed(
        String keyring, String key, @Nullable String wrappedBy, List<String> usedBy) {}

    @Override
    protected Exit run() throws IOException {
      Map<String, Keyring> rings = new FolderKeyrings(clusterFolder()).read();
      Collection<NodeStatus> nodes =
          rings.containsKey(ArchiveKey.FILE_NAME) ? answers() : List.of();
      List<Listed> all = new ArrayList<>();
      rings.forEach(
          (name, ring) -> {
            String program = ring.service() == null ? null : ring.service().program().toString();
            for (DataKey key : ring.keys()) {
              boolean encryptsBackups =
                  name.equals(EncryptedBackup.KEYRING_NAME) && key.equals(ring.newest());
              all.add(
                  new Listed(
                      name,
                      key.id(),
                      program,
                      encryptsBackups ? List.of("backup") : writers(nodes, key)));
            }
          });
      if (printsJson()) {
        all.forEach(key -> print(key, () -> ""));
      } else {
        out().println(table(all));
      }
      return Exit.OK;
    }

    private Collection<NodeStatus> answers() throws IOException {
      try {
        return nodeStatuses();
      } catch (TidemarkException e) {
        remark("tidemark: warning: no node says which key it writes with: " + e.getMessage());
        return List.of();
      }
    }

    private static List<String> writers(Collection<NodeStatus> nodes, DataKey key) {
      return nodes.stream()
          .filter(node -> node.getArchive().getWritingKey().equals(key.id()))
          .map(NodeStatus::getNode)
          .sorted()
          .toList();
    }

    private static String table(List<Listed> all) {
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("KEYRING", "KEY", "WRAPPED BY", "USED BY"));
      all.forEach(
          key ->
              rows.add(
                  List.of(
                      key.keyring,
                      key.key,
                      Objects.toString(key.wrappedBy, "-"),
                      String.join(", ", key.usedBy))));
      return Text.table(rows);
    }
  }

  /** A verb that rewrites the keyrings. */
  abstract static class Rewrite extends ClientCommand {
    private record Rewritten(Map<String, String> newestKeys, String next) {}

    /** Rewrites them, reports the act, and tells what to do next. */
    final Exit rewrite(String act, FolderKeyrings.Change change, String advice) throws IOException {
      ClusterFolder folder = clusterFolder();
      Map<String, String> newest = new TreeMap<>();
      new FolderKeyrings(folder)
          .rewrite(change)
          .forEach((name, ring) -> newest.put(name, ring.newest().id()));
      var done =
          new Rewritten(
              newest,
              advice.replace("CERTS", folder.caFile().resolveSibling("").toString())
                  + (newest.containsKey(ArchiveKey.FILE_NAME)
                      ? " Then copy each node's archive.key from its folder to its machine. No node needs a restart."
                      : ""));
      print(
          done,
          () ->
              newest.entrySet().stream()
                      .map(
                          ring ->
                              "The newest key in %s is %s.%n"
                                  .formatted(ring.getKey(), ring.getValue()))
                      .collect(Collectors.joining())
                  + done.next);
      reportAct(act, newest);
      return Exit.OK;
    }
  }

  @Command(
      name = "rotate",
      description =
          "Add a key for new backups, and one for new objects of the archive. The old keys stay, to read what they encrypted.")
  static final class Rotate extends Rewrite {
    @Override
    protected Exit run() throws IOException {
      // An old copy of the folder would hand out a ring that lacks a key which is in use.
      if (clusterFolder().configs().getFirst().archive() != null) {
        requireFoldersArchiveKey(nodeStatuses());
      }
      return rewrite(
          "key_rotate",
          ring -> ring == null ? Keyring.generate() : ring.withNewKey(),
          "Copy CERTS to your safe place NOW: an older copy cannot read what is encrypted from now on.");
    }
  }

  @Command(
      name = "wrap",
      description =
          "Have an outside key service wrap every key, so that no file holds one in plain. Repeat it when the service's own key has changed.")
  static final class Wrap extends Rewrite {
    @Option(
        names = "--command",
        required = true,
        paramLabel = "PROGRAM",
        description =
            "Is run with the argument wrap or unwrap, from standard input to standard output. Every machine needs it at this path.")
    Path program = Path.of("");

    @Override
    protected Exit run() throws IOException {
      String path = program.toAbsolutePath().normalize().toString();
      if (!Files.isExecutable(program) || !path.equals(path.strip()) || path.lines().count() > 1) {
        throw new IllegalArgumentException(
            "--command takes the path of a program, with no arguments");
      }
      var service = new KeyService(Path.of(path));
      return rewrite(
          "key_wrap",
          ring -> ring == null ? null : ring.wrappedBy(service),
          "The keys in CERTS now need that service. Keep an unwrapped copy offline, or losing the service loses every backup and the archive.");
    }
  }

  @Command(name = "unwrap", description = "Store every key in plain again.")
  static final class Unwrap extends Rewrite {
    @Override
    protected Exit run() throws IOException {
      return rewrite(
          "key_unwrap",
          ring -> ring == null ? null : ring.wrappedBy(null),
          "The keys in CERTS are plain. Keep a copy in a safe place.");
    }
  }
}
