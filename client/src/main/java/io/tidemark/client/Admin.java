package io.tidemark.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.StatusException;
import io.grpc.stub.ClientCalls;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.BackupChunk;
import io.tidemark.wire.v1.BackupRequest;
import io.tidemark.wire.v1.DigestReply;
import io.tidemark.wire.v1.DigestRequest;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.RecoverRequest;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.RevokeRequest;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.TidemarkGrpc;
import io.tidemark.wire.v1.TransferLeaderRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Status, which anyone may ask for, and the calls that need an admin's certificate. */
public final class Admin {
  private final Dispatcher dispatcher;

  /** A hash of one replica's whole state at a version. */
  public record Digest(TxId at, String hash, long keys) {}

  Admin(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  /** The leader's status, which has every replica's lag, or failing that another node's. */
  public NodeStatus status() {
    return dispatcher.call(statusOf(Route.LEADER));
  }

  public NodeStatus status(String node) {
    return dispatcher.call(statusOf(Route.only(node)));
  }

  public CompletableFuture<NodeStatus> statusAsync(String node, Duration timeout) {
    return dispatcher.submit(statusOf(Route.only(node)), timeout);
  }

  /** Reads the node's whole state, so the timeout should suit its size. */
  public CompletableFuture<Digest> digestAsync(String node, TxId at, Duration timeout) {
    Request.Builder request =
        Request.newBuilder().setDigest(DigestRequest.newBuilder().setAt(Wire.version(at)));
    return dispatcher.submit(
        new Query<>(Route.only(node), request, (reply, _) -> digest(reply.getDigest())), timeout);
  }

  public Digest digest(String node, TxId at) {
    return dispatcher.await(digestAsync(node, at, dispatcher.timeout()));
  }

  /** Hands leadership to the node, or to the best placed follower if the name is empty. */
  public String transferLeader(String to) {
    // Sent to one node only. It causes a change of leader, on which it must not be sent again.
    return command(
        Route.only(status().getNode()),
        Request.newBuilder().setTransferLeader(TransferLeaderRequest.newBuilder().setTo(to)));
  }

  /** Vouches for a node's disk. If that disk is old, Committed writes may be lost. */
  public String recover(String node) {
    return command(
        Route.only(node),
        Request.newBuilder().setRecover(RecoverRequest.newBuilder().setAcceptRisk(true)));
  }

  /** Shuts out the certificate with this serial number, in hexadecimal. */
  public String revokeCertificate(String serial) {
    return command(
        Route.LEADER, Request.newBuilder().setRevoke(RevokeRequest.newBuilder().setSerial(serial)));
  }

  /** Shuts out every certificate of an identity. */
  public String revokeIdentity(String name) {
    return command(
        Route.LEADER, Request.newBuilder().setRevoke(RevokeRequest.newBuilder().setName(name)));
  }

  /**
   * Streams a backup from a nearby follower, or the leader if there is none, and returns its
   * version.
   *
   * @param at null for the newest committed version
   */
  public TxId backup(@Nullable TxId at, OutputStream out) throws IOException, InterruptedException {
    BackupRequest.Builder request = BackupRequest.newBuilder();
    if (at != null) {
      request.setAt(Wire.version(at));
    }
    var stream =
        ClientCalls.blockingV2ServerStreamingCall(
            nearbyChannel(
                dispatcher, node -> node.getHasLease() && !node.getRole().equals("leader")),
            TidemarkGrpc.getBackupMethod(),
            CallOptions.DEFAULT,
            request.build());
    try {
      TxId version = TxId.ZERO;
      BackupChunk chunk;
      while ((chunk = stream.read(dispatcher.timeout().toNanos(), TimeUnit.NANOSECONDS)) != null) {
        version = chunk.hasAt() ? Wire.txId(chunk.getAt()) : version;
        chunk.getData().writeTo(out);
      }
      return version;
    } catch (StatusException e) {
      throw Session.error(e.getStatus(), e.getTrailers());
    } catch (TimeoutException _) {
      throw TidemarkException.unavailable("the node stopped sending the backup");
    } finally {
      stream.cancel("done", null);
    }
  }

  /** The channel of a nearby node that has just answered. One that is cut off is tried last. */
  static Channel healthyChannel(Dispatcher dispatcher) {
    return nearbyChannel(dispatcher, NodeStatus::getHasLease);
  }

  private static Channel nearbyChannel(Dispatcher dispatcher, Predicate<NodeStatus> preferred) {
    return dispatcher.call(
        new Query<>(
            Route.NEARBY,
            statusRequest(),
            new BiFunction<>() {
              private final Set<Link> passedOver = new HashSet<>();

              @Override
              public Channel apply(io.tidemark.wire.v1.Reply reply, Link from) {
                if (!preferred.test(reply.getStatus()) && passedOver.add(from)) {
                  throw TidemarkException.unavailable(
                      from.name() + " is passed over for another node");
                }
                return from.channel();
              }
            }));
  }

  private String command(Route route, Request.Builder request) {
    return dispatcher.call(
        new Query<>(route, request, (reply, _) -> reply.getAdmin().getMessage()));
  }

  private static Query<NodeStatus> statusOf(Route route) {
    return new Query<>(route, statusRequest(), (reply, _) -> reply.getStatus());
  }

  private static Request.Builder statusRequest() {
    return Request.newBuilder().setStatus(StatusRequest.getDefaultInstance());
  }

  private static Digest digest(DigestReply reply) {
    String hash = HexFormat.of().formatHex(reply.getDigest().toByteArray());
    return new Digest(Wire.txId(reply.getAt()), hash, reply.getKeys());
  }
}
