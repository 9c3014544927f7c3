package io.tidemark.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.export.Manifest.TableFile;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FileNamesTest {
  @Test
  void tablesThatDifferOnlyInCaseGetFilesThatDifferInMore() {
    List<String> tables = List.of("L.PA", "L.pa", "Notes", "l.pa");
    Map<String, Integer> twins = TableFile.twinsAmong(tables);

    assertThat(tables)
        .map(table -> TableFile.nameOf(table, twins.get(table)))
        .containsExactly("L.PA~2.jsonl", "L.pa~1.jsonl", "Notes.jsonl", "l.pa.jsonl");
  }
}
