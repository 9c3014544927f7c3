package io.tidemark.lab.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.lab.cluster.Cores;
import org.junit.jupiter.api.Test;

class LayoutTest {
  @Test
  void theMeasuredNodesShareNoCore() {
    Layout layout = Layout.of(Cores.parse("2-4,8,10-12"), 2);

    assertThat(layout.coresOf("east-1")).hasToString("2,3");
    assertThat(layout.coresOf("east-2")).hasToString("4,8");
    assertThat(layout.coresOf("west-1")).hasToString("10,11,12");
  }

  @Test
  void theLinksGetCoresOfTheirOwnOnlyIfTheRestCanSpareThem() {
    Layout roomy = Layout.of(Cores.parse("0-31"), 5);
    assertThat(roomy.links()).isEqualTo(Cores.parse("10-11"));
    assertThat(roomy.rest()).isEqualTo(Cores.parse("12-31"));

    Layout tight = Layout.of(Cores.parse("0-31"), 8);
    assertThat(tight.links().count()).isZero();
    assertThat(tight.rest()).isEqualTo(Cores.parse("16-31"));
  }

  @Test
  void aMachineWithTooFewCoresIsRefused() {
    assertThatThrownBy(() -> Layout.of(Cores.parse("0-9"), 5))
        .hasMessageContaining("needs at least 11, and this process has 10");
  }
}
