package io.tidemark.server.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever an extractor takes from a jar that was added to {@code lib} is part of its version. */
class JarsInLibTest {
  private static final String SHOP =
      """
      import io.tidemark.api.*;
      import io.tidemark.api.procedure.*;
      import java.util.List;
      public class Shop implements Application {
        public String name() { return "shop"; }
        public List<Procedure<?>> procedures() { return List.of(); }
        public List<Table> tables() {
          Index by = Index.of("by", (k, v) -> Bytes.utf8("WORD " + Rules.key()));
          return List.of(Table.of("stock", Table.Layout.LARGE).withIndex(by));
        }
      }
      """;
  private static final String RULES =
      "public class Rules { public static String key() { return \"WORD\"; } }";

  @TempDir Path folder;
  private final List<URLClassLoader> programs = new ArrayList<>();

  private record Build(Path shop, Path rules) {}

  @AfterEach
  void closePrograms() throws IOException {
    for (URLClassLoader program : programs) {
      program.close();
    }
  }

  /** A shop and its library, whose one index key is these two words. */
  private Build build(String fromShop, String fromRules) throws IOException {
    Path out = Files.createTempDirectory(folder, "build").toRealPath();
    Path shop = Files.writeString(out.resolve("Shop.java"), SHOP.replace("WORD", fromShop));
    Path rules = Files.writeString(out.resolve("Rules.java"), RULES.replace("WORD", fromRules));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, shop.toString(), rules.toString()))
        .isZero();
    return new Build(jar(out, "Shop"), jar(out, "Rules"));
  }

  private static Path jar(Path classes, String type) throws IOException {
    Path jar = classes.resolve(type + ".jar");
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      add(out, type + ".class", Files.readAllBytes(classes.resolve(type + ".class")));
      if (type.equals("Shop")) {
        add(out, Jar.SERVICES, type.getBytes(UTF_8));
      }
    }
    return jar;
  }

  private static void add(JarOutputStream out, String name, byte[] bytes) throws IOException {
    var entry = new JarEntry(name);
    entry.setTime(0); // So that equal sources make equal jars.
    out.putNextEntry(entry);
    out.write(bytes);
  }

  private JarLibrary start(List<Path> listed, Path... inLib) throws IOException {
    URL[] urls = new URL[inLib.length];
    for (int i = 0; i < urls.length; i++) {
      urls[i] = inLib[i].toUri().toURL();
    }
    programs.add(new URLClassLoader(urls, getClass().getClassLoader()));
    var release = new ReleaseLoader(programs.getLast(), List.of(inLib));
    return new JarLibrary(folder.resolve("kept"), listed, BuiltIn.load(release));
  }

  private static String listed(JarLibrary library) {
    return library.holdings().listed().get("shop");
  }

  private static Index.Extractor extractor(JarLibrary library, String version) {
    Application shop = library.find("shop", version).parts().getFirst();
    return shop.tables().getFirst().indexes().getFirst().extractor();
  }

  private static String indexKey(JarLibrary library, String version) {
    return extractor(library, version).indexKey(Bytes.EMPTY, Bytes.EMPTY).asUtf8();
  }

  @Test
  void aChangedApplicationInLibIsANewVersionAndTheOldOneStillRuns() throws IOException {
    Build first = build("by", "city");
    String old = listed(start(List.of(), first.shop(), first.rules()));

    JarLibrary later = start(List.of(), build("per", "city").shop(), first.rules());

    assertThat(later.builtIn().applications()).extracting(Application::name).doesNotContain("shop");
    assertThat(indexKey(later, listed(later))).isEqualTo("per city");
    assertThat(indexKey(later, old)).isEqualTo("by city");
    assertThat(later.find("shop", old).wasBuiltIn()).isTrue();
  }

  @Test
  void aChangedLibraryInLibMakesANewVersionOfTheListedJarThatUsesIt() throws IOException {
    Build first = build("by", "city");
    String old = listed(start(List.of(first.shop()), first.rules()));

    JarLibrary later = start(List.of(first.shop()), build("by", "country").rules());

    assertThat(indexKey(later, listed(later))).isEqualTo("by country");
    assertThat(indexKey(later, old)).isEqualTo("by city");
    assertThat(later.find("shop", old).wasBuiltIn()).isFalse();
  }

  @Test
  void aJarInLibThatIsNotInAVersionIsOutOfItsReach() throws IOException {
    Build build = build("by", "city");
    Path unrelated = folder.toRealPath().resolve("unrelated.jar");
    try (var out = new JarOutputStream(Files.newOutputStream(unrelated))) {
      add(out, "rates", new byte[1]);
    }
    String without = listed(start(List.of(build.shop()), build.rules()));

    JarLibrary with = start(List.of(build.shop()), build.rules(), unrelated);

    assertThat(listed(with)).isEqualTo(without);
    assertThat(extractor(with, without).getClass().getClassLoader().getResource("rates")).isNull();
  }
}
