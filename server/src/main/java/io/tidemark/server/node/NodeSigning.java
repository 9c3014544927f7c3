package io.tidemark.server.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.api.Bytes;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.HeadNote;
import io.tidemark.log.Membership;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.receipt.ReceiptKeeper;
import io.tidemark.replica.receipt.SigningHost;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.heads.HeadSigner;
import io.tidemark.server.peer.Messages;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.Topic;
import io.tidemark.store.os.Scheduler;
import io.tidemark.wire.v1.Peer;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gives a {@link ReceiptKeeper} its key, its peers and its thread, which yields to payments. */
final class NodeSigning implements SigningHost {
  private static final int NICENESS = 7;

  private final Supplier<NodeConfig> config;
  private final Supplier<Membership> members;
  private final HeadSigner signer;
  private final Revocations revocations;
  private final Messages<Peer.Countersigned> messages;
  private volatile BiConsumer<String, Peer.Countersigned> receiver = (_, _) -> {};

  NodeSigning(
      Supplier<NodeConfig> config,
      Supplier<Membership> members,
      HeadSigner signer,
      Revocations revocations,
      Peers peers) {
    this.config = config;
    this.members = members;
    this.signer = signer;
    this.revocations = revocations;
    messages =
        peers.open(
            Topic.HEADS,
            Peer.Countersigned.parser(),
            (from, heard) -> receiver.accept(from, heard));
  }

  /** Closing the result stops the thread. */
  AutoCloseable start(ReceiptKeeper keeper, MeterRegistry meters, Consumer<Throwable> onFailure) {
    receiver = keeper::hear;
    FunctionCounter.builder("tidemark.tree.disagreements", keeper, ReceiptKeeper::disagreements)
        .description("Heads that this node did not sign, because its own record hashes otherwise")
        .register(meters);
    Gauge.builder(
            "tidemark.tree.unsigned.transactions", keeper, ReceiptKeeper::unsignedTransactions)
        .description("Committed transactions after the newest head that a majority has signed")
        .register(meters);
    var loop =
        new DutyLoop("tree", () -> keeper.step() ? 0 : ReceiptKeeper.PERIOD.toNanos(), onFailure);
    loop.execute(() -> Scheduler.yieldBy(NICENESS));
    loop.start();
    return loop;
  }

  @Override
  public String name() {
    return config.get().name();
  }

  @Override
  public Bytes publicKey() {
    return signer.publicKey();
  }

  @Override
  public List<HeadNote.Signature> countersign(Epoch epoch, Bytes text) {
    return signer.countersign(epoch, text, Instant.now());
  }

  @Override
  public Membership members() {
    return members.get();
  }

  @Override
  public Collection<String> revokedSerials() {
    return revocations.serials();
  }

  @Override
  public void broadcast(Peer.Countersigned message) {
    config.get().peers().forEach(peer -> messages.send(peer.name(), message));
  }

  @Override
  public Bytes newSecret(int length) {
    byte[] secret = new byte[length];
    new SecureRandom().nextBytes(secret);
    return Bytes.wrap(secret);
  }
}
