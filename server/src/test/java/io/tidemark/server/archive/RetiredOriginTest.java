package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetiredOriginTest {
  private static final class RottenLog implements LogReader {
    @Override
    public TxId base() {
      return TxId.ZERO;
    }

    @Override
    public List<LogEntry> read(long seqno, int maxBytes) {
      throw new DamagedLogException("a bad checksum");
    }

    @Override
    public LogPosition positionAt(long seqno) {
      throw new DamagedLogException("a bad checksum");
    }
  }

  @Test
  void damageToTheLogIsNotTheQuerysFailure() {
    TermHistory terms = LogPosition.ORIGIN.terms();
    var whole = new WholeLog(new RottenLog(), () -> terms, null, () -> false);
    var origin = new RetiredOrigin(terms, whole, null, null, null, null);

    assertThatThrownBy(() -> origin.batches(0, 1))
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
  }
}
