package io.tidemark.server.front.request;

import com.google.common.base.Suppliers;
import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.SimpleDecoratingHttpService;
import io.netty.channel.Channel;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import io.tidemark.api.Names;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.replica.answer.PendingWrites;
import io.tidemark.server.front.admission.Admission;
import io.tidemark.server.front.admission.FairBudget;
import io.tidemark.server.front.admission.IdentityBudget;
import io.tidemark.server.front.admission.ReservedRoom;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.identity.NodeTls;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Stands before every service: identifies the caller, opens a {@link CallContext} or refuses it,
 * receives the request's body within the caller's share of memory, and reserves its worst case.
 */
public final class CallInterceptor {
  private static final AttributeKey<Client> CLIENT =
      AttributeKey.valueOf(CallInterceptor.class, "client");
  private static final AttributeKey<CallContext> CONTEXT =
      AttributeKey.valueOf(CallInterceptor.class, "visit");

  /** By this a program tells itself from others with its certificate. */
  private static final String TOKEN_HEADER = "tidemark-client";

  /** By this a program with a token acknowledges the notice of an undone write. */
  private static final String NOTICED_HEADER = "tidemark-noticed";

  /** How many refusals an identity may leave untaken before its connections are closed. */
  private static final int UNTAKEN_REFUSALS = 2048;

  /** What differs between the interfaces. */
  public interface Protocol {
    /** Throws {@link TidemarkException} if the call's headers alone are reason to refuse it. */
    default void checkHeaders(ServiceRequestContext context) {}

    /** Whether the client sends a stream of messages, and not one body. */
    boolean streamsRequests(ServiceRequestContext context);

    int maxBodyBytes();

    /**
     * Reserves the most that this body can come to once it is parsed, or throws {@link
     * TidemarkException}. It returns null for a body so small that its request is charged instead.
     */
    @Nullable ReservedRoom reserve(
        ServiceRequestContext context, ByteBuffer body, IdentityBudget account);

    HttpResponse refusal(ServiceRequestContext context, TidemarkException error);
  }

  /** What is kept for one connection. */
  private record Client(
      Caller caller, String source, PooledWrites.Connection own, UntakenReplies untaken) {}

  private final NodeTls tls;
  private final Admission admission;
  private final Consumer<Caller> check;
  private final PooledWrites pooled;
  private final Map<EventExecutor, Mailbox> mailboxes = new ConcurrentHashMap<>();

  /** {@code check} throws for a caller that is not welcome. */
  public CallInterceptor(
      NodeTls tls, Admission admission, Consumer<Caller> check, PooledWrites pooled) {
    this.tls = tls;
    this.admission = admission;
    this.check = check;
    this.pooled = pooled;
  }

  /** The visit of a call that has passed the gate. */
  public static CallContext callContext(ServiceRequestContext context) {
    return Objects.requireNonNull(context.attr(CONTEXT));
  }

  /** The service, behind this gate. */
  public HttpService guard(HttpService service, Protocol protocol) {
    return new SimpleDecoratingHttpService(service) {
      // Armeria would otherwise hold a unary call's whole body before the gate has seen it.
      @Override
      public ExchangeType exchangeType(RoutingContext routing) {
        return super.exchangeType(routing).isResponseStreaming()
            ? ExchangeType.BIDI_STREAMING
            : ExchangeType.REQUEST_STREAMING;
      }

      @Override
      public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
        CallContext callContext;
        try {
          callContext = open(context, protocol);
        } catch (TidemarkException e) {
          return protocol.refusal(context, e);
        }
        // The context keeps the original request: updating it would replace its raw path, and with
        // it the key, by the normalised one.
        if (protocol.streamsRequests(context)) {
          return call(service, context, request.mapData(data -> unlessDropped(data, callContext)));
        }
        Consumer<ByteBuffer> admit =
            body ->
                callContext.reserved(
                    protocol.reserve(context, body, callContext.caller().account()));
        return HttpResponse.of(
            Upload.collect(context, request, callContext, protocol.maxBodyBytes(), admit)
                .handle(
                    (body, thrown) ->
                        switch (thrown) {
                          case null ->
                              call(service, context, HttpRequest.of(request.headers(), body));
                          case TidemarkException error -> protocol.refusal(context, error);
                          default -> HttpResponse.ofFailure(thrown);
                        }));
      }
    };
  }

  private static HttpData unlessDropped(HttpData data, CallContext callContext) {
    if (callContext.takesStreamed(data.length())) {
      return data;
    }
    data.close();
    return HttpData.empty();
  }

  private static HttpResponse call(
      HttpService service, ServiceRequestContext context, HttpRequest request) {
    try {
      return service.serve(context, request);
    } catch (Exception e) {
      return HttpResponse.ofFailure(e);
    }
  }

  /** A refused call is counted like any other, as it too holds memory until its reply is taken. */
  private CallContext open(ServiceRequestContext context, Protocol protocol) {
    Channel connection = Objects.requireNonNull(context.log().partial().channel());
    Attribute<Client> known = connection.attr(CLIENT);
    if (known.get() == null) {
      known.set(newClient(context, connection));
    }
    Client client = known.get();
    Caller caller = client.caller();
    FairBudget.Share calls = caller.account().calls();
    boolean hasRoom = calls.hasRoomFor(1);
    if (!calls.hasRoomFor(-UNTAKEN_REFUSALS)) {
      var _ = connection.pipeline().firstContext().close();
    }
    List<String> tokens = context.request().headers().getAll(TOKEN_HEADER);
    String token =
        tokens.size() == 1 && Names.isValid(tokens.getFirst()) ? tokens.getFirst() : null;
    String noticedText = context.request().headers().get(NOTICED_HEADER);
    TxId noticed = noticedText == null ? null : idOrNull(noticedText);
    var callContext =
        new CallContext(
            caller,
            mailboxes.computeIfAbsent(context.eventLoop().withoutContext(), Mailbox::new),
            writesOf(client, token, protocol.streamsRequests(context)),
            client.untaken(),
            protocol.streamsRequests(context));
    context.setAttr(CONTEXT, callContext);
    var _ = context.log().whenComplete().thenRun(callContext::end);
    check.accept(caller);
    if (!hasRoom) {
      throw TidemarkException.overloaded(
          "this identity has too many calls open on this node", Duration.ofSeconds(1));
    }
    if (token == null && !tokens.isEmpty()) {
      throw TidemarkException.badRequest(
          "give one Tidemark-Client of up to 64 letters, digits, '.', '-' or '_', starting with a letter or digit");
    }
    if (noticed == null && noticedText != null) {
      throw TidemarkException.badRequest(
          "give Tidemark-Noticed the txid of a notice, such as 2.451");
    }
    if (noticed != null) {
      callContext.acknowledge(noticed);
    }
    protocol.checkHeaders(context);
    return callContext;
  }

  private static @Nullable TxId idOrNull(String text) {
    try {
      return TxId.parse(text);
    } catch (TidemarkException _) {
      return null;
    }
  }

  private PendingWrites writesOf(Client client, @Nullable String token, boolean isSession) {
    Principal identity = client.caller().principal();
    if (token != null) {
      return pooled.ofToken(client.own(), identity, token);
    }
    return isSession
        ? pooled.ofSession(client.own())
        : pooled.ofSingle(client.own(), identity, client.source());
  }

  private Client newClient(ServiceRequestContext context, Channel connection) {
    Caller caller = identify(context);
    String address = context.remoteAddress().getAddress().getHostAddress();
    return new Client(
        caller,
        caller.serial() + '@' + address,
        new PooledWrites.Connection(),
        new UntakenReplies(connection, caller.account().replyBytes()));
  }

  private Caller identify(ServiceRequestContext context) {
    try {
      Identity identity = tls.identify(Objects.requireNonNull(context.sslSession()));
      InetSocketAddress from = context.remoteAddress();
      InetSocketAddress to = context.localAddress();
      return new Caller(
          identity.principal(),
          identity.serial(),
          identity.expiry().toEpochMilli(),
          admission.account(identity.principal()),
          Suppliers.memoize(() -> LocalSockets.isOwners(from, to)));
    } catch (SSLPeerUnverifiedException e) {
      throw TidemarkException.forbidden(String.valueOf(e.getMessage()));
    }
  }
}
