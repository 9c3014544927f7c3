package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.admin.Inventory;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.client.Change;
import io.tidemark.client.Event;
import io.tidemark.client.Events;
import io.tidemark.client.Feed;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.known.KnownIssue;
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
    assertThat(answerTo(birch, fixed)).isEqualTo("secret");
    assertThat(eventsOf(birch)).startsWith(fixed).doesNotContain(strangers);
  }

  @Test
  @KnownIssue(
      value = "events pass over the rows of a type that the active version lacks",
      failsWith = "the events, or an error")
  void anEventIsNotSkippedWhileItsTypeIsLeftOut() throws Exception {
    deploy(Rates.class);
    TxId fixed = admin.write(Write.call("fix", "first")).id();
    deploy(Rates.Second.class);

    try {
      assertThat(eventsOf(birch)).as("the events, or an error").containsExactly(fixed);
    } catch (TidemarkException refusal) {
      assertThat(refusal).hasMessageContaining("rates");
    }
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
    TxId now = admin.version(View.LINEARIZABLE);
    List<Change> changes = new ArrayList<>();
    try (Feed feed = reader.feed(TxId.ZERO, List.of("rates"))) {
      while (feed.position().compareTo(now) < 0) {
        changes.addAll(feed.poll(Duration.ofMillis(200)));
      }
    }
    return valuesOf(changes);
  }

  private List<TxId> eventsOf(TidemarkClient reader) throws InterruptedException {
    TxId now = admin.version(View.LINEARIZABLE);
    List<Event> all = new ArrayList<>();
    try (Events events = reader.events("fixing", TxId.ZERO.toString())) {
      while (FeedPosition.parse(events.cursor()).passedSeqno() < now.seqno()) {
        all.addAll(events.poll(Duration.ofMillis(200)));
      }
    }
    return all.stream().map(Event::txid).toList();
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
