package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.lab.cluster.FaultyDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** A follower whose syncs hang still applies the log, and so shows data that its disk lacks. */
@ExtendWith(Rig.Shared.class)
@Timeout(180)
class StalledDiskIT {
  private static final String PAYMENT =
      "{\"from\": \"owner/a\", \"to\": \"gone/a\", \"amount\": 1, \"currency\": \"EUR\"}";

  @Test
  void rightsAreAsNewAsTheDataAndTheFeedSaysThatItIsStuck(Rig rig) throws Exception {
    assumeTrue(FaultyDisk.isAvailable(), "stalling a disk takes a C compiler");
    String sick = rig.follower();
    Https admin = rig.https(rig.leader(), rig.admin());
    Https owner = rig.https(rig.leader(), rig.member("owner"));
    Https grantee = rig.https(sick, rig.member("grantee"));
    Https gone = rig.https(sick, rig.member("gone"));
    admin
        .post(
            "/v1/call/ledger.open",
            """
            {"accounts": [{"account": "owner/a", "currency": "EUR", "balance": 100},
                          {"account": "gone/a", "currency": "EUR", "balance": 0}]}""")
        .ok();
    String granted =
        owner
            .post("/v1/call/ledger.grant", "{\"grantee\": \"grantee\", \"level\": \"read\"}")
            .ok()
            .text("txid");
    String balances = "/v1/scan/l.av?view=committed&prefix=%s/&after=%s";
    grantee.get(balances.formatted("owner", granted)).ok();
    gone.get(balances.formatted("gone", granted)).ok();

    FaultyDisk disk = rig.cluster.process(sick).disk().orElseThrow();
    disk.slow(Duration.ofMinutes(5));
    try {
      owner.post("/v1/call/ledger.grant", "{\"grantee\": \"grantee\", \"level\": \"none\"}").ok();
      admin.post("/v1/revoke?name=gone", "").ok();
      String paid = owner.post("/v1/call/ledger.transfer", PAYMENT).ok().text("txid");

      assertThat(gone.get(balances.formatted("gone", paid)).code()).isEqualTo(403);
      assertThat(grantee.get(balances.formatted("owner", paid)).code()).isEqualTo(403);
      var feed = rig.https(sick, rig.admin()).lines("/v1/feed?after=" + granted);
      assertThat(feed.toList().getLast().get("message").asText()).contains("disk");
    } finally {
      disk.mend();
    }
  }
}
