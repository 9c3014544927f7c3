package io.tidemark.store.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClassPathTest {
  @TempDir Path folder;

  @Test
  void aJarThatOnlyAManifestNamesCountsToo() throws IOException {
    jar("app.jar", "absent.jar middle.jar", "main");
    jar("middle.jar", "app.jar domain.jar", "glue");
    jar("domain.jar", "", "by city");
    Optional<String> before = fingerprint();
    assertThat(fingerprint()).isPresent().isEqualTo(before);

    jar("domain.jar", "", "by country");
    assertThat(fingerprint()).isPresent().isNotEqualTo(before);
  }

  @Test
  void aFolderOrAUrlThatAManifestNamesCanHoldAnything() throws IOException {
    jar("app.jar", "classes/", "main");
    Files.createDirectory(folder.resolve("classes"));
    assertThat(fingerprint()).isEmpty();

    jar("app.jar", "the%20domain.jar", "main");
    assertThat(fingerprint()).isEmpty();
  }

  @Test
  void aTabPartsTheEntriesOfAManifest() throws IOException {
    jar("app.jar", "absent.jar\tdomain.jar", "main");

    assertThatAChangeShows("domain.jar");
  }

  @Test
  void aLinkThatAManifestNamesFindsItsJarsBesideTheLink() throws IOException {
    Files.createDirectory(folder.resolve("real"));
    jar("app.jar", "middle.jar", "main");
    jar("real/middle.jar", "domain.jar", "glue");
    Files.createSymbolicLink(folder.resolve("middle.jar"), Path.of("real/middle.jar"));

    assertThatAChangeShows("domain.jar");
  }

  @Test
  void aLinkOnTheClassPathFindsThemBesideItsTarget() throws IOException {
    Files.createDirectory(folder.resolve("real"));
    jar("real/app.jar", "domain.jar", "main");
    Files.createSymbolicLink(folder.resolve("app.jar"), Path.of("real/app.jar"));

    assertThatAChangeShows("real/domain.jar");
  }

  @Test
  void twoDotsUndoTheNameBeforeThem() throws IOException {
    jar("app.jar", "absent/../domain.jar", "main");

    assertThatAChangeShows("domain.jar");
  }

  @Test
  void anEntryWithAFragmentIsAUrl() throws IOException {
    jar("app.jar", "domain.jar#runtime", "main");

    assertThat(fingerprint()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"new/app.jar, old/app.jar", "new, old", "next, current"})
  void whatIsPutInPlaceWhileTheProgramRunsIsNotTakenForItsCode(String from, String to)
      throws IOException {
    for (String release : List.of("old", "new")) {
      Files.createDirectory(folder.resolve(release));
      jar(release + "/app.jar", "", release);
    }
    Files.createSymbolicLink(folder.resolve("current"), Path.of("old"));
    Files.createSymbolicLink(folder.resolve("next"), Path.of("new"));
    String classPath = folder.resolve("current/app.jar").toString();
    Instant started = Instant.now();
    while (!timeOfANewFile().isAfter(started)) {
      Thread.onSpinWait();
    }

    Files.move(folder.resolve(to), folder.resolve("former"));
    Files.move(folder.resolve(from), folder.resolve(to));

    assertThat(ClassPath.fingerprint(classPath, started)).isEmpty();
    assertThat(ClassPath.fingerprint(classPath, Instant.MAX)).isPresent();
  }

  private Instant timeOfANewFile() throws IOException {
    return Files.getLastModifiedTime(Files.writeString(folder.resolve("now"), "x")).toInstant();
  }

  private void assertThatAChangeShows(String name) throws IOException {
    jar(name, "", "by city");
    Optional<String> before = fingerprint();
    jar(name, "", "by country");
    assertThat(fingerprint()).isPresent().isNotEqualTo(before);
  }

  private Optional<String> fingerprint() {
    return ClassPath.fingerprint(folder.resolve("app.jar").toString(), Instant.MAX);
  }

  private void jar(String name, String added, String content) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, added);
    try (var jar = new JarOutputStream(Files.newOutputStream(folder.resolve(name)), manifest)) {
      jar.putNextEntry(new ZipEntry("Code.class"));
      jar.write(content.getBytes(UTF_8));
    }
  }
}
