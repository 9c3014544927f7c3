package io.tidemark.cli.receipt;

import com.google.common.collect.Maps;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.HistoryId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.receipt.MerkleHashes;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.api.receipt.ProvedRow;
import io.tidemark.api.receipt.Receipt;
import io.tidemark.api.receipt.RowProof;
import io.tidemark.api.receipt.SignerSet;
import io.tidemark.server.heads.NoteSigner;
import io.tidemark.store.tree.TreeNodes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A record whose heads three voters sign with real keys, in place of a cluster. */
final class SignedRecord implements TreeNodes {
  private static final Bytes SALT = Bytes.wrap(new byte[RowProof.SALT_BYTES]);

  final List<ProvedRow> rows = new ArrayList<>();
  final Map<String, NoteSigner> voters = new TreeMap<>();
  Epoch epoch = new Epoch(HistoryId.of(new byte[16]), 0);
  long number = 1;
  final Set<String> down = new HashSet<>();
  Map<String, NoteSigner> notaries = Map.of();
  SignerSet.@Nullable Cut cut;

  SignedRecord() {
    Stream.of("a", "b", "c").forEach(name -> voters.put(name, NoteSigner.fresh()));
  }

  /** Appends so many transactions of one row. */
  void append(int count, String value) {
    for (int i = 0; i < count; i++) {
      var id = new TxId(epoch.firstTerm() + 1, rows.size() + 1);
      rows.add(
          new ProvedRow(
              id,
              "notes",
              RecordKey.of(Bytes.utf8("north/"), id.seqno(), 0),
              Bytes.utf8(value),
              null));
    }
  }

  SignerSet signers() {
    return new SignerSet(
        number, epoch, Maps.transformValues(voters, NoteSigner::publicKey), 2, cut);
  }

  HeadNote signedHead() {
    var head = new Head(epoch, rows.getLast().txid(), 0);
    Bytes text =
        HeadNote.textOf(head, head(rows.size()))
            .concat(Bytes.utf8(SignerSet.lineOf(Json.write(signers())) + "\n"));
    List<HeadNote.Signature> lines = new ArrayList<>();
    Maps.filterKeys(voters, name -> !down.contains(name))
        .forEach(
            (name, key) -> {
              lines.add(key.sign(NoteKey.log(epoch, key.publicKey()), text));
              lines.add(key.cosign(NoteKey.voter(name, key.publicKey()), text, Instant.EPOCH));
            });
    notaries.forEach(
        (name, key) ->
            lines.add(key.cosign(NoteKey.notary(name, key.publicKey()), text, Instant.EPOCH)));
    return new HeadNote(head, text, lines);
  }

  Receipt receipt(int index, Predicate<String> keepsLine) {
    HeadNote whole = signedHead();
    List<HeadNote.Signature> lines =
        whole.signatures().stream().filter(line -> keepsLine.test(line.name())).toList();
    var head = new HeadNote(whole.head(), whole.text(), lines);
    ProvedRow row = rows.get(index);
    return new Receipt(
        row.txid(),
        List.of(new RowProof(SALT, row.encode(), index, path(index, rows.size()), head)));
  }

  @Override
  public Bytes node(int level, long index) {
    return level == 0
        ? MerkleHashes.leaf(SALT.concat(rows.get((int) index).encode()))
        : MerkleHashes.node(node(level - 1, 2 * index), node(level - 1, 2 * index + 1));
  }
}
