package io.tidemark.server.front.grpc;

import com.google.protobuf.Message;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.request.CallContext;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.server.front.request.Source;
import io.tidemark.wire.Wire;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Moves a source into a server stream, one part at a time. */
final class GrpcPump<T extends Message> {
  private final CallContext callContext;
  private final Source<T> source;
  private final ServerCallStreamObserver<T> stream;
  private boolean fetching;
  private int partBytes;

  private GrpcPump(CallContext callContext, Source<T> source, ServerCallStreamObserver<T> stream) {
    this.callContext = callContext;
    this.source = source;
    this.stream = stream;
  }

  static <T extends Message> void start(
      CallContext callContext, Function<Caller, Source<T>> open, StreamObserver<T> observer) {
    var stream = (ServerCallStreamObserver<T>) observer;
    try {
      var pump = new GrpcPump<>(callContext, open.apply(callContext.caller()), stream);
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
      callContext.handedOver(partBytes);
      callContext.fetch(source, this::deliver);
    }
  }

  private void deliver(Optional<T> part, @Nullable Throwable thrown) {
    if (stream.isCancelled()) {
      return;
    }
    if (thrown != null) {
      source.close();
      stream.onError(GrpcErrors.exception(Wire.failure(ClientErrors.explain(thrown))));
    } else if (part.isEmpty()) {
      source.close();
      stream.onCompleted();
    } else {
      fetching = false;
      partBytes = part.get().getSerializedSize();
      callContext.holdOutput(partBytes);
      stream.onNext(part.get());
    }
  }
}
