package io.tidemark.replica.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.HistoryId;
import io.tidemark.api.receipt.NoteKey;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedHeadTest {
  private static final Head HEAD =
      new Head(new Epoch(HistoryId.of(new byte[HistoryId.BYTES]), 0), new TxId(1, 1), 0);

  private final SharedHead head = new SharedHead(HEAD, HeadNote.textOf(HEAD));

  @Test
  void aNotaryThatIsAskedForByItsKeyDoesNotCountWithAnother() {
    head.addNotary(new HeadNote.Signature(NoteKey.NOTARY_PREFIX + "north", Bytes.utf8("ABCD...")));

    assertThat(linesFor("north:41424345")).isEmpty();
    assertThat(linesFor("north:41424344")).hasSize(1);
    assertThat(linesFor("north", "north:41424344")).hasSize(1);
    assertThatThrownBy(() -> linesFor("north:")).hasMessageContaining("8 hexadecimal digits");
  }

  private List<HeadNote.Signature> linesFor(String... notaries) {
    return head.notaryLines(Stream.of(notaries).map(AskedNotary::parse).toList());
  }
}
