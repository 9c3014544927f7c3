package io.tidemark.server.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApplicationLoaderTest {
  /** Its branches meet in a type of its own, which the rewriting must look up. */
  private static final String QUITTER =
      """
      public class Quitter implements java.util.function.IntFunction<Object> {
        static class Base { String name() { return "went on"; } }
        static class Left extends Base {}
        static class Right extends Base {}

        public Object apply(int how) {
          Base base = how % 2 == 0 ? new Left() : new Right();
          Runnable halt = () -> Runtime.getRuntime().halt(3);
          switch (how) {
            case 1 -> System.exit(1);
            case 2 -> Runtime.getRuntime().exit(2);
            case 3 -> halt.run();
            default -> {}
          }
          return base.name();
        }
      }
      """;

  @Test
  void codeThatWouldEndTheProcessThrowsAndTheRestRunsAsWritten(@TempDir Path folder)
      throws Exception {
    Path source = Files.writeString(folder.resolve("Quitter.java"), QUITTER);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
        .isZero();

    try (var loader =
        new ApplicationLoader(new URL[] {folder.toUri().toURL()}, getClass().getClassLoader())) {
      var quitter = (IntFunction<?>) loader.loadClass("Quitter").getConstructor().newInstance();

      assertThat(quitter.apply(0)).isEqualTo("went on");
      for (int how : new int[] {1, 2, 3}) {
        assertThatThrownBy(() -> quitter.apply(how))
            .hasMessage("an application may not end its node, with status " + how);
      }
    }
  }

  private static void runTool(Path folder, String command) throws Exception {
    List<String> words = new ArrayList<>(Splitter.on(' ').splitToList(command));
    words.set(0, Path.of(System.getProperty("java.home"), "bin", words.getFirst()).toString());
    Process tool =
        new ProcessBuilder(words).directory(folder.toFile()).redirectErrorStream(true).start();
    String output = new String(tool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(tool.waitFor()).as(output).isZero();
  }

  @Test
  void aRewrittenClassKeepsItsSignersAndItsSealedPackage(@TempDir Path folder) throws Exception {
    Files.writeString(folder.resolve("Quitter.java"), "package quit;" + QUITTER);
    Files.writeString(folder.resolve("manifest"), "Sealed: true\n");
    runTool(folder, "javac -d . Quitter.java");
    runTool(folder, "jar cfm quit.jar manifest quit");
    runTool(folder, "keytool -genkeypair -keystore keys -storepass secret -keyalg EC -dname CN=a");
    runTool(folder, "jarsigner -keystore keys -storepass secret quit.jar mykey");
    URL[] jars = {folder.resolve("quit.jar").toUri().toURL()};

    try (var loader = new ApplicationLoader(jars, getClass().getClassLoader())) {
      Class<?> type = loader.loadClass("quit.Quitter");

      assertThat(((IntFunction<?>) type.getConstructor().newInstance()).apply(0))
          .isEqualTo("went on");
      assertThat(type.getSigners()).hasSize(1);
      assertThat(type.getPackage().isSealed()).isTrue();
    }
  }
}
