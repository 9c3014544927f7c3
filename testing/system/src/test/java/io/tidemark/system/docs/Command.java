package io.tidemark.system.docs;

import static java.util.stream.Collectors.joining;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A shell command on a page, with the output that the page shows for it. In a {@code console} block
 * that is the lines up to the next prompt; in an {@code sh} block, a comment that holds JSON.
 */
public record Command(String text, List<String> shown) {
  private static final String QUOTED = "'[^']*'|\"(?:[^\"\\\\]|\\\\.)*+\"";
  private static final Pattern WORD = Pattern.compile("#.*|(?:" + QUOTED + "|[^\\s'\"\\\\])++");
  private static final Pattern QUOTED_OR_COMMENT = Pattern.compile(QUOTED + "|(?<!\\S)#.*");

  static List<Command> in(Page.Block block) {
    boolean console = block.language().equals("console");
    var commands = new ArrayList<Command>();
    var lines = new ArrayDeque<>(block.text().lines().filter(line -> !line.isBlank()).toList());
    while (!lines.isEmpty()) {
      String line = lines.remove();
      if (console ? !line.startsWith("$ ") : line.startsWith("# {")) {
        commands.getLast().shown().add(console ? line : line.substring(2));
      } else if (!line.startsWith("#")) {
        var text = new StringBuilder(console ? line.substring(2) : line);
        while (isUnfinished(text.toString())) {
          text.append('\n').append(lines.remove());
        }
        commands.add(new Command(text.toString(), new ArrayList<>()));
      }
    }
    return commands;
  }

  /** Its words, without their quotes and without the comment. */
  List<String> words() {
    return WORD.matcher(text)
        .results()
        .map(MatchResult::group)
        .filter(word -> !word.startsWith("#"))
        .map(word -> word.replaceAll("(?s)^(['\"])(.*)\\1$", "$2"))
        .toList();
  }

  /** The arguments of {@code tidemark}, if that is what this command runs. */
  Optional<List<String>> tidemarkArguments() {
    List<String> words = words();
    return words.getFirst().matches("(bin/)?tidemark")
        ? Optional.of(words.stream().skip(1).takeWhile(word -> !word.matches("[|>&;].*")).toList())
        : Optional.empty();
  }

  /**
   * Finds the shown lines in real output. Any number, node or spacing matches another, and a line
   * of three dots matches whatever is left out.
   */
  Pattern expectedOutput() {
    return Pattern.compile(
        shown.stream()
            .map(line -> line.strip().equals("...") ? ".*" : loosely(line.strip()))
            .collect(joining("\\s*")),
        Pattern.DOTALL);
  }

  private static String loosely(String line) {
    // A reply that does not wait for the commit may find that it has happened all the same.
    return Pattern.quote(line)
        .replace("Pending", "\\E(Pending|Committed)\\Q")
        .replaceAll("\\b(east|central|west)-", "\\\\E\\\\w+-\\\\Q")
        .replaceAll("\\s+", "\\\\E\\\\s+\\\\Q")
        .replaceAll("\\d+(,\\d{3})*", "\\\\E[\\\\d,]+\\\\Q");
  }

  private static boolean isUnfinished(String text) {
    String bare = QUOTED_OR_COMMENT.matcher(text).replaceAll("_").stripTrailing();
    return bare.matches("(?s).*(['\"].*|[\\\\|])")
        || (bare.contains("<<END") && !bare.endsWith("\nEND"));
  }

  @Override
  public String toString() {
    return text;
  }
}
