package io.tidemark.api;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An error reply. It has no stack trace, because it is an answer rather than a bug, and an
 * overloaded node gives many.
 */
public final class TidemarkException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;
  private final Duration retryAfter;
  private final transient @Nullable TxId version;
  private transient @Nullable Bytes malformedInput;

  public TidemarkException(ErrorCode code, String message) {
    this(code, message, Duration.ZERO, null);
  }

  public TidemarkException(
      ErrorCode code, String message, Duration retryAfter, @Nullable TxId version) {
    this(code, message, retryAfter, version, null);
  }

  private TidemarkException(
      ErrorCode code,
      String message,
      Duration retryAfter,
      @Nullable TxId version,
      @Nullable Throwable cause) {
    super(message, cause, false, false);
    this.code = Objects.requireNonNull(code);
    this.retryAfter = Objects.requireNonNull(retryAfter);
    this.version = version;
  }

  public static TidemarkException badRequest(String message) {
    return new TidemarkException(ErrorCode.BAD_REQUEST, message);
  }

  /** The same error with a cause, which only callers in this process see. */
  public TidemarkException withCause(Throwable cause) {
    return new TidemarkException(code, getMessage(), retryAfter, version, cause);
  }

  /** The same error, noting that it came from decoding these bytes. */
  TidemarkException causedBy(Bytes input) {
    var copy = new TidemarkException(code, getMessage(), retryAfter, version);
    copy.malformedInput = input;
    return copy;
  }

  public static TidemarkException forbidden(String message) {
    return new TidemarkException(ErrorCode.FORBIDDEN, message);
  }

  public static TidemarkException unavailable(String message) {
    return new TidemarkException(ErrorCode.UNAVAILABLE, message);
  }

  public static TidemarkException overloaded(String message, Duration retryAfter) {
    return new TidemarkException(ErrorCode.OVERLOADED, message, retryAfter, null);
  }

  /** An error about one version, which the message should name too. */
  public static TidemarkException about(ErrorCode code, TxId version, String message) {
    return new TidemarkException(code, message, Duration.ZERO, version);
  }

  public ErrorCode code() {
    return code;
  }

  /** How long to wait before trying again; zero if there is no advice. */
  public Duration retryAfter() {
    return retryAfter;
  }

  /**
   * The version that the error is about: the oldest available for {@code TOO_OLD}, the Invalid one
   * for {@code ROLLED_BACK}, for {@code UNKNOWN} an ID that commits only if the write has done what
   * it asked. For {@code UNAVAILABLE} it is one that a procedure waits for. If that can never
   * arrive, the caller gets {@code ROLLED_BACK} or {@code LOST} instead.
   */
  public Optional<TxId> version() {
    return Optional.ofNullable(version);
  }

  /** The bytes that could not be decoded, by which the store tells a bad row from a bad request. */
  public Optional<Bytes> malformedInput() {
    return Optional.ofNullable(malformedInput);
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
