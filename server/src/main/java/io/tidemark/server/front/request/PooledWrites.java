package io.tidemark.server.front.request;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.replica.answer.PendingWrites;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.wire.OwnWrites;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The Pending writes of single requests, whose clients may read on any connection, and after a
 * restart. They are kept for the identity, and for the <em>source</em>: a certificate at an
 * address, which is as near as a node can come to telling programs apart by itself. A program that
 * names itself with a <em>token</em> is a source of its own. Thread-safe.
 */
public final class PooledWrites {
  /** Past this, an identity's longest unused source is left with a notice that it shares. */
  static final int MOST_SOURCES = 256;

  private static final String ANY_SOURCE = "*";

  /**
   * Comes before a token in its source. Alone, it has the writes of tokens that were crowded out.
   */
  private static final String TOKEN = "#";

  private static final PendingWrites.Keeper IN_MEMORY =
      new PendingWrites.Keeper() {
        @Override
        public PendingWrites.Hold hold(TxId id) {
          return new PendingWrites.Hold(id, CompletableFuture.completedFuture(null), () -> {});
        }

        @Override
        public void changed() {}

        @Override
        public void requireRemembered(boolean heard) {}
      };

  /** One request's. */
  private final class Saving implements PendingWrites.Keeper {
    private final Principal identity;

    /** Those that its write is kept for, the narrowest first. */
    private final List<String> sources;

    Saving(Principal identity, List<String> sources) {
      this.identity = identity;
      this.sources = sources;
    }

    /** They are looked up anew, as one may have been crowded out while the write ran. */
    @Override
    public List<OwnWrites> scopesOfWrite(List<OwnWrites> ofReads) {
      return Stream.concat(Stream.of(ofReads.getFirst()), sources.stream().map(pool(identity)::of))
          .toList();
    }

    @Override
    public PendingWrites.Hold hold(TxId id) {
      var own = new OwnWrites();
      own.pending(id);
      held.put(own, this);
      return new PendingWrites.Hold(id, saveSoon(), () -> held.remove(own));
    }

    @Override
    public void changed() {
      var _ = saveSoon();
    }

    @Override
    public void requireRemembered(boolean heard) {
      if (file.isInDoubt() && pool(identity).isOwedDoubt(sources.getFirst(), heard)) {
        throw new TidemarkException(
            ErrorCode.ROLLED_BACK,
            "this node's list of Pending writes was damaged, so a write that it answered as Pending"
                + " before it restarted may be Invalid; ask for its status, and read again");
      }
    }
  }

  /** One identity's. */
  private static final class Pool {
    private final OwnWrites shared = new OwnWrites();
    private final OwnWrites crowdedOutTokens = new OwnWrites();
    private final SequencedMap<String, OwnWrites> bySource = new LinkedHashMap<>(4, 0.75f, true);
    private final Set<String> toldOfDoubt = new HashSet<>();

    /** The newest ID from before this start. Set only while the file is read. */
    private TxId recalled = TxId.ZERO;

    synchronized OwnWrites of(String source) {
      if (source.equals(ANY_SOURCE)) {
        return shared;
      }
      if (source.equals(TOKEN)) {
        return crowdedOutTokens;
      }
      OwnWrites own = bySource.computeIfAbsent(source, _ -> new OwnWrites());
      if (bySource.size() > MOST_SOURCES) {
        crowdOut(bySource.pollFirstEntry());
      }
      return own;
    }

    private void crowdOut(Map.Entry<String, OwnWrites> source) {
      toldOfDoubt.remove(source.getKey());
      if (source.getKey().startsWith(TOKEN)) {
        Set<TxId> open;
        synchronized (source.getValue()) {
          open = source.getValue().open();
        }
        synchronized (crowdedOutTokens) {
          open.forEach(crowdedOutTokens::pending);
        }
      }
    }

    /** Whether the source has yet to be told that the file was damaged. */
    synchronized boolean isOwedDoubt(String source, boolean isToldNow) {
      return isToldNow ? toldOfDoubt.add(source) : !toldOfDoubt.contains(source);
    }

    synchronized Map<String, OwnWrites> all() {
      Map<String, OwnWrites> all = new LinkedHashMap<>(bySource);
      all.put(ANY_SOURCE, shared);
      all.put(TOKEN, crowdedOutTokens);
      return all;
    }
  }

  private final Supplier<ReplicaStatus> replicaStatus;
  private final PendingFile file;
  private final Executor saver;
  private final Map<Principal, Pool> pools = new ConcurrentHashMap<>();

  /** A write for each open request whose reply waits for the disk. */
  private final Map<OwnWrites, Saving> held = new ConcurrentHashMap<>();

  private @Nullable CompletableFuture<Void> nextSave;

  /**
   * Recalls an earlier start's writes. {@code saver} has one thread, and gets one task at a time.
   */
  public PooledWrites(Supplier<ReplicaStatus> replicaStatus, Disk dataFolder, Executor saver) {
    this.replicaStatus = replicaStatus;
    this.file = new PendingFile(dataFolder, InstantSource.system());
    this.saver = saver;
    file.text().lines().forEach(line -> recall(List.of(line.split(" ", -1))));
  }

  /** The writes that a single request's read must include. The source has no blank. */
  PendingWrites ofSingle(OwnWrites connection, Principal identity, String source) {
    Pool pool = pool(identity);
    return new PendingWrites(
        replicaStatus,
        List.of(connection, pool.of(source), pool.shared),
        pool.recalled,
        new Saving(identity, List.of(source, ANY_SOURCE)));
  }

  /**
   * The same for a request with a token, whose reads neither get nor use up another program's
   * notices. Its write is owed to reads without a token as well, in case the program leaves it out.
   */
  PendingWrites ofToken(Principal identity, String source, String token) {
    Pool pool = pool(identity);
    return new PendingWrites(
        replicaStatus,
        List.of(pool.of(TOKEN + token), pool.crowdedOutTokens),
        pool.recalled,
        new Saving(identity, List.of(TOKEN + token, source, ANY_SOURCE)));
  }

  /** A session ends with its connection, so nothing of it is kept here. */
  PendingWrites ofSession(OwnWrites connection) {
    return new PendingWrites(replicaStatus, List.of(connection), TxId.ZERO, IN_MEMORY);
  }

  private Pool pool(Principal identity) {
    return pools.computeIfAbsent(identity, _ -> new Pool());
  }

  private void recall(List<String> words) {
    Pool pool = pool(new Principal(words.get(0), Role.valueOf(words.get(1))));
    for (String word : words.subList(3, words.size())) {
      TxId id = TxId.parse(word);
      pool.of(words.get(2)).pending(id);
      pool.recalled = id.compareTo(pool.recalled) > 0 ? id : pool.recalled;
    }
  }

  /** Completes once all changes so far are on disk, and never if that is full. */
  private synchronized CompletableFuture<Void> saveSoon() {
    if (nextSave != null) {
      return nextSave;
    }
    var saved = new CompletableFuture<Void>();
    nextSave = saved;
    saver.execute(() -> save(saved));
    return saved;
  }

  private void save(CompletableFuture<Void> saved) {
    synchronized (this) {
      nextSave = null;
    }
    var text = new StringBuilder();
    // These first, as a write joins its pool before its hold ends.
    held.forEach(
        (own, by) -> by.sources.forEach(source -> text.append(line(by.identity, source, own))));
    pools.forEach(
        (identity, pool) ->
            pool.all().forEach((source, own) -> text.append(line(identity, source, own))));
    try {
      file.write(text.toString());
      saved.complete(null);
    } catch (DiskFullException _) {
      // Their replies wait for the commit instead.
    }
  }

  private String line(Principal identity, String source, OwnWrites own) {
    List<String> ids = new ArrayList<>();
    synchronized (own) {
      PendingWrites.settle(own, replicaStatus.get());
      own.open().forEach(id -> ids.add(id.toString()));
    }
    return ids.isEmpty()
        ? ""
        : String.join(" ", identity.name(), identity.role().name(), source, String.join(" ", ids))
            + "\n";
  }
}
