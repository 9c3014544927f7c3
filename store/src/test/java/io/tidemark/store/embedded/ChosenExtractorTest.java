package io.tidemark.store.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A program whose jars stay the same gets a new version if it chooses another extractor. */
class ChosenExtractorTest {
  private record Shop(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {}

  private static String versionWith(Index.Extractor extractor) {
    Table table = Table.of("stock", Table.Layout.LARGE).withIndex(Index.of("by", extractor));
    return OwnCode.of(List.of(new Shop("shop", List.of(table), List.of())), _ -> "same jars")
        .version();
  }

  private static Index.Extractor constant(long indexKey) {
    return (_, _) -> Bytes.ofLong(indexKey);
  }

  @Test
  void theSameExtractorKeepsItsVersion() {
    assertThat(versionWith(constant(1))).isEqualTo(versionWith(constant(1)));
  }

  @Test
  void anotherLambdaMakesAnotherVersion() {
    assertThat(versionWith((key, _) -> key)).isNotEqualTo(versionWith((_, value) -> value));
  }

  @Test
  void anotherCapturedValueMakesAnotherVersion() {
    assertThat(versionWith(constant(1))).isNotEqualTo(versionWith(constant(2)));
  }

  @Test
  void anExtractorThatCannotBeSerializedIsNewAtEveryOpening() {
    var opaque = new Object();
    Index.Extractor extractor = (_, _) -> Bytes.ofLong(opaque.hashCode());

    assertThat(versionWith(extractor)).isNotEqualTo(versionWith(extractor));
  }
}
