package io.tidemark.server.archive;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.log.TermHistory;
import io.tidemark.store.engine.RecordFileId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The list of a checkpoint's files, each as the names of its pieces. It is stored last, so a copy
 * that has one is whole.
 *
 * @param millis no transaction in the copy is dated later
 * @param record the finished files of the {@link ArchivedRecord}, oldest first, which are not among
 *     {@code files}
 */
record StateCopy(TxId position, String node, long millis, List<File> files, List<Named> record) {
  private static final int FORMAT = 2;

  /** That of a copy which names no file of the record, as releases up to 0.4.0 wrote it. */
  private static final int FORMAT_WITHOUT_RECORD = 1;

  static final int PIECE_BYTES = 8 << 20;
  private static final Pattern NAME = Pattern.compile(".*/([0-9]{18})-([0-9]{1,18})-(.+)");

  record File(String name, long bytes, List<String> pieces) {}

  /** A file of the record, whose name says what it holds. */
  record Named(String name, long bytes) {
    RecordFileId id() {
      return RecordFileId.parse(name).orElseThrow();
    }
  }

  /** A copy as JSON. */
  record Stored(
      int format,
      TxId position,
      String node,
      long millis,
      List<File> files,
      @Nullable List<Named> record) {}

  /** Where one piece lies. */
  record Place(File file, int index) {
    long offset() {
      return (long) index * PIECE_BYTES;
    }

    int bytes() {
      return (int) Math.min(PIECE_BYTES, file.bytes() - offset());
    }

    boolean isLast() {
      return offset() + bytes() == file.bytes();
    }
  }

  /** What a copy's name says. */
  record Listed(String name, TxId position, String node) {
    StateCopy read(Archive archive) throws IOException {
      Stored copy = Json.read(Bytes.wrap(archive.get(name)), Stored.class);
      if (copy.format != FORMAT_WITHOUT_RECORD) {
        Archive.requireFormat(copy.format, FORMAT);
      }
      List<Named> record = Objects.requireNonNullElse(copy.record, List.of());
      return new StateCopy(copy.position, copy.node, copy.millis, copy.files, record);
    }

    Optional<StateCopy> readIfWhole(Archive archive) throws IOException {
      try {
        return Optional.of(read(archive));
      } catch (DamagedObjectException | NoSuchFileException _) {
        return Optional.empty();
      }
    }
  }

  /** An incarnation's copies, oldest first. */
  static List<Listed> list(Archive archive) throws IOException {
    return archive.listAll(archive.folder("state")).stream()
        .flatMap(name -> parse(name).stream())
        .toList();
  }

  static Optional<Listed> parse(String objectName) {
    return Optional.of(NAME.matcher(objectName))
        .filter(Matcher::matches)
        .map(
            name ->
                new Listed(
                    name.group(),
                    new TxId(Long.parseLong(name.group(2)), Long.parseLong(name.group(1))),
                    name.group(3)));
  }

  /** The copies, from the oldest on, that are dated no later than this and can be read. */
  static List<StateCopy> until(Archive archive, long millis) throws IOException {
    List<StateCopy> old = new ArrayList<>();
    for (Listed listed : list(archive)) {
      Optional<StateCopy> copy = listed.readIfWhole(archive);
      if (copy.isPresent() && copy.get().millis() > millis) {
        break;
      }
      copy.ifPresent(old::add);
    }
    return old;
  }

  /** Whether one of these can be read, and has all its objects by their names. */
  static boolean anyIsComplete(Archive archive, List<Listed> copies) throws IOException {
    for (Listed listed : copies) {
      Optional<StateCopy> copy = listed.readIfWhole(archive);
      if (copy.isPresent()
          && Set.copyOf(archive.listAll(pieceFolder(archive, listed.node())))
              .containsAll(copy.get().pieceNames(archive))
          && new ArchivedRecord(archive).holdersOf(copy.get().record).size()
              == copy.get().record.size()) {
        return true;
      }
    }
    return false;
  }

  static List<Place> placesIn(List<File> files) {
    return files.stream()
        .flatMap(
            file ->
                IntStream.range(0, (int) Math.ceilDiv(file.bytes(), PIECE_BYTES))
                    .mapToObj(index -> new Place(file, index)))
        .toList();
  }

  static String pieceFolder(Archive archive, String node) {
    return archive.folder("pieces") + node + "/";
  }

  List<String> pieceNames(Archive archive) {
    String folder = pieceFolder(archive, node);
    return files.stream().flatMap(file -> file.pieces().stream()).map(folder::concat).toList();
  }

  /** All that a restore from it reads: its pieces, and what holds the record's files, or should. */
  List<String> objectNames(Archive archive) throws IOException {
    var archived = new ArchivedRecord(archive);
    Map<Named, List<String>> holders = archived.holdersOf(record);
    Set<String> names = new LinkedHashSet<>(pieceNames(archive));
    for (Named file : record) {
      names.addAll(holders.getOrDefault(file, archived.pieceNames(file.name, file.bytes)));
    }
    return List.copyOf(names);
  }

  long bytes() {
    return files.stream().mapToLong(File::bytes).sum()
        + record.stream().mapToLong(Named::bytes).sum();
  }

  void put(Archive archive) throws IOException {
    String name =
        String.format(Locale.ROOT, "%018d-%d-%s", position.seqno(), position.term(), node);
    var stored = new Stored(FORMAT, position, node, millis, files, record);
    archive.put(archive.folder("state") + name, Json.write(stored).array());
  }

  /**
   * Writes the files into a folder. Pieces that an earlier attempt left there are kept.
   *
   * @return the files of the record that the archive has lost, by name, each with the reason
   */
  Map<String, IOException> download(
      Archive archive, TermHistory terms, Path folder, AtOnce atOnce, LongConsumer onBytes)
      throws IOException {
    Set<Path> wanted =
        Stream.concat(files.stream().map(File::name), record.stream().map(Named::name))
            .map(folder::resolve)
            .collect(Collectors.toSet());
    try (Stream<Path> present = Files.list(Files.createDirectories(folder))) {
      for (Path other : present.filter(path -> !wanted.contains(path)).toList()) {
        Files.delete(other);
      }
    }
    long missing = bytes() - wanted.stream().mapToLong(path -> path.toFile().length()).sum();
    if (missing > folder.toFile().getUsableSpace()) {
      throw new IOException(
          "the state at %s needs %,d more bytes, and the disk of %s has %,d free"
              .formatted(position, missing, folder, folder.toFile().getUsableSpace()));
    }
    for (File file : files) {
      try (var out = new RandomAccessFile(folder.resolve(file.name()).toFile(), "rw")) {
        out.setLength(file.bytes());
      }
    }
    atOnce.forEach(
        placesIn(files),
        place -> fetch(archive, folder, place),
        (_, bytes) -> onBytes.accept(bytes));
    Map<String, IOException> lost = new LinkedHashMap<>();
    atOnce.forEach(
        record,
        file -> tryToFetch(archive, terms, folder, file),
        (file, failure) -> {
          failure.ifPresent(why -> lost.put(file.name, why));
          onBytes.accept(file.bytes);
        });
    return lost;
  }

  private static Optional<IOException> tryToFetch(
      Archive archive, TermHistory terms, Path folder, Named file) throws IOException {
    try {
      var _ = new ArchivedRecord(archive).fetch(file.id(), terms, folder);
      return Optional.empty();
    } catch (DamagedObjectException | NoSuchFileException e) {
      Files.deleteIfExists(folder.resolve(file.name));
      return Optional.of(e);
    }
  }

  private int fetch(Archive archive, Path folder, Place place) throws IOException {
    String piece = place.file().pieces().get(place.index());
    try (var out = new RandomAccessFile(folder.resolve(place.file().name()).toFile(), "rw")) {
      byte[] content = new byte[place.bytes()];
      out.seek(place.offset());
      out.readFully(content);
      if (!archive.key().nameOf(content).equals(piece)) {
        out.seek(place.offset());
        out.write(archive.get(pieceFolder(archive, node) + piece));
      }
      return content.length;
    }
  }
}
