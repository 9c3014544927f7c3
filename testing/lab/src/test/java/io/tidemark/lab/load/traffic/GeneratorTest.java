package io.tidemark.lab.load.traffic;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidemark.lab.load.traffic.Order.Leg;
import io.tidemark.lab.load.traffic.Order.Netting;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GeneratorTest {
  private static final List<String> REGIONS = List.of("east", "central", "west");
  private static final Generator.Shared REFERENCE = new Generator.Shared(new Traffic(), REGIONS, 7);
  private static final int DRAWS = 200_000;

  private static Generator generator(Generator.Shared shared, int stream) {
    return new Generator(shared, shared.population().allBanks(), stream, "h");
  }

  private static List<Order> orders(Generator generator, int count) {
    return Stream.generate(() -> generator.order(generator.sender()))
        .peek(
            order -> {
              if (order instanceof Order.Hold hold) {
                generator.opened(hold);
              }
            })
        .limit(count)
        .toList();
  }

  @Test
  void everyContendedShapeRewritesAQuarterAndHasItsLargestBankFarAway() {
    for (long seed = 0; seed < 100; seed++) {
      var shape = new Traffic();
      var _ = shape.contend(seed, _ -> false);
      shape.validate();
      var banks = new Population(shape, List.of("east", "central", "west"));

      assertThat((shape.rewrites + shape.revisions) / shape.totalWeight()).isBetween(0.25, 0.36);
      assertThat(banks.region(0)).isEqualTo("west");
      assertThat(100 * banks.share(banks.allBanks().stream().filter(banks::isAtHome).toList()))
          .isBetween(shape.homePercent - 0.01, shape.homePercent + 0.01);
      assertThat(banks.share(banks.allBanks())).isBetween(0.9999, 1.0001);
    }
  }

  @Test
  void theSameSeedGivesTheSameOrders() {
    assertThat(orders(generator(REFERENCE, 0), 1000))
        .isEqualTo(orders(generator(REFERENCE, 0), 1000))
        .isNotEqualTo(orders(generator(REFERENCE, 1), 1000));
  }

  @Test
  void theMixIsTheReferenceMix() {
    Generator generator = generator(REFERENCE, 0);
    List<Order> orders = orders(generator, DRAWS);
    Map<String, Long> kinds =
        orders.stream().collect(groupingBy(order -> order.getClass().getSimpleName(), counting()));
    Map.of("Transfer", 70, "Hold", 12, "Capture", 10, "Release", 2, "Netting", 4, "Rewrite", 2)
        .forEach(
            (kind, percent) ->
                assertThat(100.0 * kinds.get(kind) / DRAWS)
                    .as(kind)
                    .isCloseTo(percent, withinPercentage(10)));
    assertThat(100.0 * orders.stream().filter(generator::isHot).count() / DRAWS)
        .isCloseTo(5, withinPercentage(10));
  }

  @Test
  void banksHaveZipfSharesAndHalfAreInTheFirstRegion() {
    Population population = REFERENCE.population();
    assertThat(population.share(0) / population.share(9)).isCloseTo(10, withinPercentage(0.1));
    assertThat(population.allBanks().stream().collect(groupingBy(population::region, counting())))
        .isEqualTo(Map.of("east", 90L, "central", 45L, "west", 45L));
    assertThat(IntStream.range(0, 180).map(population::accounts).sum()).isEqualTo(2_000_000);
  }

  @Test
  void theBusiestHundredthOfAccountsGetsItsZipfShareAndDrifts() {
    Generator generator = generator(REFERENCE, 0);
    var busy = new HashSet<Account>();
    Stream.generate(() -> generator.accountToRead(generator.sender()))
        .limit(DRAWS)
        .forEach(busy::add);
    // 200,000 draws from Zipf 0.8 over 2 million name about 128,000 keys; even ones, 190,000.
    assertThat(busy.size()).isBetween(118_000, 138_000);

    Account busiest = busiestOfBankZero(generator);
    generator.advanceTo(60_000_000_000L);
    assertThat(busiestOfBankZero(generator)).isNotEqualTo(busiest);
  }

  private static Account busiestOfBankZero(Generator generator) {
    return Stream.generate(() -> generator.accountToRead(0))
        .limit(20_000)
        .collect(groupingBy(account -> account, counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .orElseThrow()
        .getKey();
  }

  @Test
  void nettingsBalanceAndTheWideOneTouchesEveryBank() {
    Generator generator = generator(REFERENCE, 0);
    for (Order order : orders(generator, 50_000)) {
      if (order instanceof Netting netting) {
        assertThat(netting.legs()).hasSizeBetween(3, 20).noneMatch(leg -> leg.amount() == 0);
        assertThat(netting.legs().stream().mapToLong(Leg::amount).sum()).isZero();
      }
    }
    assertThat(generator.wideNetting().legs().stream().map(leg -> leg.account().bank()).distinct())
        .hasSize(180);
  }

  @Test
  void detailsHaveTheReferenceSizes() {
    var random = new SplittableRandom(1);
    var sizes =
        IntStream.range(0, 50_000)
            .map(_ -> REFERENCE.texts().details(random).length())
            .summaryStatistics();
    assertThat(sizes.getMin()).isEqualTo(200);
    assertThat(sizes.getMax()).isBetween(4000, 4096);
    assertThat(sizes.getAverage()).isCloseTo(1333, withinPercentage(2));
  }

  @Test
  void clumpsKeepTheRate() {
    Generator generator = generator(REFERENCE, 0);
    long writes = 0;
    for (long nanos = 0; nanos < 10_000_000_000L; nanos += generator.nanosToNextClump(40_000)) {
      writes += generator.clumpSize();
    }
    assertThat(writes).isCloseTo(400_000, withinPercentage(2));
  }

  @Test
  void anAccountIsFoundByItsNameAndOthersAreNot() {
    var account = new Account(41, 1234);
    assertThat(account.name()).isEqualTo("bank-042/000001234");
    assertThat(Account.named(account.name())).isEqualTo(account);
    assertThat(Stream.of("bank-042/savings", "acme/000001234", "bank-042", "").map(Account::named))
        .containsOnlyNulls();
  }

  @Test
  void aBadOptionIsRefusedByName() {
    var traffic = new Traffic();
    traffic.accounts = 10;
    assertThatThrownBy(traffic::validate).hasMessageStartingWith("--accounts must be between 720");
  }
}
