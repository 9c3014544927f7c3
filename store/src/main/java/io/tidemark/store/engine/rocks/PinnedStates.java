package io.tidemark.store.engine.rocks;

import io.tidemark.api.TxId;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * States that a checkpoint has replaced, kept for the pins in them: the new state's history may not
 * reach back that far. Each is a folder of links to the old files, open with the least memory. They
 * outlast a restart, as pins do, and end with them.
 */
final class PinnedStates implements AutoCloseable {
  private record Kept(Path folder, OpenState state) {}

  /** An error of the disk may pass. The engine's upkeep tries again about once a second. */
  private static final int TRIES = 60;

  private final Path root;
  private final Function<Path, OpenState> opener;
  private final List<Kept> kept = new CopyOnWriteArrayList<>();
  private final Map<Path, Integer> failedTries = new HashMap<>();

  PinnedStates(Path root, Function<Path, OpenState> opener) {
    this.root = root;
    this.opener = opener;
  }

  /** Opens those of an earlier start. A name with a dot is that of an unfinished checkpoint. */
  void resume() {
    try {
      for (Path folder : Trees.list(root)) {
        if (folder.getFileName().toString().contains(".")) {
          delete(folder);
        } else {
          open(folder);
        }
      }
    } catch (IOException e) {
      throw EngineFailures.ofReading(e, root);
    }
  }

  /** Keeps the state that {@code checkpoint} writes into the folder that it is given. */
  void keep(Consumer<Path> checkpoint) {
    Path folder = root.resolve(UUID.randomUUID().toString());
    try {
      Files.createDirectories(root);
      checkpoint.accept(folder);
    } catch (IOException | EngineException _) {
      // The node must go on all the same. Its readers get TOO_OLD, as when the disk is short.
      delete(folder);
      return;
    }
    open(folder);
  }

  private void open(Path folder) {
    try {
      kept.add(new Kept(folder, opener.apply(folder)));
    } catch (EngineException _) {
      if (failedTries.merge(folder, 1, Integer::sum) < TRIES) {
        return;
      }
      delete(folder);
    }
    failedTries.remove(folder);
  }

  /** A kept state that has this version. */
  Optional<OpenState> with(TxId version) {
    return kept.stream()
        .map(Kept::state)
        .filter(state -> state.oldest().seqno() <= version.seqno())
        .filter(state -> version.seqno() <= state.position().seqno())
        .findFirst();
  }

  /** Deletes the states that end before the oldest pinned sequence number. */
  void releaseBelow(long seqno) {
    List.copyOf(failedTries.keySet()).forEach(this::open);
    for (Kept one : List.copyOf(kept)) {
      if (one.state().position().seqno() < seqno) {
        kept.remove(one);
        one.state().close();
        delete(one.folder());
      }
    }
  }

  @Override
  public void close() {
    kept.forEach(one -> one.state().close());
    kept.clear();
  }

  private static void delete(Path folder) {
    try {
      Trees.delete(folder);
    } catch (IOException e) {
      throw EngineFailures.of(e, folder);
    }
  }
}
