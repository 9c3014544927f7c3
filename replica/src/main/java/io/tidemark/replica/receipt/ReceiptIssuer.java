package io.tidemark.replica.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.api.receipt.ReceiptPolicy;
import io.tidemark.api.receipt.SignerSet;
import io.tidemark.consensus.membership.MemberChange;
import io.tidemark.log.LogReader;
import io.tidemark.replica.answer.CertifiedCaller;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.answer.ReadSources;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.AppendedRows.Appended;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.tree.RowSource;
import io.tidemark.store.tree.TreeReader;
import io.tidemark.store.tree.TreeView;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.NamedSigners;
import io.tidemark.wire.v1.NotariseRequest;
import io.tidemark.wire.v1.PolicyReply;
import io.tidemark.wire.v1.PolicyRequest;
import io.tidemark.wire.v1.ReceiptReply;
import io.tidemark.wire.v1.ReceiptRequest;
import io.tidemark.wire.v1.TreeReply;
import io.tidemark.wire.v1.TreeRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Answers the requests for receipts, policies and notaries' heads. Any thread may call it.
 *
 * <p>Each takes two steps. The caller asks for a {@link Basis} until there is one, which never
 * waits. It then has the answer made on a thread that may wait for the disk.
 */
public final class ReceiptIssuer {
  private static final int PAGE_HAND_OVERS = 256;
  private static final int SEARCHED_ROWS_AT_ONCE = 5_000_000;

  private final ReceiptKeeper keeper;
  private final ReadSources sources;
  private final Engine engine;
  private final PutRowSearches searches = new PutRowSearches(SEARCHED_ROWS_AT_ONCE);

  /** A head that a majority of these signers has signed, and a tree that reaches it. */
  public record Basis(TreeView tree, StoredSigners signers, SharedHead head) {}

  /** A page of a receipt, or what must be committed before there can be one. */
  public sealed interface Answer {
    record Ready(ReceiptReply reply) implements Answer {}

    /**
     * Some rows are not in the tree, so a new transaction states them again. Give its ID to {@link
     * #restated}, with this reply, which has the proofs of the others.
     */
    record Restating(CompletableFuture<TxId> restatement, ReceiptReply reply) implements Answer {}
  }

  public ReceiptIssuer(ReceiptKeeper keeper, ReadSources sources, Engine engine) {
    this.keeper = keeper;
    this.sources = sources;
    this.engine = engine;
  }

  /** A basis that has all rows of a Committed transaction, and the notaries that are asked for. */
  public Optional<Basis> basisFor(TxId id, ReceiptRequest request) {
    List<AskedNotary> notaries = AskedNotary.allIn(request);
    long named = notaries.stream().map(AskedNotary::identity).distinct().count();
    long needed =
        request.getNotaryQuorum() == 0 ? named : Integer.toUnsignedLong(request.getNotaryQuorum());
    if (needed > named) {
      throw TidemarkException.badRequest("%d is no quorum of %d notaries".formatted(needed, named));
    }
    Provable provable = keeper.provable();
    if (!provable.reaches(id)) {
      return Optional.empty();
    }
    return provable
        .newest(agreed -> agreed.head().notaryLines(notaries).size() >= needed)
        .filter(basis -> basis.tree.seqnoWithin(basis.head.tree().size()) >= id.seqno());
  }

  /** The newest head that a majority has signed, for a client that knows only the authority. */
  public Optional<Bytes> endorsedHead() {
    return keeper.agreedHead().map(head -> head.endorsedNote().encode());
  }

  /**
   * Completes once a change of members cannot keep a pinned policy from following: the signers have
   * handed over for every earlier change, and for this one if it takes a voter away. The caller
   * sets the deadline, since it never completes if the node stops leading or another change is
   * asked for.
   */
  public CompletableFuture<Boolean> prepareFor(MemberChange change) {
    return keeper.prepareFor(change);
  }

  /** Any basis at all, or the newest of those that all notaries sign. */
  public Optional<Basis> basis(boolean forNotaries) {
    return keeper.provable().newest(agreed -> agreed.isForNotaries() || !forNotaries);
  }

  /** A page of the caller's rows. The log must go on into the archive, if they may be retired. */
  public Answer receipt(
      CertifiedCaller caller, ReceiptRequest request, Basis basis, LogReader log) {
    TxId id = Wire.txId(request.getTxid());
    boolean isOlderThanTree = id.seqno() <= basis.tree.beginning().afterSeqno();
    CommittedRows source = rows(log);
    try (ReadRights rights = ReadRights.toCommitted(caller, sources)) {
      Bytes under = Wire.bytes(request.getUnder());
      List<Appended> rows =
          new TransactionRows(id, source, rights.catalog(), rights.committed(), searches)
              .find(isOlderThanTree, under);
      Predicate<Appended> mayRead = row -> mayRead(rights, row);
      if (rows.stream().noneMatch(mayRead)) {
        throw TidemarkException.about(
            ErrorCode.NOT_FOUND,
            id,
            id + " has no record row that you may read; a decline or a plain write appends none");
      }
      ReceiptPage<Appended> page =
          ReceiptPage.of(rows, request.getFrom(), mayRead, row -> row.stored().bytes().length());
      ReceiptReply.Builder reply = ReceiptReply.newBuilder().setTxid(request.getTxid());
      page.next().ifPresent(reply::setNext);
      Predicate<Appended> isInTree =
          row -> !isOlderThanTree && Space.ofKey(row.key()).family() == Family.RECORD;
      List<Appended> unsigned = page.rows().stream().filter(isInTree.negate()).toList();
      ReceiptReply proved =
          prove(page.rows().stream().filter(isInTree).toList(), request, basis, source, reply);
      return unsigned.isEmpty()
          ? new Answer.Ready(proved)
          : new Answer.Restating(restate(caller.principal(), unsigned), proved);
    }
  }

  /** Adds the proofs of a restatement's rows to its reply. */
  public ReceiptReply restated(
      TxId restatement, ReceiptReply reply, ReceiptRequest request, Basis basis, LogReader log) {
    RowSource source = rows(log);
    List<Appended> rows = new ArrayList<>();
    source.forEach(restatement.seqno() - 1, restatement.seqno(), rows::add);
    return prove(rows, request, basis, source, reply.toBuilder());
  }

  /** The present policy, with the changes of signers that lead to it from the caller's. */
  public PolicyReply policy(PolicyRequest request, Basis basis) {
    SignerSet present = basis.signers.signers();
    PolicyReply.Builder reply =
        PolicyReply.newBuilder()
            .setPolicy(ReceiptPolicy.of(present).text())
            .setPresent(named(basis.signers, basis.head.note(present, List.of()).encode()));
    long known = request.getAfterSigners() <= 0 ? present.number() : request.getAfterSigners();
    try (Snapshot state = sources.store().committedSnapshot()) {
      for (long number = known;
          number < present.number() && reply.getHandOversCount() < PAGE_HAND_OVERS;
          number++) {
        StoredSigners next = StoredSigners.read(state, number + 1);
        Bytes note = StoredSigners.handOver(state, number + 1);
        if (next != null && note != null) {
          reply.addHandOvers(named(next, note));
        }
      }
    }
    return reply.build();
  }

  /** The basis's head, and the proof that its tree begins with that of the size asked for. */
  public TreeReply tree(TreeRequest request, Basis basis, LogReader log) {
    HeadNote note = basis.head.note(basis.signers.signers(), List.of());
    TreeReply.Builder reply = TreeReply.newBuilder().setHead(named(basis.signers, note.encode()));
    try (Snapshot state = sources.store().committedSnapshot()) {
      new TreeReader(basis.tree, state, rows(log))
          .consistency(request.getFromSize(), basis.head.tree().size())
          .forEach(hash -> reply.addConsistency(Wire.bytes(hash)));
    }
    return reply.build();
  }

  /**
   * Keeps the cosignature of the caller's own notary. Only the holders of its public key can tell
   * whether it is sound, so a bad one spoils only the receipts that ask for this notary.
   */
  public void notarise(Principal caller, NotariseRequest request) {
    HeadNote note = HeadNote.parse(Wire.bytes(request.getNoteBytes()));
    String name = NoteKey.NOTARY_PREFIX + caller.name();
    var line = new HeadNote.Signature(name, note.value(name));
    if (line.value().length() != NoteKey.COSIGNATURE_BYTES) {
      throw TidemarkException.badRequest("the line " + name + " is no cosignature");
    }
    Basis basis =
        keeper
            .provable()
            .newest(agreed -> agreed.head().text().equals(note.text()))
            .orElseThrow(
                () ->
                    new TidemarkException(
                        ErrorCode.NOT_FOUND,
                        "this is not one of the node's recent heads; fetch the next"));
    keeper.notarised(basis.head, line);
  }

  private static NamedSigners named(StoredSigners signers, Bytes note) {
    return NamedSigners.newBuilder()
        .setSigners(signers.json().asUtf8())
        .setNote(note.asUtf8())
        .build();
  }

  private CommittedRows rows(LogReader log) {
    return new CommittedRows(engine, log, sources.replica().replicaStatus().terms());
  }

  private ReceiptReply prove(
      List<Appended> rows,
      ReceiptRequest request,
      Basis basis,
      RowSource source,
      ReceiptReply.Builder reply) {
    HeadNote note = basis.head.note(basis.signers.signers(), AskedNotary.allIn(request));
    try (Snapshot state = sources.store().committedSnapshot()) {
      var tree = new TreeReader(basis.tree, state, source);
      rows.forEach(row -> reply.addProofs(tree.prove(row, note).text()));
    }
    return reply.build();
  }

  /** It runs as the caller, so that it counts against that identity's share. */
  private CompletableFuture<TxId> restate(Principal caller, List<Appended> rows) {
    Bytes owner = Bytes.utf8(caller.name() + "/");
    List<Mutation> copies =
        rows.stream()
            .map(row -> TreeReader.stated(row).restatement())
            .<Mutation>map(value -> new Mutation.AppendDated(Table.RESTATED.name(), owner, value))
            .toList();
    return TreeCommit.commit(sources.replica(), caller, new Operation.ServerWrite(copies));
  }

  private static boolean mayRead(ReadRights rights, Appended row) {
    Table table = rights.catalog().table(Space.ofKey(row.key()).name());
    return rights.allows(table.readRule(), Space.userKey(row.key()));
  }
}
