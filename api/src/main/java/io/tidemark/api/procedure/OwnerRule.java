package io.tidemark.api.procedure;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.api.Bytes;
import io.tidemark.api.Names;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A rule for keys that start with their owners' names, such as {@code north/south/17}. Each owner
 * may read the key. A node routes such rows straight to their owners' feeds, whereas it must ask
 * any other rule about every row for every feed. Make one with {@link ReadRule#ownedBy}.
 *
 * @param owners how many names, each followed by a slash, start a key
 * @param grants says who else reads an owner's keys; null if nobody does
 * @param operatorsReadAll whether operators may read every key
 */
public record OwnerRule(int owners, @Nullable Grants grants, boolean operatorsReadAll)
    implements ReadRule {
  /** Lets a caller read what another owns. */
  @FunctionalInterface
  public interface Grants {
    /** The answer must follow from the arguments alone, since a feed keeps it while they hold. */
    boolean allow(Principal caller, String owner, Reader committed);
  }

  public OwnerRule {
    if (owners < 1) {
      throw TidemarkException.badRequest("a key has at least one owner, not " + owners);
    }
  }

  public OwnerRule orGranted(Grants given) {
    return new OwnerRule(owners, given, operatorsReadAll);
  }

  public OwnerRule orOperators() {
    return new OwnerRule(owners, grants, true);
  }

  @Override
  public boolean allows(Principal caller, Bytes key, Reader committed) {
    if (allowsAll(caller) || caller.owns(key)) {
      return true;
    }
    for (String owner : ownersOf(key)) {
      if (allowsOwner(caller, owner, committed)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the caller may read every key, whoever owns it. */
  public boolean allowsAll(Principal caller) {
    return operatorsReadAll && caller.role() == Role.OPERATOR;
  }

  /** Whether the caller is this owner, or has its grant. */
  public boolean allowsOwner(Principal caller, String owner, Reader committed) {
    return (caller.role() == Role.MEMBER && caller.name().equals(owner))
        || (grants != null && grants.allow(caller, owner, committed));
  }

  /** The owners that a key names. A prefix may name fewer than a whole key does. */
  public List<String> ownersOf(Bytes key) {
    List<String> names = new ArrayList<>(owners);
    int start = 0;
    for (int i = 0; i < key.length() && names.size() < owners; i++) {
      if (key.byteAt(i) == '/') {
        String name = new String(key.array(), start, i - start, ISO_8859_1);
        if (!Names.isValid(name)) {
          break;
        }
        names.add(name);
        start = i + 1;
      }
    }
    return names;
  }
}
