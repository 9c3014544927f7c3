package io.tidemark.store.watch;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.store.os.Brake;
import io.tidemark.store.os.RunMeter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One run of a procedure, while it lasts. */
public final class RunningCall {
  /** Why it runs. */
  public enum Kind {
    FIRST_RUN,
    RERUN,
    QUERY
  }

  private final String procedure;
  private final Bytes arguments;
  private final Principal caller;
  private final @Nullable Bytes requestId;
  private final Kind kind;
  private final Brake brake = new Brake();
  private final RunMeter meter;

  /** Make it on the thread that runs the procedure. */
  public RunningCall(
      String procedure,
      Bytes arguments,
      Principal caller,
      @Nullable Bytes requestId,
      Kind kind,
      RunMeter meter) {
    this.meter = meter;
    this.procedure = procedure;
    this.arguments = arguments;
    this.caller = caller;
    this.requestId = requestId;
    this.kind = kind;
  }

  public String procedure() {
    return procedure;
  }

  public Principal caller() {
    return caller;
  }

  public Kind kind() {
    return kind;
  }

  public boolean hasUsedUp(Duration limit, long elapsedNanos) {
    return meter.isOverdue(elapsedNanos, limit);
  }

  public Brake brake() {
    return brake;
  }

  /** The procedure, a space, and a hash that is equal for every resend of the call, on any node. */
  public String fingerprint() {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    Bytes id = Objects.requireNonNullElse(requestId, Bytes.EMPTY);
    hasher
        .putString(caller.name(), StandardCharsets.UTF_8)
        .putInt(id.length())
        .putBytes(id.array());
    return procedure + " " + hasher.putBytes(arguments.array()).hash();
  }
}
