package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.api.TxId;
import io.tidemark.known.KnownIssue;
import io.tidemark.log.Entry;
import io.tidemark.log.LogOptions;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.disk.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DamagedLogTest {
  @Test
  @KnownIssue(
      "Damage to the header of the engine's last log record parts a sound state from its log")
  void aStateIsKeptThoughTheHeaderOfItsLastRecordIsDamaged() {
    var random = new Random(1);
    var disk = new SimulatedDisk(random);
    var before = SegmentedLog.open(disk, LogOptions.DEFAULT, random, 0);
    long offset = 0;
    for (long seqno = 1; seqno <= 3; seqno++) {
      offset = before.diskBytes();
      before.log().append(new Entry(1, seqno, 1, Entry.Kind.DATA, new byte[10]));
      before.writer().step();
    }
    disk.open(disk.list().getFirst()).write(offset, ByteBuffer.wrap(new byte[] {1, 2, 3, 4}));

    var after = SegmentedLog.open(disk, LogOptions.DEFAULT, random, 3);

    assertThatCode(() -> after.continueFrom(new TxId(1, 3), Optional::empty))
        .doesNotThrowAnyException();
  }
}
