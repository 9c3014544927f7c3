package io.tidemark.sim;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.receipt.MerkleHashes;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.api.receipt.RowProof;
import io.tidemark.api.receipt.SignerSet;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.Membership;
import io.tidemark.replica.receipt.ReceiptIssuer;
import io.tidemark.replica.receipt.ReceiptIssuer.Basis;
import io.tidemark.replica.receipt.ReceiptKeeper;
import io.tidemark.replica.receipt.SigningHost;
import io.tidemark.sim.Violation.Rule;
import io.tidemark.store.Snapshot;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.tree.StoredTree;
import io.tidemark.store.tree.TreeLimits;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Peer;
import io.tidemark.wire.v1.ReceiptRequest;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * One process's real {@link ReceiptKeeper} and {@link ReceiptIssuer} under {@link Signings}. All
 * that it signs is judged. Its signatures are blanks, as real ones would take most of a seed's
 * time.
 */
final class NodeReceipts implements SigningHost {
  private static final Bytes BLANK = Bytes.wrap(new byte[NoteKey.COSIGNATURE_BYTES]);
  private static final SimulatedCaller AUDITOR = new SimulatedCaller(Readers.AUDITOR, "a1");

  private final Cluster cluster;
  private final World world;
  private final Node node;
  private final TreeModel model;
  private final TreeLimits limits;
  private final Function<Node, NodeReceipts> peers;
  private final Bytes publicKey;
  private final ReceiptKeeper keeper;
  private final ReceiptIssuer issuer;

  NodeReceipts(
      Cluster cluster,
      Node node,
      TreeModel model,
      TreeLimits limits,
      Function<Node, NodeReceipts> peers) {
    this.cluster = cluster;
    this.node = node;
    this.model = model;
    this.limits = limits;
    this.peers = peers;
    world = cluster.world();
    String lostKey = world.chance(0.2) ? " " + world.now() : "";
    publicKey = MerkleHashes.sha256(Bytes.utf8(node.machine().id() + lostKey));
    Engine engine = node.machine().folder().engine();
    keeper =
        new ReceiptKeeper(
            this,
            node.service(),
            node.storage().store(),
            engine,
            node.storage().reader(),
            limits,
            node.machine()::clock);
    issuer = new ReceiptIssuer(keeper, node.reads(), engine);
    node.later(0, this::step);
  }

  /** Whether it has a head that a majority has signed, and that reaches this transaction. */
  boolean proves(TxId id) {
    return issuer.basisFor(id, ReceiptRequest.getDefaultInstance()).isPresent();
  }

  /** Asks for the receipt of some signed row. Under faults the node may fail to give it. */
  void tryAnyReceipt() {
    Basis basis = issuer.basis(false).orElse(null);
    if (basis != null && basis.head().tree().size() > 0) {
      List<TreeModel.Leaf> leaves = leavesOf(basis);
      try {
        judgeReceipt(
            leaves.get(world.random().nextInt((int) basis.head().tree().size())).id(), leaves);
      } catch (TidemarkException | DamagedLogException e) {
        boolean blamesTheRecord =
            String.valueOf(e.getMessage()).matches(".*(not what was signed|no record row).*");
        Violation.unless(!blamesTheRecord, Rule.SIGNED_IS_COMMITTED, node, "says:", e.getMessage());
      }
    }
  }

  void requireEveryReceipt() {
    Basis basis = issuer.basis(false).orElseThrow();
    List<TreeModel.Leaf> leaves = leavesOf(basis);
    leaves.stream().map(TreeModel.Leaf::id).distinct().forEach(id -> judgeReceipt(id, leaves));
    SignerSet signers = basis.signers().signers();
    if (signers.number() > 1) {
      world.tally().count("signers changed");
    }
    SignerSet.Cut cut = signers.cut();
    if (cut != null) {
      long breakTerm = node.replicaStatus().terms().breakTerm();
      long kept = leaves.stream().filter(leaf -> leaf.id().term() < breakTerm).count();
      Violation.unless(
          cut.rows() == kept, Rule.SIGNED_IS_COMMITTED, node, "states", cut, "but kept", kept);
      world.tally().count(signers.epoch().firstTerm() == 0 ? "restore signed" : "recovery signed");
    }
  }

  private List<TreeModel.Leaf> leavesOf(Basis basis) {
    return model.leaves(node, basis.head().head(), basis.tree().beginning().afterSeqno());
  }

  private void judgeReceipt(TxId id, List<TreeModel.Leaf> leaves) {
    var request = ReceiptRequest.newBuilder().setTxid(Wire.version(id)).build();
    Basis basis = issuer.basisFor(id, request).orElse(null);
    if (basis == null) {
      return; // The head ends inside this transaction.
    }
    var answer =
        (ReceiptIssuer.Answer.Ready)
            issuer.receipt(AUDITOR, request, basis, node.storage().reader());
    List<RowProof> proofs = answer.reply().getProofsList().stream().map(RowProof::parse).toList();
    List<Bytes> rows =
        leaves.stream().filter(leaf -> leaf.id().equals(id)).map(TreeModel.Leaf::row).toList();
    boolean isRight =
        proofs.stream().allMatch(RowProof::reachesRoot)
            && proofs.stream().map(RowProof::row).toList().equals(rows);
    Violation.unless(isRight, Rule.SIGNED_IS_COMMITTED, node, "gives a wrong receipt for", id);
    long leavesInMemory = 2L * limits.tilesPerWrite() * limits.tileLeaves();
    boolean isOld = proofs.getFirst().index() < basis.tree().storedSize() - leavesInMemory;
    world.tally().count(isOld ? "receipt proved from a stored stretch" : "receipt proved");
  }

  private void step() {
    node.later(keeper.step() ? World.MS : world.millis(30, 130), this::step);
  }

  @Override
  public String name() {
    return node.machine().name();
  }

  @Override
  public Bytes publicKey() {
    return publicKey;
  }

  @Override
  public List<HeadNote.Signature> countersign(Epoch epoch, Bytes text) {
    var line = new HeadNote.Signature(NoteKey.VOTER_PREFIX + name(), BLANK);
    HeadNote note = HeadNote.parse(text.concat(Bytes.utf8("\n" + line.line())));
    try (Snapshot state = node.storage().store().committedSnapshot()) {
      model.judge(node, note, StoredTree.beginning(state));
    }
    world.trace(node, "signs " + note.tree().size() + " rows at " + note.head().id());
    if (note.tree().size() > 0) {
      world.tally().count("tree signed");
    }
    return List.of(line);
  }

  @Override
  public Membership members() {
    return node.replica().membership();
  }

  @Override
  public Collection<String> revokedSerials() {
    return List.of();
  }

  @Override
  public void broadcast(Peer.Countersigned message) {
    for (Machine other : cluster.allBut(List.of(node.machine()))) {
      cluster
          .network()
          .send(
              node.machine(), other, (Node peer) -> peers.apply(peer).keeper.hear(name(), message));
    }
  }

  @Override
  public Bytes newSecret(int length) {
    byte[] secret = new byte[length];
    world.random().nextBytes(secret);
    return Bytes.wrap(secret);
  }
}
