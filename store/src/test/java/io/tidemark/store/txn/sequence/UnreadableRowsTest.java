package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.Rig;
import io.tidemark.store.os.Trees;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.window.WindowLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Damages each block of a state's files in turn, and opens it with cold caches. Every kind of read
 * and write must then give what it gives on the sound state, down to the bytes for the log, or fail
 * in a way that says nothing about the rows.
 */
class UnreadableRowsTest {
  private static final int ROWS = 80;

  /** Shorter than any full block. */
  private static final int STEP_BYTES = 3000;

  private static final String FAILED = "failed";
  private static final Index BY_START = Index.of("start", (_, value) -> value.slice(0, 8));
  private static final Table COUNTERS = Table.of("counters", Table.Layout.SMALL);
  private static final Table INDEXED = Table.of("indexed", Table.Layout.SMALL).withIndex(BY_START);
  private static final Table RECORD = Table.of("record", Table.Layout.RECORD);
  private static final List<Table> KEYED =
      List.of(
          COUNTERS,
          INDEXED,
          Table.of("large", Table.Layout.LARGE),
          Table.of("append", Table.Layout.APPEND),
          Table.settings("rules"));
  private static final List<Table> TABLES =
      Stream.concat(KEYED.stream(), Stream.of(RECORD)).toList();
  private static final Bound MUST_EXIST = Bound.NONE.mustExist(new Decline("absent"));

  private record Damage(String file, int offset) {}

  @TempDir Path temp;
  private TxId past;

  @Test
  void everyReadAndWriteIsRightOrFails() throws IOException {
    Path sound = temp.resolve("sound");
    fill(sound);
    Map<String, String> right = answersOfACopy(sound, new Damage("none", 0));
    assertThat(right).doesNotContainValue(FAILED);

    List<Damage> all = new ArrayList<>();
    for (Path file : MoreFiles.listFiles(sound.resolve("db"))) {
      String name = file.getFileName().toString();
      for (int at = 40;
          name.matches(".*\\.(sst|blob)|record-\\d.*") && at < Files.size(file);
          at += STEP_BYTES) {
        all.add(new Damage(name, at));
      }
    }
    Set<String> failed = ConcurrentHashMap.newKeySet();
    all.parallelStream()
        .forEach(
            damage ->
                answersOfACopy(sound, damage)
                    .forEach(
                        (question, answer) -> {
                          if (answer.equals(FAILED)) {
                            failed.add(question);
                          } else {
                            assertThat(answer)
                                .as("%s with %s", question, damage)
                                .isEqualTo(right.get(question));
                          }
                        }));
    assertThat(failed)
        .containsAll(TABLES.stream().map(table -> "scan " + table.name() + " FORWARD now").toList())
        .contains("add counters 0", "delete counters 0", "resend 0", "remembers 0");
  }

  private void fill(Path folder) {
    try (var rig = new Rig(folder, Rig.SMALLEST)) {
      Leader leader = leaderOn(rig);
      var random = new Random(1);
      for (int round = 0; round < 2; round++) {
        past = leader.store.head();
        leader.keepsDatesInOrder = round > 0; // The record gets segments, and then files.
        for (int row = 0; row < ROWS; row++) {
          Bytes key = key(row);
          byte[] value = new byte[row % 10 == 9 ? 600 : 8];
          random.nextBytes(value);
          leader.execute(
              new Operation.Inline(
                  tx -> {
                    KEYED.forEach(table -> tx.put(table, key, Bytes.wrap(value)));
                    tx.append(RECORD, key, Bytes.wrap(value));
                    tx.remember(COUNTERS, key);
                  }));
          leader.execute(resend(row));
        }
        drain(leader);
        var _ = rig.engine.flush();
      }
    }
  }

  private Map<String, String> answersOf(Path folder) {
    Map<String, String> answers = new LinkedHashMap<>();
    try (var rig = new Rig(folder, Rig.SMALLEST)) {
      Leader leader = leaderOn(rig);
      TxId head = leader.store.head();
      reads()
          .forEach(
              (name, read) -> {
                answers.put(name + " now", answer(() -> readAt(leader, head, read)));
                answers.put(name + " then", answer(() -> readAt(leader, past, read)));
              });
      writes()
          .forEach(
              (name, write) -> {
                leader.newTerm(head);
                leader.beginTerm();
                answers.put(name, answer(() -> resultOf(leader, write)));
              });
      leader.newTerm(head);
      answers.put(
          "history after blind writes",
          answer(
              () -> {
                Table large = KEYED.get(2);
                var _ =
                    resultOf(
                        leader,
                        inline(
                            tx ->
                                IntStream.range(0, ROWS)
                                    .forEach(row -> tx.delete(large, key(row)))));
                drain(leader);
                return readAt(leader, head, state -> state.scan(large, KeyRange.ALL, ROWS));
              }));
    } catch (EngineException refusedToOpen) {
      assertThat(refusedToOpen.kind()).isEqualTo(EngineException.Kind.DAMAGED);
    }
    return answers;
  }

  private static Map<String, Function<Snapshot, Object>> reads() {
    Map<String, Function<Snapshot, Object>> reads = new LinkedHashMap<>();
    for (Order order : Order.values()) {
      for (Table table : TABLES) {
        reads.put(
            "scan " + table.name() + " " + order,
            state -> state.scan(table, KeyRange.ALL, order, 2 * ROWS));
      }
      reads.put(
          "index " + order, state -> state.scanIndex(INDEXED, BY_START, KeyRange.ALL, order, ROWS));
    }
    for (int row = 4; row < ROWS; row += 5) {
      Bytes key = key(row);
      reads.put("owner " + row, state -> state.scan(RECORD, RecordKey.after(key, 0), 9));
      for (Table table : KEYED) {
        reads.put("get " + table.name() + " " + row, state -> state.row(table, key));
        reads.put("revisions " + table.name() + " " + row, state -> state.revisions(table, key, 9));
      }
    }
    return reads;
  }

  /** They take other rows than the gets, which would have brought theirs into a cache. */
  private static Map<String, Request> writes() {
    Map<String, Request> writes = new LinkedHashMap<>();
    for (int row = 0; row < ROWS; row += 10) {
      List<Bytes> added = List.of(key(row), key(row + 1));
      List<Bytes> deleted = List.of(key(row + 2), key(row + 3));
      List<Bytes> put = List.of(key(row + 5), key(row + 6));
      Bytes read = key(row + 7);
      for (Table table : KEYED) {
        String place = table.name() + " " + row;
        writes.put(
            "add " + place, inline(tx -> added.forEach(key -> tx.add(table, key, 1, MUST_EXIST))));
        writes.put("delete " + place, inline(tx -> deleted.forEach(key -> tx.delete(table, key))));
        writes.put("put " + place, inline(tx -> put.forEach(key -> tx.put(table, key, key))));
        var absent = List.of(new Operation.Read(table.name(), read, null));
        var empty = List.of(new Operation.Range(table.name(), KeyRange.only(read)));
        writes.put(
            "if absent " + place,
            Request.of(Leader.ADMIN, new Operation.Commit(absent, List.of(), List.of())));
        writes.put(
            "if empty " + place,
            Request.of(Leader.ADMIN, new Operation.Commit(List.of(), empty, List.of())));
      }
      writes.put(
          "remembers " + row,
          inline(
              tx -> tx.put(COUNTERS, Bytes.EMPTY, Bytes.utf8("" + tx.remembers(COUNTERS, read)))));
      writes.put("resend " + row, resend(row));
    }
    return writes;
  }

  /** Gives a request's outcome, and what the log got. */
  private static String resultOf(Leader leader, Request request) {
    int logged = leader.log.size();
    Outcome outcome = leader.execute(request).outcome;
    if (outcome instanceof Outcome.Refused(var error)) {
      throw error;
    }
    return outcome
        + " "
        + leader.log.stream().skip(logged).map(batch -> Arrays.hashCode(batch.payload())).toList();
  }

  private static Object readAt(Leader leader, TxId version, Function<Snapshot, Object> read) {
    try (Snapshot state = leader.store.snapshotAt(version)) {
      return Objects.hashCode(read.apply(state));
    }
  }

  private static String answer(Supplier<Object> question) {
    try {
      return question.get().toString();
    } catch (EngineException _) {
      return FAILED;
    } catch (TidemarkException e) {
      return e.code() == ErrorCode.UNAVAILABLE ? FAILED : e.code().name();
    }
  }

  private Map<String, String> answersOfACopy(Path folder, Damage damage) {
    try {
      Path copy = Files.createTempDirectory(temp, "copy");
      Path database = Files.createDirectories(copy.resolve("db"));
      for (Path file : MoreFiles.listFiles(folder.resolve("db"))) {
        byte[] bytes = Files.readAllBytes(file);
        if (file.endsWith(damage.file())) {
          bytes[damage.offset()] ^= 1;
        }
        Files.write(database.resolve(file.getFileName()), bytes);
      }
      Map<String, String> answers = answersOf(copy);
      Trees.delete(copy);
      return answers;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Leader leaderOn(Rig rig) {
    var catalog = Catalog.of(List.of(new Leader.App("app", TABLES, List.of())));
    return new Leader(rig.engine, WindowLimits.defaults(), _ -> catalog);
  }

  private static void drain(Leader leader) {
    leader.store.commit(leader.store.head());
    while (leader.store.drain()) {
      // Each call takes a part.
    }
  }

  private static Request resend(int row) {
    return new Request(
        Leader.ADMIN,
        key(row),
        0,
        Operation.Commit.of(new Mutation.Put("plain", key(row), key(row))));
  }

  private static Request inline(Consumer<Transaction> body) {
    return Request.of(Leader.ADMIN, new Operation.Inline(body));
  }

  /** Long and without a pattern, so that a few rows fill several blocks. */
  private static Bytes key(int row) {
    byte[] tail = new byte[28];
    new Random(row).nextBytes(tail);
    return Bytes.utf8((1000 + row) + HexFormat.of().formatHex(tail));
  }
}
