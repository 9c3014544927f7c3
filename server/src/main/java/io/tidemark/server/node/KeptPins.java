package io.tidemark.server.node;

import io.tidemark.api.TxId;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.log.meta.Stored;
import io.tidemark.store.history.History;
import io.tidemark.store.history.OwnedPin;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The pins on disk, or a start would reclaim an audit's version before it is pinned again. */
final class KeptPins implements AutoCloseable {
  private static final FileEnvelope FORMAT = new FileEnvelope("TMPN", 1, "list of pins");
  private static final Logger LOG = LoggerFactory.getLogger(KeptPins.class);

  private final MetaFile<Set<OwnedPin>> file;
  private final History history;

  /** A new pin waits here, so that a stalled disk takes no thread from readers. */
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("pins").factory());

  /** Resumes the pins of an earlier start. Do this before the engine reclaims anything. */
  KeptPins(Disk disk, History history) {
    this.history = history;
    file = MetaFile.ofLines(disk, "pins", FORMAT, KeptPins::format, KeptPins::parse);
    Stored<Set<OwnedPin>> found = file.read();
    found.ifSound().ifPresent(pins -> pins.forEach(history::resume));
    if (found.isDamaged()) {
      LOG.warn("{} is damaged. All history is kept until audits have had time to pin again", file);
      history.holdForForgottenPins();
    }
    history.savePinsWith(() -> CompletableFuture.runAsync(this::save, thread));
  }

  @Override
  public void close() {
    thread.close();
  }

  /**
   * Writes the file if a pin has begun or ended. Pins that are asked for together share a write.
   */
  synchronized void save() {
    Set<OwnedPin> pins = history.lastingPins();
    if (pins.isEmpty()) {
      file.delete();
    } else {
      file.tryUpdate(pins);
    }
  }

  private static String format(OwnedPin pin) {
    return pin.id() + " " + pin.version() + " " + pin.owner();
  }

  private static OwnedPin parse(String line) {
    String[] words = line.split(" ", 3);
    return new OwnedPin(Long.parseLong(words[0]), words[2], TxId.parse(words[1]));
  }
}
