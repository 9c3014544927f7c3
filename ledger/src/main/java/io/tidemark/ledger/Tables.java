package io.tidemark.ledger;

import static java.util.Map.entry;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Table.Layout;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger stores. Names are short because each is replicated with every write. {@link Keys}
 * builds the keys; a counter's value is read with {@link Bytes#asLong}.
 */
public final class Tables {
  /** {@code BANK/ACCOUNT} to an {@link Account}. Payments never touch it. */
  public static final Table ACCOUNTS = granted("l.acc", Layout.LARGE);

  /** {@code BANK/ACCOUNT,CURRENCY} to a counter: what it may spend, its credit included. */
  public static final Table AVAILABLE = granted("l.av", Layout.SMALL);

  /** {@code BANK/ACCOUNT,CURRENCY} to a counter: the account's open holds. Absent means zero. */
  public static final Table HELD = granted("l.hd", Layout.SMALL);

  /** {@code BANK/CURRENCY} to a counter: received from other banks, less paid to them. */
  public static final Table POSITIONS =
      Table.of("l.po", Layout.SMALL).readableBy(Access.BANK_OR_OPERATOR);

  /** {@code BANK/CURRENCY} to a counter: opening balances and fundings, less defundings. */
  public static final Table FUNDED =
      Table.of("l.funded", Layout.SMALL).readableBy(Access.BANK_OR_OPERATOR);

  /** {@code CURRENCY} to a counter: the same over all banks. */
  public static final Table SUPPLY = Table.of("l.supply", Layout.SMALL);

  /** Open holds under {@code PAYEE_BANK/}, which {@link Keys#bank} builds. */
  public static final Index HOLDS_BY_PAYEE =
      new Index(
          "l.payee", (key, value) -> Keys.bank(Keys.bankOf(Hold.payeeIn(value))), Access.BANK);

  /** {@code PAYER_BANK/NAME} to an open {@link Hold}. A hold is deleted when it closes. */
  public static final Table HOLDS = granted("l.ho", Layout.SMALL).withIndex(HOLDS_BY_PAYEE);

  /** Each {@link Payment}, under {@code PAYER_BANK/PAYEE_BANK/}. */
  public static final Table PAYMENTS =
      Table.of("l.pa", Layout.RECORD).readableBy(Access.EITHER_BANK);

  /** Each {@link EndedHold}, under {@code PAYER_BANK/PAYEE_BANK/}. */
  public static final Table ENDED_HOLDS =
      Table.of("l.he", Layout.RECORD).readableBy(Access.EITHER_BANK);

  /**
   * Each {@link Hold} that one transaction wrote and ended, under {@code PAYER_BANK/PAYEE_BANK/}.
   */
  public static final Table PASSING_HOLDS =
      Table.of("l.ho-passing", Layout.RECORD).readableBy(Access.EITHER_BANK);

  /** {@code PAYER_BANK/NAME} to a {@link Hold} that lapsed within the last day. */
  public static final Table LAPSED_HOLDS = granted("l.hl", Layout.SMALL);

  /** Each {@link NettingShare}, under {@code PARTY/}. */
  public static final Table NETTINGS =
      Table.of("l.ne", Layout.RECORD).readableBy(Access.BANK_OR_OPERATOR);

  /** Each {@link Funding}, under {@code BANK/}. */
  public static final Table FUNDINGS =
      Table.of("l.fu", Layout.RECORD).readableBy(Access.BANK_OR_OPERATOR);

  /** {@code OWNER/GRANTEE}, with {@code /ACCOUNT} if for one account, to a {@link Grant.Level}. */
  public static final Table GRANTS = Table.of("l.grant", Layout.SMALL);

  /** {@code BANK/ACCOUNT,CURRENCY} to a {@link Credit}. Absent means none. */
  public static final Table CREDIT = granted("l.credit", Layout.SMALL);

  /** {@code BANK/}, for each bank that is frozen. */
  public static final Table FROZEN = Table.settings("l.frozen").readableBy(Access.BANK_OR_OPERATOR);

  /**
   * The {@link Rules}, in one row that is absent while there are none. Members query them. Another
   * row is there during a {@link Closing}.
   */
  public static final Table RULES =
      Table.settings("l.rules").readableBy((caller, key, state) -> Access.runsNetwork(caller));

  /**
   * A closed cycle's name to its {@link Cycle}, and any {@link CyclePage}s. Members read their part
   * by a query.
   */
  public static final Table CYCLES =
      Table.of("l.cycle", Layout.APPEND)
          .readableBy((caller, key, state) -> Access.runsNetwork(caller));

  /** One row: the name of the cycle that closed last. */
  public static final Table LAST_CYCLE =
      Table.of("l.cycle-last", Layout.SMALL).readableBy(CYCLES.readRule());

  /**
   * {@code BANK/CURRENCY} to a counter: the position when the last cycle closed. It is empty once
   * cycles have {@link CyclePage}s, which hold that instead, except during a {@link Closing}.
   */
  public static final Table CLOSED_POSITIONS =
      Table.of("l.po-closed", Layout.SMALL).readableBy(Access.BANK_OR_OPERATOR);

  /** Every table, with what turns a row's key and value into a record, a number or a word. */
  private static final Map<Table, BiFunction<Bytes, Bytes, Object>> DECODERS =
      Map.ofEntries(
          entry(ACCOUNTS, (key, value) -> Account.decode(value)),
          entry(AVAILABLE, (key, value) -> value.asLong()),
          entry(HELD, (key, value) -> value.asLong()),
          entry(POSITIONS, (key, value) -> value.asLong()),
          entry(FUNDED, (key, value) -> value.asLong()),
          entry(SUPPLY, (key, value) -> value.asLong()),
          entry(HOLDS, Hold::decode),
          entry(LAPSED_HOLDS, Hold::decode),
          entry(ENDED_HOLDS, EndedHold::decode),
          entry(PASSING_HOLDS, (key, value) -> PassingHold.decode(value)),
          entry(LAST_CYCLE, (key, value) -> word(value)),
          entry(PAYMENTS, Payment::decode),
          entry(NETTINGS, NettingShare::decode),
          entry(FUNDINGS, Funding::decode),
          entry(GRANTS, (key, value) -> word(value)),
          entry(CREDIT, (key, value) -> Credit.decode(value)),
          entry(FROZEN, (key, value) -> word(value)),
          entry(
              RULES,
              (key, value) ->
                  key.equals(Closing.KEY) ? Closing.decode(value) : Rules.decode(value)),
          entry(
              CYCLES,
              (key, value) -> CyclePage.isKey(key) ? CyclePage.decode(value) : Cycle.decode(value)),
          entry(CLOSED_POSITIONS, (key, value) -> value.asLong()));

  static final List<Table> ALL =
      DECODERS.keySet().stream().sorted(Comparator.comparing(Table::name)).toList();

  private Tables() {}

  /** A stored value as a record or a number, for display. Null if the table is not the ledger's. */
  public static @Nullable Object decode(String table, Bytes key, Bytes value) {
    for (var decoder : DECODERS.entrySet()) {
      if (decoder.getKey().name().equals(table)) {
        return decoder.getValue().apply(key, value);
      }
    }
    return null;
  }

  /** A counter that is absent is zero. */
  static long counter(@Nullable Bytes value) {
    return value == null ? 0 : value.asLong();
  }

  private static String word(Bytes value) {
    return String.valueOf(new Decoder(value).rest());
  }

  private static Table granted(String name, Layout layout) {
    return Table.of(name, layout).readableBy(Access.BANK);
  }
}
