package io.tidemark.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.lab.cluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DifferentJarsIT {
  @TempDir Path folder;

  /** Guards one table. */
  public static class Vault implements Application {
    static final Table GOLD = Table.of("gold", Table.Layout.LARGE);

    public record Nothing() {}

    @Override
    public String name() {
      return "vault";
    }

    @Override
    public List<Table> tables() {
      return List.of(GOLD);
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of(
          new Procedure<>(
              "mint",
              Nothing.class,
              (tx, _) -> {
                tx.put(GOLD, Bytes.utf8("k"), Bytes.utf8("minted"));
                return null;
              }));
    }
  }

  /** A later release, whose index would lack the rows that are there. */
  public static class IndexedVault extends Vault {
    @Override
    public List<Table> tables() {
      return List.of(GOLD.withIndex(Index.of("by_value", (_, value) -> value)));
    }
  }

  @Test
  void aNodeThatDeclaresATableOtherwiseNeitherShowsNorWritesIt() throws IOException {
    var shell = new Shell(folder);
    Path jar = folder.resolve("vault.jar");
    writeJar(jar, Vault.class.getName());
    var options = LocalCluster.options().voters(3).small().folder(folder.resolve("c"));
    try (LocalCluster cluster = options.application(jar).start()) {
      shell.ok("tidemark call --dir c mint");
      shell.eventually("tidemark scan --dir c sys.tables --view linearizable", "gold");

      cluster.process("west-1").stop();
      writeJar(jar, "");
      cluster.start(List.of("west-1"));
      cluster.nodes().awaitHealthy(cluster.file().names());
      shell.ok("tidemark transfer-leader --dir c west-1");

      String there = " --dir c --node west-1 --timeout 3";
      shell.eventually("tidemark get gold k" + there, "lack table gold");
      assertThat(shell.run("tidemark put gold k forged" + there).exitCode()).isNotZero();
      assertThat(shell.ok("tidemark get --dir c gold k --view linearizable")).contains("minted");
      shell.ok("tidemark put --dir c notes k served");

      cluster.process("west-1").stop();
      writeJar(jar, IndexedVault.class.getName());
      cluster.start(List.of("west-1"));
      shell.eventually("tidemark scan gold --index by_value minted" + there, "other indexes");
    }
  }

  /** A new file, as running nodes keep the old one open. */
  private static void writeJar(Path jar, String provider) throws IOException {
    Files.deleteIfExists(jar);
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      out.putNextEntry(new JarEntry("META-INF/services/" + Application.class.getName()));
      out.write(provider.getBytes(UTF_8));
      for (Class<?> type :
          List.of(DifferentJarsIT.class, Vault.class, Vault.Nothing.class, IndexedVault.class)) {
        String name = type.getName().replace('.', '/') + ".class";
        out.putNextEntry(new JarEntry(name));
        try (InputStream in = requireNonNull(type.getResourceAsStream("/" + name))) {
          in.transferTo(out);
        }
      }
    }
  }
}
