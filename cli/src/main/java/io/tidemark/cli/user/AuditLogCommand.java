package io.tidemark.cli.user;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.client.View;
import io.tidemark.store.txn.audit.Act;
import java.io.IOException;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the audit trail. */
@Command(
    name = "audit-log",
    description = "List what administrators and operators have done, oldest first.")
public final class AuditLogCommand extends ClientCommand {
  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "Only from this time on, such as 2027-03-01T17:00:00Z.")
  @Nullable OffsetDateTime since;

  @Option(names = "--by", paramLabel = "NAME", description = "Only this identity's acts.")
  @Nullable String by;

  @Override
  protected Exit run() throws IOException {
    boolean hasMajority = client().admin().status().getHasLease();
    if (hasMajority) {
      deliverActs();
    } else {
      remark("tidemark: warning: this node has no majority, so the newest acts may be missing");
    }
    KeyRange keys =
        since == null
            ? KeyRange.ALL
            : KeyRange.ALL.after(Bytes.utf8(Act.keyPrefix(since.toInstant())));
    for (Row row :
        client().scan(Act.TABLE.name(), keys, hasMajority ? View.LINEARIZABLE : View.COMMITTED)) {
      Act act = Json.readKnown(row.value(), Act.class);
      if (by == null || by.equals(act.by())) {
        ObjectNode line = Json.MAPPER.createObjectNode().put("txid", row.version().toString());
        line.setAll(Json.MAPPER.<ObjectNode>valueToTree(act));
        print(line, () -> describe(row.version(), act));
      }
    }
    return Exit.OK;
  }

  private static String describe(TxId id, Act act) {
    return Text.printable(
        "%s %s %s (%s%s) %s %s%s%s%s"
            .formatted(
                Act.keyPrefix(act.at()),
                id,
                act.by(),
                act.role(),
                act.certificate() == null ? "" : ", certificate " + act.certificate(),
                act.act(),
                act.details(),
                act.detailsSha256() == null ? "" : "...",
                act.node() == null ? "" : " on " + act.node(),
                act.outcome() == null ? "" : ": " + act.outcome()));
  }
}
