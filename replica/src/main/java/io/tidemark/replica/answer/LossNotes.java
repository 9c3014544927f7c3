package io.tidemark.replica.answer;

import io.tidemark.api.procedure.Table;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Keys that say whether the revocations can be trusted to be all of them. A recovery that may have
 * lost commits adds {@code lost/ID}, and an administrator answers with {@code confirmed/ID}.
 *
 * <p>The notes travel with the keys of the {@link Revocations}. So a loss is on every survivor's
 * disk before any can lead, and is committed afterwards. Only their table is another.
 */
public final class LossNotes {
  /** Its values are the names of the writers: a node for a loss, and else the administrator. */
  public static final Table TABLE = Table.settings("sys.losses");

  private static final String LOST = "lost/";
  private static final String CONFIRMED = "confirmed/";

  private LossNotes() {}

  public static String newLoss(UUID unique) {
    return LOST + unique;
  }

  public static boolean isNote(String key) {
    return key.startsWith(LOST) || key.startsWith(CONFIRMED);
  }

  /** The confirmations that the losses among these keys still lack. */
  public static List<String> owedBy(Set<String> keys) {
    return keys.stream()
        .filter(key -> key.startsWith(LOST))
        .map(loss -> CONFIRMED + loss.substring(LOST.length()))
        .filter(confirmation -> !keys.contains(confirmation))
        .sorted()
        .toList();
  }
}
