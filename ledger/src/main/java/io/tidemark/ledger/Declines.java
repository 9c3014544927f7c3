package io.tidemark.ledger;

import io.tidemark.api.procedure.Decline;

/** Every way in which the ledger says no. A decline is recorded, and moves no money. */
public final class Declines {
  public static final Decline INSUFFICIENT_FUNDS = new Decline("insufficient_funds");

  /** The account does not exist, or is in another currency. */
  public static final Decline NO_SUCH_ACCOUNT = new Decline("no_such_account");

  /** The account was opened before, with another currency or opening balance. */
  public static final Decline ACCOUNT_EXISTS = new Decline("account_exists");

  /** The account's details have changed since the revision that the caller named. */
  public static final Decline STALE_REVISION = new Decline("stale_revision");

  /** No account has that bank's name. */
  public static final Decline NO_SUCH_BANK = new Decline("no_such_bank");

  /** The paying bank is frozen. */
  public static final Decline BANK_FROZEN = new Decline("bank_frozen");

  /** The bank to be paid has been revoked. */
  public static final Decline BANK_REVOKED = new Decline("bank_revoked");

  /** The grantee would go on using the account, under its grant on the whole bank. */
  public static final Decline WIDER_GRANT = new Decline("wider_grant");

  /** A cycle of that name was closed before. */
  public static final Decline CYCLE_CLOSED = new Decline("cycle_closed");

  public static final Decline NO_SUCH_CYCLE = new Decline("no_such_cycle");

  /** The transaction made no payment, or none that is the caller's business. */
  public static final Decline NO_SUCH_PAYMENT = new Decline("no_such_payment");

  /** A hold of that name is open or has been, or may have been under release 0.1.0. */
  public static final Decline HOLD_EXISTS = new Decline("hold_exists");

  /** The hold is closed, never existed, or is none of the caller's business. */
  public static final Decline NO_SUCH_HOLD = new Decline("no_such_hold");

  public static final Decline HOLD_EXPIRED = new Decline("hold_expired");
  public static final Decline HOLD_NOT_EXPIRED = new Decline("hold_not_expired");

  /** The capture is for more than the hold has left. */
  public static final Decline EXCEEDS_HOLD = new Decline("exceeds_hold");

  /** Only the hold's controller may capture it, or release it before it expires. */
  public static final Decline HOLD_CONTROLLED = new Decline("hold_controlled");

  /** The grantee or the controller names no active application. */
  public static final Decline NO_SUCH_APPLICATION = new Decline("no_such_application");

  /** No active application has the procedure that was to be the policy. */
  public static final Decline NO_SUCH_PROCEDURE = new Decline("no_such_procedure");

  /** The operator's {@link Cutoff} is in force. */
  public static final Decline PAST_CUTOFF = new Decline("past_cutoff");

  private Declines() {}
}
