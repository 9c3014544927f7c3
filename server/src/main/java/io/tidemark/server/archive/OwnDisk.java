package io.tidemark.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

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

  /** A line's second field. A bind mount may be of the same device, and so is left out. */
  private static final Pattern MOUNT_POINT =
      Pattern.compile("(?m)^\\h*[^#\\s]\\S*\\h+(\\S+?)/?\\h(?!.*bind\\b)");

  private final URI url;
  private final Path data;
  private final boolean isTrial;
  private final Path mountTable;
  private volatile boolean holdsTheArchive;

  /** A trial is a cluster on loopback, which keeps all that it has on one machine by design. */
  OwnDisk(URI url, Path data, boolean isTrial) {
    this(url, data, isTrial, Path.of("/etc/fstab"));
  }

  OwnDisk(URI url, Path data, boolean isTrial, Path mountTable) {
    this.mountTable = mountTable;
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
    if (holdsTheArchive && (!isTrial || lacksItsMount())) {
      throw new IOException(FINDING);
    }
  }

  /** What the last look found. */
  boolean holdsTheArchive() {
    return holdsTheArchive;
  }

  /** Whether the machine is set up to mount something over the archive's folder, and has not. */
  private boolean lacksItsMount() throws IOException {
    if (!Files.isReadable(mountTable)) {
      return false;
    }
    Set<String> points =
        MOUNT_POINT
            .matcher(new String(Files.readAllBytes(mountTable), UTF_8))
            .results()
            .map(entry -> entry.group(1).replace("\\040", " "))
            .collect(Collectors.toSet());
    Path folder = Path.of(url).toRealPath();
    for (Path parent = folder.getParent(); parent != null; parent = folder.getParent()) {
      if (points.contains(folder.toString()) && deviceOf(folder).equals(deviceOf(parent))) {
        return true;
      }
      folder = parent;
    }
    return false;
  }

  private static Object deviceOf(Path path) throws IOException {
    return Files.getAttribute(path, "unix:dev");
  }
}
