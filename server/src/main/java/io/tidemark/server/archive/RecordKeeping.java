package io.tidemark.server.archive;

import io.tidemark.log.TermHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Sees to it that the archive can give back each file of the record that a copy of the state names.
 * The {@link StateCopier} calls it before it publishes a copy, and before it deletes log.
 *
 * @param checkpoint has links to this node's files, and room for others
 */
record RecordKeeping(
    Archive archive, Path checkpoint, AtOnce atOnce, AtOnce.Request<String, Boolean> isWhole) {
  /**
   * Stores those of this node's files for which the archive has neither whole log nor whole pieces.
   *
   * @param isDue the files whose objects it reads. Of the others it only looks for the names
   */
  void requireHeld(List<StateCopy.Named> files, Predicate<String> isDue) throws IOException {
    Map<StateCopy.Named, List<String>> holders = new ArchivedRecord(archive).holdersOf(files);
    atOnce.forEach(
        files,
        file -> {
          List<String> objects = holders.get(file);
          if (objects == null || (isDue.test(file.name()) && !areWhole(objects))) {
            new ArchivedRecord(archive).store(checkpoint.resolve(file.name()));
          }
          return true;
        },
        (_, _) -> {});
  }

  /**
   * Stores the files that some copies name, and that need any of the log up to a sequence number.
   */
  void doWithoutLogThrough(long seqno, List<StateCopy> kept) throws IOException {
    var record = new ArchivedRecord(archive);
    List<StateCopy.Named> files =
        kept.stream()
            .flatMap(copy -> copy.record().stream())
            .filter(file -> file.id().after() < seqno)
            .distinct()
            .toList();
    Map<StateCopy.Named, List<String>> holders = record.holdersOf(files);
    List<StateCopy.Named> inLog =
        files.stream()
            .filter(holders::containsKey)
            .filter(file -> !record.pieceNames(file.name(), file.bytes()).equals(holders.get(file)))
            .toList();
    if (inLog.isEmpty()) {
      return;
    }
    TermHistory terms =
        archive.lastChunk().orElseThrow(() -> new NoSuchFileException(archive.root())).terms();
    Files.createDirectories(checkpoint);
    atOnce.forEach(
        inLog,
        file -> {
          Path sound = record.fetch(file.id(), terms, checkpoint);
          record.store(sound);
          return Files.deleteIfExists(sound);
        },
        (_, _) -> {});
  }

  /**
   * Deletes the stored files that end by a sequence number, unless one of the copies names them.
   */
  void deleteUnusedThrough(long seqno, List<StateCopy> kept) throws IOException {
    Set<String> used = new HashSet<>();
    kept.forEach(copy -> copy.record().forEach(file -> used.add(file.name())));
    new ArchivedRecord(archive)
        .deleteIf(id -> id.through() <= seqno && !used.contains(id.fileName()));
  }

  private boolean areWhole(List<String> objects) throws IOException {
    for (String name : objects) {
      if (!isWhole.make(name)) {
        return false;
      }
    }
    return true;
  }
}
