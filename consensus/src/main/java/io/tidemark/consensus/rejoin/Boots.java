package io.tidemark.consensus.rejoin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Sighting;
import io.tidemark.log.Log;
import io.tidemark.log.LogEntry;
import io.tidemark.log.NodeId;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The latest boot of each member that this one has heard of, from anybody. Only that boot counts.
 *
 * <p>A witness knows only its own machine, so it also vouches for a disk whose member has run
 * elsewhere since. But a boot is confirmed only once every majority with that member has another
 * that keeps the boot on disk, and heartbeats, votes and hellos pass on all that their sender
 * knows.
 *
 * <p>A boot's upper half counts its member's boots, and its lower half is random.
 */
public final class Boots {
  /** Version 1 named a boot that was random throughout, and so has no place in the order. */
  private static final byte ENTRY_VERSION = 2;

  private static final long RECOVERY_JUMP = 1000;
  private static final long SECONDS_PER_COUNT = 4;

  /** The year 2106. It leaves half of the counts, however wrong a clock is. */
  private static final long HIGHEST_DATED_COUNT = 1 << 30;

  private final NodeId self;
  private final Log disk;
  private final SortedMap<NodeId, Sighting> latest = new TreeMap<>();

  /** For each of those, the highest other boot that this process has heard of. */
  private final Map<NodeId, Long> prior = new HashMap<>();

  private boolean hasNews;

  public Boots(NodeId self, Log disk) {
    this.self = self;
    this.disk = disk;
    disk.vote().boots().forEach((node, boot) -> latest.put(node, new Sighting(node, boot, 0)));
  }

  /** A boot that is later than all of this member's that it knows of. */
  public long next(RandomGenerator random) {
    long count = own().map(sighting -> sighting.boot() >> Integer.SIZE).orElse(0L) + 1;
    return count << Integer.SIZE | Integer.toUnsignedLong(random.nextInt());
  }

  /**
   * The same start under a count that is above any which only members that a recovery gives up have
   * heard of. An earlier recovery may be among those, so the count also follows the date.
   */
  public static long afterRecovery(long boot, Instant date) {
    long byDate = Math.min(date.getEpochSecond() / SECONDS_PER_COUNT, HIGHEST_DATED_COUNT);
    long count = Math.max((boot >> Integer.SIZE) + RECOVERY_JUMP, byDate);
    return count << Integer.SIZE | Integer.toUnsignedLong((int) boot);
  }

  /** Whether two boots of one member are equal but for a {@linkplain #afterRecovery recovery}. */
  static boolean isSameStart(long one, long other) {
    return startOf(one) == startOf(other);
  }

  /** The random part of a boot, which a recovery leaves as it is. */
  static int startOf(long boot) {
    return (int) boot;
  }

  /**
   * The boot that a witness names. One that this disk has not recorded for this member is another
   * generation's, or from before boots were ordered, and so comes first in the order.
   */
  public long resume(long witnessed) {
    return own().filter(known -> known.boot() >= witnessed).isPresent()
        ? witnessed
        : Integer.toUnsignedLong((int) witnessed);
  }

  public Optional<Sighting> own() {
    return Optional.ofNullable(latest.get(self));
  }

  public List<Sighting> all() {
    return List.copyOf(latest.values());
  }

  /** A later boot is queued for the disk at once, and so gets there before any later entry. */
  public void hear(Sighting news) {
    Sighting known = latest.get(news.node());
    if (known != null && known.boot() != news.boot()) {
      prior.merge(news.node(), Math.min(known.boot(), news.boot()), Math::max);
    }
    if (known == null ? !hasLeft(news.node()) : news.boot() > known.boot()) {
      latest.put(news.node(), news);
      latest.keySet().removeIf(this::hasLeft);
      prior.keySet().retainAll(latest.keySet());
      var boots = new TreeMap<NodeId, Long>();
      latest.forEach((node, sighting) -> boots.put(node, sighting.boot()));
      disk.saveVote(disk.vote().withBoots(boots));
    } else if (known != null && news.boot() == known.boot() && news.held() > known.held()) {
      latest.put(news.node(), news);
    }
    hasNews |= !news.node().equals(self) && !Objects.equals(known, latest.get(news.node()));
  }

  /** Whether anything has been learned of a peer since the last call. */
  public boolean takeNews() {
    boolean had = hasNews;
    hasNews = false;
    return had;
  }

  public void hear(Origin speaker) {
    hear(new Sighting(speaker.node(), speaker.boot(), 0));
  }

  /** Call it before appending, so that a majority knows a boot by the time it is confirmed. */
  public void hear(LogEntry entry) {
    if (entry.kind() == LogEntry.Kind.BOOT && entry.payload()[0] == ENTRY_VERSION) {
      var in = ByteBuffer.wrap(entry.payload()).position(1);
      long boot = in.getLong();
      int generation = in.getInt();
      hear(new Sighting(new NodeId(UTF_8.decode(in).toString(), generation), boot, 0));
    }
  }

  /** The payload of the entry that names a boot. */
  public static byte[] entryFor(NodeId node, long boot) {
    byte[] name = node.name().getBytes(UTF_8);
    var out = ByteBuffer.allocate(1 + Long.BYTES + Integer.BYTES + name.length);
    return out.put(ENTRY_VERSION).putLong(boot).putInt(node.generation()).put(name).array();
  }

  /** The boot that came before this one, or zero if that is unknown or this is not the latest. */
  public long before(Origin origin) {
    return isSuperseded(origin) ? 0 : prior.getOrDefault(origin.node(), 0L);
  }

  public boolean isSuperseded(Origin origin) {
    Sighting known = latest.get(origin.node());
    return known != null && known.boot() > origin.boot();
  }

  /** Whether this member would still know of the boot after a power cut. */
  public boolean isOnDisk(Origin origin) {
    Long stored = disk.durableVote().boots().get(origin.node());
    return stored != null && stored >= origin.boot();
  }

  private boolean hasLeft(NodeId node) {
    return !node.equals(self) && disk.members().hasLeft(node);
  }
}
