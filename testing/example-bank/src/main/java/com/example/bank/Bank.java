package com.example.bank;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Table.Layout;
import io.tidemark.api.procedure.Transaction;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Accounts named {@code BANK/NAME} in one currency, with transfers, holds and nettings. */
public final class Bank implements Application {
  public record Opening(String account, long balance, String details) {}

  public record Open(List<Opening> accounts) {}

  public record Details(String account, String details) {}

  public record Amend(List<Details> changes) {}

  public record Transfer(String from, String to, long amount, String message) {}

  public record Hold(String hold, String from, String to, long amount) {}

  /** Pays {@code amount} of a hold, which may be nothing, and frees the rest. */
  public record Close(String hold, long amount, String message) {}

  public record Leg(String account, long amount) {}

  public record Netting(List<Leg> legs, String message) {}

  record Account(long revision, String details) {}

  private static final Table ACCOUNTS = table("bank.accounts", Layout.LARGE);
  private static final Table AVAILABLE = table("bank.available", Layout.SMALL);
  private static final Table HELD = table("bank.held", Layout.SMALL);
  private static final Table POSITIONS = table("bank.positions", Layout.SMALL);
  private static final Table HOLDS =
      table("bank.holds", Layout.SMALL)
          .withIndex(
              Index.of(
                  "bank.holds_by_payee",
                  (_, value) -> key(bankOf(Json.read(value, Hold.class).to()))));
  private static final Table PAYMENTS = table("bank.payments", Layout.RECORD);
  private static final Table LEGS = table("bank.legs", Layout.RECORD);
  private static final Table NETTINGS = table("bank.nettings", Layout.RECORD);

  private static final Bound FUNDED =
      Bound.atLeast(0, new Decline("insufficient_funds")).mustExist(new Decline("no_such_account"));

  @Override
  public String name() {
    return "bank";
  }

  @Override
  public List<Table> tables() {
    return List.of(ACCOUNTS, AVAILABLE, HELD, POSITIONS, HOLDS, PAYMENTS, LEGS, NETTINGS);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        new Procedure<>("bank.open", Open.class, Bank::open),
        new Procedure<>("bank.amend", Amend.class, Bank::amend),
        new Procedure<>("bank.transfer", Transfer.class, Bank::transfer),
        new Procedure<>("bank.hold", Hold.class, Bank::hold),
        new Procedure<>("bank.close", Close.class, Bank::close),
        new Procedure<>("bank.net", Netting.class, Bank::net));
  }

  @Override
  public Set<String> unaudited() {
    return Set.of("bank.net");
  }

  private static @Nullable Object open(Transaction tx, Open open) {
    require(tx.caller().role() == Role.ADMIN, "only an admin opens accounts");
    for (Opening opening : open.accounts()) {
      Bytes account = key(opening.account());
      if (tx.get(ACCOUNTS, account) == null) {
        tx.put(ACCOUNTS, account, Json.write(new Account(1, opening.details())));
        tx.put(AVAILABLE, account, Bytes.ofLong(opening.balance()));
      }
    }
    return null;
  }

  private static @Nullable Object amend(Transaction tx, Amend amend) {
    for (Details change : amend.changes()) {
      Bytes account = owned(tx, change.account());
      long revision = read(tx, ACCOUNTS, account, Account.class).revision();
      tx.put(ACCOUNTS, account, Json.write(new Account(revision + 1, change.details())));
    }
    return null;
  }

  private static @Nullable Object transfer(Transaction tx, Transfer transfer) {
    tx.add(AVAILABLE, owned(tx, transfer.from()), -positive(transfer.amount()), FUNDED);
    pay(tx, transfer);
    return null;
  }

  private static @Nullable Object hold(Transaction tx, Hold hold) {
    Bytes name = owned(tx, hold.hold());
    if (tx.get(HOLDS, name) != null) {
      throw new Decline("hold_exists");
    }
    tx.add(AVAILABLE, owned(tx, hold.from()), -positive(hold.amount()), FUNDED);
    tx.add(HELD, key(hold.from()), hold.amount(), Bound.NONE);
    tx.put(HOLDS, name, Json.write(hold));
    return null;
  }

  private static @Nullable Object close(Transaction tx, Close close) {
    Bytes name = owned(tx, close.hold());
    Hold hold = read(tx, HOLDS, name, Hold.class);
    if (close.amount() < 0 || close.amount() > hold.amount()) {
      throw new Decline("exceeds_hold");
    }
    tx.delete(HOLDS, name);
    tx.add(HELD, key(hold.from()), -hold.amount(), Bound.NONE);
    tx.add(AVAILABLE, key(hold.from()), hold.amount() - close.amount(), FUNDED);
    if (close.amount() > 0) {
      pay(tx, new Transfer(hold.from(), hold.to(), close.amount(), close.message()));
    }
    return null;
  }

  private static @Nullable Object net(Transaction tx, Netting netting) {
    require(tx.caller().role() == Role.OPERATOR, "only an operator nets");
    if (netting.legs().stream().mapToLong(Leg::amount).reduce(0, Math::addExact) != 0) {
      throw TidemarkException.badRequest("the legs must sum to zero");
    }
    for (Leg leg : netting.legs()) {
      tx.add(AVAILABLE, key(leg.account()), leg.amount(), FUNDED);
      tx.add(POSITIONS, key(bankOf(leg.account())), leg.amount(), Bound.NONE);
      tx.append(LEGS, key(leg.account() + "/"), Json.write(leg));
    }
    tx.append(NETTINGS, key(tx.caller().name() + "/"), key(netting.message()));
    return null;
  }

  /** Credits and records a payment whose payer has been debited. */
  private static void pay(Transaction tx, Transfer paid) {
    String payer = bankOf(paid.from());
    String payee = bankOf(paid.to());
    tx.add(AVAILABLE, key(paid.to()), paid.amount(), FUNDED);
    tx.add(POSITIONS, key(payer), -paid.amount(), Bound.NONE);
    tx.add(POSITIONS, key(payee), paid.amount(), Bound.NONE);
    tx.append(PAYMENTS, key(payer + payee), Json.write(paid));
  }

  private static <T> T read(Transaction tx, Table table, Bytes key, Class<T> type) {
    Bytes value = tx.get(table, key);
    if (value == null) {
      throw new Decline("not_found");
    }
    return Json.read(value, type);
  }

  /** The bank in {@code BANK/NAME}, with the slash. */
  private static String bankOf(String name) {
    return name.substring(0, name.indexOf('/') + 1);
  }

  private static Bytes key(String text) {
    return Bytes.utf8(text);
  }

  /** A bank reads the keys under its name, and an operator reads all. */
  private static Table table(String name, Layout layout) {
    return Table.of(name, layout).readableBy(ReadRule.ownedBy(1).orOperators());
  }

  /** An operator acts for every bank. */
  private static Bytes owned(Transaction tx, String name) {
    require(
        tx.caller().owns(key(name)) || tx.caller().role() == Role.OPERATOR,
        "that is another bank's");
    return key(name);
  }

  private static long positive(long amount) {
    if (amount <= 0) {
      throw TidemarkException.badRequest("an amount must be above zero");
    }
    return amount;
  }

  private static void require(boolean allowed, String otherwise) {
    if (!allowed) {
      throw TidemarkException.forbidden(otherwise);
    }
  }
}
