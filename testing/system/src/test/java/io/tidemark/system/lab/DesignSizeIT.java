package io.tidemark.system.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The design-size drill, at a small size. */
class DesignSizeIT {
  @TempDir Path folder;

  @Test
  void aLocalClusterEnduresEveryFaultAndItsNewReplicaProvesAnEarlierPayment() throws IOException {
    JsonNode report = Drills.run(folder, "design-size --nodes 3 --seconds 8");

    assertThat(report.path("faults").findValuesAsText("name"))
        .containsExactly(
            "restarted_follower",
            "replaced_replica",
            "silent_leader",
            "silent_region",
            "starved_follower",
            "starved_leader");
    assertThat(report.at("/faults/2/commit_gap_ms").asInt()).isGreaterThan(150);
    assertThat(report.at("/healthy/event_delay_p99_ms").isNumber()).isTrue();
    assertThat(report.at("/new_replica/proves_after_s").asDouble()).isPositive();
    assertThat(report.at("/record/old_disk").asInt()).isOne();
    assertThat(report.at("/audits").asInt()).isPositive();
  }
}
