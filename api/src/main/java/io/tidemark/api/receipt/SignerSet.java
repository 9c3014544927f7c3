package io.tidemark.api.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.HeadNote;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The voters' keys at one time. The cluster commits each change of them, and every head that the
 * voters countersign names the present one by its hash.
 *
 * @param number 1 for a cluster's first, and one more at each change
 * @param keys by voter. One that has never been heard from has none
 * @param quorum a majority of all voters
 * @param cut the break with which the epoch began, if it did with one
 */
public record SignerSet(
    long number, Epoch epoch, Map<String, Bytes> keys, int quorum, @Nullable Cut cut) {
  /**
   * Where a restore or {@code recover} cut the history. Whatever had been committed later is lost.
   *
   * @param lastKept the last transaction before the break
   * @param rows the size of the tree there
   */
  public record Cut(TxId lastKept, long rows) {}

  public SignerSet {
    keys = Collections.unmodifiableMap(new TreeMap<>(keys));
    SavedText.require(
        quorum <= keys.size() && 2 * quorum > keys.size(),
        "%d is no majority of %d voters".formatted(quorum, keys.size()));
  }

  /** The line by which a head names the signers that are stored as this JSON. */
  public static String lineOf(Bytes json) {
    return "signers " + SavedText.base64(MerkleHashes.sha256(json));
  }

  /** Reads signers from their JSON, which the head must name. That does not verify the head. */
  public static SignerSet namedBy(HeadNote head, Bytes json) {
    SavedText.require(head.hasLine(lineOf(json)), "the head does not name these signers");
    return Json.readKnown(json, SignerSet.class);
  }

  List<NoteKey> voters() {
    return keys.entrySet().stream()
        .map(key -> NoteKey.voter(key.getKey(), key.getValue()))
        .toList();
  }

  List<NoteKey> logs() {
    return keys.values().stream().map(key -> NoteKey.log(epoch, key)).toList();
  }

  /** Whether a majority of these is among later signers, and so can still sign the change. */
  public boolean keepsQuorumIn(SignerSet later) {
    return epoch.equals(later.epoch)
        && keys.entrySet().stream().filter(later.keys.entrySet()::contains).count() >= quorum;
  }
}
