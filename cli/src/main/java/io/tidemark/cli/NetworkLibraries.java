package io.tidemark.cli;

import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.util.BouncyCastleUtil;
import io.tidemark.api.Json;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Loads what a connection needs, while the command reads its arguments and files. */
final class NetworkLibraries {
  private NetworkLibraries() {}

  /** A failure shows again when the command comes to use the library. */
  static void loadInBackground() {
    Executor newThread = Thread.ofPlatform().daemon().name("load-", 0)::start;
    List<Supplier<Object>> libraries =
        List.of(
            GrpcSslContexts::forClient,
            BouncyCastleUtil::isBcPkixAvailable,
            TidemarkGrpc::getSessionMethod,
            NetworkLibraries::useCurve,
            () -> Json.write(List.of()),
            () -> List.of(Epoll.isAvailable(), NettyChannelBuilder.forTarget("unused")));

    for (Supplier<Object> library : libraries) {
      var _ = CompletableFuture.supplyAsync(library, newThread);
    }
  }

  /** The first use of an elliptic curve builds its tables, which checking a certificate needs. */
  private static KeyPair useCurve() {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(256);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
