package io.tidemark.api.procedure;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;

/**
 * Decides which keys a member or an operator may read, through gets, scans, history and the feed.
 * Admins and auditors read everything.
 */
@FunctionalInterface
public interface ReadRule {
  /** A member reads the keys that start with its name and a slash. */
  ReadRule OWNER = ownedBy(1);

  /** A member reads the keys that have its name among their first {@code owners} names. */
  static OwnerRule ownedBy(int owners) {
    return new OwnerRule(owners, null, false);
  }

  /**
   * Says whether the caller may read the key. A scan asks about its prefix, so allowing a prefix
   * allows every key under it.
   *
   * @param committed the newest committed state, for looking up grants
   */
  boolean allows(Principal caller, Bytes key, Reader committed);
}
