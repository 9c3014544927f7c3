package io.tidemark.ledger;

import io.tidemark.api.Row;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/** The ledger application, and the names by which its procedures are called. */
public final class Ledger implements Application {
  /** The name under which its {@link LedgerEvent}s are followed. */
  public static final String NAME = "ledger";

  /** Takes {@link Open} and returns {@link Open.Result}. */
  public static final String OPEN = "ledger.open";

  /** Reads only: takes {@link Open} and returns {@link Open.Check}. */
  public static final String CHECK_OPEN = "ledger.check_open";

  /** Takes {@link Amend}. */
  public static final String AMEND = "ledger.amend";

  /** Takes {@link Transfer}. */
  public static final String TRANSFER = "ledger.transfer";

  /** Takes {@link Hold}. */
  public static final String HOLD = "ledger.hold";

  /** Takes {@link Capture}. */
  public static final String CAPTURE = "ledger.capture";

  /** Takes {@link Release}. */
  public static final String RELEASE = "ledger.release";

  /** Takes {@link Release}, and releases the hold only if its time has run out. */
  public static final String EXPIRE = "ledger.expire";

  /** Takes {@link Release}. The leader calls it for each hold whose time has run out. */
  public static final String LAPSE = "ledger.lapse";

  /** Takes {@link Close}. The leader calls it while that cycle is {@link Closing}. */
  public static final String FINISH_CLOSE = "ledger.finish_close";

  /** Reads only: takes {@link Netting} and returns {@link Netting.Check}. */
  public static final String CHECK_NET = "ledger.check_net";

  /** Takes {@link Netting}. */
  public static final String NET = "ledger.net";

  /** Takes {@link Grant}. */
  public static final String GRANT = "ledger.grant";

  /** Takes {@link Batch}. */
  public static final String BATCH = "ledger.batch";

  /** Takes {@link Fund}. */
  public static final String FUND = "ledger.fund";

  /** Takes {@link Fund}. */
  public static final String DEFUND = "ledger.defund";

  /** Takes {@link Limit}. */
  public static final String LIMIT = "ledger.limit";

  /** Takes {@link Freeze}. */
  public static final String FREEZE = "ledger.freeze";

  /** Takes {@link Policy}. */
  public static final String POLICY = "ledger.policy";

  /** Takes {@link Cutoff}. */
  public static final String CUTOFF = "ledger.cutoff";

  /** Reads only: takes {@link Queries.All} and returns {@link Rules}. */
  public static final String RULES = "ledger.rules";

  /** Reads only: takes {@link Queries.OfAccount} and returns whether the caller may debit it. */
  public static final String MAY_SPEND = "ledger.may_spend";

  /** Reads only: takes {@link Liquidity.Query} and returns {@link Liquidity.Page}. */
  public static final String LIQUIDITY = "ledger.liquidity";

  /** Takes {@link Close}. */
  public static final String CLOSE = "ledger.close";

  /** Reads only: takes {@link Cycles.Query} and returns {@link Cycles.Closed}. */
  public static final String CYCLE = "ledger.cycle";

  /** Reads only: takes {@link Cycles.PageQuery} and returns {@link Cycles.Page}. */
  public static final String CYCLES = "ledger.cycles";

  /**
   * Reads only: takes {@link PaymentLookUp.Query} and returns {@link PaymentLookUp.Found}, or for a
   * reference a {@link ReferenceSearch.Page}.
   */
  public static final String PAYMENT = "ledger.payment";

  /** Reads only: takes {@link Queries.OfAccount} and returns {@link Queries.Statement}. */
  public static final String ACCOUNT = "ledger.account";

  /** Reads only: takes {@link Queries.OfBank} and returns {@link Queries.Positions}. */
  public static final String POSITIONS = "ledger.positions";

  /** Reads only: takes {@link Queries.Between} and returns {@link Queries.Payments}. */
  public static final String PAYMENTS = "ledger.payments";

  /** Reads only: takes {@link Queries.OfParty} and returns {@link Queries.Nettings}. */
  public static final String NETTINGS = "ledger.nettings";

  /** Reads only: takes {@link Queries.OfBank} and returns {@link Queries.OpenHolds}. */
  public static final String HOLDS = "ledger.holds";

  /** Reads only: takes {@link Holdings.Query} and returns {@link Holdings.PlacedHolds}. */
  public static final String PLACED_HOLDS = "ledger.placed_holds";

  /** Reads only: takes {@link Holdings.Query} and returns {@link Holdings.Balances}. */
  public static final String BALANCES = "ledger.balances";

  /** Reads only: takes {@link Queries.OfPair} and returns {@link Queries.EndedHolds}. */
  public static final String ENDED_HOLDS = "ledger.ended_holds";

  /** Reads only: takes {@link Statements.Query} and returns {@link Statements.Page}. */
  public static final String STATEMENT = "ledger.statement";

  /** Reads only: takes {@link Queries.All} and returns {@link Queries.BankList}. */
  public static final String BANKS = "ledger.banks";

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public List<Table> tables() {
    return Tables.ALL;
  }

  @Override
  public List<Sweep> sweeps() {
    return Stream.concat(Holds.sweeps().stream(), Stream.of(Closing.sweep())).toList();
  }

  /** A netting has its own rows in the record, and there may be thousands a second. */
  @Override
  public Set<String> unaudited() {
    return Set.of(NET);
  }

  @Override
  public List<EventType> events() {
    return EventTypes.ALL;
  }

  @Override
  public RecordIndexer recordIndexer() {
    return new EntryIndexer();
  }

  @Override
  public List<Procedure<?>> procedures() {
    List<Procedure<?>> batchable =
        List.of(
            new Procedure<>(OPEN, Open.class, Accounts::open),
            write(AMEND, Amend.class, Accounts::amend),
            write(TRANSFER, Transfer.class, Settlement::transfer),
            write(HOLD, Hold.class, Holds::place),
            write(CAPTURE, Capture.class, Holds::capture),
            write(RELEASE, Release.class, Holds::release),
            write(EXPIRE, Release.class, Holds::expire),
            write(NET, Netting.class, Settlement::net),
            write(GRANT, Grant.class, Access::grant),
            write(FUND, Fund.class, Settlement::fund),
            write(DEFUND, Fund.class, Settlement::defund),
            write(LIMIT, Limit.class, Accounts::limit),
            write(FREEZE, Freeze.class, Banks::freeze),
            write(POLICY, Policy.class, Rules::setPolicy),
            write(CUTOFF, Cutoff.class, Rules::setCutoff));
    List<Procedure<?>> others =
        List.of(
            write(BATCH, Batch.class, (tx, batch) -> batch.run(tx, batchable)),
            write(CLOSE, Close.class, Cycles::close),
            Procedure.query(RULES, Queries.All.class, (tx, all) -> Rules.in(tx)),
            Procedure.query(
                MAY_SPEND, Queries.OfAccount.class, (tx, of) -> Access.spends(tx, of.account())),
            Procedure.query(LIQUIDITY, Liquidity.Query.class, Liquidity::page),
            Procedure.query(CYCLE, Cycles.Query.class, Cycles::closed),
            Procedure.query(CYCLES, Cycles.PageQuery.class, Cycles::page),
            Procedure.query(PAYMENT, PaymentLookUp.Query.class, PaymentLookUp::find),
            new Procedure<>(CHECK_OPEN, Open.class, Accounts::check),
            Procedure.query(ACCOUNT, Queries.OfAccount.class, Queries::account),
            Procedure.query(POSITIONS, Queries.OfBank.class, Queries::positions),
            Procedure.query(PAYMENTS, Queries.Between.class, Queries::payments),
            Procedure.query(NETTINGS, Queries.OfParty.class, Queries::nettings),
            Procedure.query(BANKS, Queries.All.class, (tx, all) -> Queries.banks(tx)),
            write(LAPSE, Release.class, Holds::lapse),
            write(FINISH_CLOSE, Close.class, Cycles::finishClose),
            Procedure.query(CHECK_NET, Netting.class, NettingTrial::check),
            Procedure.query(STATEMENT, Statements.Query.class, Statements::page),
            Procedure.query(ENDED_HOLDS, Queries.OfPair.class, Queries::endedHolds),
            Procedure.query(PLACED_HOLDS, Holdings.Query.class, Holdings::placedHolds),
            Procedure.query(BALANCES, Holdings.Query.class, Holdings::balances),
            Procedure.query(HOLDS, Queries.OfBank.class, Queries::holds));
    return Stream.concat(batchable.stream(), others.stream()).toList();
  }

  @Override
  public void total(Table table, Row row, ObjLongConsumer<String> totals) {
    Books.total(table, row.key(), row.value(), totals);
  }

  /** A result is stored and replicated with its request ID, so a plain "yes" has none. */
  private static <A> Procedure<A> write(
      String name, Class<A> arguments, BiConsumer<Transaction, A> body) {
    return new Procedure<>(
        name,
        arguments,
        (tx, given) -> {
          body.accept(tx, given);
          return null;
        });
  }
}
