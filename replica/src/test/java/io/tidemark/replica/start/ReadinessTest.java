package io.tidemark.replica.start;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.wire.v1.ApplicationStatus;
import io.tidemark.wire.v1.UnmetCheck;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  private static final String VERSION = "0123456789abcdef";

  @Test
  void aNodeThatLacksActiveJarsIsNotReadyAndNamesEach() {
    Readiness readiness =
        Readiness.READY.requireRunnable(
            List.of(application("tickets", VERSION, "older"), application("fees", VERSION)));

    assertThat(readiness.isMet()).isFalse();
    assertThat(readiness.describe())
        .extracting(UnmetCheck::getCheck)
        .containsExactly("applications");
    assertThat(readiness.describe().getFirst().getReason())
        .contains("version 0123456789ab of tickets", "version 0123456789ab of fees");
  }

  @Test
  void aHeldJarAndAnApplicationWithNoActiveVersionLeaveANodeReady() {
    var applications = List.of(application("tickets", VERSION, VERSION), application("fees", ""));

    assertThat(Readiness.READY.requireRunnable(applications).isMet()).isTrue();
  }

  private static ApplicationStatus application(String name, String active, String... held) {
    return ApplicationStatus.newBuilder()
        .setName(name)
        .setActive(active)
        .addAllHeld(List.of(held))
        .build();
  }
}
