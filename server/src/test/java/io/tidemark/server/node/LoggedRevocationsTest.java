package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogOptions;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.disk.SimulatedDisk;
import io.tidemark.store.Catalog;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LoggedRevocationsTest {
  @Test
  void aRevocationThatOnlyTheLogHoldsIsFoundThoughNothingSaysThatItIsCommitted() {
    Catalog catalog = Catalog.of(List.of());
    var disk = new SimulatedDisk(new Random(1));
    var before = SegmentedLog.open(disk, LogOptions.DEFAULT, new Random(1), 0);
    var batch = new BatchWriter();
    batch.begin(1, 1, 0);
    batch.insert(Space.of(catalog.table("notes")).key(Bytes.utf8("beef")), new byte[1]);
    batch.insert(Space.of(catalog.table("sys.revoked")).key(Bytes.utf8("c0de")), new byte[1]);
    batch.endTransaction();
    before.log().append(new LogEntry(1, 1, 1, LogEntry.Kind.DATA, batch.seal().payload()));
    before.writer().step();

    var after = SegmentedLog.open(disk, LogOptions.DEFAULT, new Random(2), 0);

    assertThat(LoggedRevocations.read(after, TxId.ZERO, catalog)).containsExactly("c0de");
  }
}
