package io.tidemark.store.engine.rocks.db;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.engine.EngineException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class EngineFailuresTest {
  @ParameterizedTest
  @CsvSource({
    "While pread offset 8 len 9: db/000008.blob: Input/output error, DAMAGED",
    "While reading file sequentially: db/MANIFEST-000005: Input/output error, DAMAGED",
    "While pread offset 8 len 9: db/000008.sst: No data available, DAMAGED",
    "While pread offset 8 len 9: db/8.sst: Invalid or incomplete multibyte or wide character, DAMAGED",
    "While open a file for random read: db/000008.sst: Input/output error, DAMAGED",
    "While opening a file for sequentially reading: db/CURRENT: Bad message, DAMAGED",
    "while stat a file for size: db/000008.sst: Structure needs cleaning, DAMAGED",
    "While open a file for random read: db/000008.sst: Too many open files, FAILED",
    "While open a file for appending: db/000008.sst: Input/output error, FAILED",
    "While fdatasync: db/000008.sst: Input/output error, FAILED",
    "While appending to file: db/000008.sst: Input/output error, FAILED",
    "While appending to file: db/000008.sst: Disk quota exceeded, DISK_FULL",
    "While pread offset 8 len 9: db/000008.blob: Cannot allocate memory, FAILED"
  })
  void anErrorOfTheDiskIsSortedByWhatMendsIt(String text, EngineException.Kind kind) {
    var error = new RocksDBException(new Status(Status.Code.IOError, Status.SubCode.None, text));
    assertThat(EngineFailures.of(error, Path.of("db")).kind()).isEqualTo(kind);
  }
}
