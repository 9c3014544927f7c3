package io.tidemark.server.front.request;

import com.google.common.base.Joiner;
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
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The Pending writes of single requests, whose clients may read on any connection, and after a
 * restart. Only a program that names itself with a <em>token</em> can be told from others, so only
 * it is answered before its write is final. Its notices stay until it acknowledges them.
 *
 * <p>Writes are kept by <em>source</em>. That is a token, or all of an identity's reads without
 * one. The file of an earlier release may also name certificates at an address. Thread-safe.
 */
public final class PooledWrites {
  /**
   * While so many of an identity's sources have open writes, no other is answered as Pending.
   * Tokens that are only owed notices then move to the {@link ShelvedNotices}, and no longer count.
   */
  static final int MOST_SOURCES = 256;

  private static final String ANY_SOURCE = "*";

  /**
   * Comes before a token in its source. Alone, it has an earlier release's writes, which may be any
   * token's.
   */
  private static final String TOKEN = "#";

  /** Ends a file that has each token's writes under that token. It is a source without IDs. */
  private static final String NAMES_TOKENS = "tokens NODE named\n";

  private static final PendingWrites.Keeper KEEPS_NOTHING =
      new PendingWrites.Keeper() {
        @Override
        public boolean canKeep() {
          return false;
        }

        @Override
        public PendingWrites.Hold hold(TxId id) {
          return new PendingWrites.Hold(id, CompletableFuture.completedFuture(null), () -> {});
        }

        @Override
        public void changed() {}

        @Override
        public void requireRemembered(boolean heard) {}
      };

  /**
   * One connection's writes, for a program that gives its token with those but not with its
   * session.
   */
  record Connection(OwnWrites ofTokens) {
    Connection() {
      this(new OwnWrites());
    }
  }

  /** One request's. */
  private final class Saving implements PendingWrites.Keeper {
    private final Principal identity;

    /** Those that its write is kept for, the narrowest first. */
    private final List<String> sources;

    private final Connection connection;

    Saving(Principal identity, List<String> sources, Connection connection) {
      this.connection = connection;
      this.identity = identity;
      this.sources = sources;
    }

    @Override
    public boolean awaitsAcknowledgement() {
      return sources.getFirst().startsWith(TOKEN);
    }

    @Override
    public boolean canKeep() {
      return awaitsAcknowledgement()
          && pool(identity)
              .hasRoomFor(
                  sources.getFirst(),
                  replicaStatus.get(),
                  (token, ids) -> shelf.take(identity, token, ids));
    }

    @Override
    public void inScopesOfWrite(List<OwnWrites> ofReads, Consumer<OwnWrites> add) {
      sources.forEach(source -> pool(identity).add(source, add));
      add.accept(connection.ofTokens());
    }

    @Override
    public boolean isPool() {
      return !awaitsAcknowledgement();
    }

    @Override
    public void acknowledged(TxId id) {
      if (id.equals(doubt())) {
        var _ = pool(identity).isOwedDoubt(sources.getFirst(), true);
      }
    }

    @Override
    public PendingWrites.Hold hold(TxId id) {
      var write = new Held(id, this);
      held.add(write);
      return new PendingWrites.Hold(id, saveSoon(), () -> held.remove(write));
    }

    @Override
    public void changed() {
      shelf.changed(identity, sources.getFirst());
      var _ = saveSoon();
    }

    @Override
    public void requireRemembered(boolean heard) {
      TxId doubt = doubt();
      if (doubt != null && pool(identity).isOwedDoubt(sources.getFirst(), heard)) {
        throw TidemarkException.about(
            ErrorCode.ROLLED_BACK,
            doubt,
            "this node's list of Pending writes was damaged, so a write that it answered as Pending before it restarted may be Invalid; ask for its status. "
                + doubt
                + " names this notice, and no transaction");
      }
    }
  }

  private record Held(TxId id, Saving by) {}

  /** One identity's. */
  private static final class Pool {
    /** Only sources with open writes stay, so none is ever dropped to make room. */
    private final Map<String, OwnWrites> bySource = new LinkedHashMap<>();

    private final SequencedSet<String> toldOfDoubt = new LinkedHashSet<>();

    /** The newest ID from before this start. Set only while the file is read. */
    private TxId recalled = TxId.ZERO;

    synchronized OwnWrites of(String source) {
      return Objects.requireNonNullElseGet(bySource.get(source), OwnWrites::new);
    }

    synchronized void add(String source, Consumer<OwnWrites> write) {
      write.accept(bySource.computeIfAbsent(source, _ -> new OwnWrites()));
    }

    synchronized boolean hasRoomFor(
        String source, ReplicaStatus now, BiPredicate<String, Set<TxId>> shelve) {
      if (bySource.size() < MOST_SOURCES || bySource.containsKey(source)) {
        return true;
      }
      Map<String, Set<TxId>> open = open(now);
      if (open.size() >= MOST_SOURCES) {
        open.forEach(
            (other, ids) -> {
              if (isSettledToken(other) && shelve.test(other, ids)) {
                bySource.remove(other);
              }
            });
      }
      return bySource.size() < MOST_SOURCES;
    }

    private boolean isSettledToken(String source) {
      OwnWrites own = of(source);
      synchronized (own) {
        return source.startsWith(TOKEN) && !source.equals(TOKEN) && own.oldestUnsettled() == null;
      }
    }

    /** Whether the source has yet to be told that the file was damaged. */
    synchronized boolean isOwedDoubt(String source, boolean isToldNow) {
      if (toldOfDoubt.size() > MOST_SOURCES) {
        toldOfDoubt.removeFirst(); // It is told again.
      }
      return isToldNow ? toldOfDoubt.add(source) : !toldOfDoubt.contains(source);
    }

    /** Each source's open writes. It forgets the sources that have none. */
    synchronized Map<String, Set<TxId>> open(ReplicaStatus now) {
      Map<String, Set<TxId>> open = new LinkedHashMap<>();
      bySource.forEach(
          (source, own) -> {
            synchronized (own) {
              PendingWrites.settle(own, now);
              open.put(source, own.open());
            }
          });
      open.values().removeIf(Set::isEmpty);
      bySource.keySet().retainAll(open.keySet());
      return open;
    }
  }

  private final Supplier<ReplicaStatus> replicaStatus;
  private final PendingFile file;
  private final ShelvedNotices shelf;
  private final Executor saver;
  private final Map<Principal, Pool> pools = new ConcurrentHashMap<>();

  /** A write for each open request whose reply waits for the disk. */
  private final Set<Held> held = ConcurrentHashMap.newKeySet();

  private @Nullable CompletableFuture<Void> nextSave;

  /**
   * Recalls an earlier start's writes. {@code saver} has one thread, and gets one task at a time.
   */
  public PooledWrites(Supplier<ReplicaStatus> replicaStatus, Disk dataFolder, Executor saver) {
    this.replicaStatus = replicaStatus;
    this.file = new PendingFile(dataFolder, InstantSource.system());
    this.shelf = new ShelvedNotices(dataFolder);
    this.saver = saver;
    boolean namesTokens = file.text().endsWith(NAMES_TOKENS);
    file.text().lines().forEach(line -> recall(List.of(line.split(" ", -1)), namesTokens));
  }

  /** The writes that a single request's read must include. The source has no blank. */
  PendingWrites ofSingle(Connection connection, Principal identity, String source) {
    Pool pool = pool(identity);
    return new PendingWrites(
        replicaStatus,
        () -> List.of(pool.of(source), pool.of(ANY_SOURCE)),
        pool.recalled,
        new Saving(identity, List.of(source, ANY_SOURCE), connection));
  }

  /**
   * The same for a request with a token, whose reads neither get nor use up another program's
   * notices. Its write is owed to reads without a token as well, in case the program leaves it out.
   */
  PendingWrites ofToken(Connection connection, Principal identity, String token) {
    Pool pool = pool(identity);
    return new PendingWrites(
        replicaStatus,
        // A notice that is being shelved is in the first or the second, if asked in this order.
        () -> List.of(pool.of(TOKEN + token), shelf.of(identity, TOKEN + token), pool.of(TOKEN)),
        pool.recalled,
        new Saving(identity, List.of(TOKEN + token, ANY_SOURCE), connection));
  }

  /**
   * A session without a token could not be known again after a reconnect, so it is never told
   * Pending.
   */
  PendingWrites ofSession(Connection connection) {
    List<OwnWrites> scopes = List.of(connection.ofTokens());
    return new PendingWrites(replicaStatus, () -> scopes, TxId.ZERO, KEEPS_NOTHING);
  }

  private @Nullable TxId doubt() {
    TxId own = file.doubt();
    return own != null ? own : shelf.doubt();
  }

  private Pool pool(Principal identity) {
    return pools.computeIfAbsent(identity, _ -> new Pool());
  }

  private void recall(List<String> words, boolean namesTokens) {
    Pool pool = pool(new Principal(words.get(0), Role.valueOf(words.get(1))));
    for (String word : words.subList(3, words.size())) {
      TxId id = TxId.parse(word);
      pool.add(words.get(2), own -> own.pending(id));
      if (!namesTokens && !words.get(2).startsWith(TOKEN)) {
        pool.add(TOKEN, own -> own.pending(id));
      }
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
    for (Held write : held) {
      write.by.sources.forEach(
          source -> text.append(line(write.by.identity, source, Set.of(write.id))));
    }
    pools.forEach(
        (identity, pool) ->
            pool.open(replicaStatus.get())
                .forEach((source, ids) -> text.append(line(identity, source, ids))));
    try {
      shelf.save(); // It has whatever has left the text.
      file.write(text.isEmpty() ? "" : text + NAMES_TOKENS);
      saved.complete(null);
    } catch (DiskFullException _) {
      // Their replies wait for the commit instead.
    }
  }

  static String line(Principal identity, String source, Set<TxId> ids) {
    return String.join(
            " ", identity.name(), identity.role().name(), source, Joiner.on(' ').join(ids))
        + "\n";
  }
}
