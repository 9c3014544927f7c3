package io.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.wire.v1.PackedRows;
import io.tidemark.wire.v1.Page;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PagesTest {
  @Test
  void packedRowsArriveAsTheyWere() throws IOException {
    List<Row> rows =
        List.of(row("", "x", 1), row("a", "", 2), row("ab", "yy", 1L << 40), row("b", "z", 4));
    byte[] sent = Page.newBuilder().setPacked(pack(rows)).build().toByteArray();

    assertThat(Pages.rows(Page.parseFrom(sent))).toIterable().containsExactlyElementsOf(rows);
  }

  @Test
  void packingHalvesAPageOfBalances() {
    List<Row> rows =
        IntStream.range(0, 1000)
            .mapToObj(i -> row("bank-001/%09d,EUR".formatted(i), "12345678", 30_000_000 + i))
            .toList();
    Page plain = Page.newBuilder().addAllRows(rows.stream().map(Wire::row).toList()).build();

    assertThat(pack(rows).getSerializedSize()).isLessThan(plain.getSerializedSize() / 2);
  }

  private static PackedRows pack(List<Row> rows) {
    var packer = new Pages.Packer();
    rows.forEach(packer::add);
    return packer.finish();
  }

  private static Row row(String key, String value, long seqno) {
    return new Row(Bytes.utf8(key), Bytes.utf8(value), new TxId(3, seqno));
  }
}
