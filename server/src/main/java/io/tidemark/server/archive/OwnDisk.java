package io.tidemark.server.archive;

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

  private final URI url;
  private final Path data;
  private final boolean isTrial;
  private volatile boolean holdsTheArchive;

  /** A trial is a cluster on loopback, which keeps all that it has on one machine by design. */
  OwnDisk(URI url, Path data, boolean isTrial) {
    this.url = url;
    this.data = data;
    this.isTrial = isTrial;
  }

  /** Looks again, and throws if nothing may depend on this archive. */
  void requireApart(boolean isLone) throws IOException {
    holdsTheArchive =
        isLone
            && "file".equals(url.getScheme())
            && List.of(deviceOf(data), deviceOf(Path.of("/"))).contains(deviceOf(Path.of(url)));
    if (holdsTheArchive && !isTrial) {
      throw new IOException(FINDING);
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
