package io.tidemark.system.release;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.origin;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.AndFullName.Predicates.fullNameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.tidemark.client.ClientBuilder;
import io.tidemark.replica.host.Environment;
import io.tidemark.replica.propose.Proposer;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cuts between the parts, which the compiler alone would let wear away. */
class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("test-classes"))
          .withImportOption(location -> !location.contains("/wire/v1/"))
          .importPackages("io.tidemark");

  /** What the simulator replays from one seed. */
  private static final DescribedPredicate<JavaClass> PURE =
      resideInAnyPackage(
          "io.tidemark.consensus..",
          "io.tidemark.replica..",
          "io.tidemark.store",
          "io.tidemark.store.window..",
          "io.tidemark.store.rights",
          "io.tidemark.store.txn..");

  /**
   * Code in those packages that the core thread never runs: where executors make up a missing
   * request ID, and the default clocks that a node hands in.
   */
  private static final DescribedPredicate<JavaAccess<?>> OFF_THE_CORE =
      origin(
          fullNameMatching(
              ".*\\.(TransactionContext\\.requestId|TransactionOptions\\.<clinit>)\\(.*"));

  private static final Pattern SIBLING_IN_POM =
      Pattern.compile("<artifactId>tidemark-(\\w+)</artifactId>\\s*</dependency>");

  /** Maven lets a module use only what its pom brings in, so the poms are what must be held. */
  @ParameterizedTest
  @CsvSource({
    "api, ''",
    "wire, api",
    "log, api",
    "store, api",
    "ledger, api",
    "client, api wire",
    "consensus, api log",
    "replica, wire consensus store",
    "server, replica",
    "ycsb, client",
    "admin, client server",
    "cli, admin ledger",
    "testing/sim, client server",
    "testing/lab, admin client ledger server"
  })
  void aModuleDependsOnlyOnThoseBelowIt(String module, String allowed) throws IOException {
    String pom = Files.readString(Path.of("../..", module, "pom.xml"));
    Stream<String> used = SIBLING_IN_POM.matcher(pom).results().map(match -> match.group(1));

    assertThat(used).isSubsetOf(List.of(allowed.split(" ", -1)));
  }

  @Test
  void noPackagesDependOnEachOtherInACircle() {
    slices().matching("io.tidemark.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  /** A package of more than 20 classes holds more than one concept, and is to be split. */
  @Test
  void thePackagesOfTheCoreStaySmall() {
    Map<String, Long> sizes =
        topLevelClassesOf("consensus", "store", "replica")
            .collect(groupingBy(JavaClass::getPackageName, counting()));

    assertThat(sizes.entrySet()).isNotEmpty().filteredOn(size -> size.getValue() > 20).isEmpty();
  }

  @Test
  void noTwoClassesOfANodeShareAName() {
    assertThat(topLevelClassesOf("api", "wire", "log", "consensus", "store", "replica", "server"))
        .isNotEmpty()
        .extracting(JavaClass::getSimpleName)
        .doesNotHaveDuplicates();
  }

  /** With a default answer, the simulator could leave a part of a node's world out unnoticed. */
  @Test
  void theReplicasEnvironmentHasNoDefaultMethods() {
    assertThat(Environment.class.getMethods()).filteredOn(Method::isDefault).isEmpty();
  }

  /** One machine's wall clock may be wrong, so an answer goes by the majority's. */
  @Test
  void theFrontJudgesNoCallerByItsOwnWallClock() {
    noClasses()
        .that()
        .resideInAPackage("io.tidemark.server.front..")
        .should()
        .callMethod(System.class, "currentTimeMillis")
        .check(PRODUCT);
  }

  @Test
  void nodesTakeTurnsAtGivingUpTheirStatesByNoWallClockOfTheirOwn() {
    noClasses()
        .that()
        .haveFullyQualifiedName("io.tidemark.server.node.Repair")
        .should()
        .callMethod(Instant.class, "now")
        .check(PRODUCT);
  }

  @Test
  void theFrontLeavesProposingToTheReplica() {
    noClasses()
        .that(resideInAPackage("io.tidemark.server.front.."))
        .should()
        .dependOnClassesThat(belongToAnyOf(Proposer.class))
        .check(PRODUCT);
  }

  /** The commands decide nothing about whose an archive is. They ask one class for each act. */
  @Test
  void theCommandsKnowOnlyTheArchivesFrontDoors() {
    String doors = "Restorer|Mover|ArchiveKey|OwnDisk|ParentCluster|SeenArchive";
    noClasses()
        .that(resideInAnyPackage("io.tidemark.cli..", "io.tidemark.admin.."))
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io\\.tidemark\\.server\\.archive\\.(?!(" + doors + ")(\\$|$)).*")
        .check(PRODUCT);
  }

  @Test
  void whatUsersEmbedKnowsNoNetwork() {
    noClasses()
        .that(resideInAnyPackage("io.tidemark.api..", "io.tidemark.store..", "io.tidemark.ledger"))
        .should()
        .dependOnClassesThat(resideInAnyPackage("java.net..", "io.netty..", "io.grpc.."))
        .check(PRODUCT);
  }

  /** A backlog that a default client would refuse must show in a benchmark's figures. */
  @Test
  void theBenchmarksBanksKeepTheClientsLimits() {
    noClasses()
        .that(resideInAnyPackage("io.tidemark.lab.load..", "io.tidemark.lab.drill.."))
        .should()
        .callMethod(ClientBuilder.class, "maxInFlight", int.class)
        .check(PRODUCT);
  }

  @Test
  void onlyTheEngineKnowsRocksDb() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.tidemark.store.engine.rocks..")
        .should()
        .dependOnClassesThat(resideInAPackage("org.rocksdb.."))
        .check(PRODUCT);
  }

  @Test
  void thePurePartsDoNoInputOrOutput() {
    noClasses()
        .that(PURE)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                "java.nio.file..",
                "java.nio.channels..",
                "java.net..",
                "io.netty..",
                "io.grpc..",
                "io.tidemark.log.disk",
                "io.tidemark.store.engine.rocks.."))
        .orShould()
        .accessTargetWhere(target(fullNameMatching("java\\.io\\.(File|RandomAccess|Print).*")))
        .check(PRODUCT);
  }

  @Test
  void thePurePartsStartNoThreadsAndNeverWait() {
    forbidInPureParts(
        "java\\.lang\\.(Thread(?!\\.currentThread\\()|Object\\.wait).*",
        "java\\.util\\.(Timer|.*\\.parallel).*",
        "java\\.util\\.concurrent\\.(Executors|ForkJoin|\\w*ThreadPool|locks\\.LockSupport).*",
        "java\\.util\\.concurrent\\.\\w*Future\\.(\\w*Timeout|delayed\\w*|get|join)\\(.*",
        "java\\.util\\.concurrent\\.\\w*\\.\\w*Async\\((?!.*Executor).*",
        "java\\.util\\.concurrent\\..*\\.(await|acquire|take)\\w*\\(.*");
  }

  @Test
  void thePurePartsAreHandedTheirTimeAndRandomness() {
    forbidInPureParts(
        "java\\.lang\\.System\\.(nanoTime|currentTimeMillis).*",
        "java\\.time\\.\\w+\\.(now|system\\w*)\\(\\)",
        "java\\..*Random\\w*\\.(<init>|current|getDefault)\\(\\)",
        "java\\.lang\\.Math\\.random.*",
        "java\\.util\\.UUID\\.randomUUID.*");
  }

  private static Stream<JavaClass> topLevelClassesOf(String... modules) {
    String[] packages =
        Stream.of(modules).map(module -> "io.tidemark." + module + "..").toArray(String[]::new);
    return PRODUCT.that(resideInAnyPackage(packages)).stream()
        .filter(type -> type.isTopLevelClass() && !type.getSimpleName().equals("package-info"));
  }

  private static void forbidInPureParts(String... members) {
    noClasses()
        .that(PURE)
        .should()
        .accessTargetWhere(
            target(fullNameMatching(String.join("|", members))).and(not(OFF_THE_CORE)))
        .check(PRODUCT);
  }
}
