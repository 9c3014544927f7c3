package io.tidemark.sim;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.replica.Batches;
import io.tidemark.replica.answer.CertifiedCaller;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.store.app.Deployment;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.batch.BatchReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link Post} at every version, and who may read them. It replays the writes in the
 * log, and shares no code with the feeds, rules and catalogs that it judges.
 */
final class PostModel {
  /** One write to a letter or a grant. The value of a delete is null. */
  record Written(String table, String key, @Nullable String value) {
    @Override
    public String toString() {
      return table + " " + key + "=" + Ascii.truncate(String.valueOf(value), 30, "...");
    }
  }

  /**
   * One transaction, and the state after it.
   *
   * @param caller null for consensus's own entries, and for a transaction that only read
   * @param rows the letters, grants, revocations and deployments, by table and key
   * @param active the active version of {@link Post}
   * @param millis the latest date so far
   */
  record Step(
      TxId id,
      @Nullable Principal caller,
      List<Written> writes,
      Map<String, SortedMap<String, String>> rows,
      String active,
      long millis) {
    SortedMap<String, String> table(String name) {
      return rows.getOrDefault(name, Collections.emptySortedMap());
    }

    boolean isRevoked(CertifiedCaller holder) {
      return table(Revocations.TABLE).containsKey(holder.serial());
    }

    boolean hasGrant(Principal reader, String owner) {
      return table(Post.GRANTS.name()).containsKey(owner + "/" + reader.name());
    }

    /** Whether the reader may see a key, an index key, or all keys under a prefix. */
    boolean shows(Principal reader, String table, String key) {
      boolean grantsCount = table.equals(Post.LETTERS) && active.equals(Post.OPEN);
      return reader.role() == Role.AUDITOR
          || Splitter.on('/')
              .splitToStream(key)
              .limit(active.equals(Deployment.NONE) ? 1 : 2)
              .anyMatch(
                  owner -> owner.equals(reader.name()) || (grantsCount && hasGrant(reader, owner)));
    }
  }

  private final History history;
  private final Map<TxId, Step> steps = new HashMap<>();

  PostModel(History history) {
    this.history = history;
    steps.put(TxId.ZERO, new Step(TxId.ZERO, null, List.of(), Map.of(), Deployment.NONE, 0));
  }

  static boolean isOfPost(String table) {
    return table.equals(Post.LETTERS) || table.equals(Post.GRANTS.name());
  }

  Step at(TxId id) {
    var unknown = new ArrayDeque<History.Version>();
    History.Version known = history.version(id);
    for (; !steps.containsKey(known.id()); known = known.parent()) {
      unknown.push(known);
    }
    Step step = Objects.requireNonNull(steps.get(known.id()));
    for (History.Version next : unknown) {
      step = replay(next, step);
      steps.put(next.id(), step);
    }
    return step;
  }

  /** The Committed steps from one sequence number through another. */
  Stream<Step> committed(long firstSeqno, long lastSeqno) {
    return LongStream.rangeClosed(firstSeqno, lastSeqno)
        .mapToObj(seqno -> at(history.committedAt(seqno).id()));
  }

  private static Step replay(History.Version version, Step before) {
    var batch = new BatchReader().open(Batches.of(version.entry()));
    while (batch.nextTransaction()) {
      if (batch.seqno() == version.id().seqno()) {
        return replay(version.id(), batch, before);
      }
    }
    return new Step(version.id(), null, List.of(), before.rows, before.active, before.millis);
  }

  private static Step replay(TxId id, BatchReader batch, Step before) {
    Envelope envelope = batch.envelope();
    Principal caller =
        envelope == null || batch.verdict() == Verdict.READ ? null : envelope.caller();
    var rows = new HashMap<>(before.rows);
    var writes = new ArrayList<Written>();
    String active = before.active;
    while (batch.nextWrite()) {
      String table = Space.ofKey(batch.keyArray()).name();
      String key = Space.userKey(batch.copyKey()).asUtf8();
      if (isOfPost(table) || table.equals(Revocations.TABLE)) {
        String value = batch.isDelete() ? null : valueAt(batch).asUtf8();
        var changed = new TreeMap<>(rows.getOrDefault(table, new TreeMap<>()));
        changed.compute(key, (_, _) -> value);
        rows.put(table, changed);
        writes.add(new Written(table, key, value));
      } else if (table.equals(Deployment.TABLE.name()) && key.equals(Post.NAME)) {
        active = Json.readKnown(valueAt(batch), Deployment.class).active();
      }
    }
    writes.removeIf(write -> !isOfPost(write.table));
    return new Step(
        id, caller, writes, rows, active, batch.isDated() ? batch.wallMillis() : before.millis);
  }

  private static Bytes valueAt(BatchReader batch) {
    return Bytes.wrap(batch.valueArray())
        .slice(batch.valueOffset(), batch.valueOffset() + batch.valueLength());
  }
}
