package io.tidemark.server.placement;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.meta.MetaFile;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/**
 * The newest {@link AddressBook} that this node has seen, in its own state or from a peer. It is
 * kept in a file too, since a node whose state is damaged must find its peers to get another. If
 * that file is damaged, the node goes by its configuration until it hears of the book again.
 * Thread-safe.
 */
public final class KnownAddresses {
  private static final FileEnvelope FORMAT = new FileEnvelope("TMAB", 1, "address book");

  /** The book as a committed transaction left it. */
  public record Edition(TxId written, AddressBook book) {
    public static Edition parse(String json) {
      return Json.readStored(Bytes.utf8(json), Edition.class);
    }

    public String toJson() {
      return Json.write(this).asUtf8();
    }
  }

  private final MetaFile<Edition> file;
  private final AtomicReference<Edition> newest;
  private final Runnable onChange;
  private volatile boolean wasReplaced;

  /** {@code onChange} is called on the thread that brings a newer edition, and must be quick. */
  public KnownAddresses(Disk dataFolder, Runnable onChange) {
    this.onChange = onChange;
    file = MetaFile.ofText(dataFolder, "addresses", FORMAT, Edition::toJson, Edition::parse);
    newest =
        new AtomicReference<>(
            file.read().ifSound().orElse(new Edition(TxId.ZERO, AddressBook.EMPTY)));
  }

  public Edition newest() {
    return newest.get();
  }

  /** Takes the edition if it is newer. It never waits for the disk. */
  public void offer(Edition edition) {
    if (isNewer(edition, newest.getAndUpdate(known -> isNewer(edition, known) ? edition : known))) {
      onChange.run();
    }
  }

  /** Goes back to the state's own edition if a recovery has given up the newest. */
  public void replaceIfLost(Predicate<TxId> isLost, Edition kept) {
    Edition known = newest();
    if (isLost.test(known.written()) && newest.compareAndSet(known, kept)) {
      wasReplaced = true;
      onChange.run();
    }
  }

  /** Writes the file if there is anything new. */
  public void save() {
    Edition now = newest();
    if (wasReplaced || !now.written().equals(TxId.ZERO)) {
      file.tryUpdate(now);
    }
  }

  private static boolean isNewer(Edition edition, Edition than) {
    return edition.written().compareTo(than.written()) > 0;
  }
}
