package io.tidemark.server.front.http;

import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.request.CallContext;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.server.front.request.Source;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Moves a source into a streamed response, one part at a time. */
final class HttpPump<T extends Message> {
  private final CallContext callContext;
  private final Source<T> source;
  private final MediaType type;
  private final Function<T, HttpData> encode;
  private final HttpResponseWriter body = HttpResponse.streaming();

  /** Decided by the first part, so that an error at the start has its proper status code. */
  private final CompletableFuture<HttpResponse> response = new CompletableFuture<>();

  HttpPump(
      CallContext callContext, Source<T> source, MediaType type, Function<T, HttpData> encode) {
    this.callContext = callContext;
    this.source = source;
    this.type = type;
    this.encode = encode;
  }

  HttpResponse start() {
    HttpResponse whole = HttpResponse.of(response);
    var _ = whole.whenComplete().whenComplete((_, _) -> source.close());
    fetch(0);
    return whole;
  }

  private void fetch(int lastBytes) {
    callContext.handedOver(lastBytes);
    callContext.fetch(source, this::deliver);
  }

  private void deliver(Optional<T> part, @Nullable Throwable thrown) {
    if (thrown != null) {
      fail(ClientErrors.explain(thrown));
      return;
    }
    if (!response.isDone()) {
      body.write(ResponseHeaders.builder(HttpStatus.OK).contentType(type).build());
      response.complete(body);
    }
    if (part.isEmpty()) {
      body.close();
      return;
    }
    HttpData data = encode.apply(part.get());
    int bytes = data.length();
    callContext.holdOutput(bytes);
    if (body.tryWrite(data)) {
      var _ = body.whenConsumed().thenRunAsync(() -> fetch(bytes), callContext.mailbox()::post);
    }
  }

  private void fail(TidemarkException error) {
    if (response.complete(Responses.error(error))) {
      return;
    }
    // Lines of JSON can end with the reason. Any other body must be seen to break off.
    if (type.equals(HttpApi.JSON_LINES) && body.tryWrite(Responses.lastLine(error))) {
      body.close();
    } else {
      body.abort();
    }
  }
}
