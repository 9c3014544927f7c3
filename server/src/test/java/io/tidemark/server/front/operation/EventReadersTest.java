package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.server.front.request.Source;
import io.tidemark.wire.v1.EventPage;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventReadersTest {
  private long seconds;
  private final EventReaders readers = new EventReaders(() -> seconds * 1_000_000_000L);

  @Test
  void aBankLagsByTheAgeOfTheFirstCommitThatItWasNotSentAndSeesNoOtherBank() {
    for (; seconds < 60; seconds++) {
      readers.noteCommitted(10 * seconds);
    }
    var _ = takeOnePage("live", "1.590");
    var _ = takeOnePage("slow", "1.105");
    takeOnePage("gone", "1.495").close();

    assertThat(shownTo(new Principal("ops", Role.OPERATOR)))
        .containsExactlyInAnyOrder("live true 0", "slow true 49000", "gone false 10000");
    assertThat(shownTo(new Principal("live", Role.MEMBER))).containsExactly("live true 0");
  }

  @Test
  void aLagThatBeganBeforeTheNodeStartedIsMarkedAsALowerBound() {
    readers.noteCommitted(500);
    seconds = 6;
    var _ = takeOnePage("live", "1.500");
    var _ = takeOnePage("slow", "1.105");

    assertThat(readers.shownTo(new Principal("ops", Role.OPERATOR)))
        .filteredOn(each -> each.getBehindAtLeast())
        .map(each -> each.getName() + " " + each.getBehindMs())
        .containsExactly("slow 6000");
  }

  private Stream<String> shownTo(Principal caller) {
    return readers.shownTo(caller).stream()
        .map(each -> each.getName() + " " + each.getOpen() + " " + each.getBehindMs());
  }

  private Source<EventPage> takeOnePage(String bank, String cursor) {
    Source<EventPage> stream =
        readers.watch(
            new Principal(bank, Role.MEMBER),
            "ledger",
            new Source<>() {
              @Override
              public CompletableFuture<Optional<EventPage>> next() {
                return CompletableFuture.completedFuture(
                    Optional.of(EventPage.newBuilder().setCursor(cursor).build()));
              }

              @Override
              public void close() {}
            });
    stream.next().join();
    return stream;
  }
}
