package io.tidemark.server.archive;

import io.tidemark.api.Bytes;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores each object twice, so that one which is damaged or gone costs nothing. The twin of {@code
 * log/X} is {@code log_twin/X}, with the same bytes. Callers see one object under its own name, for
 * as long as either copy is there. Thread-safe.
 *
 * @param mends whether a read checks both copies now, and replaces a bad one or else fails
 * @param isGivenUp whether an object that has only its twin was deleted on purpose
 * @param onDamage hears of each bad copy that was replaced
 */
record TwinStore(
    ObjectStore copies,
    BooleanSupplier mends,
    AtOnce.Request<String, Boolean> isGivenUp,
    Consumer<IOException> onDamage)
    implements ObjectStore {
  private static final String SUFFIX = "_twin";
  private static final Pattern NAME = Pattern.compile("([^/]+/(?:[0-9]{15}/)?([a-z-]+))(/.*)");

  /** These are empty, are copies already, or only speak of the log, which says it all again. */
  private static final Set<String> SINGLE =
      Set.of("key", "tokens", "seen", "spare", "checked", "announced", "index", "index-pieces");

  /** Operators delete these by hand, so a twin stands in only for one that is damaged. */
  private static final Pattern DELETED_BY_HAND = Pattern.compile("[^/]+/identity/.*");

  private record Copy<T>(String name, Bytes stored, T opened) {
    /** Equal bytes need not be decrypted again. */
    T confirm(byte[] other, Opener<T> opener) throws IOException {
      return Bytes.wrap(other).equals(stored) ? opened : opener.open(other);
    }
  }

  /** One that never writes on a read. */
  TwinStore(ObjectStore copies) {
    this(copies, () -> false, _ -> false, _ -> {});
  }

  @Override
  public ObjectStore mending(
      BooleanSupplier mayWrite,
      AtOnce.Request<String, Boolean> isUnwanted,
      Consumer<IOException> told) {
    return new TwinStore(copies, mayWrite, isUnwanted, told);
  }

  @Override
  public void create() throws IOException {
    copies.create();
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    String twin = twinOf(name);
    copies.putEach(twin == null ? List.of(name) : List.of(name, twin), content);
  }

  /** Of the first copy only, since nothing here could tell which is whole. */
  @Override
  public byte[] get(String name) throws IOException {
    return copies.get(name);
  }

  @Override
  public byte[] get(String name, int offset, int length) throws IOException {
    return copies.get(name, offset, length);
  }

  @Override
  public <T> T read(String name, Opener<T> opener) throws IOException {
    String twin = twinOf(name);
    if (twin == null) {
      return copies.read(name, opener);
    }
    Copy<T> whole;
    try {
      whole = readCopy(name, opener);
    } catch (DamagedObjectException | NoSuchFileException fault) {
      whole = readInstead(name, twin, opener, fault);
    }
    if (mends.getAsBoolean()) {
      mend(name, whole, whole.name.equals(name) ? twin : name, opener);
    }
    return whole.opened;
  }

  @Override
  public List<String> list(String folder, String after, int limit) throws IOException {
    List<String> own = copies.list(folder, after, limit);
    return DELETED_BY_HAND.matcher(folder).matches()
        ? own
        : Stream.concat(own.stream(), listTwins(folder, after, limit).stream())
            .distinct()
            .sorted()
            .limit(limit)
            .toList();
  }

  @Override
  public List<String> folders(String parent) throws IOException {
    return copies.folders(parent).stream()
        .map(name -> name.replace(SUFFIX, ""))
        .distinct()
        .toList();
  }

  @Override
  public List<String> lackingACopy(String folder, List<String> page) throws IOException {
    if (page.isEmpty() || twinOf(folder) == null) {
      return List.of();
    }
    List<String> own = copies.lacking(folder, page);
    List<String> twins =
        copies.lacking(withSuffix(folder), page.stream().map(TwinStore::withSuffix).toList());
    return page.stream()
        .filter(name -> own.contains(name) || twins.contains(withSuffix(name)))
        .toList();
  }

  /** The twin goes first, or its object would seem lost. A reader may put it back in between. */
  @Override
  public void delete(String name) throws IOException {
    String twin = twinOf(name);
    for (String each : twin == null ? List.of(name) : List.of(twin, name, twin)) {
      copies.delete(each);
    }
  }

  @Override
  public void close() {
    copies.close();
  }

  private <T> Copy<T> readCopy(String name, Opener<T> opener) throws IOException {
    return copies.read(name, stored -> new Copy<>(name, Bytes.wrap(stored), opener.open(stored)));
  }

  /** An object is absent only if both copies are. */
  private <T> Copy<T> readInstead(String name, String twin, Opener<T> opener, IOException fault)
      throws IOException {
    boolean isAbsent = fault instanceof NoSuchFileException;
    if (isAbsent && DELETED_BY_HAND.matcher(name).matches()) {
      throw fault;
    }
    try {
      return readCopy(twin, opener);
    } catch (NoSuchFileException _) {
      throw fault;
    } catch (DamagedObjectException e) {
      throw isAbsent || e.isUnreadable() ? e : fault;
    }
  }

  private <T> void mend(String name, Copy<T> whole, String other, Opener<T> opener)
      throws IOException {
    try {
      var _ = copies.read(other, stored -> whole.confirm(stored, opener));
    } catch (DamagedObjectException | NoSuchFileException fault) {
      boolean isDeleted =
          fault instanceof NoSuchFileException && other.equals(name) && isGivenUp.make(name);
      if (isDeleted || !replace(name, whole, other, opener)) {
        return;
      }
      if (!copies.lists(whole.name)) {
        copies.delete(other); // The retention was deleting the object meanwhile.
      } else if (fault instanceof DamagedObjectException || other.equals(name)) {
        // A twin that is merely absent may be on its way, or an earlier release stored the object.
        onDamage.accept(
            new IOException(
                other + " was damaged or gone, and is whole again from its other copy"));
      }
    }
  }

  /** Where the store does not overwrite, a spare takes the bad copy's place. False if one has. */
  private <T> boolean replace(String name, Copy<T> whole, String bad, Opener<T> opener)
      throws IOException {
    String spare = Archive.sparesOf(name) + "twin";
    String stored = bad;
    try {
      copies.put(bad, whole.stored.array());
    } catch (RefusedException _) {
      if (copies.lists(spare)) {
        return false;
      }
      copies.put(spare, whole.stored.array());
      stored = spare;
    }
    try {
      var _ = copies.read(stored, opener);
      return true;
    } catch (NoSuchFileException _) {
      return false; // The retention has deleted it.
    } catch (DamagedObjectException e) {
      throw new IOException("it does not give back " + stored + ", which was just stored", e);
    }
  }

  private List<String> listTwins(String folder, String after, int limit) throws IOException {
    String twins = twinOf(folder);
    return twins == null
        ? List.of()
        : copies.list(twins, after.isEmpty() ? "" : withSuffix(after), limit).stream()
            .map(twin -> folder + twin.substring(twins.length()))
            .toList();
  }

  /** Null for a name that has none. */
  private static @Nullable String twinOf(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches() && !SINGLE.contains(parts.group(2)) ? withSuffix(name) : null;
  }

  private static String withSuffix(String name) {
    return NAME.matcher(name).replaceFirst("$1" + SUFFIX + "$3");
  }
}
