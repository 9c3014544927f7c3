package io.tidemark.system.docs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One Markdown file of the manual, named by its path from the checkout's root. */
public record Page(String name) {
  static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

  private static final Pattern FENCED = Pattern.compile("(?ms)^( *)```(\\w*)\\n(.*?)^ *```$");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

  record Block(String language, String text) {}

  static List<Page> all() throws IOException {
    try (Stream<Path> docs = Files.walk(ROOT.resolve("docs"))) {
      return Stream.concat(
              Stream.of("README.md", "CHANGELOG.md", "ycsb/README.md"),
              docs.map(file -> ROOT.relativize(file).toString())
                  .filter(n -> n.endsWith(".md"))
                  .sorted())
          .map(Page::new)
          .toList();
    }
  }

  Path path() {
    return ROOT.resolve(name);
  }

  /** The fenced blocks in any of these languages, in order. */
  List<Block> blocks(String... languages) {
    return FENCED
        .matcher(text())
        .results()
        .map(m -> new Block(m.group(2), m.group(3).indent(-m.group(1).length())))
        .filter(block -> List.of(languages).contains(block.language()))
        .toList();
  }

  public List<Command> commands() {
    return blocks("sh", "console").stream().flatMap(block -> Command.in(block).stream()).toList();
  }

  /** All that is outside the fenced blocks. */
  String prose() {
    return FENCED.matcher(text()).replaceAll("");
  }

  /** What may follow the # of a link to this page. */
  List<String> anchors() {
    return HEADING
        .matcher(prose())
        .results()
        .map(m -> m.group(1).toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private String text() {
    try {
      return Files.readString(path());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
