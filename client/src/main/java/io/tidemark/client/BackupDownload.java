package io.tidemark.client;

import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.StatusException;
import io.grpc.stub.ClientCalls;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.BackupChunk;
import io.tidemark.wire.v1.BackupRequest;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** Asks one node after another for a backup, until one begins to send it. */
final class BackupDownload {
  private final Dispatcher dispatcher;
  private final BackupRequest request;
  private final OutputStream out;
  private boolean begun;

  BackupDownload(Dispatcher dispatcher, BackupRequest request, OutputStream out) {
    this.dispatcher = dispatcher;
    this.request = request;
    this.out = out;
  }

  /** Starts with a node, and goes on to the other followers and then the leader. */
  TxId startingAt(NodeStatus first) throws IOException, InterruptedException {
    Iterator<String> nodes =
        Stream.concat(
                Stream.of(first.getNode()),
                first.getReplicasList().stream()
                    .map(Replica::getName)
                    .sorted(Comparator.comparing(first.getLeader()::equals)))
            .distinct()
            .iterator();
    TidemarkException firstFailure = null;
    while (nodes.hasNext()) {
      try {
        return from(channelOf(nodes.next()));
      } catch (TidemarkException e) {
        if (begun
            || (firstFailure == null && !e.code().retryable() && e.code() != ErrorCode.TOO_OLD)) {
          throw e;
        }
        firstFailure = firstFailure == null ? e : firstFailure;
      }
    }
    throw requireNonNull(firstFailure);
  }

  private Channel channelOf(String node) {
    var ask = Request.newBuilder().setStatus(StatusRequest.getDefaultInstance());
    return dispatcher.call(new Query<>(Route.only(node), ask, (reply, link) -> channelOf(link)));
  }

  /** A backup of a named version is how an operator saves either side of a fork. */
  private Channel channelOf(Link link) {
    if (!request.hasAt()) {
      link.exchange().heads.requirePassed();
    }
    return link.channel();
  }

  private TxId from(Channel channel) throws IOException, InterruptedException {
    var stream =
        ClientCalls.blockingV2ServerStreamingCall(
            channel, TidemarkGrpc.getBackupMethod(), CallOptions.DEFAULT, request);
    try {
      TxId version = Wire.txId(request.getAt());
      BackupChunk chunk;
      while ((chunk = stream.read(dispatcher.timeout().toNanos(), TimeUnit.NANOSECONDS)) != null) {
        begun = true;
        version = chunk.hasAt() ? Wire.txId(chunk.getAt()) : version;
        chunk.getData().writeTo(out);
      }
      return version;
    } catch (StatusException e) {
      throw Session.error(e.getStatus(), e.getTrailers());
    } catch (TimeoutException e) {
      throw TidemarkException.unavailable("the node stopped sending the backup");
    } finally {
      stream.cancel("done", null);
    }
  }
}
