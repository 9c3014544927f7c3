package io.tidemark.log.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.log.FileEnvelope;
import io.tidemark.log.UnknownFormatException;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.SimulatedDisk;
import java.io.UncheckedIOException;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class MetaFileTest {
  private final SimulatedDisk disk = new SimulatedDisk(new Random(1));

  private static MetaFile<Set<Integer>> numbers(Disk disk, int version) {
    return MetaFile.ofLines(
        disk,
        "numbers",
        new FileEnvelope("TEST", version, "list"),
        String::valueOf,
        Integer::valueOf);
  }

  @Example
  void aRecordIsAbsentBeforeItIsWrittenAndAfterItIsDeleted() {
    assertThat(numbers(disk, 1).read().isAbsent()).isTrue();
    numbers(disk, 1).write(Set.of(1, 2));
    disk.crash();
    assertThat(numbers(disk, 1).read().ifSound()).contains(Set.of(1, 2));
    numbers(disk, 1).delete();
    disk.crash();
    assertThat(numbers(disk, 1).read().isAbsent()).isTrue();
  }

  @Property(tries = 300)
  void aFlippedBitReadsAsDamage(@ForAll long seed) {
    var failing = new SimulatedDisk(new Random(seed));
    numbers(failing, 1).write(Set.of(1, 2));
    failing.flipBit();
    assertThat(numbers(failing, 1).read().isDamaged()).isTrue();
  }

  @Example
  void anUnreadableOrEmptiedFileReadsAsDamageUntilItIsWrittenAgain() {
    var file = numbers(disk, 1);
    file.write(Set.of(1));
    disk.makeAllUnreadable("numbers");
    assertThat(file.read().isDamaged()).isTrue();
    assertThat(file.tryUpdate(Set.of(1))).isTrue();
    assertThat(file.read().ifSound()).contains(Set.of(1));
    disk.create("numbers").close();
    assertThat(file.read().isDamaged()).isTrue();
  }

  @Property(tries = 300)
  void aCrashDuringAWriteLeavesTheOldRecordOrTheNew(
      @ForAll long seed, @ForAll @IntRange(max = 4) int steps) {
    var failing = new SimulatedDisk(new Random(seed));
    numbers(failing, 1).write(Set.of(1));
    failing.failAfter(steps);
    assertThatThrownBy(() -> numbers(failing, 1).write(Set.of(2)))
        .isInstanceOf(UncheckedIOException.class);
    failing.crash();
    assertThat(numbers(failing, 1).read().ifSound().orElseThrow()).isIn(Set.of(1), Set.of(2));
  }

  @Example
  void aFullDiskKeepsTheOldRecordAndTheNextUpdateWritesTheNew() {
    var file = numbers(disk, 1);
    file.write(Set.of(1));
    disk.setFull(true);
    assertThat(file.tryUpdate(Set.of(1))).as("an unchanged record needs no room").isTrue();
    assertThat(file.tryUpdate(Set.of(2))).isFalse();
    assertThat(numbers(disk, 1).read().ifSound()).contains(Set.of(1));
    disk.setFull(false);
    assertThat(file.tryUpdate(Set.of(2))).isTrue();
    assertThat(numbers(disk, 1).read().ifSound()).contains(Set.of(2));
  }

  @Example
  void aLaterVersionIsNeitherDamagedNorAbsent() {
    numbers(disk, 2).write(Set.of(1));
    assertThatThrownBy(() -> numbers(disk, 1).read()).isInstanceOf(UnknownFormatException.class);
  }
}
