package io.tidemark.server.archive;

import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Finds out whether a lone voter's archive would be lost with its machine, as a mount point on
 * which nothing is mounted would. Several voters find that out by the {@link SharedPlace}.
 * Thread-safe.
 */
public final class OwnDisk {
  /** What an operator is told. */
  public static final String FINDING =
      "the archive's folder is on the node's own disk, and would be lost with it. If a share should"
          + " be mounted there, mount it elsewhere, and run 'tidemark archive move' to it";

  private static final String REFUSAL =
      FINDING + ". For a trial, put own_disk = true under [archive] in node.toml";

  private final URI url;
  private final Path data;
  private final boolean isMeant;
  private volatile boolean holdsTheArchive;

  /** Nothing on a machine tells a trial's folder from a bare mount point, so a setting must. */
  OwnDisk(NodeConfig config, ArchiveConfig archive) {
    url = archive.url();
    data = config.data();
    isMeant = archive.mayBeOnOwnDisk();
  }

  /** Looks again, and throws if nothing may depend on this archive. */
  void requireApart(boolean isLone) throws IOException {
    holdsTheArchive =
        isLone
            && "file".equals(url.getScheme())
            && List.of(deviceOf(data), deviceOf(Path.of("/"))).contains(deviceOf(Path.of(url)));
    if (holdsTheArchive && !isMeant) {
      throw new IOException(REFUSAL);
    }
  }

  /** What the last look found. */
  boolean holdsTheArchive() {
    return holdsTheArchive;
  }

  private static Object deviceOf(Path path) throws IOException {
    return Files.getAttribute(path, "unix:dev");
  }
}
