package io.tidemark.server.placement;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.NodeId;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.server.config.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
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
      return Json.readKnown(Bytes.utf8(json), Edition.class);
    }

    public String toJson() {
      return Json.write(this).asUtf8();
    }
  }

  private final MetaFile<Edition> file;
  private final AtomicReference<Edition> newest;

  /** By name, the part of a newer edition with which a machine has introduced itself. */
  private final Map<String, Edition> introduced = new ConcurrentSkipListMap<>();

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

  /** A node's configuration with all the changes that it has heard of. */
  public NodeConfig applyTo(NodeConfig file) {
    Edition known = newest();
    introduced.values().removeIf(part -> !isNewer(part, known));
    NodeConfig config = known.book().applyTo(file);
    for (Edition part : introduced.values()) {
      config = part.book().applyTo(config);
    }
    return config;
  }

  /** The newest edition with only this machine's listing, if it has one. */
  public Optional<Edition> introductionOf(NodeId machine) {
    return partOf(newest(), machine);
  }

  /**
   * Takes a machine's word for where it is, until an edition is known that is as new. Linking to it
   * brings that edition. It never waits for the disk.
   */
  public void hearIntroduction(NodeId machine, Edition said) {
    Edition part = partOf(said, machine).orElse(null);
    if (part != null
        && isNewer(part, introduced.getOrDefault(machine.name(), newest()))
        && introduced.size() < NodeConfig.MAX_MEMBERS) {
      introduced.put(machine.name(), part);
      onChange.run();
    }
  }

  private static Optional<Edition> partOf(Edition whole, NodeId machine) {
    return whole.book().changes().stream()
        .filter(
            each ->
                each.name().equals(machine.name())
                    && each.generation() == machine.generation()
                    && each.toMember() != null)
        .findAny()
        .map(
            own ->
                new Edition(
                    whole.written(), new AddressBook(whole.book().incarnation(), List.of(own))));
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

  /** Forgets the introductions from editions that a recovery has given up. */
  public void forgetLostIntroductions(Predicate<TxId> isLost) {
    introduced.values().removeIf(part -> isLost.test(part.written()));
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
