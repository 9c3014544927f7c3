package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Role;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Wait;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(Rig.Shared.class)
@Timeout(180)
class AheadOfReadsIT {
  @Test
  void aSessionThatSetsItOnAPendingWriteIsStillToldOfItsLoss(Rig rig) throws Exception {
    var put = SessionIT.put("ahead", "k", "v").setAheadOfReads(true);
    Request committed = Request.newBuilder().setWrite(put).build();
    Request pending = Request.newBuilder().setWrite(put.setWait(Wait.WAIT_PENDING)).build();
    Request read = Request.newBuilder().setGet(SessionIT.get("ahead", "k")).build();
    Grpc session;
    Reply lost;
    // The leader issues IDs only while its lease lasts, which a busy machine can miss.
    do {
      String old = rig.leader();
      session = rig.grpc(old, rig.issue("ahead", Role.ADMIN)).withToken("ahead");
      session.ask(committed);
      rig.cluster.network().partition(List.of(old));
      lost = session.ask(pending);
      rig.cluster.nodes().awaitLeader(rig.cluster.network().others(List.of(old)));
      rig.cluster.network().heal();
      rig.awaitCaughtUp();
    } while (!lost.hasWrite());

    Reply told = session.ask(read);
    assertThat(told.getFailure().getCode()).isEqualTo("ROLLED_BACK");
    assertThat(told.getFailure().getVersion()).isEqualTo(lost.getWrite().getTxid());
  }
}
