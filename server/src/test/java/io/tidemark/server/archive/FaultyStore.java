package io.tidemark.server.archive;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Objects in memory, with the faults of a real store. */
final class FaultyStore implements ObjectStore {
  final NavigableMap<String, byte[]> objects = new TreeMap<>();

  /** These lie on a bad sector, until they are written again. */
  final Set<String> unreadable = new HashSet<>();

  private final Random random;

  /** The chance of each fault in each request. */
  double faults;

  /** Whether it refuses to overwrite, as a bucket under a retention policy does. */
  boolean isWriteOnce;

  boolean isReadOnly;
  boolean isDown;

  /** Is told the name of each object that is about to be stored. */
  Consumer<String> beforePut = _ -> {};

  /** Whether the upload of an object fails. */
  Predicate<String> losesUpload = _ -> false;

  int refusals;
  int chunkPuts;
  int copyPuts;

  FaultyStore(Random random) {
    this.random = random;
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    beforePut.accept(name);
    maybeFail();
    if (losesUpload.test(name)) {
      throw new IOException("the upload was lost");
    }
    if (isReadOnly) {
      throw new IOException("Access denied");
    }
    if (isWriteOnce && objects.containsKey(name)) {
      refusals++;
      throw new RefusedException(new IOException("the retention policy protects " + name));
    }
    chunkPuts += name.contains("/log/") ? 1 : 0;
    copyPuts += name.contains("/state/") ? 1 : 0;
    unreadable.remove(name);
    objects.put(name, maybeDamaged(content, 1));
    maybeFail();
  }

  @Override
  public byte[] get(String name) throws IOException {
    maybeFail();
    byte[] content = objects.get(name);
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    if (unreadable.contains(name)) {
      throw new IOException("Input/output error");
    }
    return maybeDamaged(content, 2);
  }

  @Override
  public List<String> list(String folder, String after, int limit) throws IOException {
    maybeFail();
    return objects.tailMap(after, false).keySet().stream()
        .filter(name -> name.startsWith(folder))
        .limit(limit)
        .toList();
  }

  @Override
  public void delete(String name) throws IOException {
    maybeFail();
    objects.remove(name);
  }

  List<String> names(String part) {
    return objects.keySet().stream().filter(name -> name.contains(part)).toList();
  }

  void damage(String name) {
    objects.get(name)[random.nextInt(objects.get(name).length)] ^= 1;
  }

  /** A read flips another bit than a write, so that it cannot mend what the write damaged. */
  private byte[] maybeDamaged(byte[] content, int bit) {
    byte[] copy = content.clone();
    if (random.nextDouble() < faults) {
      copy[random.nextInt(copy.length)] ^= (byte) bit;
    }
    return copy;
  }

  private void maybeFail() throws IOException {
    if (isDown || random.nextDouble() < faults) {
      throw new IOException("it is down");
    }
  }
}
