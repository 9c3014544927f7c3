package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.StoredTable;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.window.WindowLimits;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A read rule lets nobody in on what it cannot see, or on what may be undone. */
class ReadRulesTest {
  private static final Principal ROGUE = new Principal("rogue", Role.MEMBER);
  private static final Bytes NAME = Bytes.utf8(ROGUE.name());
  private static final Table BARRED = Table.of("barred", Table.Layout.SMALL);
  private static final Table FILES =
      Table.of("files", Table.Layout.SMALL)
          .readableBy((_, _, state) -> state.get(BARRED, NAME) == null);

  private static Leader leader(Consumer<Catalog.Builder> others) {
    var catalog = new Catalog.Builder();
    catalog.serve(new Leader.App("files", List.of(FILES), List.of()), StoredTable::new);
    others.accept(catalog);
    return new Leader(WindowLimits.defaults(), _ -> catalog.build());
  }

  private static Outcome peek(Leader leader) {
    var read = new Operation.Read(FILES.name(), NAME, null);
    return leader.execute(
            Request.of(ROGUE, new Operation.Commit(List.of(read), List.of(), List.of())))
        .outcome;
  }

  private static void assertRefused(Outcome outcome, ErrorCode code) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.error().code()).isEqualTo(code));
  }

  @Test
  void aRightThatIsStillPendingTestsNoVersion() {
    Leader leader =
        leader(
            catalog ->
                catalog.serve(
                    new Leader.App("bars", List.of(BARRED), List.of()), StoredTable::new));
    leader.execute(new Operation.Inline(tx -> tx.put(BARRED, NAME, NAME)));
    leader.store.commit(leader.store.head());
    leader.execute(new Operation.Inline(tx -> tx.delete(BARRED, NAME)));
    assertRefused(peek(leader), ErrorCode.UNAVAILABLE);

    leader.store.commit(leader.store.head());
    assertThat(peek(leader)).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void aWithheldDenyListIsNotEmpty() {
    Leader leader = leader(catalog -> catalog.withholdTable(BARRED.name(), "its jar is missing"));

    assertRefused(peek(leader), ErrorCode.UNAVAILABLE);
  }

  @Test
  void aDenyListThatHasAnotherLayoutIsNotEmpty() {
    Leader leader = leader(_ -> {});
    leader.execute(Operation.Commit.of(new Mutation.Put(BARRED.name(), NAME, NAME)));
    leader.store.commit(leader.store.head());

    assertRefused(peek(leader), ErrorCode.UNAVAILABLE);
  }
}
