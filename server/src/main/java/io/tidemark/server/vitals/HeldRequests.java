package io.tidemark.server.vitals;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.engine.NotInMemory;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ExplainRequest;
import io.tidemark.wire.v1.Version;
import java.util.ArrayList;
import java.util.List;

/** Finds a request among the transactions in this node's memory, where every Pending one is. */
public final class HeldRequests {
  private HeldRequests() {}

  /** It reads no disk. An ID that it gives may be Invalid, so the asker must get its status. */
  public static List<Version> find(
      Store store, Preparer preparer, Principal caller, ExplainRequest question) {
    List<Version> held = new ArrayList<>();
    Bytes id = Wire.bytes(question.getRequestId());
    if (id.isEmpty()) {
      return held;
    }
    String named = question.getIdentity().isEmpty() ? caller.name() : question.getIdentity();
    try (Snapshot head = store.snapshot()) {
      for (Role role : List.of(Role.ADMIN, Role.OPERATOR, Role.MEMBER)) {
        var sender = new Principal(named, role);
        try {
          if (caller.readsEverything() || sender.equals(caller)) {
            held.add(Wire.version(preparer.lookUp(head.inMemory(), sender, id).id()));
          }
        } catch (NotInMemory | TidemarkException _) {
          // It is not Pending here. A linearizable look-up says whether it is Committed.
        }
      }
    }
    return held;
  }
}
