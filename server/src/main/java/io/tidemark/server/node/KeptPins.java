package io.tidemark.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.TxId;
import io.tidemark.log.Envelope;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.store.history.History;
import io.tidemark.store.history.OwnedPin;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;

/** The pins on disk, or a start would reclaim an audit's version before it is pinned again. */
final class KeptPins {
  private static final Envelope FORMAT = new Envelope("TMPN", 1, "list of pins");
  private static final String NAME = "pins";

  private final Disk disk;
  private final History history;
  private Set<OwnedPin> saved;

  /** Resumes the pins of an earlier start. Do this before the engine reclaims anything. */
  KeptPins(Path dataFolder, History history) {
    this.disk = new FileDisk(dataFolder);
    this.history = history;
    saved =
        FORMAT.readIfPresent(disk, NAME).stream()
            .flatMap(body -> UTF_8.decode(body).toString().lines())
            .map(line -> line.split(" ", 3))
            .map(words -> new OwnedPin(Long.parseLong(words[0]), words[2], TxId.parse(words[1])))
            .collect(Collectors.toSet());
    saved.forEach(history::resume);
  }

  /** Writes the file if a pin has begun or ended. Call it from one thread. */
  void save() {
    Set<OwnedPin> pins = history.lastingPins();
    if (pins.equals(saved)) {
      return;
    }
    String text =
        pins.stream()
            .map(pin -> pin.id() + " " + pin.version() + " " + pin.owner())
            .collect(Collectors.joining("\n"));
    try {
      disk.replace(NAME, FORMAT.wrap(UTF_8.encode(text)));
      saved = pins;
    } catch (DiskFullException _) {
      // A later call writes it.
    }
  }
}
