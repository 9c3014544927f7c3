package io.tidemark.server.front.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.api.ErrorCode;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogOptions;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.disk.SimulatedDisk;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClientErrorsTest {
  @Test
  void aReaderOfADamagedLogIsSentToAnotherNode() {
    var random = new Random(1);
    var disk = new SimulatedDisk(random);
    var log = SegmentedLog.open(disk, LogOptions.DEFAULT, random, 0);
    log.log().append(new LogEntry(1, 1, 1, LogEntry.Kind.DATA, new byte[10]));
    log.writer().step();
    disk.makeUnreadable(disk.list().getFirst(), log.diskBytes() - 1);

    Throwable thrown = catchThrowable(() -> log.reader().read(0, 100));

    assertThat(ClientErrors.explain(thrown).code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }
}
