package io.tidemark.sim;

import io.tidemark.server.archive.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;

/** One machine's way to an archive. It can fail, and can come to lead to another place. */
final class Mount implements ObjectStore {
  private final World world;
  private NavigableMap<String, byte[]> place;
  private double faults;
  private int changes;

  Mount(World world, NavigableMap<String, byte[]> place) {
    this.world = world;
    this.place = place;
  }

  void leadTo(NavigableMap<String, byte[]> other) {
    place = other;
  }

  /** Has each request fail with this chance. A put may fail after it has taken effect. */
  void setFaults(double chance) {
    faults = chance;
  }

  /** How many objects have been stored or deleted through it. */
  int changes() {
    return changes;
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    maybeFail();
    changes++;
    place.put(name, content);
    maybeFail();
  }

  @Override
  public byte[] get(String name) throws IOException {
    maybeFail();
    byte[] content = place.get(name);
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    return content;
  }

  @Override
  public List<String> list(String folder, String after, int limit) throws IOException {
    maybeFail();
    return place.tailMap(after.compareTo(folder) > 0 ? after : folder, false).keySet().stream()
        .takeWhile(name -> name.startsWith(folder))
        .limit(limit)
        .toList();
  }

  @Override
  public void delete(String name) throws IOException {
    maybeFail();
    changes++;
    place.remove(name);
  }

  private void maybeFail() throws IOException {
    if (world.chance(faults)) {
      throw new IOException("it is down");
    }
  }
}
