package io.tidemark.server.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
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
}
