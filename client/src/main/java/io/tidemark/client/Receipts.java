package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.receipt.Receipt;
import io.tidemark.api.receipt.ReceiptPolicy;
import io.tidemark.api.receipt.RowProof;
import io.tidemark.api.receipt.SignerSet;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.NamedSigners;
import io.tidemark.wire.v1.NotariseRequest;
import io.tidemark.wire.v1.PolicyReply;
import io.tidemark.wire.v1.PolicyRequest;
import io.tidemark.wire.v1.ReceiptRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.TreeReply;
import io.tidemark.wire.v1.TreeRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Fetches receipts, and the policy that verifies them.
 *
 * <pre>
 * ReceiptPolicy pinned = client.receipts().policy(); // Once. Keep its text.
 * Receipt receipt = client.receipts().get(outcome.id());
 * receipt.verify(pinned);
 * </pre>
 */
public final class Receipts {
  private final Dispatcher dispatcher;

  /**
   * A head for a notary, which nobody has verified yet.
   *
   * @param signers those that the head names
   * @param consistency the proof that its tree begins with the one that the notary signed last
   */
  public record Growth(HeadNote head, SignerSet signers, List<Bytes> consistency) {}

  Receipts(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  /**
   * The proofs of the record rows of a transaction that this identity may read. It waits until the
   * transaction is Committed and signed. Fails with {@code NOT_FOUND} if there is no such row.
   */
  public Receipt get(TxId id) {
    return dispatcher.await(getAsync(id));
  }

  public CompletableFuture<Receipt> getAsync(TxId id) {
    return pages(ReceiptRequest.newBuilder().setTxid(Wire.version(id)).build(), new ArrayList<>());
  }

  /** A receipt that the policy's notaries have signed too, and that is verified against it. */
  public Receipt get(TxId id, ReceiptPolicy policy) {
    return get(id, policy, Bytes.EMPTY);
  }

  /** The same, given how the row's key starts. Only release 0.1.0's rows can need that. */
  public Receipt get(TxId id, ReceiptPolicy policy, Bytes under) {
    ReceiptRequest.Builder request =
        ReceiptRequest.newBuilder()
            .setTxid(Wire.version(id))
            .setNotaryQuorum(policy.notaryQuorum())
            .setUnder(Wire.bytes(under));
    return Receipt.fetchVerified(
        policy,
        notaries ->
            dispatcher.await(
                pages(request.clone().addAllNotaries(notaries).build(), new ArrayList<>())));
  }

  /** The present policy, on the word of one node. Pin it, and later {@link #follow} it. */
  public ReceiptPolicy policy() {
    return ReceiptPolicy.of(signersOf(policyAfter(0).getPresent()));
  }

  /**
   * The present policy with the pinned one's notaries, if a majority of the voters before each
   * change has signed that change. Otherwise, as after a restore, it fails with {@code
   * BAD_REQUEST}, or with {@code UNAVAILABLE} if voters that are down can still sign it.
   */
  public ReceiptPolicy follow(ReceiptPolicy pinned) {
    PolicyReply reply = policyAfter(pinned.signers().number());
    List<NamedSigners> changes = new ArrayList<>(reply.getHandOversList());
    changes.add(reply.getPresent());
    ReceiptPolicy followed = pinned;
    for (NamedSigners change : changes) {
      followed = followed.follow(noteOf(change), Wire.bytes(change.getSignersBytes()));
    }
    SignerSet present = signersOf(reply.getPresent());
    boolean isBehind = followed.signers().number() < present.number();
    if (isBehind && !followed.equals(pinned)) {
      return follow(followed);
    }
    if (isBehind && pinned.signers().keepsQuorumIn(present)) {
      throw TidemarkException.unavailable(
          "too few of the pinned voters have signed the change yet; ask again once they are up");
    }
    if (isBehind || !present.epoch().equals(pinned.signers().epoch())) {
      followed.verify(noteOf(reply.getPresent())); // It says why the change cannot be followed.
    }
    return followed;
  }

  /** For a notary: the head to sign next, after one of so many rows. */
  public Growth growthFrom(long size) {
    TreeReply reply =
        call(Request.newBuilder().setTree(TreeRequest.newBuilder().setFromSize(size))).getTree();
    return new Growth(
        noteOf(reply.getHead()),
        signersOf(reply.getHead()),
        reply.getConsistencyList().stream().map(Wire::bytes).toList());
  }

  /**
   * For a notary: hands in a recent head with its cosignature, for the receipts that ask for it.
   */
  public void notarise(HeadNote cosigned) {
    call(
        Request.newBuilder()
            .setNotarise(NotariseRequest.newBuilder().setNote(cosigned.encode().asUtf8())));
  }

  private CompletableFuture<Receipt> pages(ReceiptRequest request, List<RowProof> proofs) {
    return submit(Request.newBuilder().setReceipt(request))
        .thenApplyAsync(Reply::getReceipt)
        .thenCompose(
            page -> {
              page.getProofsList().forEach(proof -> proofs.add(RowProof.parse(proof)));
              return page.hasNext()
                  ? pages(request.toBuilder().setFrom(page.getNext()).build(), proofs)
                  : CompletableFuture.completedFuture(
                      new Receipt(Wire.txId(request.getTxid()), proofs));
            });
  }

  private PolicyReply policyAfter(long number) {
    return call(Request.newBuilder()
            .setReceiptPolicy(PolicyRequest.newBuilder().setAfterSigners(number)))
        .getReceiptPolicy();
  }

  private Reply call(Request.Builder request) {
    return dispatcher.await(submit(request));
  }

  private CompletableFuture<Reply> submit(Request.Builder request) {
    return dispatcher.submit(new Query<>(Route.NEARBY, request, (reply, from) -> reply));
  }

  private static HeadNote noteOf(NamedSigners named) {
    return HeadNote.parse(Wire.bytes(named.getNoteBytes()));
  }

  private static SignerSet signersOf(NamedSigners named) {
    return SignerSet.namedBy(noteOf(named), Wire.bytes(named.getSignersBytes()));
  }
}
