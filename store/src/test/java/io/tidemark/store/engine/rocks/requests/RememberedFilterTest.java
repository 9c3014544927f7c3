package io.tidemark.store.engine.rocks.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.RememberedKeys;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.Rig;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RememberedFilterTest {
  private static final Table HOLDS = Table.of("holds", Table.Layout.SMALL);
  private static final int KEYS = 2000;

  @TempDir Path folder;

  @Test
  void theFilterProvesNewKeysAbsentInEveryGenerationAndNeverAnAddedOne() {
    try (var filter = new RememberedFilter(2 * KEYS)) {
      assertThat(keys(0, KEYS)).noneMatch(filter::provesAbsent);
      filter.endSurvey();
      for (int generation = 0; generation < 12; generation++) {
        keys(generation, 0).forEach(filter::add);

        assertThat(keys(generation, KEYS).filter(filter::provesAbsent))
            .hasSizeGreaterThan(KEYS * 9 / 10);
        for (int earlier = 0; earlier <= generation; earlier++) {
          assertThat(keys(earlier, 0)).noneMatch(filter::provesAbsent);
        }
      }
    }
  }

  @Test
  void anOldGenerationThatTheSurveyFindsLateDisplacesNoNewerOne() {
    try (var filter = new RememberedFilter(2 * KEYS)) {
      keys(4, 0).forEach(filter::add);
      keys(2, 0).forEach(filter::add);
      filter.endSurvey();

      assertThat(Stream.concat(keys(2, 0), keys(4, 0))).noneMatch(filter::provesAbsent);
    }
  }

  @Test
  void theEngineFindsEveryRememberedKeyBeforeAndAfterARestart() {
    try (Rig rig = new Rig(folder, Rig.SMALLEST)) {
      rig.commit(writer -> keys(0, 0).forEach(key -> writer.insert(key, new byte[0])));
      assertThat(found(rig)).isEqualTo(KEYS);
      rig.engine.flush();
      rig.restart();
      assertThat(found(rig)).isEqualTo(KEYS);
    }
  }

  private static long found(Rig rig) {
    try (View view = rig.engine.view()) {
      return Stream.concat(keys(0, KEYS), keys(0, 0)).filter(key -> view.get(key) != null).count();
    }
  }

  private static Stream<byte[]> keys(int generation, int first) {
    return IntStream.range(first, first + KEYS)
        .mapToObj(number -> RememberedKeys.of(generation, HOLDS, Bytes.ofLong(number)));
  }
}
