package io.tidemark.store.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  private static final int NICENESS_FIELD = 19;
  private static final int POLICY_FIELD = 41;

  private record Family(int parent, int child) {}

  @Test
  void aThreadThatIsPutFirstDoesNotPassThatOn() throws Exception {
    assumeTrue(stat(POLICY_FIELD) == 0, "this process is in the usual scheduling class");
    Family family =
        on(
            "put-first",
            () -> {
              Scheduler.setNiceness("put-first", -10);
              Scheduler.takeShortTurns();
              return new Family(niceness(), on("its-child", SchedulerTest::niceness));
            });

    assumeTrue(family.parent() == -10, "this process may raise a thread's priority");
    assertThat(family.child()).isZero();
  }

  private static <T> T on(String thread, Callable<T> work) throws Exception {
    var task = new FutureTask<>(work);
    Thread.ofPlatform().name(thread).start(task);
    return task.get();
  }

  private static int niceness() throws IOException {
    return stat(NICENESS_FIELD);
  }

  private static int stat(int field) throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[field - 2]);
  }
}
