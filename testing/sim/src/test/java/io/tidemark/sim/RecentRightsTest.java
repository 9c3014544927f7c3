package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.message.Message;
import io.tidemark.replica.answer.CertifiedCaller;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.status.Recency;
import java.util.List;
import org.junit.jupiter.api.Test;

/** To whom a node shows its data while it cannot learn of revocations. */
class RecentRightsTest {
  private static final List<Role> ALL =
      List.of(Role.MEMBER, Role.OPERATOR, Role.AUDITOR, Role.ADMIN);

  private final Scenario s = new Scenario(3);
  private final Machine leader = s.leader();
  private final Machine follower = s.allBut(leader).getLast();

  @Test
  void aCutOffNodeServesEveryRoleForTenSecondsAndAgainOnceItIsBack() {
    s.isolate(leader);
    s.run(ofSeconds(9));
    assertThat(served(leader)).isEqualTo(ALL);

    s.run(ofSeconds(2));
    assertThat(served(leader)).isEmpty();
    assertThat(served(follower)).isEqualTo(ALL);

    s.cluster.heal(s.cluster.machines());
    s.await("its return", () -> served(leader).equals(ALL));
  }

  @Test
  void aLeaseIsNotEnoughWithoutTheEntries() {
    s.cluster.setTap((_, to, message) -> !(to.equals(follower) && message instanceof Message.Bulk));
    s.commit(leader);
    s.run(ofSeconds(11));

    assertThat(follower.running().service().hasLease()).isTrue();
    assertThat(served(follower)).isEmpty();
  }

  @Test
  void aFollowerThatRefusesWritesForItsLagDoesNotReportThatItTakesThem() {
    s.cluster.setTap((_, to, message) -> !(to.equals(follower) && message instanceof Message.Bulk));
    s.commit(leader);
    s.run(ofSeconds(2));

    assertThatThrownBy(follower.running().service()::requireKeepingUp)
        .hasMessageContaining("far behind");
    assertThat(follower.running().replica().report().writable()).isFalse();
  }

  @Test
  void aCutOffNodeEndsUpServingNobodyWhoMayHaveBeenRevoked() {
    s.isolate(follower);
    s.run(ofSeconds(60));

    assertThat(served(follower)).isEmpty();
  }

  @Test
  void inAnOutageOnlyOperatorsAndAdministratorsWhoOwnTheNodesMachineRead() {
    s.isolate(follower);
    s.run(ofSeconds(60));

    assertThat(ALL)
        .filteredOn(role -> reads(new Visitor(role, true)))
        .containsExactly(Role.OPERATOR, Role.ADMIN);
    assertThat(ALL).filteredOn(role -> reads(new Visitor(role, false))).isEmpty();
  }

  @Test
  void aCutOffNodeServesNobodyOnceTheWaitAfterARevocationIsOver() {
    s.isolate(follower);
    s.commit(leader);
    s.run(Recency.outlasted(ConsensusSettings.chosenLease()));

    assertThat(served(follower)).isEmpty();
  }

  private record Visitor(Principal principal, String serial, boolean ownsTheMachine)
      implements CertifiedCaller {
    Visitor(Role role, boolean ownsTheMachine) {
      this(new Principal("visitor", role), "01", ownsTheMachine);
    }
  }

  private boolean reads(Visitor caller) {
    try (var _ = ReadRights.toCommitted(caller, follower.running().reads())) {
      return true;
    } catch (TidemarkException _) {
      return false;
    }
  }

  private static List<Role> served(Machine machine) {
    return ALL.stream().filter(role -> serves(machine, role)).toList();
  }

  private static boolean serves(Machine machine, Role role) {
    try {
      machine.running().service().requireRecentRights(role);
      return true;
    } catch (TidemarkException _) {
      return false;
    }
  }
}
