package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class FailureHandlerTest {
  private final List<String> done = new ArrayList<>();

  @Test
  void aNodeThatHasNoHeapToReactWithHalts() {
    var handler =
        new FailureHandler(
            _ -> {
              throw new NoClassDefFoundError();
            },
            () -> done.add("halt"));

    handler.uncaughtException(Thread.currentThread(), new OutOfMemoryError());

    assertThat(done).containsExactly("halt");
  }

  @Test
  void aNodeOutlivesOnlyAJarsFailureOnAThreadThatIsNotItsOwn() {
    var handler =
        new FailureHandler(failure -> done.add(failure.getMessage()), () -> done.add("halt"));
    Thread other =
        CompletableFuture.supplyAsync(Thread::currentThread, ForkJoinPool.commonPool()).join();

    handler.uncaughtException(other, thrownIn("applications", "a jar's"));
    handler.uncaughtException(other, thrownIn("app", "the node's code"));
    handler.uncaughtException(
        Thread.currentThread(), thrownIn("applications", "the node's thread"));

    assertThat(done).containsExactly("the node's code", "the node's thread");
  }

  private static Throwable thrownIn(String loader, String message) {
    var failure = new IllegalStateException(message);
    failure.setStackTrace(
        new StackTraceElement[] {new StackTraceElement(loader, null, null, "Fee", "run", null, 1)});
    return failure;
  }
}
