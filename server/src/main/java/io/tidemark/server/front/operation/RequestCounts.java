package io.tidemark.server.front.operation;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.server.metrics.ClientExpiries;
import io.tidemark.server.metrics.IdentityCounts;
import io.tidemark.server.vitals.WriteNotes;
import io.tidemark.wire.v1.Request.OperationCase;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Counts requests and failures, and slows whoever is being shed. Any thread may count. */
public final class RequestCounts {
  private final Map<OperationCase, Counter> requests = new EnumMap<>(OperationCase.class);
  private final Map<ErrorCode, Counter> failures = new EnumMap<>(ErrorCode.class);
  private final Counter admitted;
  private final EventReaders eventReaders = new EventReaders(System::nanoTime);
  private final IdentityCounts identities = new IdentityCounts();
  private final WriteNotes notes = new WriteNotes();
  private final InvalidReplies invalidReplies = new InvalidReplies(System::nanoTime);
  private final ClientExpiries expiries;

  public RequestCounts(MeterRegistry registry) {
    expiries = new ClientExpiries(registry);
    for (OperationCase operation : OperationCase.values()) {
      String name = operation.name().toLowerCase(Locale.ROOT);
      requests.put(
          operation,
          Counter.builder("tidemark.requests")
              .description("Requests received")
              .tag("operation", name)
              .register(registry));
    }
    for (ErrorCode code : ErrorCode.values()) {
      failures.put(
          code,
          Counter.builder("tidemark.failures")
              .description("Requests answered with an error")
              .tag("code", code.name())
              .register(registry));
    }
    admitted =
        Counter.builder("tidemark.writes.admitted")
            .description("Writes let in for execution")
            .register(registry);
  }

  void countRequest(OperationCase operation) {
    Objects.requireNonNull(requests.get(operation)).increment();
  }

  void countCaller(Caller caller) {
    expiries.saw(caller.principal(), caller.expiryMillis());
  }

  void countAdmitted() {
    admitted.increment();
  }

  /** Answers with a failure. Only the origin's loop may call this. */
  void fail(ReplyChannel origin, long tag, TidemarkException error) {
    countFailure(origin, error);
    origin.reply(ClientErrors.reply(tag, error));
  }

  /** Call it just before the failure is told, on the origin's loop. */
  void countFailure(ReplyChannel origin, TidemarkException error) {
    Objects.requireNonNull(failures.get(error.code())).increment();
    if (error.code() == ErrorCode.OVERLOADED) {
      // Even a refusal costs the loop something. Not reading the next request costs nothing.
      origin.slowDown(origin.caller().account().refusals().delayNanos(System.nanoTime()));
    }
  }

  IdentityCounts identities() {
    return identities;
  }

  WriteNotes notes() {
    return notes;
  }

  InvalidReplies invalidReplies() {
    return invalidReplies;
  }

  /** How many requests of all kinds have arrived. */
  public long received() {
    double sum = 0;
    for (Counter counter : requests.values()) {
      sum += counter.count();
    }
    return (long) sum;
  }

  /** How many writes have been let in. */
  public long admitted() {
    return (long) admitted.count();
  }

  long failures(ErrorCode code) {
    return (long) Objects.requireNonNull(failures.get(code)).count();
  }

  EventReaders eventReaders() {
    return eventReaders;
  }
}
