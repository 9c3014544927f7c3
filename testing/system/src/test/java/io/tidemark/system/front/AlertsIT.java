package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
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
    String metrics = rig.allMetrics(rig.leader());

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

  @Test
  void aClientsCertificateIsWarnedOfUntilItHasUsedALongerOne(Rig rig) throws Exception {
    String node = rig.leader();
    double month = (double) Instant.now().plus(Duration.ofDays(30)).getEpochSecond();
    String metric = "tidemark_client_certificate_expiry_timestamp_seconds";

    rig.https(node, rig.issue("expiring", Role.MEMBER, Duration.ofDays(1))).get("/v1/status").ok();
    assertThat(rig.metric(node, metric)).isLessThan(month);

    rig.https(node, rig.member("expiring")).get("/v1/status").ok();
    assertThat(rig.metric(node, metric)).isGreaterThan(month);
  }
}
