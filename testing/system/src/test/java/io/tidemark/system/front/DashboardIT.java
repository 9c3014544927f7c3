package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.api.Json;
import io.tidemark.system.operate.Shell;
import io.tidemark.system.release.Programs;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Prometheus's own engine runs each of the dashboard's queries on a real node's metrics. */
@ExtendWith(Rig.Shared.class)
class DashboardIT {
  @Test
  void everyQueryFindsSomething(Rig rig, @TempDir Path folder) throws Exception {
    Programs.assumeInstalled("promtool");
    String leader = rig.leader();
    rig.https(leader, rig.admin()).post("/v1/call/ledger.banks", "{}").ok();
    var series =
        rig.allMetrics(leader)
            .lines()
            .filter(line -> line.startsWith("tidemark_"))
            .map(DashboardIT::series)
            .toList();
    JsonNode dashboard = Json.MAPPER.readTree(Path.of("../../ops/dashboard.json").toFile());
    List<String> queries = dashboard.findValuesAsText("expr");
    assertThat(queries).hasSizeGreaterThanOrEqualTo(dashboard.get("panels").size());

    var test =
        Map.of(
            "interval",
            "1m",
            "input_series",
            series,
            "promql_expr_test",
            queries.stream().map(DashboardIT::findsSomething).toList());
    Files.write(folder.resolve("test.json"), Json.write(Map.of("tests", List.of(test))).array());
    new Shell(folder).ok("promtool test rules test.json");
  }

  /** The sample as a series that rose to it from zero, labelled as a scrape would. */
  private static Map<String, String> series(String sample) {
    int space = sample.lastIndexOf(' ');
    String name = sample.substring(0, space);
    String open = name.endsWith("}") ? name.substring(0, name.length() - 1) + "," : name + "{";
    double value = Double.parseDouble(sample.substring(space + 1).replace("Inf", "Infinity"));
    return Map.of(
        "series",
        open + "job=\"tidemark\",instance=\"node\"}",
        "values",
        Double.isFinite(value) ? "0 " + BigDecimal.valueOf(value).toPlainString() : "_ _");
  }

  /** The comparison leaves out results that are not numbers. */
  private static Map<String, Object> findsSomething(String query) {
    String filled = query.replace("$job", "tidemark").replace("$__rate_interval", "2m");
    return Map.of(
        "expr",
        "count((" + filled + ") > -Inf) > bool 0",
        "eval_time",
        "1m",
        "exp_samples",
        List.of(Map.of("labels", "{}", "value", 1)));
  }
}
