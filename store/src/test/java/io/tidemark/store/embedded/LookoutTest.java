package io.tidemark.store.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LookoutTest {
  private final List<String> woken = new ArrayList<>();
  private final Lookout<String> lookout = new Lookout<>(woken::add);

  @Test
  void theWatchPassesToOneWhoStillWaits() {
    assertThat(lookout.maySleep("first")).isFalse();
    assertThat(lookout.maySleep("second")).isTrue();
    assertThat(lookout.maySleep("third")).isTrue();
    assertThat(lookout.maySleep("first")).isFalse();

    lookout.remove("stranger");
    lookout.remove("second");
    assertThat(woken).isEmpty();

    lookout.remove("first");
    assertThat(woken).containsExactly("third");
    assertThat(lookout.maySleep("third")).isFalse();

    lookout.remove("third");
    assertThat(lookout.maySleep("fourth")).isFalse();
  }
}
