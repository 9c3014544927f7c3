package io.tidemark.system.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** The options that a node's JVM is started with. */
class NodeOptionsTest {
  /**
   * Java 25.0.3 compiles this wrongly by default. When a branch that was never taken sends it back
   * to the interpreter, {@code wrapper} has become null.
   */
  static final class HotConditional {
    private static boolean rarely;
    private static int sum;

    private static final class Wrapper implements IntPredicate {
      final IntPredicate inner;
      boolean last = true;

      Wrapper(IntPredicate inner) {
        this.inner = inner;
      }

      @Override
      public boolean test(int value) {
        last = inner.test(value);
        return last;
      }
    }

    private static void use(IntPredicate chosen) {
      if (rarely) {
        sum += chosen.hashCode();
      }
    }

    private static int choose(boolean bare, boolean used, int value, IntPredicate inner) {
      var wrapper = new Wrapper(inner);
      if (used) {
        use(bare ? inner : wrapper);
      }
      return wrapper.last ? value : 1;
    }

    public static void main(String[] arguments) {
      IntPredicate always = _ -> true;
      for (int i = 0; i < 300_000; i++) {
        sum += choose(i % 2 == 0, i % 7 != 0, i % 3, always);
      }
      rarely = true;
      System.out.println("chose " + choose(true, true, 42, always) + " after " + sum);
    }

    private HotConditional() {}
  }

  @Test
  void anObjectThatWasJustMadeIsNotCompiledIntoNull() throws IOException {
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../../conf/node.options",
                "-Xms64m",
                "-Xmx64m",
                "-Xbatch",
                "-cp",
                "target/test-classes",
                HotConditional.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(java.getInputStream().readAllBytes(), UTF_8)).contains("chose 42");
  }
}
