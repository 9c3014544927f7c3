package io.tidemark.api.receipt;

import static io.tidemark.api.receipt.SavedText.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.HeadNote;
import java.nio.BufferUnderflowException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Proof that a transaction was Committed with these rows, which can be checked with no cluster.
 *
 * <pre>
 * Receipt.Proved proved = Receipt.parse(file).verify(ReceiptPolicy.parse(pinned));
 * </pre>
 *
 * @param proofs one for each row that its holder may read. The transaction may have others
 */
public record Receipt(TxId txid, List<RowProof> proofs) {
  /** Enough for a transaction with the most rows that one can have. */
  public static final int MAX_BYTES = 512 << 20;

  /**
   * What a receipt proves.
   *
   * @param head that of the last row, with its {@code signatories}
   */
  public record Proved(
      List<ProvedRow> rows, HeadNote head, ReceiptPolicy.Signatories signatories) {}

  /** A receipt as JSON. A page from a node has {@code next} if more rows follow. */
  record Saved(
      @Nullable TxId txid, @Nullable List<@Nullable String> proofs, @Nullable Integer next) {}

  public Receipt {
    proofs = List.copyOf(proofs);
    require(!proofs.isEmpty(), "it has no proof");
  }

  /** Reads a receipt without verifying it. A byte-order mark and CRLF play no part. */
  public static Receipt parse(Bytes file) {
    try {
      require(file.length() <= MAX_BYTES, "it is longer than " + MAX_BYTES + " bytes");
      String text = SavedText.of(file).strip();
      require(text.startsWith("{"), text.isEmpty() ? "it is empty" : "it is not a JSON object");
      require(text.endsWith("}"), "it is cut short, or something follows it");
      Saved saved = Json.read(Bytes.wrap(text.getBytes(UTF_8)), Saved.class);
      if (saved.txid == null || saved.proofs == null) {
        throw TidemarkException.badRequest("it lacks txid or proofs");
      }
      return new Receipt(
          saved.txid,
          saved.proofs.stream().map(proof -> RowProof.parse(String.valueOf(proof))).toList());
    } catch (TidemarkException e) {
      throw TidemarkException.badRequest("this is not a whole receipt: " + e.getMessage())
          .withCause(e);
    }
  }

  /** One line of ASCII, which no change of encoding can damage. */
  public String json() {
    List<@Nullable String> texts = new ArrayList<>();
    proofs.forEach(proof -> texts.add(proof.text()));
    return Json.write(new Saved(txid, texts, null)).asUtf8().replace("—", "\\u2014");
  }

  /** Returns only if every row is in a tree that the policy's quorums have signed. */
  public Proved verify(ReceiptPolicy policy) {
    try {
      Map<HeadNote, ReceiptPolicy.Signatories> verified = new HashMap<>();
      List<ProvedRow> rows = new ArrayList<>();
      Set<List<?>> seen = new HashSet<>();
      for (RowProof proof : proofs) {
        verified.computeIfAbsent(proof.head(), policy::verify);
        require(proof.reachesRoot(), "a row or its path was changed: it is not in the signed tree");
        ProvedRow row = rowOf(proof);
        require(row.txid().equals(txid), "it names " + txid + ", but has a row of " + row.txid());
        require(seen.add(List.of(row.table(), row.key())), "it has the same row twice");
        rows.add(row);
      }
      HeadNote head = proofs.get(proofs.size() - 1).head();
      return new Proved(List.copyOf(rows), head, Objects.requireNonNull(verified.get(head)));
    } catch (TidemarkException e) {
      throw TidemarkException.badRequest("the receipt proves nothing: " + e.getMessage())
          .withCause(e);
    }
  }

  private ProvedRow rowOf(RowProof proof) {
    try {
      return ProvedRow.ofLeaf(proof.row(), txid);
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw TidemarkException.badRequest("what was signed is not a row").withCause(e);
    }
  }

  /**
   * Fetches a receipt for some notaries' names, and verifies it. A node counts notaries by name, so
   * one that signs with another key than the policy's is left out, and the others are waited for.
   */
  public static Receipt fetchVerified(ReceiptPolicy policy, Function<List<String>, Receipt> fetch) {
    List<NoteKey> asked = new ArrayList<>(policy.notaries());
    Receipt receipt;
    do {
      receipt = fetch.apply(asked.stream().map(NoteKey::holder).toList());
    } while (asked.removeIf(receipt::hasOtherKeyFor) && asked.size() >= policy.notaryQuorum());
    receipt.verify(policy);
    return receipt;
  }

  private boolean hasOtherKeyFor(NoteKey notary) {
    return proofs.stream().map(RowProof::head).distinct().anyMatch(notary::isBeliedBy);
  }
}
