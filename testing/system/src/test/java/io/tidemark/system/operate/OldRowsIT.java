package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.admin.Inventory;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.client.Change;
import io.tidemark.client.Events;
import io.tidemark.client.Feed;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.replica.tail.FeedPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A row means what was declared when it was written, whatever is deployed afterwards. */
@Timeout(300)
class OldRowsIT {
  private static final Bytes MARGIN = Bytes.utf8("alder/margin");
  private static final Bytes SECRET = Bytes.utf8("secret");

  @TempDir Path folder;
  private LocalCluster cluster;
  private Shell shell;
  private TidemarkClient admin;
  private TidemarkClient alder;
  private TidemarkClient birch;

  @BeforeEach
  void start() throws IOException {
    cluster = LocalCluster.options().voters(1).small().folder(folder.resolve("c")).start();
    shell = new Shell(folder);
    admin = ApplicationUpgradeIT.connect(cluster.file());
    alder = connect("alder");
    birch = connect("birch");
  }

  @AfterEach
  void stop() {
    List.of(admin, alder, birch).forEach(TidemarkClient::close);
    cluster.close();
  }

  @Test
  void plainRowsStayTheirOwnersAndMakeNoEvents() throws Exception {
    TxId written = alder.write(Write.put("rates", MARGIN, SECRET)).id();
    shell.ok("tidemark table drop --dir c rates");
    deploy(Rates.class);
    TxId fixed = admin.write(Write.call("fix", "public")).id();

    for (long seqno = written.seqno(); seqno < fixed.seqno(); seqno++) {
      assertThat(answerTo(birch, new TxId(written.term(), seqno))).isIn("FORBIDDEN", "absent");
    }
    assertThat(valuesOf(birch.history("rates", MARGIN, 10))).containsExactly("public");
    assertThat(feedOf(birch)).containsExactly("public");
    assertThat(answerTo(alder, written)).isEqualTo("secret");
    assertThat(valuesOf(alder.history("rates", MARGIN, 10)))
        .containsExactly("public", "deleted", "secret");
    assertThat(feedOf(alder)).containsExactly("secret", "deleted", "public");
    for (TidemarkClient reader : List.of(admin, alder, birch)) {
      assertThat(eventsOf(reader)).containsExactly(fixed);
    }
  }

  @Test
  void aTableThatIsLeftForAWhileLosesNoRowOfAFeedAndNoIndexOfItsPast() throws Exception {
    deploy(Rates.class);
    TxId fixed = admin.write(Write.call("fix", "first")).id();
    deploy(Rates.Second.class);

    assertThatThrownBy(() -> feedOf(birch)).hasMessageContaining("no longer declares it");
    assertThat(admin.lookup("rates", "by_value", Bytes.utf8("first"), View.at(fixed))).hasSize(1);

    deploy(Rates.class);
    assertThat(feedOf(birch)).containsExactly("first");
    assertThat(eventsOf(birch)).containsExactly(fixed);
  }

  @Test
  void anotherApplicationDoesNotOpenTheRowsOfATableThatWasDropped() throws Exception {
    deploy(Rates.class);
    TxId fixed = admin.write(Write.call("fix", "secret")).id();
    shell.ok("tidemark app remove --dir c fixing");
    shell.ok("tidemark table drop --dir c rates");
    deploy(Rates.Stranger.class);
    TxId strangers = admin.write(Write.call("fix", "public")).id();

    assertThat(answerTo(birch, fixed)).isEqualTo("FORBIDDEN");
    assertThat(valuesOf(birch.history("rates", MARGIN, 10))).containsExactly("public");
    assertThatThrownBy(() -> feedOf(birch)).hasMessageContaining("no longer declares it");
    assertThat(answerTo(admin, fixed)).isEqualTo("secret");

    shell.ok("tidemark app remove --dir c stranger");
    shell.ok("tidemark table drop --dir c rates");
    deploy(Rates.class);
    assertThat(List.of(answerTo(birch, fixed), answerTo(birch, strangers)))
        .containsOnly("FORBIDDEN");
    assertThatThrownBy(() -> eventsOf(birch)).hasMessageContaining("after " + fixed);
  }

  @Test
  void whoeverTakesOverATablesRowsDoesNotGetItsPast() throws Exception {
    deploy(Rates.class);
    TxId replaced = admin.write(Write.call("fix", "secret")).id();
    TxId kept = admin.write(Write.call("fix", "kept")).id();
    shell.ok("tidemark app remove --dir c fixing");
    deploy(Rates.Stranger.class);

    assertThat(answerTo(birch, admin.version(View.LINEARIZABLE))).isEqualTo("kept");
    assertThat(answerTo(birch, replaced)).isEqualTo("FORBIDDEN");
    assertThat(valuesOf(birch.history("rates", MARGIN, 10))).doesNotContain("secret");

    admin.write(Write.call("fix", "the stranger's"));
    shell.ok("tidemark app remove --dir c stranger");
    deploy(Rates.class);
    assertThat(answerTo(birch, replaced)).isEqualTo("secret");
    assertThat(eventsOf(birch)).containsExactly(replaced, kept);
    assertThat(valuesOf(birch.history("rates", MARGIN, 2))).containsExactly("kept", "secret");
  }

  @Test
  void anEventIsNotSkippedWhileItsTypeIsLeftOut() throws Exception {
    deploy(Rates.Second.class);
    TxId before = admin.write(Write.call("fix", "before")).id();
    deploy(Rates.class);
    TxId fixed = admin.write(Write.call("fix", "first")).id();
    deploy(Rates.Second.class);
    TxId later = admin.write(Write.call("fix", "later")).id();

    List<TxId> seen = new ArrayList<>();
    Throwable refusal = catchThrowable(() -> readEvents(alder, TxId.ZERO.toString(), seen));
    assertThat(refusal).hasMessageContainingAll("table rates", "after " + fixed);
    assertThat(seen).containsExactly(before);

    readEvents(alder, refusal.toString().replaceFirst(".* after (\\S+) .*", "$1"), seen);
    assertThat(seen).containsExactly(before, later);
  }

  @Test
  void aFeedOfAllTablesStopsBeforeARowThatIsLeftOut() throws Exception {
    birch.write(Write.put("notes", Bytes.utf8("birch/1"), Bytes.utf8("before")));
    deploy(Rates.class);
    admin.write(Write.call("fix", "first"));
    shell.ok("tidemark app remove --dir c fixing");

    List<Change> seen = new ArrayList<>();
    assertThatThrownBy(() -> readFeed(birch, List.of(), seen)).hasMessageContaining("table rates");
    assertThat(valuesOf(seen)).containsExactly("before");

    deploy(Rates.class);
    assertThat(feedOf(birch, List.of())).containsExactly("before", "first");
  }

  @Test
  void whatIsLeftOutStopsNobodyWhoCouldNotHaveSeenIt() throws Exception {
    deploy(Rates.Second.class);
    admin.write(Write.call("fix", "secret"));
    deploy(Rates.class);
    TxId fixed = admin.write(Write.call("fix", "public")).id();

    assertThat(eventsOf(birch)).containsExactly(fixed);
    assertThat(feedOf(birch, List.of())).containsExactly("public");
    assertThatThrownBy(() -> eventsOf(alder)).hasMessageContaining("table notices");
    assertThatThrownBy(() -> feedOf(alder, List.of())).hasMessageContaining("table notices");

    shell.ok("tidemark table drop --dir c notices"); // It may have held grants.
    assertThatThrownBy(() -> eventsOf(birch)).hasMessageContaining("table notices");
    assertThatThrownBy(() -> feedOf(birch, List.of())).hasMessageContaining("table notices");
  }

  @Test
  void anEmptyTableThatIsLeftOutIsNoMistypedOne() throws Exception {
    deploy(Rates.Queue.class);
    deploy(Rates.Stock.class);

    assertThat(feedOf(admin, List.of("fixing.queue"))).isEmpty();
    assertThatThrownBy(() -> feedOf(admin, List.of("fixing.qeue")))
        .hasMessageContaining("no table");
  }

  private void deploy(Class<? extends Application> version) throws IOException {
    var _ = Vault.writeJar(folder.resolve("rates.jar"), version);
    shell.ok("tidemark app deploy --dir c rates.jar");
  }

  private static String answerTo(TidemarkClient reader, TxId at) {
    try {
      return reader
          .get("rates", MARGIN, View.at(at))
          .value()
          .map(row -> row.value().asUtf8())
          .orElse("absent");
    } catch (TidemarkException e) {
      return e.code().name();
    }
  }

  private List<String> feedOf(TidemarkClient reader) throws InterruptedException {
    return feedOf(reader, List.of("rates"));
  }

  private List<String> feedOf(TidemarkClient reader, List<String> tables)
      throws InterruptedException {
    List<Change> changes = new ArrayList<>();
    readFeed(reader, tables, changes);
    return valuesOf(changes);
  }

  private void readFeed(TidemarkClient reader, List<String> tables, List<Change> seen)
      throws InterruptedException {
    TxId now = admin.version(View.LINEARIZABLE);
    try (Feed feed = reader.feed(TxId.ZERO, tables)) {
      while (feed.position().compareTo(now) < 0) {
        seen.addAll(feed.poll(Duration.ofMillis(200)));
      }
    }
  }

  private List<TxId> eventsOf(TidemarkClient reader) throws InterruptedException {
    List<TxId> all = new ArrayList<>();
    readEvents(reader, TxId.ZERO.toString(), all);
    return all;
  }

  private void readEvents(TidemarkClient reader, String after, List<TxId> seen)
      throws InterruptedException {
    TxId now = admin.version(View.LINEARIZABLE);
    try (Events events = reader.events("fixing", after)) {
      while (FeedPosition.parse(events.cursor()).passedSeqno() < now.seqno()) {
        events.poll(Duration.ofMillis(200)).forEach(event -> seen.add(event.txid()));
      }
    }
  }

  private static List<String> valuesOf(List<Change> changes) {
    return changes.stream()
        .map(each -> each.value() == null ? "deleted" : each.value().asUtf8())
        .toList();
  }

  private TidemarkClient connect(String bank) throws IOException {
    ClusterFile file = cluster.file();
    Inventory.KeyFiles keys = file.identity(new Principal(bank, Role.MEMBER));
    return TidemarkClient.builder()
        .identity(Path.of(file.ca()), Path.of(keys.cert()), Path.of(keys.key()))
        .seed(file.nodes().getFirst().url().toString())
        .build();
  }
}
