package io.tidemark.replica.founding;

import com.google.common.hash.Hashing;
import io.tidemark.api.TxId;
import io.tidemark.api.history.HistoryId;
import io.tidemark.consensus.host.Founding;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An administrator's order to begin a history on these disks. It has no date and no random part
 * besides the disks' IDs, so ordering the same again gives the same history.
 *
 * @param lineage the cluster's ID, with its incarnation if it has one
 * @param protocol the version of the peer protocol at which the cluster starts
 * @param disks the ID of each member's disk, by the member's name
 * @param restore what the history begins with, or null if it begins empty
 */
public record FoundingOrder(
    String lineage, int protocol, SortedMap<String, String> disks, @Nullable Restore restore) {
  private static final Pattern DISK = Pattern.compile("disk (\\S+) (\\S+)\n");
  private static final Pattern START =
      Pattern.compile(
          "tidemark founding order\ncluster (\\S+)\nprotocol ([0-9]{1,3})\n"
              + "(?:restore (\\S+) ([0-9]{1,18}\\.[0-9]{1,18})(?: of ([0-9a-f]{32}))?\n)?");

  /**
   * The state that {@code tidemark restore} has put on one member's disk.
   *
   * @param mark the ID at which that disk's log ends
   * @param parent the history that it came from; null for a backup of 0.1.0, which names none
   */
  public record Restore(String node, TxId mark, @Nullable HistoryId parent) {}

  public FoundingOrder {
    disks = Collections.unmodifiableSortedMap(new TreeMap<>(disks));
  }

  /** The ID of the history that it begins: the hash of its text. */
  public HistoryId history() {
    return HistoryId.of(Hashing.sha256().hashString(text(), StandardCharsets.UTF_8).asBytes());
  }

  /** What consensus needs to know of it. */
  public Founding founding() {
    return new Founding(history(), restore == null ? TxId.ZERO : restore.mark(), protocol);
  }

  /** Where this member's log must end when it takes the order up. */
  TxId logEndOf(String node) {
    return restore != null && restore.node().equals(node) ? restore.mark() : TxId.ZERO;
  }

  /** The form in which it is signed, hashed and stored. */
  public String text() {
    var text = new StringBuilder("tidemark founding order\n");
    text.append("cluster " + lineage + "\nprotocol " + protocol + "\n");
    if (restore != null) {
      text.append("restore " + restore.node() + " " + restore.mark());
      text.append(restore.parent() == null ? "\n" : " of " + restore.parent() + "\n");
    }
    disks.forEach((node, disk) -> text.append("disk " + node + " " + disk + "\n"));
    return text.toString();
  }

  /** Reads exactly what {@link #text} wrote, or throws {@link IllegalArgumentException}. */
  public static FoundingOrder parse(String text) {
    Matcher start = START.matcher(text);
    if (start.lookingAt()) {
      var disks = new TreeMap<String, String>();
      DISK.matcher(text).results().forEach(disk -> disks.put(disk.group(1), disk.group(2)));
      HistoryId parent = start.group(5) == null ? null : new HistoryId(start.group(5));
      Restore restore =
          start.group(3) == null
              ? null
              : new Restore(start.group(3), TxId.parse(start.group(4)), parent);
      var order =
          new FoundingOrder(start.group(1), Integer.parseInt(start.group(2)), disks, restore);
      if (order.text().equals(text)) {
        return order;
      }
    }
    throw new IllegalArgumentException("that is not a founding order of this release");
  }
}
