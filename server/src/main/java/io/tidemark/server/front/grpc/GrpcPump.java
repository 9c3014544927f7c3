package io.tidemark.server.front.grpc;

import com.google.protobuf.Message;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.Failures;
import io.tidemark.server.front.request.Source;
import io.tidemark.server.front.request.Visit;
import io.tidemark.wire.Wire;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Moves a source into a server stream, one part at a time. */
final class GrpcPump<T extends Message> {
  private final Visit visit;
  private final Source<T> source;
  private final ServerCallStreamObserver<T> stream;
  private boolean fetching;
  private int partBytes;

  private GrpcPump(Visit visit, Source<T> source, ServerCallStreamObserver<T> stream) {
    this.visit = visit;
    this.source = source;
    this.stream = stream;
  }

  static <T extends Message> void start(
      Visit visit, Function<Caller, Source<T>> open, StreamObserver<T> observer) {
    var stream = (ServerCallStreamObserver<T>) observer;
    try {
      var pump = new GrpcPump<>(visit, open.apply(visit.caller()), stream);
      stream.setOnCancelHandler(pump.source::close);
      stream.setOnReadyHandler(pump::fetch);
      pump.fetch();
    } catch (TidemarkException e) {
      stream.onError(GrpcErrors.exception(Wire.failure(e)));
    }
  }

  private void fetch() {
    if (!fetching && stream.isReady()) {
      fetching = true;
      visit.handedOver(partBytes);
      visit.fetch(source, this::deliver);
    }
  }

  private void deliver(Optional<T> part, @Nullable Throwable thrown) {
    if (stream.isCancelled()) {
      return;
    }
    if (thrown != null) {
      source.close();
      stream.onError(GrpcErrors.exception(Wire.failure(Failures.explain(thrown))));
    } else if (part.isEmpty()) {
      source.close();
      stream.onCompleted();
    } else {
      fetching = false;
      partBytes = part.get().getSerializedSize();
      visit.holdOutput(partBytes);
      stream.onNext(part.get());
    }
  }
}
