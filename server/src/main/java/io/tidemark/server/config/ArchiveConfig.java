package io.tidemark.server.config;

import com.google.common.base.Splitter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where the committed log is archived.
 *
 * @param url {@code file:///FOLDER} or {@code s3://BUCKET/PREFIX}
 * @param key the file with the key that encrypts it
 * @param delay the longest that a commit waits before it is sent there
 * @param retention how far back a restore must be able to reach; null to keep everything
 * @param mayBeOnOwnDisk whether the folder is meant to be on the node's own disk, as in a trial
 */
public record ArchiveConfig(
    URI url, Path key, Duration delay, @Nullable Duration retention, boolean mayBeOnOwnDisk) {
  public static final Duration DEFAULT_DELAY = Duration.ofSeconds(10);

  /** Checks the URL. */
  public ArchiveConfig {
    boolean folder =
        "file".equals(url.getScheme()) && !url.isOpaque() && url.getAuthority() == null;
    boolean bucket =
        "s3".equals(url.getScheme())
            && url.getAuthority() != null
            && url.getAuthority().matches("[\\w.-]+");
    if (!folder && !bucket) {
      throw new ConfigException("archive.url", "must be file:///FOLDER or s3://BUCKET/PREFIX");
    }
    if (!(bucket ? Set.of("region", "endpoint") : Set.of()).containsAll(optionsOf(url).keySet())
        || url.getFragment() != null) {
      throw new ConfigException("archive.url", "takes only region= and endpoint=, and only for s3");
    }
    String endpoint = optionsOf(url).get("endpoint");
    if (endpoint != null && !endpoint.matches("(?i)https?://[^/].*")) {
      throw new ConfigException("archive.url", "needs https:// or http:// before its endpoint");
    }
    if (!delay.isPositive() || (retention != null && !retention.isPositive())) {
      throw new ConfigException("archive", "needs a delay and a retention longer than zero");
    }
  }

  /** An archive that must outlast the node's disk. */
  public ArchiveConfig(URI url, Path key, Duration delay, @Nullable Duration retention) {
    this(url, key, delay, retention, false);
  }

  /** One that also keeps everything. */
  public ArchiveConfig(URI url, Path key) {
    this(url, key, DEFAULT_DELAY, null);
  }

  /** This archive as another node finds its key. */
  public ArchiveConfig withKey(Path file) {
    return new ArchiveConfig(url, file, delay, retention, mayBeOnOwnDisk);
  }

  /** These settings for a place. What was meant of the old place says nothing of another. */
  public ArchiveConfig at(URI place, boolean isOwnDiskMeant) {
    return new ArchiveConfig(
        place, key, delay, retention, isOwnDiskMeant || (mayBeOnOwnDisk && place.equals(url)));
  }

  /** The names and values in a URL's query. */
  public static Map<String, String> optionsOf(URI url) {
    String query = url.getQuery();
    return query == null
        ? Map.of()
        : Splitter.on('&').withKeyValueSeparator(Splitter.on('=').limit(2)).split(query);
  }
}
