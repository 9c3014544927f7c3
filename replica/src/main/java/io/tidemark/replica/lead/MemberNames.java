package io.tidemark.replica.lead;

import io.tidemark.api.Bytes;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Table;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.store.Store;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Space;
import io.tidemark.store.txn.flat.FlatKey;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.window.SettingsCache;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a name from being both a member's and revoked, since that member could never connect. The
 * leader's core thread orders the two acts, and so refuses whichever comes second.
 */
public final class MemberNames {
  /** In the key of a revocation, this comes before a name. */
  public static final String REVOKED_PREFIX = "name/";

  private static final int ADMIN = Envelope.codeOf(Role.ADMIN);

  private MemberNames() {}

  /** The answer to the revocation of a member's name. */
  public static TidemarkException notRevocable(String name) {
    return TidemarkException.badRequest(
        "a node's successor keeps its name, so revoke " + name + " by serial number");
  }

  /**
   * Throws if the leader of this term may have revoked the name above {@code checkedSeqno}, even as
   * a Pending write. It reads only memory.
   */
  public static void requireStillUnrevoked(String name, long checkedSeqno, Store store, long term) {
    Window window = store.window();
    if (store.head().term() != term
        || (window.settingsSince() > checkedSeqno
            && (window.view().floor() > checkedSeqno
                || window.findAbove(keyOf(name), checkedSeqno) != null))) {
      throw TidemarkException.unavailable(
          "this node does not lead, or cannot yet tell whether " + name + " is revoked; ask again");
    }
  }

  /** Only an administrator is refused. A node's revocation restores one that is in force. */
  static boolean concerns(FlatRun run) {
    return run.envelope().role == ADMIN;
  }

  /** For a run that this {@link #concerns}. */
  static @Nullable TidemarkException objectionTo(FlatRun run, Membership members) {
    for (int i = 0; i < run.keyCount(); i++) {
      FlatKey key = run.key(i);
      if (key.isWrite() && SettingsCache.covers(key.array(), key.offset(), key.length())) {
        for (NodeId member : members.members().keySet()) {
          if (keyOf(member.name()).equals(key.toStoredKey())) {
            return notRevocable(member.name());
          }
        }
      }
    }
    return null;
  }

  private static StoredKey keyOf(String name) {
    return new StoredKey(Space.of(Table.REVOKED).key(Bytes.utf8(REVOKED_PREFIX + name)));
  }
}
