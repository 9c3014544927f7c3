package io.tidemark.store.txn;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a write.
 *
 * @param requestId the caller's name for the request, which makes it take effect once however often
 *     it is sent; null if every attempt is to take effect
 * @param firstAttemptMillis the caller's wall clock at its first attempt, or zero if it did not say
 * @param serial that of the client's certificate; empty for a caller within the process, unless
 *     that is a sweep
 */
public record Request(
    Principal caller,
    @Nullable Bytes requestId,
    long firstAttemptMillis,
    Operation operation,
    String serial) {
  /** With an application's name it stands for the serial, and so stays with the request. */
  private static final String SWEEP = "sweep:";

  public Request(
      Principal caller, @Nullable Bytes requestId, long firstAttemptMillis, Operation operation) {
    this(caller, requestId, firstAttemptMillis, operation, "");
  }

  /** A request without an ID. */
  public static Request of(Principal caller, Operation operation) {
    return new Request(caller, null, 0, operation);
  }

  /** A call that the leader makes for a {@link io.tidemark.api.procedure.Sweep}. */
  public static Request ofSweep(Principal node, String application, Operation.Call call) {
    return new Request(node, null, 0, call, SWEEP + application);
  }

  public boolean isSweep() {
    return serial.startsWith(SWEEP);
  }

  /** The application that has declared the sweep, or null if this is no sweep's call. */
  public @Nullable String sweepingApplication() {
    return isSweep() ? serial.substring(SWEEP.length()) : null;
  }

  /** This request, from the holder of a certificate. */
  public Request certified(String bySerial) {
    return new Request(caller, requestId, firstAttemptMillis, operation, bySerial);
  }

  /** Whether its caller is outside the process, and so may be revoked or be told too much. */
  public boolean isFromClient() {
    return !serial.isEmpty() && !isSweep();
  }
}
