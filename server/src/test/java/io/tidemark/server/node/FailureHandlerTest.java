package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class FailureHandlerTest {
  private static final Thread NODES = Thread.ofPlatform().unstarted(() -> {});

  private final List<String> done = new ArrayList<>();

  @Test
  void aNodeThatHasNoHeapToReactWithHalts() {
    var handler =
        new FailureHandler(
            _ -> {
              throw new NoClassDefFoundError();
            },
            () -> done.add("halt"));

    handler.uncaughtException(NODES, new OutOfMemoryError());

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
    handler.uncaughtException(NODES, thrownIn("applications", "the node's thread"));

    assertThat(done).containsExactly("the node's code", "the node's thread");
  }

  @Test
  void aFailureWithoutAStackTraceIsJudgedByItsThread() {
    var handler =
        new FailureHandler(failure -> done.add(failure.getMessage()), () -> done.add("halt"));

    try (var jarsOwn = new ForkJoinPool(1)) {
      for (ForkJoinPool pool : List.of(ForkJoinPool.commonPool(), jarsOwn)) {
        Thread other = CompletableFuture.supplyAsync(Thread::currentThread, pool).join();
        handler.uncaughtException(other, TidemarkException.badRequest("a jar's"));
      }
    }
    handler.uncaughtException(NODES, TidemarkException.badRequest("the node's"));

    assertThat(done).containsExactly("the node's");
  }

  private static Throwable thrownIn(String loader, String message) {
    var failure = new IllegalStateException(message);
    failure.setStackTrace(
        new StackTraceElement[] {new StackTraceElement(loader, null, null, "Fee", "run", null, 1)});
    return failure;
  }
}
