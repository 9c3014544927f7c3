package io.tidemark.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.lab.bench.Scrapes.Scrape;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScrapesTest {
  @Test
  void aStagesMedianAndP99ComeFromTheSameScrapesEvenIfSomeMediansAreZero() {
    ObjectNode figures = JsonNodeFactory.instance.objectNode();
    List<Scrape> span = List.of(scrape(0, 0), scrape(0, 0.001), scrape(0, 0.002), scrape(3, 4));

    Scrapes.describeStage("sequence", span, figures);

    assertThat(figures.at("/wait_stages/sequence")).hasToString("[0.0,2.0]");
  }

  private static Scrape scrape(double median, double p99) {
    String name = "write_stage_seconds{stage=\"sequence\",quantile=\"%s\"}";
    return new Scrape(0, "a-1", Map.of(name.formatted("0.5"), median, name.formatted("0.99"), p99));
  }
}
