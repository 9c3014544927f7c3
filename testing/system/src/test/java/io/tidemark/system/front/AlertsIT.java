package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The shipped alert rules against a real node's metrics and the runbooks. */
@ExtendWith(Rig.Shared.class)
class AlertsIT {
  private static final Path ROOT = Path.of("../..");

  private static List<String> find(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1)).toList();
  }

  @Test
  void everyRuleUsesMetricsThatANodeHasAndLeadsToARunbook(Rig rig) throws Exception {
    String rules = Files.readString(ROOT.resolve("ops/alerts.yml"));
    String runbooks = Files.readString(ROOT.resolve("docs/runbooks.md"));
    String metrics = rig.probe(rig.leader(), "/metrics").ok().body();

    assertThat(find("(?m)^(tidemark_\\w+)", metrics))
        .containsAll(find("(tidemark_\\w+)", rules + runbooks));
    assertThat(find("(?m)^# HELP (tidemark_\\w+) +\\w", metrics))
        .containsAll(find("(?m)^# TYPE (tidemark_\\w+)", metrics));
    List<String> links = find("runbook: docs/runbooks.md#(\\S+)", rules);
    assertThat(links).isNotEmpty().hasSameSizeAs(find("- alert: (\\w+)", rules));
    assertThat(find("(?m)^## (.+)$", runbooks))
        .map(heading -> heading.toLowerCase(Locale.ROOT).replace(' ', '-'))
        .containsAll(links);
  }
}
