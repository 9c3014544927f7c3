package io.tidemark.server.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.RequestId;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.txn.audit.Act;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Sees each of a node's acts into the audit trail. An act is on the node's disk before it begins,
 * and stays there until its row is Committed. It starts no thread. Any thread may call it, and none
 * waits but the executor's.
 */
public final class AuditTrail {
  static final int MOST_WAITING_PER_IDENTITY = 256;
  static final String INTERRUPTED = "unknown: the node stopped before it answered";

  private static final int ROWS_PER_WRITE = 64;

  /** Follows a row's key, to tell apart its attempts on this node, which may be refused. */
  private static final char ATTEMPT_MARK = '#';

  /** How far a caller's date may be from this node's, and so the most that it can falsify. */
  private static final long MOST_SKEW_MILLIS = 60_000;

  /** The cluster's table of acts, as this node reaches it. */
  public interface Committer {
    boolean mayCommit();

    /** Whether a row is Committed. It may wait for the disk. */
    boolean has(String key);

    CompletableFuture<?> commit(Map<String, Act> rows);
  }

  /**
   * An act that is under way.
   *
   * @param noted completes once the node's disk has it
   */
  public record Begun(String key, Act act, CompletableFuture<?> noted) {}

  private final ActsFile file;
  private final Committer table;
  private final Executor thread;
  private final SecureRandom random = new SecureRandom();
  private final Map<String, Act> waiting = new ConcurrentHashMap<>();

  /** Those of the waiting acts that have ended, each with what completes at its commit. */
  private final Map<String, CompletableFuture<Boolean>> ended = new ConcurrentHashMap<>();

  private CompletableFuture<?> inFlight = CompletableFuture.completedFuture(true);

  /** Takes up the acts that an earlier process left. The executor must have one thread. */
  public AuditTrail(ActsFile file, Committer table, Executor thread) {
    this.file = file;
    this.table = table;
    this.thread = thread;
    waiting.putAll(file.read());
    waiting.keySet().forEach(key -> ended.put(key, new CompletableFuture<>()));
  }

  /**
   * The same for an attempt that other nodes may get too. They all give it the date of its ID and
   * the same key, unless that date is far off. An ID covers only the same act of the same caller.
   */
  public synchronized Begun begin(Act act, Bytes id) {
    long millis = RequestId.dateMillis(id);
    if (Math.abs(act.at().toEpochMilli() - millis) > MOST_SKEW_MILLIS) {
      return begin(act);
    }
    Act dated = act.begunAt(Instant.ofEpochMilli(millis));
    List<@Nullable String> identity =
        Arrays.asList(
            id.asUtf8(), act.certificate(), act.act(), act.details(), act.detailsSha256());
    // The whole hash, or a caller could find a harmless act with the key of one that it would hide.
    String key =
        Act.keyPrefix(dated.at()) + "/" + Hashing.sha256().hashBytes(Json.write(identity).array());
    return begin(dated, key + ATTEMPT_MARK + random.nextLong());
  }

  /** Notes an act that is about to be done, or refuses it with {@code OVERLOADED}. */
  public synchronized Begun begin(Act act) {
    return begin(act, act.key(random.nextLong()));
  }

  private Begun begin(Act act, String key) {
    if (waiting.values().stream().filter(other -> other.by().equals(act.by())).count()
        >= MOST_WAITING_PER_IDENTITY) {
      throw TidemarkException.overloaded(
          "too many acts of %s wait to enter the audit trail; ask again, or as another administrator"
              .formatted(act.by()),
          Duration.ofSeconds(1));
    }
    waiting.put(key, act.withOutcome(INTERRUPTED));
    return new Begun(key, act, CompletableFuture.runAsync(this::save, thread));
  }

  /** Forgets an act that was refused, and so did nothing. */
  public void drop(Begun begun) {
    waiting.remove(begun.key());
    thread.execute(this::save);
  }

  /** Completes once the row is Committed; or, while nothing can commit, is on this node's disk. */
  public CompletableFuture<?> end(Begun begun, String outcome) {
    var committed = new CompletableFuture<Boolean>();
    waiting.put(begun.key(), begun.act().withOutcome(outcome));
    ended.put(begun.key(), committed);
    thread.execute(this::commitEnded);
    CompletableFuture<?> saved = CompletableFuture.runAsync(this::save, thread);
    return table.mayCommit() ? committed : saved;
  }

  /** Commits the acts that have ended, if it can. Run it on the executor, a few times a second. */
  public void commitEnded() {
    if (ended.isEmpty() || !inFlight.isDone() || !table.mayCommit()) {
      return;
    }
    // An earlier write may have committed unseen, and a second one would change the row's ID.
    forget(ended.keySet().stream().filter(key -> table.has(rowOf(key))).toList());
    List<String> keys = ended.keySet().stream().sorted().limit(ROWS_PER_WRITE).toList();
    Map<String, Act> rows = new TreeMap<>();
    keys.forEach(key -> rows.put(rowOf(key), requireNonNull(waiting.get(key))));
    if (!rows.isEmpty()) {
      inFlight = table.commit(rows).thenRunAsync(() -> forget(keys), thread);
    }
  }

  private static String rowOf(String key) {
    int mark = key.indexOf(ATTEMPT_MARK);
    return mark < 0 ? key : key.substring(0, mark);
  }

  private void forget(Collection<String> committed) {
    for (String key : committed) {
      waiting.remove(key);
      requireNonNull(ended.remove(key)).complete(true);
    }
    if (!committed.isEmpty()) {
      save();
    }
  }

  private void save() {
    file.save(new TreeMap<>(waiting));
  }
}
