package io.tidemark.lab.history;

import io.tidemark.api.TxId;
import java.util.Map;
import java.util.Set;

/**
 * A probe's transaction. Its name is its request ID and also every value that it writes, so each
 * row that is read names its author.
 */
public sealed interface Request {
  /** The key, among the registers, to which every {@link Edit} adds one. */
  String COUNTER = "count";

  /** What the probes' account holds, and so how many holds can be open at once. */
  int FUNDS = 4;

  String name();

  /**
   * A client transaction on the registers.
   *
   * @param read the versions that it depends on; {@link TxId#ZERO} for a key found absent
   * @param asRange whether absent keys are sent as a scanned range rather than one by one
   */
  record Edit(
      String name, Map<String, TxId> read, boolean asRange, Set<String> puts, Set<String> deletes)
      implements Request {}

  /**
   * A procedure that opens a hold of one unit under its own name, or declines for lack of funds.
   */
  record Hold(String name) implements Request {}

  /** A procedure that closes a hold, or declines if it is not open. */
  record Release(String name, String hold) implements Request {}
}
