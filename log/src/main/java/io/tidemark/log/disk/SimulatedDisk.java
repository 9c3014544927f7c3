package io.tidemark.log.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * A disk in memory that does the worst that {@link Disk} allows, as a seed decides. Sectors are
 * tiny, so that even small records tear.
 */
public final class SimulatedDisk implements Disk {
  private static final int SECTOR_BYTES = 32;
  private static final int NEVER = -1;
  private static final int EVERYWHERE = -2;

  private final RandomGenerator random;
  private TreeMap<String, Content> files = new TreeMap<>();

  /** The folder at its last sync, then after each change since. */
  private final List<TreeMap<String, Content>> folderStates = new ArrayList<>();

  private boolean full;
  private double readFailures;
  private int changesUntilFailure = NEVER;

  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
    folderChanged();
  }

  /** Cuts the power: unsynced changes are kept, lost or torn. Reopen the log afterwards. */
  public synchronized void crash() {
    files = folderStates.get(random.nextInt(folderStates.size()));
    files.replaceAll((_, content) -> content.afterCrash());
    changesUntilFailure = NEVER;
    syncFolder();
  }

  /** An independent disk with the present content, all of it synced, as a backup would have. */
  public synchronized SimulatedDisk copy() {
    var copy = new SimulatedDisk(random);
    files.forEach((name, content) -> copy.files.put(name, copy.new Content(content.bytes())));
    copy.syncFolder();
    return copy;
  }

  /** Makes every read fail that covers this byte of a file. */
  public synchronized void makeUnreadable(String name, long offset) {
    ((Content) open(name)).unreadableAt = offset;
  }

  /** Makes every read of a file fail. */
  public synchronized void makeAllUnreadable(String name) {
    makeUnreadable(name, EVERYWHERE);
  }

  /** Makes every read fail with this chance. */
  public synchronized void failReads(double chance) {
    readFailures = chance;
  }

  /** Flips one random bit of one random file, if there is any. */
  public synchronized void flipBit() {
    List<Content> candidates = files.values().stream().filter(file -> file.size > 0).toList();
    if (!candidates.isEmpty()) {
      Content victim = candidates.get(random.nextInt(candidates.size()));
      victim.flip(random.nextInt(victim.size), (byte) (1 << random.nextInt(Byte.SIZE)));
    }
  }

  @Override
  public synchronized long freeBytes() {
    return full ? 0 : Long.MAX_VALUE;
  }

  /** While full, files can be overwritten but neither created nor extended. */
  public synchronized void setFull(boolean full) {
    this.full = full;
  }

  /**
   * Lets this many more writes, syncs or folder changes pass; all later ones fail until a crash.
   */
  public synchronized void failAfter(int changes) {
    changesUntilFailure = changes;
  }

  @Override
  public synchronized List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public synchronized boolean lacks(String name) {
    return !files.containsKey(name);
  }

  @Override
  public synchronized File open(String name) {
    Content content = files.get(name);
    if (content == null) {
      throw new UncheckedIOException(new NoSuchFileException(name));
    }
    return content;
  }

  @Override
  public synchronized File create(String name) {
    beforeChange();
    if (full) {
      throw new DiskFullException(name);
    }
    var content = new Content(new byte[0]);
    files.put(name, content);
    folderChanged();
    return content;
  }

  @Override
  public synchronized void rename(String from, String to) {
    beforeChange();
    files.put(to, (Content) open(from));
    files.remove(from);
    folderChanged();
  }

  @Override
  public synchronized void delete(String name) {
    beforeChange();
    files.remove(name);
    folderChanged();
  }

  @Override
  public synchronized void syncFolder() {
    beforeChange();
    folderStates.clear();
    folderChanged();
  }

  @Override
  public String toString() {
    return "simulated disk";
  }

  private void folderChanged() {
    folderStates.add(new TreeMap<>(files));
  }

  private void beforeChange() {
    if (changesUntilFailure == 0) {
      throw new UncheckedIOException(new IOException("simulated disk failure"));
    }
    if (changesUntilFailure != NEVER) {
      changesUntilFailure--;
    }
  }

  private final class Content implements File {
    private byte[] current;
    private int size;
    private byte[] synced;
    private int syncedSize;
    private int dirtyFrom = Integer.MAX_VALUE;
    private int dirtyTo;
    private long unreadableAt = NEVER;

    Content(byte[] bytes) {
      current = bytes;
      synced = bytes.clone();
      size = bytes.length;
      syncedSize = size;
    }

    byte[] bytes() {
      return Arrays.copyOf(current, size);
    }

    void flip(int offset, byte mask) {
      current[offset] ^= mask;
      synced[offset] ^= mask;
    }

    Content afterCrash() {
      double survival = random.nextInt(3) / 2.0;
      int newSize = random.nextBoolean() ? size : random.nextInt(syncedSize, size + 1);
      byte[] bytes = Arrays.copyOf(synced, newSize);
      int end = Math.min(dirtyTo, newSize);
      for (int at = dirtyFrom - dirtyFrom % SECTOR_BYTES; at < end; at += SECTOR_BYTES) {
        if (random.nextDouble() < survival) {
          System.arraycopy(current, at, bytes, at, Math.min(SECTOR_BYTES, newSize - at));
        }
      }
      return new Content(bytes);
    }

    @Override
    public long size() {
      synchronized (SimulatedDisk.this) {
        return size;
      }
    }

    @Override
    public void read(long offset, ByteBuffer into) {
      synchronized (SimulatedDisk.this) {
        if ((readFailures > 0 && random.nextDouble() < readFailures)
            || unreadableAt == EVERYWHERE
            || (offset <= unreadableAt && unreadableAt < offset + into.remaining())) {
          throw new UnreadableException("a simulated file", new IOException("a bad sector"));
        }
        if (offset < size) {
          into.put(current, (int) offset, (int) Math.min(into.remaining(), size - offset));
        }
      }
    }

    @Override
    public void write(long offset, ByteBuffer from) {
      synchronized (SimulatedDisk.this) {
        beforeChange();
        int start = Math.toIntExact(offset);
        int wanted = start + from.remaining();
        int end = full ? Math.max(start, Math.min(wanted, size)) : wanted;
        if (end > current.length) {
          current = Arrays.copyOf(current, 2 * end);
          synced = Arrays.copyOf(synced, 2 * end);
        }
        from.get(current, start, end - start);
        size = Math.max(size, end);
        dirtyFrom = Math.min(dirtyFrom, start);
        dirtyTo = Math.max(dirtyTo, end);
        if (end < wanted) {
          throw new DiskFullException("a simulated file");
        }
      }
    }

    @Override
    public void sync() {
      synchronized (SimulatedDisk.this) {
        beforeChange();
        if (dirtyFrom < dirtyTo) {
          System.arraycopy(current, dirtyFrom, synced, dirtyFrom, dirtyTo - dirtyFrom);
        }
        syncedSize = size;
        dirtyFrom = Integer.MAX_VALUE;
        dirtyTo = 0;
      }
    }

    @Override
    public void close() {}
  }
}
