package io.tidemark.server.app;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.app.Census;
import io.tidemark.store.app.HeldVersions;
import io.tidemark.wire.v1.ApplicationStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ApplicationStatusesTest {
  @Test
  void aFirstVersionHoldsItsNodeBack() {
    var own = new HeldVersions(Map.of("loans", "1"), Map.of("loans", List.of("1")));
    var census = new Census(Map.of("here", own), true, true);

    assertThat(ApplicationStatuses.UNREAD.describe(own, census))
        .singleElement()
        .returns(true, ApplicationStatus::getStarting);
  }
}
