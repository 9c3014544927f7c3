package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.wire.v1.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeStatusesTest {
  @Test
  void aMemberIsNotToldWhichTablesThereAre() {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    status.getCountersBuilder().setFreeDiskBytes(7).addTablesBuilder().setName("secret-plans");

    var member =
        NodeStatuses.shownTo(new Principal("bank", Role.MEMBER), status.build()).getCounters();
    var auditor =
        NodeStatuses.shownTo(new Principal("eye", Role.AUDITOR), status.build()).getCounters();

    assertThat(member.getTablesList()).isEmpty();
    assertThat(member.getFreeDiskBytes()).isEqualTo(7);
    assertThat(auditor.getTablesList()).hasSize(1);
  }

  @Test
  void onlyThoseWhoReadEverythingSeeTheRowThatStoppedAnUpgrade() {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    status.addApplicationsBuilder().setReason("index t/i threw E on row \"north/1\": secret");

    for (Role role : List.of(Role.MEMBER, Role.OPERATOR)) {
      NodeStatus shown = NodeStatuses.shownTo(new Principal("west", role), status.build());
      assertThat(shown.toString()).contains("t/i threw E").doesNotContain("north", "secret");
    }
    assertThat(NodeStatuses.shownTo(new Principal("root", Role.ADMIN), status.build()))
        .isEqualTo(status.build());
  }
}
