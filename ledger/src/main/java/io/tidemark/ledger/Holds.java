package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.RequestId;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.ledger.EndedHold.How;
import io.tidemark.ledger.ProposedPayment.Kind;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A hold's life: placed, captured in parts or whole, and released, expired or lapsed. */
final class Holds {
  /**
   * For this long a hold that lapsed answers as one that has only expired: a capture is told why it
   * fails, and a release succeeds. So a party's answer does not depend on a race with the sweep.
   */
  private static final Duration REMEMBERED = Duration.ofDays(1);

  private Holds() {}

  static void place(Transaction tx, Hold hold) {
    Access.requireSpend(tx, hold.from());
    if (hold.controller() != null) {
      Applications.requireActive(tx, hold.controller());
    }
    requireRulesAllow(
        tx, Rules.in(tx), Kind.HOLD, hold, hold.amount(), hold.message(), hold.reference());
    Bytes key = Bytes.utf8(hold.hold());
    // A name stays taken, or a late capture of the old hold would be paid from the new one.
    if (tx.get(Tables.HOLDS, key) != null
        || tx.get(Tables.LAPSED_HOLDS, key) != null
        || tx.remembers(Tables.HOLDS, key)
        || (tx.mayLackRememberedKeys() && !isNamedSinceUpgrade(tx, hold))) {
      throw Declines.HOLD_EXISTS;
    }
    if (hold.hasExpired(tx)) {
      throw Declines.HOLD_EXPIRED;
    }
    Banks.requireMayPay(tx, Keys.bankOf(hold.from()));
    Banks.requireMayBePaid(tx, Keys.bankOf(hold.to()));
    Settlement.addAvailable(tx, hold.from(), hold.currency(), -hold.amount());
    // Adding nothing proves that the payee exists, where a read would race with its payments.
    Settlement.addAvailable(tx, hold.to(), hold.currency(), 0);
    addHeld(tx, hold, hold.amount());
    tx.put(Tables.HOLDS, key, hold.encode());
  }

  static void capture(Transaction tx, Capture capture) {
    Hold hold = find(tx, Tables.HOLDS, capture.hold(), false);
    if (hold == null) {
      boolean lapsed = find(tx, Tables.LAPSED_HOLDS, capture.hold(), false) != null;
      throw lapsed ? Declines.HOLD_EXPIRED : Declines.NO_SUCH_HOLD;
    }
    if (hold.hasExpired(tx)) {
      throw Declines.HOLD_EXPIRED;
    }
    if (hold.controller() != null && !hold.isControlledIn(tx)) {
      throw Declines.HOLD_CONTROLLED;
    }
    long amount = Objects.requireNonNullElse(capture.amount(), hold.amount());
    if (amount > hold.amount()) {
      throw Declines.EXCEEDS_HOLD;
    }
    String message = capture.message() != null ? capture.message() : hold.message();
    String reference = capture.reference() != null ? capture.reference() : hold.reference();
    Rules rules = Rules.in(tx);
    requireRulesAllow(tx, rules, Kind.CAPTURE, hold, amount, message, reference);
    // A policy may call the ledger. Paying from a hold that it has ended would make money.
    if (rules.policy() != null && !hold.equals(find(tx, Tables.HOLDS, hold.hold(), true))) {
      throw new TidemarkException(
          ErrorCode.PROCEDURE_FAILED,
          "the ledger's policy changed the hold that it was asked about");
    }
    Settlement.pay(
        tx,
        new Transfer(hold.from(), hold.to(), amount, hold.currency(), message, reference),
        hold.hold());
    if (amount == hold.amount() || Objects.equals(capture.releaseRest(), true)) {
      close(tx, hold, hold.amount() - amount, How.CAPTURED);
    } else {
      addHeld(tx, hold, -amount);
      tx.put(Tables.HOLDS, Bytes.utf8(hold.hold()), hold.less(amount).encode());
    }
  }

  static void release(Transaction tx, Release release) {
    giveBack(tx, release.hold(), How.RELEASED, Access.actsForNetwork(tx));
  }

  /** Any sweep may do this too, since the hold is about to lapse anyway. */
  static void expire(Transaction tx, Release release) {
    giveBack(tx, release.hold(), How.EXPIRED, tx.isSweep() || Access.actsForNetwork(tx));
  }

  /** The leader's two sweeps, which call {@link #lapse}. */
  static List<Sweep> sweeps() {
    return List.of(sweep(Tables.HOLDS, Duration.ZERO), sweep(Tables.LAPSED_HOLDS, REMEMBERED));
  }

  /** Ends an open hold whose time has passed, or forgets one that lapsed long enough ago. */
  static void lapse(Transaction tx, Release release) {
    if (!tx.isSweep()) {
      Access.requireRunsNetwork(tx, "make a hold lapse");
    }
    Bytes key = Bytes.utf8(release.hold());
    Hold open = find(tx, Tables.HOLDS, release.hold(), true);
    if (open != null) {
      giveBack(tx, open.hold(), How.EXPIRED, true);
      tx.put(Tables.LAPSED_HOLDS, key, open.withoutText().encode());
      return;
    }
    Hold lapsed = find(tx, Tables.LAPSED_HOLDS, release.hold(), true);
    if (lapsed == null || !lapsed.expiredAt(tx.now().minus(REMEMBERED))) {
      throw Declines.NO_SUCH_HOLD;
    }
    tx.delete(Tables.LAPSED_HOLDS, key);
  }

  private static Sweep sweep(Table table, Duration afterExpiry) {
    return new Sweep(
        table,
        Ledger.LAPSE,
        row -> {
          Long expiresAtMs = Hold.decode(row.key(), row.value()).expiresAtMs();
          return expiresAtMs == null ? null : Instant.ofEpochMilli(expiresAtMs).plus(afterExpiry);
        },
        row -> new Release(row.key().asUtf8()));
  }

  private static void giveBack(Transaction tx, String name, How how, boolean anyHold) {
    Hold hold = find(tx, Tables.HOLDS, name, anyHold);
    if (hold == null) {
      if (find(tx, Tables.LAPSED_HOLDS, name, anyHold) == null) {
        throw Declines.NO_SUCH_HOLD;
      }
      tx.delete(Tables.LAPSED_HOLDS, Bytes.utf8(name));
    } else if (how == How.EXPIRED && !hold.hasExpired(tx)) {
      throw Declines.HOLD_NOT_EXPIRED;
    } else if (hold.controller() != null
        && !(anyHold || hold.isControlledIn(tx) || hold.hasExpired(tx))) {
      throw Declines.HOLD_CONTROLLED;
    } else {
      close(tx, hold, hold.amount(), how);
    }
  }

  /** Null if there is none. To a stranger, a hold that exists looks like one that does not. */
  private static @Nullable Hold find(Transaction tx, Table table, String name, boolean anyHold) {
    if (!anyHold && tx.caller().role() != Role.MEMBER && tx.callingApplication() == null) {
      throw Access.forbidden(tx, "act for the payer or the payee of a hold");
    }
    Bytes key = Bytes.utf8(name);
    Bytes stored = tx.get(table, key);
    if (stored == null) {
      return null;
    }
    Hold hold = Hold.decode(key, stored);
    boolean isParty =
        anyHold
            || hold.isControlledIn(tx)
            || Access.spends(tx, hold.from())
            || Access.spends(tx, hold.to());
    return isParty ? hold : null;
  }

  private static void requireRulesAllow(
      Transaction tx,
      Rules rules,
      Kind kind,
      Hold hold,
      long amount,
      @Nullable String message,
      @Nullable String reference) {
    rules.requireAllow(
        tx, kind, hold.from(), hold.to(), amount, hold.currency(), hold.hold(), message, reference);
  }

  private static void close(Transaction tx, Hold hold, long returned, How how) {
    addHeld(tx, hold, -hold.amount());
    if (returned > 0) {
      Settlement.addAvailable(tx, hold.from(), hold.currency(), returned);
    }
    Bytes key = Bytes.utf8(hold.hold());
    if (tx.hasWritten(Tables.HOLDS, key)) {
      PassingHold.append(tx, hold);
    }
    tx.delete(Tables.HOLDS, key);
    tx.remember(Tables.HOLDS, key);
    EndedHold.append(tx, hold, how, returned);
  }

  private static void addHeld(Transaction tx, Hold hold, long delta) {
    tx.add(Tables.HELD, Keys.balance(hold.from(), hold.currency()), delta, Bound.NONE);
  }

  /** Only a UUID of version 7 shows that no earlier release can have had the name. */
  private static boolean isNamedSinceUpgrade(Transaction tx, Hold hold) {
    LedgerTime.Start upgrade = LedgerTime.start(tx);
    return upgrade != null
        && RequestId.dateMillis(Bytes.utf8(Keys.localPart(hold.hold()))) > upgrade.millis();
  }
}
