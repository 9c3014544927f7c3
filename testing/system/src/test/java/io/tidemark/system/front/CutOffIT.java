package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.system.front.Https.Answer;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.View;
import io.tidemark.wire.v1.Wait;
import io.tidemark.wire.v1.WriteRequest;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** What plain HTTPS and gRPC clients and a monitor see of a leader that loses its majority. */
@ExtendWith(Rig.Shared.class)
@Timeout(180)
class CutOffIT {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void aWriteThatBecomesInvalidIsShownNowhereAndItsConnectionIsToldOnce(Rig rig) throws Exception {
    String old = rig.leader();
    Https writer = rig.https(old, rig.admin());
    Https bystander = rig.https(old, rig.admin());
    writer.put("/v1/kv/cut/k", "before").ok();
    bystander.get("/v1/status").ok();
    var unary = rig.grpc(old, rig.admin());
    var session = rig.grpc(old, rig.admin());
    Request read = Request.newBuilder().setGet(SessionIT.get("cut", "k")).build();
    WriteRequest lost = SessionIT.put("cut", "k", "lost").setWait(Wait.WAIT_PENDING).build();
    unary.stub().get(read.getGet());
    session.ask(read);
    var feed = bystander.lines("/v1/feed");

    rig.cluster.network().partition(List.of(old));
    var waiting = CompletableFuture.supplyAsync(() -> bystander.put("/v1/kv/cut/other", "lost"));
    Answer pending = writer.put("/v1/kv/cut/k?wait=pending", "lost").ok();
    assertThat(unary.stub().write(lost).getStatus()).isEqualTo(Status.STATUS_PENDING);
    assertThat(session.ask(Request.newBuilder().setWrite(lost).build()).getWrite().getStatus())
        .isEqualTo(Status.STATUS_PENDING);
    String tx = "/v1/tx/" + pending.text("txid");
    assertThat(pending.text("status")).isEqualTo("Pending");

    List<String> others = rig.cluster.network().others(List.of(old));
    Https majority = rig.https(rig.cluster.nodes().awaitLeader(others), rig.admin());
    await().atMost(PATIENCE).until(() -> majority.get(tx).text("status").equals("Invalid"));

    assertThat(bystander.get("/v1/kv/cut/k").code()).isEqualTo(503);
    assertThat(bystander.get("/v1/kv/cut/k?at=" + pending.text("txid")).code()).isEqualTo(503);
    assertThat(bystander.get("/v1/kv/cut/k?view=committed").ok().value()).isEqualTo("before");
    Answer unvouched = bystander.get(tx);
    assertThat(unvouched.code()).isEqualTo(503);
    assertThat(unvouched.json().has("status")).isFalse();
    assertThat(unvouched.json().has("last_known")).isTrue();
    assertThat(bystander.put("/v1/kv/cut/k", "refused").text("outcome")).isEqualTo("refused");
    assertThat(rig.probe(old, "/livez").code()).isEqualTo(200);
    assertThat(rig.probe(old, "/readyz").code()).isEqualTo(503);
    assertThat(rig.probe(old, "/readyz").body()).contains("[-]lease failed", "[+]core ok");
    assertThat(rig.probe(old, "/readyz/reads").code()).isEqualTo(200);
    assertThat(rig.metric(old, "tidemark_oldest_pending_seconds")).isPositive();
    assertThat(rig.probe(old, "/metrics").ok().body()).contains("tidemark_writable 0.0");
    assertThat(feed.toList().getLast().get("error").asText()).isEqualTo("UNAVAILABLE");

    rig.cluster.network().heal();
    await().atMost(PATIENCE).until(() -> bystander.get(tx).text("status").equals("Invalid"));
    await().atMost(PATIENCE).until(() -> rig.probe(old, "/readyz").code() == 200);

    Answer told = writer.get("/v1/kv/cut/k");
    assertThat(told.text("error")).isEqualTo("ROLLED_BACK");
    assertThat(told.text("txid")).isEqualTo(pending.text("txid"));
    assertThat(writer.get("/v1/kv/cut/k").ok().value()).isEqualTo("before");
    assertThatThrownBy(() -> unary.stub().get(read.getGet())).hasMessageContaining("ABORTED");
    assertThat(unary.stub().get(read.getGet()).getValues(0).getValue().toStringUtf8())
        .isEqualTo("before");
    assertThat(session.ask(read).getFailure().getCode()).isEqualTo("ROLLED_BACK");
    assertThat(session.ask(read).hasGet()).isTrue();
    assertThat(majority.get("/v1/kv/cut/k?after=" + pending.text("txid")).code()).isEqualTo(409);
    assertThat(waiting.join().text("status")).isNotEqualTo("Committed");
  }

  @Test
  void onlyTheNoticeOfALostWriteLetsLaterReadsGoOnWithoutIt(Rig rig) throws Exception {
    // The leader issues IDs only while its lease lasts, which a busy machine can miss.
    for (int take = 0; !judgeLostWrites(rig, "pooled-" + take); take++) {
      rig.cluster.network().heal();
      rig.cluster.nodes().awaitHealthy(rig.cluster.file().names());
    }
  }

  @Test
  void theNoticeOfALostWriteOutlastsARestartOfItsNode(Rig rig) throws Exception {
    var bank = rig.member("restarted");
    String path = "/v1/kv/notices/restarted/k";
    String old;
    Answer lost;
    do { // The leader issues IDs only while its lease lasts, which a busy machine can miss.
      rig.cluster.network().heal();
      rig.cluster.nodes().awaitHealthy(rig.cluster.file().names());
      old = rig.leader();
      Https writer = rig.https(old, bank);
      writer.put(path, "before").ok();
      rig.cluster.network().partition(List.of(old));
      lost = writer.put(path + "?wait=pending", "lost");
    } while (lost.code() != 200);

    rig.cluster.process(old).kill();
    rig.cluster.nodes().awaitLeader(rig.cluster.network().others(List.of(old)));
    rig.cluster.network().heal();
    rig.cluster.start(List.of(old));
    rig.cluster.nodes().awaitHealthy(rig.cluster.file().names());

    Https reader = rig.https(old, bank);
    Answer told = await().atMost(PATIENCE).until(() -> reader.get(path), got -> got.code() != 503);
    assertThat(told.code()).isEqualTo(409);
    assertThat(told.text("txid")).isEqualTo(lost.text("txid"));
    assertThat(reader.get(path).ok().value()).isEqualTo("before");
  }

  /** False, with nothing judged, if the cut-off leader did not take all of the writes. */
  private static boolean judgeLostWrites(Rig rig, String name) throws Exception {
    String old = rig.leader();
    var bank = rig.member(name);
    Https asker = rig.https(old, bank);
    Https namer = rig.https(old, bank);
    Https pooled = rig.https(old, bank);
    String path = "/v1/kv/notices/" + name + "/k";
    String older = asker.put(path, "before").ok().text("txid");
    for (Https each : List.of(asker, namer, pooled)) {
      each.put(path + "-warm?wait=pending", "v").ok();
      each.put(path + "-warm", "v").ok();
    }

    rig.cluster.network().partition(List.of(old));
    var lost =
        Stream.of(pooled, asker, asker, namer)
            .map(each -> each.put(path + "?wait=pending", "lost"))
            .takeWhile(answer -> answer.code() == 200)
            .map(answer -> answer.text("txid"))
            .toList();
    if (lost.size() < 4) {
      return false;
    }
    rig.cluster.nodes().awaitLeader(rig.cluster.network().others(List.of(old)));
    rig.cluster.network().heal();
    rig.cluster.nodes().awaitHealthy(rig.cluster.file().names());
    await()
        .atMost(PATIENCE)
        .until(() -> asker.get("/v1/tx/" + lost.get(2)).text("status").equals("Invalid"));

    assertThat(asker.get("/v1/tx/0.0").code()).isEqualTo(404);
    assertThat(namer.get(path + "?after=" + older).text("txid")).isEqualTo(lost.get(3));
    Answer another = rig.https(old, bank).get(path);
    assertThat(another.text("error")).isEqualTo("ROLLED_BACK");
    assertThat(another.text("txid")).isEqualTo(lost.getFirst());
    assertThat(asker.get(path).text("txid")).isEqualTo(lost.get(1));
    assertThat(pooled.get(path).text("txid")).isEqualTo(lost.getFirst());
    for (Https each : List.of(asker, namer, pooled, rig.https(old, bank))) {
      assertThat(each.get(path).ok().value()).isEqualTo("before");
    }
    return true;
  }

  @Test
  void aCutOffNodeShowsARevokedBankNothing(Rig rig) throws Exception {
    String apart = rig.follower();
    Https admin = rig.https(rig.leader(), rig.admin());
    Https bank = rig.https(apart, rig.member("struck-off"));
    String path = "/v1/kv/notices/struck-off/k";
    bank.put(path, "its own").ok();

    rig.cluster.network().partition(List.of(apart));
    admin.post("/v1/revoke?name=struck-off", "").ok();

    await().atMost(PATIENCE).until(() -> bank.get(path + "?view=committed").code() == 503);
    assertThat(bank.get(path.replace("/kv/", "/history/")).code()).isEqualTo(503);
    assertThat(bank.get("/v1/scan/notices?view=committed&prefix=struck-off/").code())
        .isEqualTo(503);
    assertThat(rig.https(apart, rig.admin()).get(path + "?view=committed").ok().value())
        .isEqualTo("its own");
  }

  @Test
  void aBacklogOfWritesHoldsUpNoReadOnItsSessionAndIsAnsweredWithoutAMajority(Rig rig)
      throws Exception {
    int writes = 12_000;
    String old = rig.leader();
    rig.https(old, rig.admin()).put("/v1/kv/backlog/k", "before").ok();
    var session = rig.grpc(old, rig.admin()).session();
    assertThat(session.read().getWriteCredit()).isPositive();
    Request.Builder write = Request.newBuilder().setWrite(SessionIT.put("backlog", "k", "lost"));
    Request read =
        Request.newBuilder()
            .setTag(writes)
            .setGet(
                SessionIT.get("backlog", "k")
                    .setOptions(ReadOptions.newBuilder().setView(View.VIEW_COMMITTED)))
            .build();

    rig.cluster.network().partition(List.of(old));
    try {
      for (int tag = 0; tag < writes; ) {
        var message = ClientMessage.newBuilder();
        for (int i = 0; i < 1000; i++) {
          message.addRequests(write.setTag(tag++));
        }
        session.write(message.build());
      }
      session.write(ClientMessage.newBuilder().addRequests(read).build());
      var replies = new TreeMap<Long, Reply>();
      while (replies.size() <= writes) {
        session.read().getRepliesList().forEach(reply -> replies.put(reply.getTag(), reply));
      }

      Reply got = replies.pollLastEntry().getValue();
      assertThat(got.getGet().getValues(0).getValue().toStringUtf8()).isEqualTo("before");
      assertThat(replies.values().stream().map(reply -> reply.getFailure().getCode()).distinct())
          .isSubsetOf("UNKNOWN", "UNAVAILABLE");
    } finally {
      rig.cluster.network().heal();
      rig.cluster.nodes().awaitHealthy(rig.cluster.file().names());
    }
  }
}
