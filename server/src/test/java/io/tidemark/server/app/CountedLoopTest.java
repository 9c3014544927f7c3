package io.tidemark.server.app;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.instruction.InvokeInstruction;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CountedLoopTest {
  @TempDir Path folder;

  @Test
  void aCountedLoopOfArithmeticHasNoBrake() throws IOException {
    assertThat(brakesIn("for (int i = 0; i < a.length; i++) a[i] = Math.max(a[i], i);")).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for (int i = 0; i < 9; i++) i = 0;",
        "for (int i = 0; ; i++) {}",
        "for (int i = 0; ; i++) { if (i < 9) a[0] = i; }",
        "for (int i = 0; i * a[0] < 9; i++) {}",
        "for (int i = 0; i - i < a.length; i++) {}",
        "for (int i = 0; i < 9; i++) for (int j = 0; j < a.length - 1; j++) a[j] += i;",
        "int i = 0; while (i < 9) switch (a[i]) { case 1, 2 -> i++; }",
        "for (int i = 0; i < 9; i++) a = new int[i];",
        "for (int i = 0; i < 9; i++) a.clone();"
      })
  void oneThatMayNotEndOrMayAllocateHasOne(String loop) throws IOException {
    assertThat(brakesIn(loop)).isOne();
  }

  /** Leaves out the one at the method's start. */
  private long brakesIn(String loop) throws IOException {
    Path source =
        Files.writeString(folder.resolve("L.java"), "class L { void m(int[] a) { " + loop + " } }");
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
        .isZero();
    byte[] rewritten = ClassRewriter.rewrite(Files.readAllBytes(folder.resolve("L.class")));
    return ClassFile.of()
            .parse(rewritten)
            .methods()
            .getLast()
            .code()
            .orElseThrow()
            .elementStream()
            .filter(
                each -> each instanceof InvokeInstruction call && call.name().equalsString("obey"))
            .count()
        - 1;
  }
}
