package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** A read goes by the newest committed grants and rules, whichever version it reads. */
@ExtendWith(Rig.Shared.class)
@Timeout(180)
class QueryRightsIT {
  private static final String GRANT = "/v1/call/ledger.grant";

  @Test
  void anEarlierVersionIsNotShownUnderAGrantThatHasBeenNarrowed(Rig rig) throws Exception {
    String node = rig.leader();
    open(rig, "narrow/secret", "narrow/shared", "paid/a");
    Https owner = rig.https(node, rig.member("narrow"));
    Https grantee = rig.https(node, rig.member("narrowed"));
    owner.post(GRANT, json("{'grantee': 'narrowed', 'level': 'read'}")).ok();
    String payment = "{'from': 'narrow/secret', 'to': 'paid/a', 'amount': 1, 'currency': 'EUR'}";
    String paid = owner.post("/v1/call/ledger.transfer", json(payment)).ok().text("txid");
    String target = "/v1/query/ledger.payments?at=" + paid;
    String pair = json("{'payer': 'narrow', 'payee': 'paid'}");
    assertThat(ask(grantee, target, pair).ok().body()).contains("secret");

    owner.post(GRANT, json("{'grantee': 'narrowed', 'level': 'none'}")).ok();
    owner
        .post(GRANT, json("{'grantee': 'narrowed', 'level': 'read', 'account': 'narrow/shared'}"))
        .ok();

    assertThat(ask(grantee, target, pair).ok().body()).doesNotContain("secret");
  }

  @Test
  void aGrantThatIsOnlyPendingOpensNothing(Rig rig) throws Exception {
    open(rig, "undone/a");
    rig.untilJudged(take -> judgeAPendingGrant(rig, "hopeful-" + take));
  }

  @Test
  void aDropThatIsOnlyPendingHidesNothingThatIsCommitted(Rig rig) throws Exception {
    rig.untilJudged(take -> judgeAPendingDrop(rig, "doomed-" + take));
  }

  @Test
  void aMembersFeedHasEveryDeleteOfADrop(Rig rig) throws Exception {
    String node = rig.leader();
    Https owner = rig.https(node, rig.member("mirror"));
    Https admin = rig.https(node, rig.admin());
    List<Bytes> keys = IntStream.range(0, 5000).mapToObj(n -> Bytes.utf8("mirror/" + n)).toList();
    TxId filled =
        rig.client(node).transact(tx -> keys.forEach(key -> tx.put("mirrored", key, key))).id();

    try (var pages = owner.lines("/v1/feed?tables=mirrored&after=" + filled)) {
      admin.post("/v1/call/sys.drop", json("{'table': 'mirrored'}")).ok();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> owner.put("/v1/kv/mirrored/mirror/end", "open again").code() == 200);

      String end = Https.encode("mirror/end");
      assertThat(
              pages
                  .flatMap(page -> page.findValuesAsText("key").stream())
                  .takeWhile(key -> !key.equals(end))
                  .count())
          .isEqualTo(keys.size());
    }
  }

  private static boolean judgeAPendingDrop(Rig rig, String table) throws Exception {
    String old = rig.leader();
    Https owner = rig.https(old, rig.member("keeper"));
    Https admin = rig.https(old, rig.admin());
    String key = "/v1/kv/%s/keeper/k".formatted(table);
    String before = admin.put(key, "first").ok().text("txid");
    owner.put(key, "kept").ok();

    rig.cluster.network().partition(List.of(old));
    try {
      String drop = json("{'table': '%s'}").formatted(table);
      if (admin.post("/v1/call/sys.drop?wait=pending", drop, "Tidemark-Client", "dropper").code()
          != 200) {
        return false;
      }
      // Once the lease has ended, this is refused for that reason.
      assertThat(admin.get("/v1/kv/unrelated/k").body()).doesNotContain("being changed");
      Https.Answer read = owner.get(key + "?view=committed");
      Https.Answer history = owner.get(key.replace("/kv/", "/history/") + "?at=" + before);
      if (read.lacksRecentRights() || history.lacksRecentRights()) {
        return false;
      }
      assertThat(read.ok().value()).isEqualTo("kept");
      assertThat(history.ok().json().get("changes")).hasSize(1);
      return true;
    } finally {
      rig.heal();
    }
  }

  private static boolean judgeAPendingGrant(Rig rig, String name) throws Exception {
    String old = rig.leader();
    Https owner = rig.https(old, rig.member("undone"));
    Https grantee = rig.https(old, rig.member(name));
    String target = "/v1/query/ledger.account";
    String account = json("{'account': 'undone/a'}");
    owner.post(GRANT, json("{'grantee': 'another', 'level': 'read'}")).ok();
    assertThat(ask(grantee, target, account).code()).isEqualTo(403);

    rig.cluster.network().partition(List.of(old));
    try {
      String grant = json("{'grantee': '%s', 'level': 'read'}").formatted(name);
      if (owner.post(GRANT + "?wait=pending", grant, "Tidemark-Client", "granter").code() != 200) {
        return false;
      }
      Https.Answer answer = grantee.post(target, account);
      assertThat(answer.code()).isIn(403, 503);
      return !answer.lacksRecentRights();
    } finally {
      rig.heal();
    }
  }

  private static Https.Answer ask(Https member, String target, String arguments) {
    return Https.withRecentRights(() -> member.post(target, arguments));
  }

  private static void open(Rig rig, String... accounts) throws Exception {
    Https admin = rig.https(rig.leader(), rig.admin());
    for (String account : accounts) {
      String one =
          "{'accounts': [{'account': '%s', 'currency': 'EUR', 'balance': 9}]}".formatted(account);
      admin.post("/v1/call/ledger.open", json(one)).ok();
    }
  }

  private static String json(String quotedSingly) {
    return quotedSingly.replace('\'', '"');
  }
}
