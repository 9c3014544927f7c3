package io.tidemark.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.wire.v1.Counters;
import io.tidemark.wire.v1.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskStatusTest {
  @Test
  void theNodeThatWillFillFirstIsNamedWithItsLargestTables() {
    Counters.Builder steady = Counters.newBuilder().setFreeDiskBytes(1 << 20);
    Counters.Builder growing =
        Counters.newBuilder()
            .setDataDiskBytes(3L << 30)
            .setFreeDiskBytes(5L << 30)
            .setDiskDaysLeft(2.5);
    growing.addTablesBuilder().setName("l.pa").setBytes(2L << 30);
    growing.addTablesBuilder().setName("(history)").setBytes(1 << 20);

    DiskStatus disk =
        DiskStatus.of(
            List.of(
                NodeStatus.newBuilder().setNode("a-1").setCounters(steady).build(),
                NodeStatus.newBuilder().setNode("a-2").setCounters(growing).build()));

    assertThat(disk.text())
        .isEqualTo(
            "a-2 uses 3.0 GiB and has 5.0 GiB free, enough for 2.5 days: l.pa 2.0 GiB, (history) 1.0 MiB");
  }

  @Test
  void aWarningIsShownThoughItsNodeHasNoForecastYet() {
    Counters.Builder roomy = Counters.newBuilder().setFreeDiskBytes(90L << 30).setDiskDaysLeft(80);
    Counters.Builder restarted =
        Counters.newBuilder()
            .setUndatedIdBytes(8L << 30)
            .setFreeDiskBytes(1L << 30)
            .setTotalDiskBytes(10L << 30);

    DiskStatus disk =
        DiskStatus.of(
            List.of(
                NodeStatus.newBuilder().setNode("a-1").setCounters(roomy).build(),
                NodeStatus.newBuilder().setNode("a-2").setCounters(restarted).build()));

    assertThat(disk.text()).startsWith("a-2").contains("undated request IDs take 8.0 GiB");
  }
}
