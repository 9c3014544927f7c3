package io.tidemark.replica.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue<String, String> queue = new FairQueue<>();

  private void fill(String owner, int count) {
    for (int i = 0; i < count; i++) {
      queue.addLast(owner, owner);
    }
  }

  @Test
  void anOwnerWhoseItemsTakeFourTurnsGetsAQuarterAsMany() {
    fill("D", 3);
    fill("c", 12);
    var served = new StringBuilder();

    while (queue.size() > 0) {
      String next = queue.poll((_, _) -> true);
      served.append(next);
      queue.charge(next, next.equals("D") ? 3 : 0);
    }

    assertThat(served).hasToString("DccccDccccDcccc");
  }

  @Test
  void anOwnerThatOwesTurnsGoesAtOnceIfNobodyElseMay() {
    fill("dear", 1);
    fill("held", 1);
    queue.charge("dear", 40);

    assertThat(queue.poll((owner, _) -> owner.equals("dear"))).isEqualTo("dear");
    assertThat(queue.poll((owner, _) -> owner.equals("dear"))).isNull();
  }
}
