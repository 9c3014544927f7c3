package io.tidemark.system.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** An application for tests, in two versions that index its one table differently. */
public class Vault implements Application {
  /** So many bars, numbered from {@code from}. */
  public record Bars(int from, int count) {}

  /** Its index has every bar under another key. */
  public static class Second extends Vault {
    @Override
    String version() {
      return "second";
    }
  }

  String version() {
    return "first";
  }

  @Override
  public String name() {
    return "vault";
  }

  @Override
  public List<Table> tables() {
    return List.of(
        Table.of("gold", Table.Layout.SMALL)
            .withIndex(Index.of("by_version", (_, _) -> Bytes.utf8(version()))));
  }

  @Override
  public List<Procedure<?>> procedures() {
    Table gold = tables().getFirst();
    return List.of(
        new Procedure<>(
            "mint",
            Bars.class,
            (tx, bars) -> {
              for (int i = 0; i < bars.count(); i++) {
                tx.put(gold, Bytes.ofLong(bars.from() + i), Bytes.utf8("minted"));
              }
              return version();
            }),
        new Procedure<>(
            "count",
            Bars.class,
            (tx, _) ->
                tx.lookup(gold, gold.indexes().getFirst(), Bytes.utf8(version()), 50_000).size()));
  }

  /** Writes over the file in place, as {@code cp} does, and returns its hash. */
  public static String writeJar(Path jar, Class<? extends Application> provider)
      throws IOException {

    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      out.putNextEntry(new JarEntry("META-INF/services/" + Application.class.getName()));
      out.write(provider.getName().getBytes(UTF_8));
      for (Class<?> type : provider.getNestMembers()) {
        String name = type.getName().replace('.', '/') + ".class";
        out.putNextEntry(new JarEntry(name));
        try (InputStream in = requireNonNull(type.getResourceAsStream("/" + name))) {
          in.transferTo(out);
        }
      }
    }
    return Hashing.sha256().hashBytes(Files.readAllBytes(jar)).toString();
  }
}
