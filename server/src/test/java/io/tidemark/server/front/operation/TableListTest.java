package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Table;
import io.tidemark.server.front.admission.IdentityBudget;
import io.tidemark.server.front.admission.ReadingAccount;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.TablesReply;
import io.tidemark.wire.v1.TablesRequest;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A member's list of tables, among many of another bank's. */
class TableListTest {
  private static final int OTHERS = 10_000;

  @AutoClose private final ReadingAccount reading = new ReadingAccount();
  private final IdentityBudget account = reading.account();

  @Test
  void othersTablesArePassedOverInSeveralTurnsAndNeverNamed() {
    TablesReply page = list(() -> false);

    assertThat(page.getTablesList()).contains("a", "z").noneMatch(name -> name.startsWith("other"));
    assertThat(page.hasNext()).isFalse();
    assertThat(account.auditors().begunInPool()).isGreaterThanOrEqualTo(5);
  }

  @Test
  void theWalkEndsWhenItsCallerHangsUp() {
    assertThatThrownBy(() -> list(() -> account.auditors().begunInPool() > 1))
        .hasMessageContaining("hung up");
  }

  @SuppressWarnings("NullAway") // The list posts nothing to a mailbox.
  private TablesReply list(BooleanSupplier isGone) {
    var writer = new BatchWriter();
    writer.begin(StillNode.HEAD.term(), StillNode.HEAD.seqno(), 0);
    put(writer, "a", "north/k");
    for (int i = 0; i < OTHERS; i++) {
      put(writer, "other" + i, "south/k");
    }
    put(writer, "z", "north/k");
    writer.endTransaction();
    var node = StillNode.after(writer.seal());

    var north = new Caller(new Principal("north", Role.MEMBER), "01", Long.MAX_VALUE, account);
    var origin =
        new ReplyChannel(north, null) {
          @Override
          public void reply(Reply reply) {}

          @Override
          public boolean isGone() {
            return isGone.getAsBoolean();
          }
        };
    return TableList.read(
            node.sources(), node.versions(), origin, TablesRequest.getDefaultInstance())
        .join();
  }

  private static void put(BatchWriter writer, String table, String key) {
    writer.write(Space.of(Table.of(table, Table.Layout.LARGE)).key(Bytes.utf8(key)), new byte[1]);
  }
}
