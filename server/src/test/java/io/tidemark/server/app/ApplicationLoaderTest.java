package io.tidemark.server.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.reflect.ClassPath;
import io.tidemark.store.os.Brake;
import io.tidemark.store.os.ContextLoader;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import javax.tools.ToolProvider;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApplicationLoaderTest {
  /** Its branches meet in a type of its own, which the stack maps must still name. */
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
            case 4 -> java.util.stream.IntStream.of(4).forEach(System::exit);
            case 5 -> java.util.stream.IntStream.of(5).forEach(Runtime.getRuntime()::halt);
            default -> {}
          }
          try {
            var exit = System.class.getMethod("exit", int.class);
            if (how == 6) exit.invoke(null, 6);
            if (how == 7) java.lang.invoke.MethodHandles.lookup().unreflect(exit).invoke(7);
            Base.class.getDeclaredMethod("name").invoke(base);
          } catch (Throwable e) {
            return e.getMessage();
          }
          return base.name();
        }
      }
      """;

  @Test
  void codeThatWouldEndTheProcessThrowsAndTheRestRunsAsWritten(@TempDir Path folder)
      throws Exception {
    try (var loader = load(folder, "Quitter", QUITTER)) {
      var quitter = (IntFunction<?>) loader.loadClass("Quitter").getConstructor().newInstance();

      assertThat(quitter.apply(0)).isEqualTo("went on");
      for (int how : new int[] {1, 2, 3, 4, 5}) {
        assertThatThrownBy(() -> quitter.apply(how))
            .hasMessage("an application may not end its node, with status " + how);
      }
      assertThat(List.of(quitter.apply(6), quitter.apply(7)))
          .allMatch("an application may not end its node by reflection"::equals);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "while (true) {}",
        "while (true) { try { Thread.sleep(1); deep(1); } catch (Throwable e) {} }",
        "deep(200);",
        "java.util.stream.Stream.generate(() -> 1).forEach(each -> {});"
      })
  void anEndlessRunGivesItsThreadBack(String body, @TempDir Path folder) throws Exception {
    String source =
        """
        public class Endless implements Runnable {
          static long deep(int n) { return n == 0 ? 1 : deep(n - 1) + deep(n - 1); }
          public void run() { %s }
        }
        """;
    try (var loader = load(folder, "Endless", source.replace("%s", body))) {
      var endless = (Runnable) loader.loadClass("Endless").getConstructor().newInstance();

      assertThat(overrun(loader, endless)).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  /** Each of the statements takes 8 bytes. */
  private static String longMethod(int statements, int loops) {
    return """
        public class Lengthy implements java.util.concurrent.Executor {
          static int sum;
          public void execute(Runnable stop) {
            stop.run();
            for (int i = 0; i < 2; i++) { %s %s }
          }
        }
        """
        .formatted("sum++;".repeat(statements), "while (sum < 0) stop.run();".repeat(loops));
  }

  @Test
  void anEndlessRunInALongMethodIsStopped(@TempDir Path folder) throws Exception {
    try (var loader = load(folder, "Lengthy", longMethod(3500, 1))) {
      var lengthy = (Executor) loader.loadClass("Lengthy").getConstructor().newInstance();
      var brake = new Brake();

      Throwable thrown = catchThrowable(() -> lengthy.execute(brake::stop));
      brake.end();

      assertThat(thrown).hasMessageContaining("past its time limit");
    }
  }

  @Test
  void oneThatHasNoRoomForBrakesStillRuns(@TempDir Path folder) throws Exception {
    try (var loader = load(folder, "Lengthy", longMethod(3500, 300))) {
      var lengthy = (Executor) loader.loadClass("Lengthy").getConstructor().newInstance();

      assertThatCode(() -> lengthy.execute(() -> {})).doesNotThrowAnyException();
    }
  }

  private static final int SUSPECT_BYTES = 32 << 20;
  private static final String SPREADER =
      """
      import java.util.concurrent.*;
      public class Spreader implements java.util.function.LongFunction<Object> {
        static volatile Object kept;
        static void loop(long mib) { while (mib-- > 0) kept = new byte[1 << 20]; }
        public Object apply(long mib) {
          return CompletableFuture.runAsync(() -> loop(mib), %s).join();
        }
      }
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ForkJoinPool.commonPool()::execute",
        "task -> new Thread(task).start()",
        "Thread::startVirtualThread"
      })
  void aRunsOtherThreadsFailOnlyIfTheHeapStaysFull(String threads, @TempDir Path folder)
      throws Exception {
    var isFull = new AtomicBoolean();
    long mib = 100;
    try (var loader = load(folder, "Spreader", SPREADER.replace("%s", threads));
        var _ = ContextLoader.use(loader);
        var others = new OtherThreads(SUSPECT_BYTES, isFull::get)) {
      var spreader = (LongFunction<?>) loader.loadClass("Spreader").getConstructor().newInstance();
      OtherThreads.Reading start = others.reading();

      isFull.set(true);
      assertThatThrownBy(() -> spreader.apply(mib)).hasCauseInstanceOf(OutOfMemoryError.class);
      assertThat(others.isThreatSince(start)).isTrue();
      isFull.set(false);
      assertThatCode(() -> spreader.apply(mib)).doesNotThrowAnyException();
    }
  }

  /** This class is not rewritten, and so stands for the JDK. */
  @Test
  void otherThreadsThatFindRoomAreAThreatOnlyIfTheyObeyNoBrake(@TempDir Path folder)
      throws Exception {
    try (var loader = load(folder, "Spreader", SPREADER.replace("%s", "Runnable::run"));
        var _ = ContextLoader.use(loader);
        var own = Executors.newSingleThreadExecutor();
        var others = new OtherThreads(SUSPECT_BYTES, () -> false)) {
      var spreader = (LongFunction<?>) loader.loadClass("Spreader").getConstructor().newInstance();
      own.submit(() -> spreader.apply(1)).get();
      others.look(true);
      OtherThreads.Reading start = others.reading();

      own.submit(() -> spreader.apply(5L * (SUSPECT_BYTES >> 20))).get();
      others.look(true);
      assertThat(others.isThreatSince(start)).isFalse();

      for (int i = 0; i < 5; i++) {
        own.submit(() -> new byte[SUSPECT_BYTES]).get();
      }
      others.look(true);
      assertThat(others.isThreatSince(start)).isTrue();
      assertThat(others.isThreatSince(others.reading())).isFalse();
    }
  }

  /** Java has no way to stop a thread inside code that was not rewritten. */
  @Test
  void aStoppedRunFinishesItsCallIntoTheJdk(@TempDir Path folder) throws Exception {
    String source =
        """
        public class Boxer implements java.util.concurrent.Executor {
          public void execute(Runnable stop) {
            stop.run();
            java.util.stream.IntStream.range(0, 1_000_000).boxed().toList();
          }
        }
        """;
    try (var loader = load(folder, "Boxer", source)) {
      var boxer = (Executor) loader.loadClass("Boxer").getConstructor().newInstance();
      var brake = new Brake();
      Throwable thrown = catchThrowable(() -> boxer.execute(brake::stop));
      brake.end();

      assertThat(thrown).as("what the stopped run threw").isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "stop.run(); int sum = Holder.SUM;",
        "Thread other = new Thread(() -> deep(9)); stop.run(); other.start(); try { other.join(); } catch (InterruptedException e) {}"
      })
  void aStoppedRunsInitialisersAndOtherThreadsGoOn(String body, @TempDir Path folder)
      throws Exception {
    String source =
        """
        public class Escaper implements java.util.concurrent.Executor {
          public static int calls;
          static class Holder { static final int SUM = deep(9); }
          static int deep(int n) { calls++; return n == 0 ? 1 : deep(n - 1) + deep(n - 1); }
          public void execute(Runnable stop) { %s }
        }
        """;
    try (var loader = load(folder, "Escaper", source.replace("%s", body))) {
      Class<?> type = loader.loadClass("Escaper");
      var escaper = (Executor) type.getConstructor().newInstance();
      var brake = new Brake();

      var _ = catchThrowable(() -> escaper.execute(brake::stop));
      brake.end();

      assertThat(type.getField("calls").getInt(null)).as("calls after the stop").isEqualTo(1023);
    }
  }

  @Test
  void anOverrunSpoilsNoClassThatIsBeingInitialised(@TempDir Path folder) throws Exception {
    String source =
        """
        public class Lazy extends java.util.concurrent.Semaphore implements Runnable {
          static Lazy gate;
          public Lazy() { super(0); gate = this; }
          static class Slow {
            static {
              try { gate.acquire(); } catch (InterruptedException e) { throw new Error(e); }
            }
          }
          public void run() { new Slow(); }
        }
        """;
    try (var loader = load(folder, "Lazy", source)) {
      var gate = (Semaphore) loader.loadClass("Lazy").getConstructor().newInstance();
      var isInterruptedAfterwards =
          new FutureTask<>(
              () -> {
                ((Runnable) gate).run();
                return Thread.interrupted();
              });
      Thread user = Thread.ofPlatform().start(isInterruptedAfterwards);
      while (!gate.hasQueuedThreads()) {
        Thread.sleep(1);
      }

      Brake.interrupt(user);
      gate.release();

      assertThat(isInterruptedAfterwards.get()).isTrue();
      assertThatCode(((Runnable) gate)::run).doesNotThrowAnyException();
    }
  }

  @Test
  void noLaterDamageToAJarReachesAClassOrAResourceThatIsNotInUseYet(@TempDir Path folder)
      throws Exception {
    Files.writeString(folder.resolve("fee 100%.txt"), "25");
    try (var loader = load(folder, "Quitter", QUITTER)) {
      Path jar = folder.resolve("own.jar");
      Files.write(jar, new byte[(int) Files.size(jar)]);

      assertThat(loader.loadClass("Quitter$Left").getClassLoader()).isSameAs(loader);
      assertThat(loader.getResourceAsStream("fee 100%.txt")).hasContent("25");
      assertThat(loader.resources("fee 100%.txt"))
          .singleElement()
          .satisfies(url -> assertThat(url.openStream()).hasContent("25"));
    }
  }

  @Test
  @SuppressWarnings({"deprecation", "URLEqualsHashCode"}) // Libraries resolve and compare URLs so.
  void aResourcesUrlBehavesAsTheJdksOwn(@TempDir Path folder) throws Exception {
    for (String place : List.of("in/a", "in/META-INF/versions/21/a")) {
      Files.writeString(Files.createDirectories(folder.resolve(place)).resolve("fee"), place);
    }
    Files.writeString(folder.resolve("in/top"), "top");
    Files.writeString(folder.resolve("manifest"), "Multi-Release: true\n");
    runTool(folder, "jar cfm fees.jar manifest -C in .");

    try (var loader =
        new ApplicationLoader(List.of(folder.resolve("fees.jar")), getClass().getClassLoader())) {
      URL fee = loader.getResource("a/fee");
      URL parsedAgain = fee.toURI().toURL();

      assertThat(fee.openStream()).hasContent("in/META-INF/versions/21/a");
      assertThat(parsedAgain.openStream()).hasContent("in/META-INF/versions/21/a");
      assertThat(fee).isEqualTo(parsedAgain).hasSameHashCodeAs(parsedAgain);
      assertThat(new URL(fee, "/top").openStream()).hasContent("top");
      assertThat(fee.openConnection().getLastModified()).isPositive();
    }
  }

  /** Old and new compilers' code, with many mentions of classes that are not there. */
  @ParameterizedTest
  @ValueSource(classes = {Splitter.class, Assertions.class, ObjectMapper.class})
  void aRealLibraryPassesTheVerifierAsItDoesUnchanged(Class<?> inLibrary) throws Exception {
    Path jar = Path.of(inLibrary.getProtectionDomain().getCodeSource().getLocation().toURI());
    ClassLoader platform = ClassLoader.getPlatformClassLoader();
    try (var plain = new URLClassLoader(new URL[] {jar.toUri().toURL()}, platform);
        var rewriting = new ApplicationLoader(List.of(jar), platform)) {
      assertThat(ClassPath.from(plain).getAllClasses())
          .hasSizeGreaterThan(100)
          .allSatisfy(
              each ->
                  assertThat(link(each.getName(), rewriting))
                      .isEqualTo(link(each.getName(), plain)));
    }
  }

  private static String link(String name, ClassLoader loader) {
    try {
      return name + " has " + loader.loadClass(name).getDeclaredMethods().length;
    } catch (ClassNotFoundException | NoClassDefFoundError e) {
      return name + " needs another jar";
    }
  }

  /** Has a guard give the code up. The result completes when that has ended. */
  private static CompletableFuture<Boolean> overrun(ClassLoader loader, Runnable code) {
    var ended = new CompletableFuture<Boolean>();
    var guard = new Guard("f", Duration.ofMillis(100), System::nanoTime);
    assertThatThrownBy(
            () -> guard.call(loader, _ -> ended.complete(catchThrowable(code::run) != null)))
        .hasMessageContaining("overran");
    return ended;
  }

  static ApplicationLoader load(Path folder, String name, String source) throws Exception {
    Path file = Files.writeString(folder.resolve(name + ".java"), source);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, file.toString()))
        .isZero();
    runTool(folder, "jar cf own.jar .");
    return new ApplicationLoader(
        List.of(folder.resolve("own.jar")), ApplicationLoaderTest.class.getClassLoader());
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
    List<Path> jars = List.of(folder.resolve("quit.jar"));

    try (var loader = new ApplicationLoader(jars, getClass().getClassLoader())) {
      Class<?> type = loader.loadClass("quit.Quitter");

      assertThat(((IntFunction<?>) type.getConstructor().newInstance()).apply(0))
          .isEqualTo("went on");
      assertThat(type.getSigners()).hasSize(1);
      assertThat(type.getPackage().isSealed()).isTrue();
    }
  }
}
