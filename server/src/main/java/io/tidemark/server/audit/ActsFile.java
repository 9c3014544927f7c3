package io.tidemark.server.audit;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.log.meta.Stored;
import io.tidemark.store.txn.audit.Act;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file in a data folder with the acts that are not known to be Committed, by their keys. */
public final class ActsFile {
  private static final Logger LOG = LoggerFactory.getLogger(ActsFile.class);
  private static final FileEnvelope FORMAT = new FileEnvelope("TMAC", 1, "list of acts");

  private final MetaFile<Set<Map.Entry<String, Act>>> file;

  public ActsFile(Disk dataFolder) {
    file =
        MetaFile.ofLines(
            dataFolder,
            "acts",
            FORMAT,
            act -> act.getKey() + " " + Json.write(act.getValue()).asUtf8(),
            ActsFile::parse);
  }

  /** Leaves an act of this process's user, for the node to commit once it runs. */
  public void leave(String node, String act, Map<String, String> details, String outcome) {
    var done =
        new Act(
            Instant.ofEpochMilli(System.currentTimeMillis()),
            System.getProperty("user.name"),
            "login",
            null,
            node,
            act,
            Json.write(new TreeMap<>(details)).asUtf8(),
            null,
            outcome);
    save(Map.of(done.key(0), done));
  }

  Map<String, Act> read() {
    Stored<Set<Map.Entry<String, Act>>> stored = file.read();
    if (stored.isDamaged()) {
      LOG.warn("{} is damaged, so the audit trail may lack this node's last acts", file);
    }
    return stored.ifSound().orElse(Set.of()).stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** A failing disk must not stop an act such as a hand-over, so a failure is only logged. */
  void save(Map<String, Act> acts) {
    try {
      if (acts.isEmpty()) {
        file.delete();
      } else if (!file.tryUpdate(acts.entrySet())) {
        LOG.warn("There is no room for {}, so a restart may lose acts of the audit trail", file);
      }
    } catch (UncheckedIOException | DiskFullException e) {
      LOG.warn("Cannot write {}, so a restart may lose acts of the audit trail", file, e);
    }
  }

  private static Map.Entry<String, Act> parse(String line) {
    String[] parts = line.split(" ", 2);
    return Map.entry(parts[0], Json.readKnown(Bytes.utf8(parts[1]), Act.class));
  }
}
