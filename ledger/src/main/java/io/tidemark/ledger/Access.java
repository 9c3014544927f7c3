package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.OwnerRule;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.ledger.Grant.Level;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who may spend and read what. An owner is recognised by name, so its requests read no grant. A
 * grant ends when its owner is revoked, since the owner can then no longer withdraw it.
 */
final class Access {
  private static final Bytes READ = new Encoder().finish("read");
  private static final Bytes SPEND = new Encoder().finish("spend");

  /** Only a grant on a whole bank opens its rows in the tables. */
  private static final OwnerRule.Grants WHOLE_BANK =
      (caller, bank, state) -> granted(Level.READ, caller, bank, null, state);

  /** The rule for keys under {@code BANK/}. */
  static final OwnerRule BANK = ReadRule.ownedBy(1).orGranted(WHOLE_BANK);

  /** The rule for what the network's operators need to know of a bank, such as its position. */
  static final OwnerRule BANK_OR_OPERATOR = BANK.orOperators();

  /** The rule for keys under {@code PAYER/PAYEE/}. */
  static final OwnerRule EITHER_BANK = ReadRule.ownedBy(2).orGranted(WHOLE_BANK);

  private Access() {}

  static void grant(Transaction tx, Grant grant) {
    Principal owner = tx.caller();
    String account = grant.account();
    if (owner.role() != Role.MEMBER || (account != null && !is(owner, Keys.bankOf(account)))) {
      throw TidemarkException.forbidden("only a member may grant, and only what is its own");
    }
    if (grant.level() != Level.NONE && Applications.isOne(grant.grantee())) {
      Applications.requireActive(tx, grant.grantee());
    }
    Bytes key = grantKey(owner.name(), grant.grantee(), account);
    Bytes wide = grantKey(owner.name(), grant.grantee(), null);
    if (account == null && grant.level() == Level.NONE) {
      for (Row narrow : onAccounts(tx, owner.name(), grant.grantee(), Integer.MAX_VALUE)) {
        tx.delete(Tables.GRANTS, narrow.key());
      }
    } else if (account != null && level(tx.get(Tables.GRANTS, wide)).compareTo(grant.level()) > 0) {
      throw Declines.WIDER_GRANT;
    }
    switch (grant.level()) {
      case NONE -> tx.delete(Tables.GRANTS, key);
      case READ -> tx.put(Tables.GRANTS, key, READ);
      case SPEND -> tx.put(Tables.GRANTS, key, SPEND);
    }
  }

  static boolean is(Principal caller, String bank) {
    return caller.role() == Role.MEMBER && caller.name().equals(bank);
  }

  /**
   * Whether the call may do what only the network may. A sweep has an operator's role, but no
   * operator has asked for it, so it has only the rights of its application.
   */
  static boolean actsForNetwork(Transaction tx) {
    return runsNetwork(tx.caller()) && !tx.isSweep();
  }

  /** An operator's netting may debit any account, and is not under the members' {@link Rules}. */
  static boolean netsAsOperator(Transaction tx) {
    return tx.caller().role() == Role.OPERATOR && actsForNetwork(tx);
  }

  /** Whether the caller may read what concerns the network rather than one bank. */
  static boolean runsNetwork(Principal caller) {
    return caller.role() == Role.ADMIN || caller.role() == Role.OPERATOR;
  }

  static void requireRunsNetwork(Transaction tx, String what) {
    if (!actsForNetwork(tx)) {
      throw forbidden(tx, what + ": only an operator or an admin may");
    }
  }

  /** Whether the caller may spend from the account, or the application that it has called may. */
  static boolean spends(Transaction tx, String account) {
    if (has(Level.SPEND, tx, account)) {
      return true;
    }
    String application = Applications.calling(tx);
    String bank = Keys.bankOf(account);
    return application != null
        && (grantedTo(application, Level.SPEND, bank, null, tx)
            || grantedTo(application, Level.SPEND, bank, account, tx));
  }

  /**
   * Whether the caller may be told how short an account is that it debits. It may not if only the
   * application's grant allows the debit, since any member can call an application.
   */
  static boolean seesShortfall(Transaction tx, String account) {
    return tx.callingApplication() == null
        || runsNetwork(tx.caller())
        || has(Level.READ, tx, account);
  }

  static void requireSpend(Transaction tx, String account) {
    if (!spends(tx, account)) {
      throw forbidden(tx, "act for " + account);
    }
  }

  static boolean readsAccount(Transaction tx, String account) {
    return tx.caller().readsEverything() || has(Level.READ, tx, account);
  }

  /**
   * The caller's right to read single accounts of these banks, for one that may not read any of
   * them whole. Refuses a caller that has no such grant.
   */
  static Predicate<String> grantedAccounts(Transaction tx, Bytes prefix, String... banks) {
    Principal caller = tx.caller();
    if (Stream.of(banks).noneMatch(bank -> readsSomeAccount(tx, bank))) {
      throw forbidden(tx, "read under " + prefix);
    }
    return account -> granted(Level.READ, caller, Keys.bankOf(account), account, tx);
  }

  /** Whether the caller has a grant on any single account of the bank. */
  static boolean readsSomeAccount(Transaction tx, String bank) {
    return tx.caller().role() == Role.MEMBER
        && !onAccounts(tx.rights(), bank, tx.caller().name(), 1).isEmpty()
        && !tx.rights().isRevoked(bank);
  }

  /** The sequence number of the caller's grant on this one account; the greatest if it has none. */
  static long grantedAt(Transaction tx, String account) {
    Bytes key = grantKey(Keys.bankOf(account), tx.caller().name(), account);
    return tx.get(Tables.GRANTS, key) == null
        ? Long.MAX_VALUE
        : tx.scan(Tables.GRANTS, KeyRange.only(key), 1).get(0).version().seqno();
  }

  static TidemarkException forbidden(Transaction tx, String what) {
    return TidemarkException.forbidden(
        (tx.isSweep() ? "a sweep" : tx.caller().name()) + " may not " + what);
  }

  private static boolean has(Level needed, Transaction tx, String account) {
    String bank = Keys.bankOf(account);
    return is(tx.caller(), bank)
        || granted(needed, tx.caller(), bank, null, tx)
        || granted(needed, tx.caller(), bank, account, tx);
  }

  private static boolean granted(
      Level needed, Principal caller, String bank, @Nullable String account, Reader reader) {
    return caller.role() == Role.MEMBER && grantedTo(caller.name(), needed, bank, account, reader);
  }

  private static boolean grantedTo(
      String grantee, Level needed, String bank, @Nullable String account, Reader reader) {
    Level level = level(reader.rights().get(Tables.GRANTS, grantKey(bank, grantee, account)));
    return level.compareTo(needed) >= 0 && !reader.rights().isRevoked(bank);
  }

  private static Level level(@Nullable Bytes stored) {
    return SPEND.equals(stored) ? Level.SPEND : READ.equals(stored) ? Level.READ : Level.NONE;
  }

  private static List<Row> onAccounts(Reader reader, String owner, String grantee, int limit) {
    Bytes prefix = grantKey(owner, grantee, null).concat(Bytes.utf8("/"));
    return reader.scan(Tables.GRANTS, KeyRange.prefix(prefix), limit);
  }

  private static Bytes grantKey(String owner, String grantee, @Nullable String account) {
    return Bytes.utf8(
        owner + '/' + grantee + (account == null ? "" : '/' + Keys.localPart(account)));
  }
}
