package io.tidemark.lab.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Source;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Traffic;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeatingTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void theFollowerServesHalfOfItsRegionsShareInTheTrafficsOwnClumps(long seed) {
    var traffic = new Traffic();
    var _ = traffic.vary(seed, _ -> false);
    var shared = new Generator.Shared(traffic, List.of("east", "central", "west"), seed);

    Seating seating =
        Seating.of(shared.population(), List.of("east-1", "east-2", "central-1", "west-1"));
    List<Source> sources = seating.sources(shared, Schedule.EMPTY.then(2e5, Duration.ofSeconds(1)));

    assertThat(seating.nodes()).containsOnly("east-2", "central-1", "west-1");
    assertThat(sources.stream().mapToDouble(Source::portion).sum()).isCloseTo(1, within(1e-9));
    List<Source> own =
        sources.stream().filter(s -> seating.isMeasured(s.banks().getFirst())).toList();
    assertThat(own.stream().mapToDouble(Source::portion).sum())
        .isCloseTo(traffic.homePercent / 200, within(0.005));
    assertThat(own).allMatch(source -> source.shared().traffic().clump == traffic.clump);
  }
}
