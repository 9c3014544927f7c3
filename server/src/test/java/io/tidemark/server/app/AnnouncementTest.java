package io.tidemark.server.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.server.peer.Lane;
import io.tidemark.store.app.Deployment;
import io.tidemark.store.app.HeldVersions;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnnouncementTest {
  private static List<String> longNames(int count) {
    return IntStream.range(0, count).mapToObj("%064d"::formatted).toList();
  }

  @Test
  void manyVersionsFitOneFrameWithAllThatAreListedOrInUse() {
    List<String> applications = longNames(125);
    List<String> versions = longNames(300);
    String active = versions.getLast();
    var own =
        new HeldVersions(
            Maps.toMap(applications, _ -> versions.getFirst()),
            Maps.toMap(applications, _ -> versions));
    String row =
        Json.write(Deployment.NEW).asUtf8().replace("\"active\":\"", "\"active\":\"" + active);
    Deployment deployment = Json.readKnown(Bytes.utf8(row), Deployment.class);
    var state =
        new ApplicationStatuses(TxId.ZERO, Maps.toMap(applications, _ -> deployment), false);

    var message = Announcement.of(own, state, Maps.toMap(longNames(1000), _ -> Long.MAX_VALUE));

    assertThat(message.getSerializedSize()).isLessThan(Lane.CONTROL.maxMessageBytes());
    assertThat(message.getListedMap()).isEqualTo(own.listed());
    assertThat(message.getHeldMap().values())
        .hasSize(125)
        .allMatch(held -> held.getHashesList().contains(active));
  }

  @Test
  void aListThatCouldNotBeAnnouncedIsRefused() {
    Map<String, String> listed = Maps.toMap(longNames(500), name -> name);

    assertThatThrownBy(() -> Announcement.requireRoomFor(listed))
        .hasMessageContaining("listed applications");
  }
}
