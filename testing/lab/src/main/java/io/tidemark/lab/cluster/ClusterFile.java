package io.tidemark.lab.cluster;

import com.google.common.base.Suppliers;
import io.tidemark.admin.Inventory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;

/** The inventory of a cluster under test, which a test may follow while machines are replaced. */
public final class ClusterFile extends Inventory {
  public ClusterFile(Inventory inventory) {
    super(inventory);
  }

  /** Reads {@code cluster.json}, given the file or its folder. */
  public static ClusterFile read(Path fileOrFolder) throws IOException {
    return new ClusterFile(Inventory.read(fileOrFolder));
  }

  /** The file's content, at most a second old, as replacing a machine rewrites it. */
  public static Supplier<ClusterFile> follow(Path fileOrFolder) {
    return Suppliers.memoizeWithExpiration(
        () -> {
          try {
            return read(fileOrFolder);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Duration.ofSeconds(1));
  }
}
