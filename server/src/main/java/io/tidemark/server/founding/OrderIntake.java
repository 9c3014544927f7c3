package io.tidemark.server.founding;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.HistoryId;
import io.tidemark.log.Ancestry;
import io.tidemark.replica.founding.FoundingOrder;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.archive.NewArchive;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Pem;
import io.tidemark.server.peer.ProtocolVersions;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.FoundReply;
import io.tidemark.wire.v1.FoundRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Answers {@code tidemark found}. It only stores an order: the node then opens its storage again,
 * so that the start decision takes every order up, however it came.
 */
public final class OrderIntake {
  private final NodeConfig config;
  private final NodeFounding files;
  private final boolean hasRun;
  private final Supplier<ReplicaStatus> replicaStatus;
  private final Runnable reopen;

  /** {@code hasRun} says whether the node found a witness or a logbook when it started. */
  public OrderIntake(
      NodeConfig config,
      NodeFounding files,
      boolean hasRun,
      Supplier<ReplicaStatus> replicaStatus,
      Runnable reopen) {
    this.config = config;
    this.files = files;
    this.hasRun = hasRun;
    this.replicaStatus = replicaStatus;
    this.reopen = reopen;
  }

  /** It blocks on the disk and the archive. Giving the same order again changes nothing. */
  public synchronized FoundReply answer(FoundRequest request) {
    ReplicaStatus now = replicaStatus.get();
    if (!request.getOrder().isEmpty()) {
      FoundingOrder order = verified(request);
      if (!history(now).equals(Optional.of(order.history()))) {
        Optional<String> objection =
            objectionTo(order, now).or(() -> NewArchive.objection(config, order.history()));
        if (objection.isPresent()) {
          throw TidemarkException.badRequest(config.name() + " refuses: " + objection.get());
        }
        if (!request.getCheckOnly()) {
          files.store(order);
          reopen.run();
        }
      }
    }
    return describe(now);
  }

  private Optional<String> objectionTo(FoundingOrder order, ReplicaStatus now) {
    if (order.protocol() > ProtocolVersions.SPOKEN.newest()) {
      return Optional.of("the order is from a later release");
    }
    return files.founderWithPin().objectionTo(order, now.applied(), hasRun);
  }

  private FoundingOrder verified(FoundRequest request) {
    try {
      if (!CertificateAuthority.hasSigned(
          Pem.readCertificates(config.tls().ca()).getFirst(),
          request.getOrder(),
          request.getSignature().toByteArray())) {
        throw TidemarkException.forbidden("the cluster's authority has not signed that order");
      }
      return FoundingOrder.parse(request.getOrder());
    } catch (IllegalArgumentException e) {
      throw TidemarkException.badRequest(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Optional<HistoryId> history(ReplicaStatus now) {
    return Optional.ofNullable(now.ancestry()).map(Ancestry::id);
  }

  private FoundReply describe(ReplicaStatus now) {
    FoundReply.Builder reply = FoundReply.newBuilder().setDisk(files.label().id());
    history(now).ifPresent(id -> reply.setHistory(id.hex()));
    if (history(now).isEmpty() && now.applied().seqno() > 0) {
      reply.setRestored(Wire.version(now.applied()));
      Ancestry.of(now.terms(), config.cluster())
          .parent()
          .ifPresent(parent -> reply.setParent(parent.id().hex()));
    }
    return reply.build();
  }
}
