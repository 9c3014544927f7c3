package io.tidemark.store.engine.rocks.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.RequestId;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.Rig;
import io.tidemark.store.engine.rocks.db.Database;
import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecentRequestsTest {
  private static final int MEMBERS = 5000;

  @TempDir Path folder;

  @Test
  void lateIdsAreProvedNewAndWrittenOnesNeverAre() {
    RecentRequests recent;
    try (Database database = new Database(folder, Rig.SMALLEST.memoryBytes())) {
      recent = new RecentRequests(database.live());
    }
    add(recent, dated("wrong-clock", Integer.MAX_VALUE));
    int written = RecentRequests.SPAN_KEYS * 9 / 4;
    IntStream.range(0, written).forEach(i -> add(recent, dated("bank", 2 * i)));

    IntStream sample = IntStream.range(0, written).filter(i -> i % 7 == 0);
    assertThat(sample.filter(i -> recent.provesAbsent(dated("bank", 2 * i)))).isEmpty();
    IntStream late = IntStream.range(written - 1000, written);
    assertThat(late.filter(i -> recent.provesAbsent(dated("bank", 2 * i - 1))))
        .hasSizeGreaterThan(900);
  }

  @Test
  void everyDatedIdIsFoundInAnyOrderAndAfterRestarts() {
    assertAllAreFound(RecentRequestsTest::dated);
  }

  @Test
  void everyUndatedIdIsFoundBeforeAndAfterTheFilterHasReadThemIn() {
    assertAllAreFound(
        (member, id) -> RequestKeys.of(member, RequestId.pack(Bytes.utf8("id-" + id))));
  }

  @Test
  void theFilterProvesMostNewIdsAbsentAndNoStoredOne() throws InterruptedException {
    int count = 120_000;
    try (Rig rig = new Rig(folder, Rig.SMALLEST)) {
      rig.commit(
          writer -> IntStream.range(0, count).forEach(i -> writer.insert(undated(i), new byte[1])));
    }
    try (Database database = new Database(folder.resolve("db"), Rig.SMALLEST.memoryBytes());
        FamilyFilter filter = new FamilyFilter(Family.UNDATED, count)) {
      assertThat(filter.provesAbsent(undated(-1))).isFalse();
      filter.survey(database.live());
      while (IntStream.range(-50, 0).noneMatch(i -> filter.provesAbsent(undated(i)))) {
        Thread.sleep(5);
      }

      assertThat(IntStream.range(0, count).filter(i -> filter.provesAbsent(undated(i)))).isEmpty();
      assertThat(IntStream.range(-10_000, 0).filter(i -> filter.provesAbsent(undated(i))))
          .hasSizeGreaterThan(9_400);
    }
  }

  @Test
  void everyIdOfTheFirstReleaseIsFoundWithMoreMembersThanAreFollowed() {
    assertAllAreFound((member, id) -> RequestKeys.frozen(member, Bytes.utf8("id-" + id)));
  }

  @Test
  void everyRowOfAnAppendTableIsFoundThoughItsKeysDescend() {
    var payments = new Space(Family.APPEND, "payments");
    assertAllAreFound((member, id) -> payments.key(Bytes.utf8(member + "/" + id)));
  }

  private void assertAllAreFound(BiFunction<String, Integer, byte[]> key) {
    try (Rig rig = new Rig(folder, Rig.SMALLEST)) {
      for (int id = 3; id > 0; id--) {
        int newest = id;
        rig.commit(
            writer ->
                IntStream.range(0, MEMBERS)
                    .forEach(
                        member -> writer.insert(key.apply("m" + member, newest), new byte[1])));
        assertThat(found(rig, key)).isEqualTo((4L - id) * MEMBERS);
        rig.engine.flush();
        rig.restart();
        assertThat(found(rig, key)).isEqualTo((4L - id) * MEMBERS);
      }
    }
  }

  private static long found(Rig rig, BiFunction<String, Integer, byte[]> key) {
    try (View view = rig.engine.view()) {
      return IntStream.range(0, 5 * MEMBERS)
          .filter(i -> view.get(key.apply("m" + i / 5, i % 5)) != null)
          .count();
    }
  }

  private static void add(RecentRequests recent, byte[] key) {
    recent.add(key, key.length, KeyHash.of(key));
  }

  private static byte[] undated(int number) {
    return RequestKeys.of("bank", RequestId.pack(Bytes.utf8("id-" + number)));
  }

  private static byte[] dated(String member, int millis) {
    return RequestKeys.of(member, RequestId.pack(RequestId.uuid7(millis, 0, 0)));
  }
}
