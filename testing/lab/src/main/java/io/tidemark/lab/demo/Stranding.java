package io.tidemark.lab.demo;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Commit;
import io.tidemark.wire.v1.Mutation;
import io.tidemark.wire.v1.TxRequest;
import io.tidemark.wire.v1.Version;
import io.tidemark.wire.v1.Wait;
import io.tidemark.wire.v1.WriteReply;
import io.tidemark.wire.v1.WriteRequest;
import java.time.Duration;
import java.util.List;

/**
 * Shows a write turning Invalid. It has to reach the leader after the cut and before the lease runs
 * out, which is quicker than anyone can type.
 */
final class Stranding {
  private static final Duration DEADLINE = Duration.ofSeconds(20);

  /** Enough for the nodes to find each other again just after a heal. */
  private static final Duration SETTLING = Duration.ofSeconds(5);

  private Stranding() {}

  /** Cuts the leader off, writes to it, and tells what became of the write. The cut stays. */
  static String play(LocalCluster cluster) {
    try {
      Await.until("all nodes", SETTLING, () -> cluster.nodes().isHealthy(cluster.file().names()));
    } catch (Await.Timeout e) {
      throw new IllegalStateException(
          "this takes a whole cluster; first heal, start and resume", e);
    }
    String old = cluster.nodes().awaitLeader();
    List<String> others = cluster.network().others(List.of(old));
    if (others.size() < 2) {
      throw new IllegalStateException("it takes three nodes for the others to go on alone");
    }
    cluster.network().partition(List.of(old));
    try {
      WriteReply write = cluster.nodes().stub(old, DEADLINE).write(doomedWrite());
      Version id = write.getTxid();
      String next = cluster.nodes().awaitLeader(others);
      var question = TxRequest.newBuilder().setTxid(id).setWaitUntilFinal(true).build();
      var verdict = cluster.nodes().stub(next, DEADLINE).tx(question).getStatus();
      return """
          1. Cut the leader, %1$s, off from the others.
          2. Sent it 'put notes greeting doomed'. It answered %2$s %3$s.
          3. The others elected %4$s, which says that %2$s is %5$s.

          %1$s is still cut off, and has not heard. See that it shows the write to nobody:
            get notes greeting --node %1$s                    (it cannot vouch, and says so)
            get notes greeting --node %1$s --view committed   (the value from before)
          After 'fault heal' it rolls back, and 'tx %2$s --node %1$s' says %5$s too."""
          .formatted(
              old, Wire.txId(id), Wire.status(write.getStatus()), next, Wire.status(verdict));
    } catch (StatusRuntimeException e) {
      throw new IllegalStateException(
          "the moment was missed; heal, and try again: " + e.getMessage(), e);
    }
  }

  private static WriteRequest doomedWrite() {
    var put =
        Mutation.newBuilder()
            .setTable("notes")
            .setKey(ByteString.copyFromUtf8("greeting"))
            .setPut(ByteString.copyFromUtf8("doomed"));
    return WriteRequest.newBuilder()
        .setWait(Wait.WAIT_PENDING)
        .setUntracked(true)
        .setCommit(Commit.newBuilder().addMutations(put))
        .build();
  }
}
