package io.tidemark.cli.operate;

import io.tidemark.admin.Inventory;
import io.tidemark.admin.Inventory.KeyFiles;
import io.tidemark.admin.Nodes;
import io.tidemark.api.Names;
import io.tidemark.server.identity.Credential;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Which administrator changes the cluster. The first one may have been revoked. */
final class AdminOption {
  @Option(
      names = "--as",
      paramLabel = "NAME",
      scope = ScopeType.INHERIT,
      description = "Use this administrator's certificate from the folder. Default: admin.")
  @Nullable String name;

  KeyFiles keyFiles(Inventory cluster) {
    return name == null ? cluster.admin() : cluster.keyFiles(Names.require("identity", name));
  }

  Nodes connect(Inventory cluster) throws IOException {
    KeyFiles files = keyFiles(cluster);
    return new Nodes(() -> cluster, Credential.read(Path.of(files.cert()), Path.of(files.key())));
  }
}
