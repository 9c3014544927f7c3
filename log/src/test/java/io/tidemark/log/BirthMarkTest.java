package io.tidemark.log;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BirthMarkTest {
  @TempDir Path root;

  @Test
  void aFolderThatIsUnmarkedOrOnlyMovedIsNoCopy() throws IOException {
    var mark = new BirthMark(root.resolve("a"));
    assertThat(mark.showsACopy()).isFalse();
    mark.renew();
    mark.renew();

    assertThat(new BirthMark(Files.move(mark.folder(), root.resolve("b"))).showsACopy()).isFalse();
  }

  @Test
  void aCopyShowsAsOneUntilItIsMarkedAfreshAndSoDoesAFolderThatItIsWrittenOver()
      throws IOException {
    var original = new BirthMark(root.resolve("a"));
    original.renew();
    Path first = fileIn(original);
    // The file system's clock moves in steps.
    while (fileIn(original).equals(first)) {
      original.renew();
    }
    var copy = new BirthMark(Files.createDirectory(root.resolve("b")));
    Files.createFile(copy.folder().resolve(first.getFileName()));
    assertThat(copy.showsACopy()).isTrue();

    Files.copy(fileIn(copy), first, REPLACE_EXISTING);
    assertThat(original.showsACopy()).isTrue();
    copy.renew();
    assertThat(copy.showsACopy()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"-a", "-r", "-rp"})
  void aFolderShowsAsACopyIfACopyOfThisVeryStartIsWrittenOverIt(String how) throws Exception {
    var original = new BirthMark(root.resolve("a"));
    original.renew();
    run("cp", how, "a", "copy");
    var clock = new BirthMark(root.resolve("clock"));
    clock.renew();
    for (Path first = fileIn(clock); fileIn(clock).equals(first); ) {
      clock.renew();
    }
    assertThat(original.showsACopy()).isFalse();

    run("cp", how, "copy/.", "a");

    assertThat(original.showsACopy()).isTrue();
  }

  @Test
  void aChangeOfRightsMakesNoCopy() throws Exception {
    var original = new BirthMark(root.resolve("a"));
    original.renew();

    run("chmod", "-R", "g+r", "a");

    assertThat(original.showsACopy()).isFalse();
  }

  private void run(String... command) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder(command).directory(root.toFile()).start().waitFor()).isZero();
  }

  private static Path fileIn(BirthMark mark) throws IOException {
    try (var files = Files.list(mark.folder())) {
      return files.filter(file -> !Files.isSymbolicLink(file)).findAny().orElseThrow();
    }
  }
}
