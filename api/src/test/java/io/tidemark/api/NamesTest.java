package io.tidemark.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NamesTest {
  private static final Pattern RULE = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

  @Test
  void everyCharacterIsJudgedByTheRuleAtTheStartAndLater() {
    Stream<String> names =
        IntStream.rangeClosed(0, Character.MAX_VALUE)
            .boxed()
            .flatMap(c -> Stream.of((char) (int) c + "a", "a" + (char) (int) c + "-"));

    assertThat(names.filter(name -> Names.isValid(name) != RULE.matcher(name).matches())).isEmpty();
  }
}
