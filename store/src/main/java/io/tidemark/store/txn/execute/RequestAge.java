package io.tidemark.store.txn.execute;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.Snapshot;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.request.FinishUpgrade;
import io.tidemark.store.txn.request.OldSpellings;
import io.tidemark.store.txn.request.RequestSpelling;
import io.tidemark.store.txn.request.UnfinishedUpgrade;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Predicate;

/**
 * Decides whether a request ID that was not found is really new.
 *
 * <p>The store forgets only what its horizon names: old dated IDs, and some callers' undated ones.
 * That is a committed fact, so no clock and no setting can let a forgotten ID run again. The
 * retention refuses a little sooner than the horizon does, so that callers see a limit which they
 * can predict.
 */
record RequestAge(
    Duration retention, UnfinishedUpgrade upgrade, Predicate<String> refusesUndatedIds) {
  /** How far ahead of the cluster's a client's clock may be when it states its first attempt. */
  private static final long CLOCK_SKEW_MILLIS = Duration.ofMinutes(10).toMillis();

  /** Refuses an attempt to run a request that may have run before. */
  void requireNew(Attempt<?> attempt, Bytes id, Bytes packedId, Snapshot snapshot) {
    Request request = attempt.request;
    long nowMillis = attempt.millis;
    RequestSpelling.requireSingle(id);
    boolean cancels = request.operation() instanceof Operation.Cancel;
    RequestSpelling.requireNoHeaderTwin(
        request.caller(),
        id,
        snapshot,
        upgrade.spellingsAt(snapshot),
        cancels ? ErrorCode.BAD_REQUEST : ErrorCode.REQUEST_EXPIRED);
    ErrorCode code = cancels ? ErrorCode.TOO_OLD : ErrorCode.REQUEST_EXPIRED;
    long dateMillis = RequestId.packedDateMillis(packedId.array(), 0, packedId.length());
    // The stated time proves nothing, as a resend may state another. So it can only add refusals.
    long firstMillis = request.firstAttemptMillis();
    long oldestMillis = frozenFloor(snapshot);
    if (dateMillis != RequestId.UNDATED) {
      requireKept(dateMillis, nowMillis, snapshot, code);
    } else {
      requireNotForgotten(request.caller(), snapshot, code);
      long aheadMillis = firstMillis - nowMillis - CLOCK_SKEW_MILLIS;
      if (aheadMillis > 0 && Duration.ofMillis(aheadMillis).compareTo(attempt.clockDoubt) > 0) {
        throw TidemarkException.badRequest(
            "the first attempt is dated in the future; check the client's clock");
      }
      oldestMillis = Math.max(oldestMillis, nowMillis - retention.toMillis());
    }
    if (cancels) {
      requireAfterFrozenFloor(id, firstMillis, snapshot);
    } else if (firstMillis != 0 && firstMillis <= oldestMillis) {
      throw tooOld(ErrorCode.REQUEST_EXPIRED, "the first attempt", firstMillis, oldestMillis);
    }
    if (upgrade.hasOldIdsAt(snapshot)) {
      RequestSpelling.requireNoPaddedTwin(request.caller(), id, snapshot, code);
    }
    if (upgrade.holdsAt(snapshot) && !cancels && frozenFloor(snapshot) > 0 && !isUuid7(id)) {
      throw new TidemarkException(
          code,
          "release 0.1.0 may have run this request and forgotten its ID. If this is a resend, do not send it again. A new request needs a UUIDv7 until an admin has called "
              + FinishUpgrade.PROCEDURE);
    }
    if (dateMillis == RequestId.UNDATED
        && !cancels
        && refusesUndatedIds.test(request.caller().name())) {
      throw TidemarkException.forbidden(
          "the disks have no room for more undated request IDs of %s, which are kept for good. This request has not run. Give it a UUIDv7, or an ID that starts with YYYY-MM-DD/"
              .formatted(request.caller().name()));
    }
  }

  /** Throws unless the store would still have this ID if it had run. */
  void requireRemembered(Principal caller, Bytes id, long nowMillis, Snapshot snapshot) {
    RequestSpelling.requireSingle(id);
    RequestSpelling.requireNoHeaderTwin(
        caller, id, snapshot, OldSpellings.ANY, ErrorCode.BAD_REQUEST);
    long dateMillis = RequestId.dateMillis(id);
    if (dateMillis != RequestId.UNDATED) {
      requireKept(dateMillis, nowMillis, snapshot, ErrorCode.TOO_OLD);
    } else {
      requireNotForgotten(caller, snapshot, ErrorCode.TOO_OLD);
    }
    if (upgrade.hasOldIdsAt(snapshot)) {
      RequestSpelling.requireNoPaddedTwin(caller, id, snapshot, ErrorCode.TOO_OLD);
    }
    requireAfterFrozenFloor(id, 0, snapshot);
  }

  /**
   * Only its first attempt, which is zero if not stated, or the time in a UUID can show that an ID
   * was not forgotten. A day meant nothing to 0.1.0, and may be a value date long after the
   * request.
   */
  private static void requireAfterFrozenFloor(Bytes id, long firstMillis, Snapshot snapshot) {
    long floorMillis = frozenFloor(snapshot);
    if (floorMillis > 0 && firstMillis <= floorMillis && (firstMillis != 0 || !isUuid7(id))) {
      throw new TidemarkException(
          ErrorCode.TOO_OLD,
          "the request has not run since %s, and release 0.1.0 forgot earlier ones. If it was first sent later, state that time to cancel it"
              .formatted(Instant.ofEpochMilli(floorMillis)));
    }
  }

  private static boolean isUuid7(Bytes id) {
    return RequestId.dateMillis(id) != RequestId.UNDATED && !id.asUtf8().contains("/");
  }

  private static void requireNotForgotten(Principal caller, Snapshot snapshot, ErrorCode code) {
    if (snapshot.latestHorizon().hasForgotten(caller.name())) {
      throw new TidemarkException(
          code,
          "an admin has had the undated request IDs of %s forgotten. If this one was sent before, it may have taken effect. A new request needs a UUIDv7, or an ID that starts with YYYY-MM-DD/"
              .formatted(caller.name()));
    }
  }

  private void requireKept(long dateMillis, long nowMillis, Snapshot snapshot, ErrorCode code) {
    long floorMillis =
        Math.max(snapshot.latestHorizon().forgottenBeforeMs(), frozenFloor(snapshot));
    long oldestMillis = Math.max(nowMillis - retention.toMillis(), floorMillis);
    if (dateMillis < oldestMillis) {
      throw tooOld(code, "the request ID", dateMillis, oldestMillis);
    }
  }

  /** Release 0.1.0 forgot by the time of the transaction, and a client's clock may be ahead. */
  private static long frozenFloor(Snapshot snapshot) {
    long floorMillis = snapshot.requestFloorMillis();
    return floorMillis == 0 ? 0 : floorMillis + CLOCK_SKEW_MILLIS;
  }

  private static TidemarkException tooOld(ErrorCode code, String what, long millis, long oldest) {
    return new TidemarkException(
        code,
        "%s is dated %s, and only requests since %s are accepted. If it was sent before, it may have taken effect"
            .formatted(what, Instant.ofEpochMilli(millis), Instant.ofEpochMilli(oldest)));
  }
}
