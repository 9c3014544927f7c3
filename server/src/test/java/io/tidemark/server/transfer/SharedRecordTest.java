package io.tidemark.server.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.log.LogPosition;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.StateFile;
import io.tidemark.store.engine.rocks.RocksEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that fetches a peer's state keeps the files of the record that it has itself. */
class SharedRecordTest {
  private static final EngineOptions SMALL =
      EngineOptions.DEFAULT.withMemoryBytes(EngineOptions.LEAST_MEMORY_BYTES);

  @TempDir Path temp;

  @Test
  void onlyTheFilesThatItLacksOrHasDamagedAreFetched() throws IOException {
    List<TxBatch> log = LongStream.rangeClosed(1, 3).mapToObj(SharedRecordTest::oneFile).toList();
    var folders = new Folders(temp.resolve("behind"));
    try (var peer = RocksEngine.open(temp.resolve("peer"), SMALL);
        var own = RocksEngine.open(folders.data().resolve("engine"), SMALL)) {
      peer.apply(log);
      own.apply(log.subList(0, 2));
      var _ = peer.checkpoint(temp.resolve("checkpoint"));
    }
    List<StateFile> offered = RocksEngine.filesOf(temp.resolve("checkpoint"));
    List<StateFile> record =
        offered.stream().filter(file -> RecordFileId.parse(file.name()).isPresent()).toList();
    Path damaged = folders.state().resolve(record.get(1).name());
    byte[] bytes = Files.readAllBytes(damaged);
    bytes[10] ^= 1;
    Files.write(damaged, bytes);

    var incoming = new Incoming(folders, new Manifest(1, LogPosition.ORIGIN, offered));
    assertThat(incoming.shareRecordWith(folders.state())).isEqualTo(record.getFirst().bytes());

    assertThat(
            Streams.stream(incoming.storing().missing())
                .map(chunk -> chunk.fileIn(incoming.manifest())))
        .filteredOn(record::contains)
        .containsExactly(record.get(1), record.get(2));
  }

  /** A transaction that appends a row and seals a period. */
  private static TxBatch oneFile(long seqno) {
    var writer = new BatchWriter();
    writer.beginDated(1, seqno, 1, false);
    writer.insert(
        new Space(Family.RECORD, "r").key(RecordKey.of(Bytes.EMPTY, seqno, 0)), new byte[9]);
    writer.write(Space.of(Horizon.TABLE).key(Horizon.KEY), Json.write(Horizon.FIRST).array());
    writer.endTransaction();
    return writer.seal();
  }
}
