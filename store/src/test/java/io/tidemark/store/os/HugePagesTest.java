package io.tidemark.store.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class HugePagesTest {
  /** Prints what it has moved, and then the kernel's account of its memory. */
  static final class Child {
    private Child() {}

    public static void main(String[] arguments) throws IOException {
      System.out.println(HugePages.moveHeap() >> 10);
      System.out.println(Files.readString(Path.of("/proc/self/smaps_rollup")));
    }
  }

  @Test
  void theKernelConfirmsHowMuchOfTheHeapWasMoved() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process child =
        new ProcessBuilder(
                java,
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+UseZGC",
                "-XX:+AlwaysPreTouch",
                "-Xms32m",
                "-Xmx32m",
                "-cp",
                classes,
                Child.class.getName())
            .start();
    List<String> lines = child.inputReader().lines().toList();

    long movedKib = Long.parseLong(lines.getFirst());
    assumeThat(movedKib).as("this kernel grants huge pages").isPositive();
    assertThat(lines).anyMatch(line -> line.matches("ShmemPmdMapped: +" + movedKib + " kB"));
  }
}
