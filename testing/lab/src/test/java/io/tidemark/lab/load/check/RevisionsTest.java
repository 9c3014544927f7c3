package io.tidemark.lab.load.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.lab.load.traffic.Order;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevisionsTest {
  private static final Order.Revision WRITES_1 = new Order.Revision(List.of(1, 2), List.of("a"));
  private static final Order.Revision WRITES_2 = new Order.Revision(List.of(2, 1), List.of("b"));

  @Test
  void callsAreJudgedInTheOrderOfTheirIdsAndNotOfTheirReplies() {
    assertThat(errorsIfTheSecondCallFinds("[0,6]", true)).isEmpty();
  }

  @Test
  void aStaleReadOfADocumentThatTheCallDoesNotWriteIsFound() {
    assertThat(errorsIfTheSecondCallFinds("[0,5]", false))
        .containsExactly("version 11 found document 1 at revision 5, not 6");
  }

  @Test
  void aSkippedRevisionIsAnErrorUnlessAnotherDriverMayHaveMadeIt() {
    assertThat(errorsIfTheSecondCallFinds("[0,7]", true)).hasSize(1);
    assertThat(errorsIfTheSecondCallFinds("[0,7]", false)).isEmpty();
  }

  /** The first call raises document 1 from revision 5, and its reply comes last. */
  private static List<String> errorsIfTheSecondCallFinds(String found, boolean alone) {
    var revisions = new Revisions(alone);
    revisions.post(WRITES_2, 11, Bytes.utf8(found));
    revisions.post(WRITES_1, 10, Bytes.utf8("[5,0]"));
    List<String> errors = new ArrayList<>();
    revisions.check(errors::add);
    return errors;
  }
}
