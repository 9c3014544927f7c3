package io.tidemark.server.thread;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PrioritiesTest {
  private static final CoreUsage BUSY = new CoreUsage(50, 65, 35, 0);

  private final Priorities rule = new Priorities();

  private List<Boolean> choices(CoreUsage usage, int periods) {
    return Stream.generate(() -> rule.choose(usage, false)).limit(periods).toList();
  }

  @Test
  void aQuietNodeKeepsItsThreadsInTheUsualClass() {
    assertThat(choices(new CoreUsage(10, 12, 88, 0), 20)).containsOnly(false);
  }

  @Test
  void aBusyNodeUsesTheIdleClassAtOnceAndThroughAShortLull() {
    assertThat(rule.choose(BUSY, false)).isTrue();
    assertThat(choices(new CoreUsage(10, 12, 88, 0), 20))
        .startsWith(true, true, true)
        .endsWith(false);
  }

  @Test
  void theIdleClassIsLeftAsSoonAsCoresRunOutAndNotTriedAgainAtOnce() {
    assertThat(rule.choose(BUSY, false)).isTrue();
    assertThat(rule.choose(new CoreUsage(85, 98, 2, 0), false)).isFalse();
    assertThat(choices(BUSY, 20)).startsWith(false, false, false).endsWith(true);
  }

  @Test
  void theIdleClassIsLeftWhenTheDrainFallsBehind() {
    assertThat(rule.choose(BUSY, false)).isTrue();
    assertThat(rule.choose(BUSY, true)).isFalse();
  }

  @Test
  void coreThreadsThatAreMadeAfterABusyStartAreRaisedAtTheNextLoad() {
    var quiet = new CoreUsage(10, 12, 88, 0);

    assertThat(rule.raises(BUSY)).isTrue();
    assertThat(rule.raises(BUSY)).isFalse();
    assertThat(Stream.generate(() -> rule.raises(quiet)).limit(20)).containsOnly(false);
    assertThat(rule.raises(BUSY)).isTrue();
  }

  @Test
  void aNodeThatSharesItsMachineWithBusierProcessesNeverUsesTheIdleClass() {
    assertThat(choices(new CoreUsage(35, 80, 20, 0), 20)).containsOnly(false);
  }
}
