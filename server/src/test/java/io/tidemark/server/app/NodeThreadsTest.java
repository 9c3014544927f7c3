package io.tidemark.server.app;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.os.Brake;
import io.tidemark.store.os.ContextLoader;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose a thread is, judged by a failure that has no stack trace. */
class NodeThreadsTest {
  /** Runs the given task, from its own code, on a thread that it gets in some way. */
  private static final String JAR =
      """
      import java.util.concurrent.*;
      public class Starter implements Executor {
        static void once(ExecutorService pool, Runnable task) { pool.execute(task); pool.shutdown(); }
        public void execute(Runnable given) {
          Runnable task = () -> given.run();
          %s
        }
      }
      """;

  private final CompletableFuture<Boolean> isTheJars = new CompletableFuture<>();

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new Thread(task).start();",
        "Thread.startVirtualThread(task);",
        "Thread.ofPlatform().inheritInheritableThreadLocals(false).start(task);",
        "Thread.ofVirtual().inheritInheritableThreadLocals(false).start(task);",
        "Thread t = new Thread(task); t.setContextClassLoader(null); t.start();",
        "ForkJoinPool.commonPool().execute(() -> new Thread(task).start());",
        "ForkJoinPool.commonPool().execute(() -> once(Executors.newFixedThreadPool(1), task));",
        "CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Executors.newThreadPerTaskExecutor(Thread::new)).execute(task);"
      })
  void aThreadThatAJarMakesIsTheJars(String start) throws Exception {
    assertThat(judgeInAProcedure(start, jar -> jar.execute(this::fail))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Thread.ofPlatform().inheritInheritableThreadLocals(false).uncaughtExceptionHandler(judge).start(none::remove);",
        "ForkJoinPool.commonPool().execute(() -> Thread.ofVirtual().uncaughtExceptionHandler(judge).start(none::remove));"
      })
  void soIsOneWhoseWholeTaskIsAMethodOfTheJdk(String start) throws Exception {
    String declared =
        "var none = new java.util.ArrayDeque<String>(); var judge = (Thread.UncaughtExceptionHandler) given;";

    assertThat(judgeInAProcedure(declared + start, jar -> jar.execute(new Judge(false)))).isTrue();
  }

  @Test
  void soIsOneWhoseTaskHasATypeOfTheJarsOwn() throws Exception {
    String start =
        """
        interface Job extends Runnable {}
        Job job = new java.util.ArrayDeque<String>()::remove;
        Thread.ofPlatform().inheritInheritableThreadLocals(false)
            .uncaughtExceptionHandler((Thread.UncaughtExceptionHandler) given).start(job);
        """;

    assertThat(judgeInAProcedure(start, jar -> jar.execute(new Judge(true)))).isTrue();
  }

  private final class Judge implements Runnable, Thread.UncaughtExceptionHandler {
    private final boolean seesTheTrace;

    Judge(boolean seesTheTrace) {
      this.seesTheTrace = seesTheTrace;
    }

    @Override
    public void run() {
      fail();
    }

    @Override
    public void uncaughtException(Thread thread, Throwable failure) {
      if (seesTheTrace) {
        isTheJars.complete(OtherThreads.hasFailedInAJar(thread, failure));
      } else {
        run();
      }
    }
  }

  static Stream<ThreadFactory> factories() {
    return Stream.of(
        Thread::new,
        Thread.ofVirtual().factory(),
        Executors.defaultThreadFactory(),
        new DefaultThreadFactory("netty"));
  }

  @ParameterizedTest
  @MethodSource("factories")
  void aThreadThatTheNodeMakesInAProcedureIsTheNodesEvenAfterAJarsCode(ThreadFactory threads)
      throws Exception {
    Executor pool = Executors.newThreadPerTaskExecutor(threads);

    assertThat(
            judgeInAProcedure(
                "task.run();",
                jar -> jar.execute(() -> pool.execute(() -> jar.execute(this::fail)))))
        .isFalse();
  }

  @Test
  void aThreadThatTheNodeMakesOnTheCommonPoolIsTheNodes() throws Exception {
    Runnable start = () -> new Thread(this::fail).start();

    assertThat(judgeInAProcedure("", _ -> ForkJoinPool.commonPool().execute(start))).isFalse();
  }

  private void fail() {
    isTheJars.complete(
        OtherThreads.hasFailedInAJar(Thread.currentThread(), TidemarkException.badRequest("bad")));
  }

  private boolean judgeInAProcedure(String start, Consumer<Executor> procedure) throws Exception {
    try (var loader = ApplicationLoaderTest.load(folder, "Starter", JAR.replace("%s", start));
        var _ = new OtherThreads(Long.MAX_VALUE / 4, () -> false)) {
      var jar = (Executor) loader.loadClass("Starter").getConstructor().newInstance();
      Thread.ofPlatform()
          .start(
              () -> {
                NodeThreads.markCurrent();
                var run = new Brake();
                try (var _ = ContextLoader.use(loader)) {
                  procedure.accept(jar);
                } finally {
                  run.end();
                }
              });
      return isTheJars.get(1, MINUTES);
    }
  }
}
