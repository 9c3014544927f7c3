package io.tidemark.cli.user;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.consensus.rejoin.RecoveryPlan.Tail;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** What the operator of a recovery agrees to, and the round that gives each node its order. */
public final class RecoveryOrders {
  @Option(
      names = "--give-up",
      split = ",",
      paramLabel = "TXID",
      description = "Lose the proved commits through these IDs, which status lists as missing.")
  List<String> giveUp = new ArrayList<>();

  @Option(
      names = "--keep",
      paramLabel = "TXID",
      description =
          "Commit the entries in doubt of the log that ends here, as a refusal lists them.")
  String keep = TxId.ZERO.toString();

  /** Orders one node, which first has all the others check. Returns its account. */
  public interface Order {
    String give(String node, List<TxId> giveUp, TxId keep);
  }

  /** Some nodes have their order, and the next has failed. */
  public static final class HalfDone extends IllegalStateException {
    private static final long serialVersionUID = 1;

    HalfDone(String message, Throwable cause) {
      super(message, cause);
    }
  }

  /** Throws if an option is not a transaction's ID. */
  public void requireValid() {
    var _ = lost();
    var _ = TxId.parse(keep);
  }

  /**
   * Orders these nodes in turn, and says whether any of them was waiting for that.
   *
   * @throws HalfDone in place of any failure that comes after a node has gone on
   */
  public boolean giveTo(List<String> nodes, Order order) {
    List<String> ordered = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i++) {
      String node = nodes.get(i);
      try {
        // The first node to go on has judged the entries in doubt. The others must not ask again,
        // since the recovery itself then takes proofs away and adds entries.
        TxId kept = ordered.isEmpty() ? TxId.parse(keep) : Tail.WHATEVER_FOLLOWS;
        if (!order.give(node, lost(), kept).endsWith("nothing was done")) {
          ordered.add(node);
        }
      } catch (TidemarkException e) {
        if (ordered.isEmpty()) {
          throw e;
        }
        List<String> left = nodes.subList(i + 1, nodes.size());
        throw new HalfDone(
            "the recovery has begun on %s, so the cluster may go on with the losses listed above. The order to %s failed (%s)%s"
                .formatted(
                    String.join(", ", ordered),
                    node,
                    e.getMessage(),
                    left.isEmpty() ? "" : ", and none was sent to " + String.join(", ", left)),
            e);
      }
    }
    return !ordered.isEmpty();
  }

  private List<TxId> lost() {
    return giveUp.stream().map(TxId::parse).toList();
  }
}
