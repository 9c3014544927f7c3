package io.tidemark.server.front.operation;

import io.tidemark.server.front.admission.Job;
import io.tidemark.server.front.forward.Forwarder;
import io.tidemark.server.replica.ReplicaService;
import io.tidemark.server.replica.Standing;
import io.tidemark.server.replica.Write;
import io.tidemark.store.txn.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An executor's turn: it runs one identity's writes, for this node's sequencer or the leader's. */
public final class Execution {
  private final ReplicaService replica;
  private final Forwarder forwarder;

  public Execution(ReplicaService replica, Forwarder forwarder) {
    this.replica = replica;
    this.forwarder = forwarder;
  }

  /** A batch has both kinds of job only just after this node's role has changed. */
  public void run(List<Job> jobs) {
    List<Write> local = new ArrayList<>();
    List<ForwardedWrite> shipping = new ArrayList<>();
    List<Request> calls = new ArrayList<>();
    boolean ships = forwarder.isShipping();
    for (Job job : jobs) {
      if (job instanceof ForwardedWrite write) {
        Request call = ships ? write.call() : null;
        if (call == null) {
          write.send(replica.standing(), null);
        } else {
          shipping.add(write);
          calls.add(call);
        }
      } else {
        local.add((Write) job);
      }
    }
    if (!calls.isEmpty()) {
      List<byte @Nullable []> runs = replica.ship(calls);
      Standing standing = replica.standing();
      for (int i = 0; i < runs.size(); i++) {
        shipping.get(i).send(standing, runs.get(i));
      }
    }
    if (!local.isEmpty()) {
      replica.submit(local);
    }
  }
}
