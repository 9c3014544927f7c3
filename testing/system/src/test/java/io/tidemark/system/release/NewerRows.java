package io.tidemark.system.release;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Write;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of the frozen state whose formats came with release 0.5.0. It touches no account of the
 * earlier releases' state, so that the same assertions hold for all.
 */
final class NewerRows {
  static final Principal EAST = new Principal("east", Role.MEMBER);
  static final String CYCLE = "monday";
  static final String REFERENCE = "Rechnung für März";
  static final Bytes REWRITTEN = Bytes.utf8("rewritten");
  static final Bytes FIRST_VALUE = Bytes.utf8("abcdefghij".repeat(1_000));
  static final Bytes SECOND_VALUE = Bytes.utf8("klmnopqrst".repeat(1_000));

  /** So long that the audit trail only points to it. */
  static final String FUNDING = "A funding's reference, which is stored once. ".repeat(3);

  /** With more positions than this, a cycle keeps its gains in pages. */
  private static final int POSITIONS_IN_ONE_ROW = 5_000;

  private NewerRows() {}

  /** Returns the ID that wrote {@link #FIRST_VALUE}, which the caller flushes and then replaces. */
  static TxId write(TidemarkClient admin, TidemarkClient east) {
    call(admin, "open", Map.of("accounts", List.of(account("east/ops"), account("west/ops"))));
    call(
        admin,
        "fund",
        Map.of("account", "east/ops", "amount", 9_000, "currency", "EUR", "reference", FUNDING));
    makeManyPositions(admin, east);

    String payment =
        """
        "from": "east/ops", "to": "west/ops", "currency": "EUR", "reference": "%s"
        """
            .formatted(REFERENCE);
    east.write(Freezer.call("ledger.transfer", "{\"amount\": 300, " + payment + "}"));
    east.write(
        Freezer.call("ledger.hold", "{\"hold\": \"east/open\", \"amount\": 20, " + payment + "}"));
    List<?> legs = List.of(leg("east/ops", -4), leg("west/ops", 4));
    call(east, "net", Map.of("currency", "EUR", "legs", legs, "reference", REFERENCE));
    call(admin, "close", Map.of("cycle", CYCLE));
    return admin.write(Write.put("notes", REWRITTEN, FIRST_VALUE)).id();
  }

  private static void makeManyPositions(TidemarkClient admin, TidemarkClient east) {
    List<String> payees =
        IntStream.range(0, POSITIONS_IN_ONE_ROW).mapToObj(i -> "z" + i + "/a").toList();
    call(admin, "open", Map.of("accounts", payees.stream().map(NewerRows::account).toList()));
    List<?> legs =
        Stream.concat(
                Stream.of(leg("east/ops", -payees.size())),
                payees.stream().map(payee -> leg(payee, 1)))
            .toList();
    call(east, "net", Map.of("currency", "EUR", "legs", legs));
  }

  private static Map<String, Object> leg(String account, int amount) {
    return Map.of("account", account, "amount", amount);
  }

  private static Map<String, Object> account(String name) {
    return Map.of("account", name, "currency", "EUR", "balance", 0);
  }

  private static void call(TidemarkClient caller, String procedure, Map<String, ?> arguments) {
    if (caller.write(Write.call("ledger." + procedure, arguments)).declined()) {
      throw new IllegalStateException("ledger." + procedure + " was declined");
    }
  }
}
