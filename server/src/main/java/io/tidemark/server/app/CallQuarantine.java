package io.tidemark.server.app;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.log.meta.Stored;
import io.tidemark.store.watch.RunningCall;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calls that may have killed a node, so that no other node runs them.
 *
 * <p>A node that dies cannot say why. So it names a call as soon as that has taken much memory, on
 * its disk and to its peers, and withdraws the name when the call ends. A name that is never
 * withdrawn stands for a day. Each is a {@linkplain RunningCall#fingerprint fingerprint}, with the
 * time at which it expires.
 *
 * <p>A node can crash for many reasons. So a call that is no {@linkplain HeapShare#isThreat threat}
 * is only <em>doubted</em>: the peers are not told, and the node's next start <em>pardons</em> it.
 * It is not doubted again before it has once ended.
 */
public final class CallQuarantine {
  private static final Logger LOG = LoggerFactory.getLogger(CallQuarantine.class);
  private static final Duration KEPT = Duration.ofDays(1);

  /** A follower's run may just have ended when the leader is asked to repeat it. */
  private static final Duration WITHDRAWAL_WAIT = Duration.ofSeconds(1);

  private static final Duration POLL = Duration.ofMillis(10);

  /**
   * The file: this node's own suspects, and what each peer last said. Release 0.3.0 wrote no more.
   *
   * @param doubted those of its own that a start pardons
   */
  record Names(
      Map<String, Long> own,
      Map<String, Map<String, Long>> peers,
      @Nullable Set<String> doubted,
      @Nullable Map<String, Long> pardoned) {}

  private final MetaFile<Names> file;
  private final InstantSource clock;

  /** Those that were running when an earlier process of this node ended. */
  private final Map<String, Long> survived = new HashMap<>();

  private final Map<String, Long> running = new HashMap<>();
  private final Set<String> doubted = new HashSet<>();
  private final Map<String, Long> pardoned = new HashMap<>();
  private final Map<String, Map<String, Long>> peers = new HashMap<>();
  private volatile Set<String> refused = Set.of();
  private volatile Set<String> procedures = Set.of();
  private @Nullable Names saved;

  public CallQuarantine(Disk dataFolder, InstantSource clock) {
    this.clock = clock;
    file = JsonFile.of(dataFolder, "suspects", Names.class);
    Stored<Names> found = file.read();
    if (found.isDamaged()) {
      // Such a call can crash this node once more, which loses nothing and names it again.
      LOG.warn("{} is damaged. The peers will name their suspects again", file);
      return;
    }
    saved = found.ifSound().orElse(new Names(Map.of(), Map.of(), Set.of(), Map.of()));
    survived.putAll(saved.own());
    pardoned.putAll(Objects.requireNonNullElse(saved.pardoned(), Map.of()));
    for (String query : Objects.requireNonNullElse(saved.doubted(), Set.<String>of())) {
      survived.remove(query);
      pardoned.put(query, clock.millis() + KEPT.toMillis());
    }
    peers.putAll(saved.peers());
    update();
  }

  /** Throws if the call is a suspect. It may wait for a moment first. */
  public void refuseIfSuspect(RunningCall call) {
    if (!procedures.contains(call.procedure())) {
      return;
    }
    String fingerprint = call.fingerprint();
    for (long polls = WITHDRAWAL_WAIT.dividedBy(POLL); refused.contains(fingerprint); polls--) {
      if (polls == 0) {
        throw new TidemarkException(
            ErrorCode.PROCEDURE_FAILED,
            "procedure %s is not run: this very call took much of a node's memory, and has not ended there"
                .formatted(call.procedure()));
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  /**
   * Takes the calls here that have taken much memory, and says whether the peers must be told.
   *
   * @param harmless those of them that are no threat
   */
  public synchronized boolean setRunning(Set<String> fingerprints, Set<String> harmless) {
    Map<String, Long> before = own();
    pardoned.keySet().removeAll(Sets.difference(running.keySet(), fingerprints));
    running.keySet().retainAll(fingerprints);
    fingerprints.forEach(each -> running.putIfAbsent(each, clock.millis() + KEPT.toMillis()));
    doubted.clear();
    doubted.addAll(Sets.difference(harmless, pardoned.keySet()));
    return !own().equals(before);
  }

  /** What to tell the peers. */
  public synchronized Map<String, Long> own() {
    Map<String, Long> own = withDoubted();
    own.keySet().removeAll(doubted);
    return own;
  }

  private Map<String, Long> withDoubted() {
    Map<String, Long> own = new HashMap<>(survived);
    own.putAll(running);
    return own;
  }

  public synchronized void hear(String peer, Map<String, Long> suspects) {
    if (!suspects.equals(peers.getOrDefault(peer, Map.of()))) {
      peers.put(peer, suspects);
      update();
    }
  }

  /** Writes the file if anything has changed. Call it from one thread. */
  public void save() {
    Names now = current();
    if (!now.equals(saved)) {
      file.write(now);
      saved = now;
    }
  }

  private synchronized Names current() {
    if (!refused.isEmpty() || !pardoned.isEmpty()) {
      update();
    }
    return new Names(withDoubted(), Map.copyOf(peers), Set.copyOf(doubted), Map.copyOf(pardoned));
  }

  private void update() {
    long now = clock.millis();
    survived.values().removeIf(expiry -> expiry < now);
    pardoned.values().removeIf(expiry -> expiry < now);
    Map<String, Long> all = new HashMap<>(survived);
    peers.values().forEach(all::putAll);
    all.values().removeIf(expiry -> expiry < now);
    refused = Set.copyOf(all.keySet());
    procedures =
        all.keySet().stream().map(each -> each.split(" ", 2)[0]).collect(Collectors.toSet());
  }
}
