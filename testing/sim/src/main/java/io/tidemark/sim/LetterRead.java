package io.tidemark.sim;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Table;
import io.tidemark.replica.answer.CertifiedCaller;
import io.tidemark.replica.answer.MemoryReads;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.sim.PostModel.Step;
import io.tidemark.sim.Violation.Rule;
import io.tidemark.store.Snapshot;
import io.tidemark.store.app.Deployment;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.GetRequest;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.View;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One caller's read of letters on one node, with the calls that the front end makes. What it is
 * shown must be the rows of its version, and its right to them must hold at the node's watermark
 * and in any newer data. It is forbidden only what it has no right to at the watermark.
 */
final class LetterRead {
  private enum Way {
    /** On the event loop if {@link MemoryReads} can answer, and otherwise on a reader thread. */
    GET,
    SCAN,
    INDEX,
    /** A query that looks a grant up in its caller's rights, whichever version is active. */
    QUERY
  }

  private static final int MOST_ROWS = 1000;

  private final World world;
  private final PostModel model;
  private final Node node;
  private final NodeChores chores;
  private final CertifiedCaller caller;
  private final Way way;
  private final String owner;

  /** The key of a get, and otherwise the owner's prefix. */
  private final String key;

  LetterRead(Readers readers, Node node, CertifiedCaller caller, String letter) {
    this.node = node;
    this.caller = caller;
    world = readers.cluster().world();
    model = readers.model();
    chores = readers.choresOf(node);
    way = world.chance(0.3) ? Way.GET : world.pick(List.of(Way.values()));
    owner = letter.substring(0, letter.indexOf('/'));
    key = way == Way.GET ? letter : owner + "/";
  }

  void begin() {
    var options =
        ReadOptions.newBuilder()
            .setView(world.chance(0.7) ? View.VIEW_CURRENT : View.VIEW_COMMITTED)
            .build();
    Snapshot data;
    try {
      data = Objects.requireNonNull(node.reads().versions().openIfReady(options));
    } catch (TidemarkException _) {
      return; // Question judges which versions a node may show.
    }
    if (way == Way.GET && getFromMemory(data, options)) {
      data.close();
    } else {
      node.later(world.chance(0.2) ? world.millis(5, 500) : 0, () -> readOnAThread(data));
    }
  }

  private boolean getFromMemory(Snapshot data, ReadOptions options) {
    var get =
        GetRequest.newBuilder()
            .setOptions(options)
            .addKeys(Wire.keyName(Post.LETTERS, Bytes.utf8(key)))
            .build();
    List<@Nullable Row> rows =
        MemoryReads.isWorthTrying(get)
            ? MemoryReads.rows(data, get.getKeysList(), caller, node.reads())
            : null;
    if (rows != null) {
      shown(data.version(), Stream.ofNullable(rows.getFirst()).toList());
      world.tally().count("letter read from memory");
    }
    return rows != null;
  }

  private void readOnAThread(Snapshot data) {
    try (data;
        var rights = ReadRights.to(data, caller, node.reads())) {
      shown(data.version(), read(data, rights));
      world.tally().count("letters read by " + way);
    } catch (TidemarkException refusal) {
      Step committed = model.at(node.replicaStatus().committed());
      boolean hasCause =
          refusal.code() != ErrorCode.FORBIDDEN
              || committed.isRevoked(caller)
              || !isAllowed(committed)
              || (wasPlain(data.version()) && !isAllowed(model.at(data.version())))
              || indexWasClosed(model.at(data.version()));
      Violation.unless(hasCause, Rule.RIGHTS, node, "refuses", this, "at", committed.id(), refusal);
      world.tally().count("letters refused as " + refusal.code());
    }
  }

  private List<Row> read(Snapshot data, ReadRights rights) {
    Table table = rights.table(Post.LETTERS, data);
    Bytes bytes = Bytes.utf8(key);
    return switch (way) {
      case GET -> {
        rights.requireKey(table, bytes);
        yield Stream.ofNullable(data.row(table, bytes)).toList();
      }
      case SCAN -> {
        rights.requireRange(table, KeyRange.prefix(bytes));
        yield data.scan(table, KeyRange.prefix(bytes), MOST_ROWS);
      }
      case INDEX -> {
        Index index = rights.index(Post.LETTERS, Post.INBOX);
        rights.requireIndexKeys(index, KeyRange.only(bytes));
        yield data.lookup(table, index, bytes, MOST_ROWS);
      }
      case QUERY -> {
        if (!Post.isGranted(caller.principal(), owner, rights.agreed())) {
          throw TidemarkException.forbidden("there is no such grant");
        }
        yield data.scan(table, KeyRange.prefix(bytes), MOST_ROWS);
      }
    };
  }

  private void shown(TxId version, List<Row> rows) {
    Step data = model.at(version);
    TxId watermark = node.replicaStatus().committed();
    boolean allowed =
        isAllowed(model.at(watermark))
            && (version.seqno() <= watermark.seqno() || isAllowed(data))
            && !indexWasClosed(data);
    Violation.unless(
        allowed, Rule.RIGHTS, node, "answers", this, "at", version, "under", watermark);
    boolean revoked =
        data.isRevoked(caller) || model.at(chores.revocationsReadAt()).isRevoked(caller);
    Violation.unless(!revoked, Rule.RIGHTS, node, "shows", version, "to the revoked", caller);

    var found = new TreeMap<String, String>();
    rows.forEach(row -> found.put(row.key().asUtf8(), row.value().asUtf8()));
    var expected = new TreeMap<>(data.table(Post.LETTERS));
    expected
        .keySet()
        .removeIf(each -> !(way == Way.INDEX ? Post.inboxOf(each) : each).startsWith(key));
    Violation.unless(
        found.equals(expected), Rule.READS_ONE_VERSION, node, this, version, found, expected);
  }

  /** A version from before the table was declared goes by the plain rule. */
  private boolean wasPlain(TxId version) {
    return model.at(version).active().equals(Deployment.NONE);
  }

  /** An index's rule of that time must agree too, and the strict one heeds no grant. */
  private boolean indexWasClosed(Step then) {
    return way == Way.INDEX && then.active().equals(Post.STRICT) && !isAllowed(then);
  }

  private boolean isAllowed(Step at) {
    return way == Way.QUERY
        ? at.hasGrant(caller.principal(), owner)
        : at.shows(caller.principal(), Post.LETTERS, key);
  }

  @Override
  public String toString() {
    return "%s %s by %s".formatted(way, key, caller);
  }
}
