package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.Tuple;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.client.Rows;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.LocalCluster;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An application's data from outside: in order, as a list of tables, exported and dropped. */
class ApplicationDataIT {
  private static final int ITEMS = 600;
  private static final Tuple NORTH = Tuple.of("north");

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static TidemarkClient north;
  private static Shell shell;
  private static TxId half;
  private static View whole;

  @BeforeAll
  static void start() throws IOException {
    Path jar = folder.resolve("queues.jar");
    var _ = Vault.writeJar(jar, Queues.class);
    cluster =
        LocalCluster.options()
            .voters(1)
            .small()
            .folder(folder.resolve("c"))
            .application(jar)
            .start();
    shell = new Shell(folder);
    shell.ok("tidemark cert issue --dir c north");
    shell.ok("tidemark cert issue --dir c northern");
    shell.ok("tidemark cert issue --dir c eve --role auditor");
    north = connect("north");
    try (TidemarkClient northern = connect("northern")) {
      half = north.write(Write.call("join", new Queues.Items(0, ITEMS / 2))).id();
      northern.write(Write.call("join", new Queues.Items(0, 5)));
      whole = View.at(north.write(Write.call("join", new Queues.Items(ITEMS / 2, ITEMS / 2))).id());
    }
  }

  @AfterAll
  static void stop() {
    north.close();
    cluster.close();
  }

  @Test
  void noNodeSignsAnExportThatItsRowsDoNotGive() throws IOException {
    try (TidemarkClient eve = connect("eve")) {
      String madeUp = "{\"at\":\"%s\",\"sha256\":\"%s\"}".formatted(half, "0".repeat(64));

      assertThatThrownBy(() -> eve.admin().reportAct("export", madeUp))
          .hasMessageContaining("only with its rows");
    }
  }

  @Test
  void anEditedExportFailsItsCheckThoughItsAuthorHasItSignedAgain() throws IOException {
    shell.ok("tidemark export --dir c --as eve --at %s forged".formatted(half));

    assertThat(checkOnceForged("\"-15\"", "\"-16\"")).contains("not what its row gives");
    assertThat(checkOnceForged("LTE1", "LTE2")).contains("not those that the nodes have read");
  }

  /** Edits the first row, and renews every hash and the signature. */
  private String checkOnceForged(String text, String with) throws IOException {
    Path rows = folder.resolve("forged/waiting.jsonl");
    Path manifest = rows.resolveSibling("manifest.json");
    String oldRows = TrustIT.sha256(rows);
    String oldManifest = TrustIT.sha256(manifest);
    Files.writeString(rows, Files.readString(rows).replaceFirst(text, with));
    TrustIT.replace(manifest, oldRows, TrustIT.sha256(rows));
    TrustIT.replace(rows.resolveSibling("SHA256SUMS"), oldRows, TrustIT.sha256(rows));
    TrustIT.replace(rows.resolveSibling("SHA256SUMS"), oldManifest, TrustIT.sha256(manifest));
    try (TidemarkClient eve = connect("eve");
        var pinned = eve.pin(half)) {
      String report = "{\"at\":\"%s\",\"sha256\":\"%s\"}".formatted(half, TrustIT.sha256(manifest));
      Files.writeString(
          rows.resolveSibling("SIGNATURE"),
          eve.admin().reportExport(report, pinned, TxId.ZERO, half));
    }
    Shell.Result check = shell.run("tidemark export --dir c --check forged");
    assertThat(check.exitCode()).isEqualTo(6);
    return check.output();
  }

  @Test
  void aReverseScanGivesTheSameRowsBackwardsOnEveryInterface() throws IOException {
    for (String table : List.of("waiting", "joined")) {
      List<Row> forward = north.scan(table, NORTH.range(), whole).stream().toList();

      assertThat(forward).hasSize(ITEMS);
      assertThat(north.scan(table, NORTH.range(), Order.REVERSE, whole))
          .containsExactlyElementsOf(forward.reversed());
      assertThat(north.scan(table, NORTH.range(), Order.REVERSE, View.at(half)))
          .containsExactlyElementsOf(forward.subList(0, ITEMS / 2).reversed());
      assertThat(pages("scan/" + table + "?prefix=north/&reverse=true&limit=250"))
          .isEqualTo(forward.reversed().stream().map(Row::key).toList());
    }
    assertThat(shell.ok("tidemark scan --dir c --as north waiting north/ --reverse --limit 1"))
        .contains("north/c599/");
  }

  @Test
  void aRangeOfAnIndexIsInOrderOfItsKeysOnEveryInterface() throws IOException {
    KeyRange amounts = NORTH.number(-5).until(NORTH.number(100));
    List<Bytes> expected =
        IntStream.range(0, ITEMS)
            .boxed()
            .filter(item -> Queues.amount(item) >= -5 && Queues.amount(item) < 100)
            .sorted(Comparator.comparingLong(Queues::amount))
            .map(item -> NORTH.number(item).key())
            .toList();
    String target = "index/waiting/by_amount?from=north/Z5/&to=north/c100/&limit=251";

    assertThat(keys(north.scanIndex("waiting", "by_amount", amounts, Order.FORWARD, whole)))
        .isEqualTo(expected);
    assertThat(keys(north.scanIndex("waiting", "by_amount", amounts, Order.REVERSE, whole)))
        .isEqualTo(expected.reversed());
    assertThat(pages(target)).isEqualTo(expected);
    assertThat(pages(target + "&reverse=true")).isEqualTo(expected.reversed());
    assertThat(
            shell.ok(
                "tidemark scan --dir c --as north waiting --index by_amount --prefix north/ --reverse --limit 1"))
        .contains("\t104\n");
    assertThat(shell.ok("tidemark scan --dir c --as north waiting --index by_amount north/"))
        .contains("give it as --prefix");
  }

  @Test
  void anIndexShowsAMemberOnlyWhatItsRuleAllows() throws IOException {
    KeyRange alike = KeyRange.prefix(Bytes.utf8("north"));

    assertThat(keys(north.scanIndex("waiting", "by_owner", alike, Order.REVERSE, whole)))
        .hasSize(ITEMS)
        .allMatch(NORTH.range()::contains);
    assertThatThrownBy(() -> north.scanIndex("waiting", "by_amount", alike, Order.FORWARD, whole))
        .hasMessageContainingAll("may not read", "try the prefix \"north/\"");
    String others = Base64.getUrlEncoder().encodeToString(Bytes.utf8("z\0").array());
    assertThat(
            get("north", "index/waiting/by_amount?prefix=north/&reverse=true&next=" + others)
                .get("rows"))
        .hasSize(ITEMS);
  }

  @Test
  void aScanThatMakesNoSenseIsRefused() throws IOException {
    for (String target :
        List.of(
            "scan/waiting?prefix=north/&reverse=yes",
            "index/waiting/by_amount/north/a1/?prefix=north/",
            "index/waiting/by_amount?prefix=north/&next=YWJj")) {
      assertThat(get("north", target).path("error").asText()).as(target).isEqualTo("BAD_REQUEST");
    }
  }

  @Test
  void aTableIsListedUntilAnAdminDropsIt() throws IOException {
    shell.ok("tidemark cert issue --dir c ops --role operator");
    north.write(Write.put("scrap", NORTH.key(), NORTH.key()));
    assertThat(north.tables())
        .contains(
            new TableInfo("scrap", true, Table.Layout.LARGE, List.of()),
            new TableInfo("waiting", false, Table.Layout.SMALL, List.of("by_amount", "by_owner")));

    assertThat(shell.run("tidemark table drop --dir c waiting").output())
        .contains("queues declares it");
    assertThat(shell.run("tidemark table drop --dir c l.av").output()).contains("built in");
    assertThat(shell.run("tidemark table drop --dir c --as ops scrap").output())
        .contains("FORBIDDEN");
    shell.ok("tidemark table drop --dir c scrap");

    assertThat(shell.ok("tidemark table list --dir c --as eve"))
        .contains("waiting")
        .doesNotContain("scrap");
    assertThat(north.scan("scrap", NORTH.range(), View.LINEARIZABLE)).isEmpty();
  }

  @Test
  void anExportHoldsOneVersionAndItsCheckFindsAnyChange() throws IOException {
    shell.ok("tidemark export --dir c --as eve --at %s half".formatted(half));
    shell.ok("tidemark export --dir c --as eve --record-after %s later".formatted(half));
    Path waiting = folder.resolve("half/waiting.jsonl");

    assertThat(Files.readAllLines(waiting))
        .hasSize(ITEMS / 2)
        .startsWith(
            "{\"table\":\"waiting\",\"key\":\"north/a0/\",\"version\":\"%s\",\"value\":\"LTE1\",\"text\":\"-15\"}"
                .formatted(half));
    assertThat(Files.readAllLines(folder.resolve("half/joined.jsonl"))).hasSize(ITEMS / 2);
    assertThat(Files.readAllLines(folder.resolve("later/joined.jsonl"))).hasSize(ITEMS / 2 + 5);
    shell.ok("tidemark export --dir c --check half");
    shell.ok("sh -c 'cd half && sha256sum -c SHA256SUMS'");

    Files.writeString(waiting, Files.readString(waiting).replaceFirst("-15", "-16"));
    Files.delete(folder.resolve("half/joined.jsonl"));
    Shell.Result damaged = shell.run("tidemark export --dir c --check half");
    assertThat(damaged.exitCode()).isEqualTo(6);
    assertThat(damaged.output()).contains("waiting.jsonl differs", "joined.jsonl is missing");
    Files.writeString(folder.resolve("half/manifest.json"), "{\"format\":1,\"sco");
    assertThat(shell.run("tidemark export --dir c --check half").exitCode()).isEqualTo(6);
    Files.delete(folder.resolve("half/manifest.json"));
    assertThat(shell.run("tidemark export --dir c --check half").exitCode()).isEqualTo(6);
    assertThat(shell.run("tidemark export --dir c --at %s later".formatted(half)).output())
        .contains("another folder");
    assertThat(shell.run("tidemark export --dir c --as north mine").output())
        .contains("only an auditor");
    assertThat(folder.resolve("mine")).doesNotExist();
  }

  @Test
  void anExportThatWasStoppedCarriesOnToTheSameBytes() throws IOException {
    Bytes megabyte = Bytes.wrap(new byte[1 << 20]);
    TxId at = TxId.ZERO;
    for (int i = 0; i < 70; i++) {
      at = north.write(Write.put("bulk", NORTH.number(i).key(), megabyte)).id();
    }
    stopExport("--at %s --record-after %1$s".formatted(at), "plain", "\"place\":{\"key\"");
    north.write(Write.delete("bulk", NORTH.number(69).key()));

    assertCarriesOn("plain", "bulk");
  }

  @Test
  void anExportThatWasStoppedInARecordTableCarriesOnToTheSameBytes() throws IOException {
    TxId at = TxId.ZERO;
    for (int i = 0; i < 70; i += 5) {
      at = north.write(Write.call("attach", new Queues.Items(i, 5))).id();
    }
    stopExport("--at " + at, "record", "\"place\":{\"stretch\"");
    north.write(Write.call("attach", new Queues.Items(70, 3)));

    assertCarriesOn("record", "attached");
  }

  /** Exports once to the end, and once more up to its first note of progress. */
  private static void stopExport(String options, String name, String place) throws IOException {
    String export = "tidemark export --dir c %s %s".formatted(options, name);
    shell.ok(export + "-whole");
    // A limit on the size of files stops it, as a full disk would.
    Shell.Result stopped = shell.run("prlimit --fsize=92000000 " + export);
    assertThat(stopped.exitCode()).as(stopped.output()).isEqualTo(1);
    assertThat(folder.resolve(name + "/progress.json")).content().contains(place);
    assertThat(shell.run("tidemark export --dir c --check " + name).output())
        .contains("unfinished");
  }

  private static void assertCarriesOn(String name, String table) throws IOException {
    assertThat(shell.ok("tidemark export --dir c " + name))
        .contains("Carrying on")
        .doesNotContainPattern(table + ": .* so far");
    shell.ok("tidemark export --dir c --check " + name);
    assertThat(folder.resolve(name + "/SHA256SUMS"))
        .hasSameTextualContentAs(folder.resolve(name + "-whole/SHA256SUMS"));
  }

  @Test
  void tablesAreListedPastOnePageAndOnlyToThoseWithRowsThere() throws IOException {
    List<String> names = IntStream.range(1000, 2100).mapToObj(i -> "many" + i).toList();
    north.transact(tx -> names.forEach(name -> tx.put(name, NORTH.key(), Bytes.EMPTY)));

    assertThat(north.tables().stream().map(TableInfo::name)).isSorted().containsSequence(names);
    assertThat(get("eve", "tables").get("tables")).hasSize(1000);
    assertThat(get("northern", "tables").toString()).contains("waiting").doesNotContain("many");

    north.transact(tx -> names.forEach(name -> tx.delete(name, NORTH.key())));
  }

  @Test
  void aConfigurationIsCheckedWhileItsNodeRuns() throws IOException {
    Path config =
        folder.resolve("c").resolve(cluster.file().names().getFirst()).resolve("node.toml");
    assertThat(shell.ok("tidemark start --check " + config))
        .contains("Application queues", "in order");

    Files.writeString(folder.resolve("broken.jar"), "no jar");
    Path broken = config.resolveSibling("broken.toml");
    Files.writeString(broken, Files.readString(config).replace("queues.jar", "broken.jar"));
    Shell.Result refused = shell.run("tidemark start --check " + broken);
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.output()).contains("broken.jar is not a jar");
  }

  private static List<Bytes> keys(Rows rows) {
    return rows.stream().map(Row::key).toList();
  }

  private static List<Bytes> pages(String target) throws IOException {
    List<Bytes> keys = new ArrayList<>();
    for (String rest = ""; ; ) {
      JsonNode page = get("north", target + rest);
      for (JsonNode row : page.get("rows")) {
        keys.add(Bytes.wrap(row.get("key").binaryValue()));
      }
      if (!page.has("next")) {
        return keys;
      }
      String next = URLEncoder.encode(page.get("next").asText(), StandardCharsets.UTF_8);
      rest = "&at=" + page.get("as_of").asText() + "&next=" + next;
    }
  }

  private static JsonNode get(String member, String target) throws IOException {
    return Json.MAPPER.readTree(
        shell.ok(
            "curl -sS --noproxy '*' --cacert c/certs/ca.pem --cert c/certs/%s.pem --key c/certs/%1$s.key '%s/v1/%s'"
                .formatted(member, cluster.file().nodes().getFirst().url(), target)));
  }

  private static TidemarkClient connect(String name) throws IOException {
    Path certs = folder.resolve("c/certs");
    var node = cluster.file().nodes().getFirst();
    return TidemarkClient.builder()
        .identity(
            certs.resolve("ca.pem"), certs.resolve(name + ".pem"), certs.resolve(name + ".key"))
        .node(node.name(), node.url().toString())
        .build();
  }
}
