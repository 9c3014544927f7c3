package io.tidemark.lab.load.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Json;
import io.tidemark.lab.load.check.Violations;
import io.tidemark.lab.load.drive.ModelLedger.Fault;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.measure.Tally.Count;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Traffic;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DriveTest {
  private static final int BANKS = 180;
  private static final Schedule SCHEDULE = Schedule.EMPTY.then(100_000, Duration.ofMillis(400));
  private static final Generator.Shared SHARED = shared();

  private final Violations violations = new Violations();

  private static Generator.Shared shared() {
    var traffic = new Traffic();
    traffic.accounts = 20_000;
    return new Generator.Shared(traffic, List.of("east"), 11);
  }

  private Tally drive(ModelLedger ledger) {
    var sources = Source.openLoop(SHARED, SHARED.population().allBanks(), SCHEDULE);
    return new Drive(ledger, sources, 0, Duration.ZERO, violations, _ -> {}).await();
  }

  @Test
  void aRightLedgerPassesEveryCheck() {
    var ledger = new ModelLedger(Fault.NONE);
    Tally tally = drive(ledger);

    assertThat(violations.found().examples()).isEmpty();
    assertThat(ledger.change(BANKS).accountErrors(tally.implied(), SHARED.population())).isEmpty();
    assertThat(ledger.change(BANKS).positionErrors(tally.implied())).isEmpty();
    assertThat(tally.count(Count.COMMITTED)).isBetween(38_000L, 42_000L);
    assertThat(tally.count(Count.DECLINED)).isBetween(300L, 500L);
    assertThat(tally.count(Count.DUPLICATES)).isBetween(130L, 270L);
    assertThat(tally.count(Count.READS)).isBetween(3600L, 4400L);
  }

  @Test
  void oneLostCreditIsFoundAndItsAccountNamed() {
    var ledger = new ModelLedger(Fault.LOSES_ONE_CREDIT);
    Tally tally = drive(ledger);

    assertThat(ledger.change(BANKS).accountErrors(tally.implied(), SHARED.population()))
        .singleElement()
        .asString()
        .startsWith("the balance of " + ledger.cheated.name() + " is off by -");
    assertThat(ledger.change(BANKS).positionErrors(tally.implied())).hasSize(1);
  }

  @Test
  void aDuplicateThatRunsAgainIsFoundInTheAnswersAndInTheBooks() {
    var ledger = new ModelLedger(Fault.RUNS_DUPLICATES_AGAIN);
    Tally tally = drive(ledger);

    assertThat(violations.found().count()).isGreaterThanOrEqualTo(tally.count(Count.DUPLICATES));
    assertThat(ledger.change(BANKS).accountErrors(tally.implied(), SHARED.population()))
        .isNotEmpty();
  }

  @Test
  void anOverdraftIsFoundByAReader() {
    drive(new ModelLedger(Fault.OVERDRAWS));

    assertThat(violations.found().examples())
        .isNotEmpty()
        .allMatch(text -> text.contains("balance=-"));
  }

  @Test
  void aStallDelaysEveryWriteThatWasDueDuringItAndDropsNone() {
    Tally tally = drive(new ModelLedger(Fault.STALLS_ONCE));

    assertThat(tally.count(Count.COMMITTED)).isBetween(38_000L, 42_000L);
    assertThat(tally.phases().getFirst().waits().millisAt(75))
        .isGreaterThan(ModelLedger.STALL_MILLIS / 3.0);
    assertThat(tally.phases().getFirst().lateness().millisAt(100))
        .isGreaterThan(ModelLedger.STALL_MILLIS / 2.0);
  }

  @Test
  void aTallyCrossesToAnotherDriverWhole() {
    Tally tally = drive(new ModelLedger(Fault.NONE));
    Tally merged = new Tally(1, BANKS);
    merged.add(Json.read(Json.write(tally), Tally.class));

    assertThat(Figures.ofPhase(merged, SCHEDULE, 0)).isEqualTo(Figures.ofPhase(tally, SCHEDULE, 0));
    assertThat(Figures.counts(merged)).isEqualTo(Figures.counts(tally));
    assertThat(merged.implied().accountErrors(tally.implied(), SHARED.population())).isEmpty();
  }
}
