package io.tidemark.server.app;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.assertj.core.api.SoftAssertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An application's tests read its jar with the JDK's loader, so a node must read it alike. */
class JarInMemoryTest {
  private static final ClassLoader PLATFORM = ClassLoader.getPlatformClassLoader();

  @TempDir Path folder;

  private interface Reading<T> {
    @Nullable Object of(T source) throws Exception;
  }

  private static final Map<String, Reading<InputStream>> OF_A_STREAM =
      Map.of(
          "all bytes",
          in -> Bytes.wrap(in.readAllBytes()).hashCode(),
          "one read of what is available",
          in -> List.of(readOnce(in, in.available()), in.available(), in.read()),
          "one read of too much",
          in -> List.of(readOnce(in, 1 << 20), readOnce(in, 1)),
          "single bytes",
          in -> List.of(in.read(), in.available(), in.read(), in.available()),
          "skips",
          in -> List.of(in.skip(3000), in.available(), in.read(), in.skip(1 << 20), in.available()),
          "a transfer",
          in -> List.of(in.transferTo(new ByteArrayOutputStream()), in.available()),
          "marks",
          InputStream::markSupported,
          "what is available once it is closed",
          in -> {
            in.close();
            return in.available();
          });

  @SuppressWarnings("deprecation") // Libraries resolve URLs so.
  private static final Map<String, Reading<URL>> OF_A_URL =
      Map.of(
          "its text",
          URL::toString,
          "its length",
          url -> url.openConnection().getContentLength(),
          "its type",
          url -> url.openConnection().getContentType(),
          "its content",
          url -> ((InputStream) url.getContent()).available(),
          "its entry",
          url -> ((JarURLConnection) url.openConnection()).getJarEntry().getCrc(),
          "a neighbour",
          url -> new URL(url, "/list.txt").openStream().available(),
          "a missing neighbour",
          url -> new URL(url, "missing").openStream(),
          "a connection to a missing neighbour",
          url -> {
            new URL(url, "missing").openConnection().connect();
            return "made";
          });

  @ParameterizedTest
  @ValueSource(ints = {ZipEntry.DEFLATED, ZipEntry.STORED})
  void everyWayOfReadingAResourceGivesWhatTheJdksLoaderGives(int method) throws Exception {
    Map<String, String> files = new LinkedHashMap<>();
    files.put("empty", "");
    files.put("list.txt", text(4000));
    files.put("in/", "");
    files.put("in/rules", "<?xml version='1.0'?><rules/>");
    files.put("in/long list 100%", text(60_000));
    if (method == ZipEntry.STORED) {
      files.put("large", text(900_000)); // The JDK reads a compressed one of this size in parts.
    }
    Path jar = write(zip(files, method));
    List<String> names = new ArrayList<>(files.keySet());
    names.addAll(List.of("in", "missing"));

    try (var jdks = new URLClassLoader(new URL[] {jar.toUri().toURL()}, PLATFORM);
        var ours = new ApplicationLoader(List.of(jar), PLATFORM)) {
      var softly = new SoftAssertions();
      for (String name : names) {
        Map<String, Reading<ClassLoader>> ways = new LinkedHashMap<>();
        ways.put("all URLs", loader -> loader.resources(name).map(URL::toString).toList());
        OF_A_STREAM.forEach(
            (way, read) -> ways.put(way, loader -> read.of(loader.getResourceAsStream(name))));
        OF_A_URL.forEach((way, read) -> ways.put(way, loader -> read.of(loader.getResource(name))));
        ways.forEach(
            (way, read) ->
                softly
                    .assertThat(outcome(read, ours))
                    .as("%s: %s", name, way)
                    .isEqualTo(outcome(read, jdks)));
      }
      softly.assertAll();
    }
  }

  @Test
  void ofARepeatedEntryTheOneCountsThatTheJdkReads() throws Exception {
    String two = zip(Map.of("LICENSE-1", "one", "LICENSE-2", "another"), ZipEntry.DEFLATED);
    Path jar = write(two.replace("LICENSE-2", "LICENSE-1"));

    try (var jdks = new URLClassLoader(new URL[] {jar.toUri().toURL()}, PLATFORM);
        var ours = new ApplicationLoader(List.of(jar), PLATFORM)) {
      assertThat(ours.getResourceAsStream("LICENSE-1"))
          .hasSameContentAs(jdks.getResourceAsStream("LICENSE-1"));
    }
  }

  @Test
  void anEntryThatFailsItsChecksumIsRefused() throws Exception {
    Path jar = write(zip(Map.of("fee", "25 cents"), ZipEntry.STORED).replace("25 c", "95 c"));

    assertThatThrownBy(() -> new JarInMemory(jar)).hasMessageEndingWith("is damaged");
  }

  private static @Nullable Object outcome(Reading<ClassLoader> reading, ClassLoader loader) {
    try {
      return reading.of(loader);
    } catch (Exception e) {
      return e.getClass();
    }
  }

  private static List<Integer> readOnce(InputStream in, int length) throws IOException {
    var bytes = new byte[Math.max(1, length)]; // The JDK's two streams differ on empty reads.
    return List.of(in.read(bytes), Arrays.hashCode(bytes));
  }

  private static String text(int length) {
    var noise = new byte[length / 2];
    new Random(length).nextBytes(noise);
    return HexFormat.of().formatHex(noise);
  }

  /** The jar's bytes as text, which a test can edit. */
  private static String zip(Map<String, String> files, int method) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ZipOutputStream(bytes)) {
      for (var file : files.entrySet()) {
        byte[] content = file.getValue().getBytes(ISO_8859_1);
        var checksum = new CRC32();
        checksum.update(content);
        var entry = new ZipEntry(file.getKey());
        entry.setMethod(method);
        entry.setSize(content.length);
        entry.setCrc(checksum.getValue());
        out.putNextEntry(entry);
        out.write(content);
      }
    }
    return bytes.toString(ISO_8859_1);
  }

  private Path write(String jar) throws IOException {
    return Files.writeString(folder.resolve("own.jar"), jar, ISO_8859_1);
  }
}
