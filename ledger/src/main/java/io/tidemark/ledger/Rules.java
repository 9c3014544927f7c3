package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.ledger.ProposedPayment.Kind;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * What the operator has laid down for all members' payments. It is one row of settings, so a
 * payment makes one look-up for it, and has no read to validate.
 *
 * @param policy the procedure of the {@link Policy}, if there is one
 */
public record Rules(@Nullable String policy, @Nullable Cutoff cutoff) {
  static final Rules NONE = new Rules(null, null);

  private static final Bytes KEY = Bytes.utf8("rules");

  /** Reads the value of {@link Tables#RULES}. */
  static Rules decode(Bytes value) {
    Decoder in = new Decoder(value);
    long atMs = in.number();
    long untilMs = in.number();
    return new Rules(in.rest(), atMs == 0 ? null : new Cutoff(atMs, untilMs == 0 ? null : untilMs));
  }

  static Rules in(Reader state) {
    Bytes stored = state.get(Tables.RULES, KEY);
    return stored == null ? NONE : decode(stored);
  }

  /** It never runs the policy that it replaces, so that a broken one can always be cleared. */
  static void setPolicy(Transaction tx, Policy policy) {
    Access.requireRunsNetwork(tx, "set the policy");
    String procedure = policy.procedure();
    if (procedure != null) {
      if (procedure.startsWith(Ledger.NAME + '.') || procedure.startsWith("sys.")) {
        throw TidemarkException.badRequest(procedure + " is built in, and cannot be the policy");
      }
      if (!tx.hasProcedure(procedure)) {
        throw Declines.NO_SUCH_PROCEDURE;
      }
    }
    new Rules(procedure, in(tx).cutoff).store(tx);
  }

  static void setCutoff(Transaction tx, Cutoff cutoff) {
    Access.requireRunsNetwork(tx, "set the cut-off");
    new Rules(in(tx).policy, cutoff.atMs() == null ? null : cutoff).store(tx);
  }

  /** Lifts a cut-off that was to last until the close. */
  static void reopenAtClose(Transaction tx) {
    Rules rules = in(tx);
    if (rules.cutoff != null && rules.cutoff.untilMs() == null && rules.cutoff.isInForce(tx)) {
      new Rules(rules.policy, null).store(tx);
    }
  }

  /** Declines a member's payment if the cut-off or the policy is against it. */
  void requireAllow(
      Transaction tx,
      Kind kind,
      String from,
      String to,
      long amount,
      String currency,
      @Nullable String hold,
      @Nullable String message,
      @Nullable String reference) {
    if (cutoff != null && cutoff.isInForce(tx)) {
      throw Declines.PAST_CUTOFF;
    }
    if (policy != null) {
      if (!tx.hasProcedure(policy)) {
        throw TidemarkException.unavailable(
            "the ledger's policy is %s, which no application has any more. An operator must deploy it again, or clear the policy"
                .formatted(policy));
      }
      String application = tx.callingApplication();
      tx.call(
          policy,
          new ProposedPayment(
              kind, from, to, amount, currency, hold, message, application, reference));
    }
  }

  /** The same for a netting, which the policy sees as {@linkplain Kind#NETTING payments}. */
  void requireAllow(Transaction tx, Netting netting) {
    if (policy == null && cutoff == null) {
      return;
    }
    Iterator<Netting.Leg> debits =
        netting.legs().stream().filter(leg -> leg.amount() < 0).iterator();
    String payer = "";
    long unmatched = 0;
    for (Netting.Leg leg : netting.legs()) {
      for (long owed = leg.amount(); owed > 0; ) {
        if (unmatched == 0) {
          Netting.Leg debit = debits.next();
          payer = debit.account();
          unmatched = -debit.amount();
        }
        long part = Math.min(owed, unmatched);
        requireAllow(
            tx,
            Kind.NETTING,
            payer,
            leg.account(),
            part,
            netting.currency(),
            null,
            netting.message(),
            netting.reference());
        owed -= part;
        unmatched -= part;
      }
    }
  }

  /** Writes only a change, since that makes every transaction in flight run again. */
  private void store(Transaction tx) {
    if (equals(in(tx))) {
      return;
    }
    if (equals(NONE)) {
      tx.delete(Tables.RULES, KEY);
      return;
    }
    Cutoff times = cutoff == null ? Cutoff.NONE : cutoff;
    Encoder row = new Encoder().number(orZero(times.atMs())).number(orZero(times.untilMs()));
    tx.put(Tables.RULES, KEY, row.finish(policy));
  }

  private static long orZero(@Nullable Long millis) {
    return millis == null ? 0 : millis;
  }
}
