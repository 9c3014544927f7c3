package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.Welcome;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BackupSourceTest extends ClientFixture {
  @Test
  void aNewClientWaitsForAFollowersGreetingRatherThanBurdenTheLeader() throws Exception {
    n3.silent = true;
    client = only(n1).node("n3", n3.url()).build();
    while (client.connections() < 1) {
      Thread.sleep(5);
    }
    // By now it uses a lone node, and has yet to give up on its first dials.
    clock.pass(Duration.ofMillis(1100));
    var backup =
        new FutureTask<>(() -> client.admin().backup(null, OutputStream.nullOutputStream()));
    Thread.ofPlatform().daemon().start(backup);

    n1.reply(n1.take(), status("n1", "leader"));
    assertThat(n1.requests.poll(300, TimeUnit.MILLISECONDS)).isNull();

    n3.silent = false;
    n3.push(
        ServerMessage.newBuilder()
            .setWelcome(Welcome.newBuilder().setClusterId("test").setNode("n3")));
    n3.reply(n3.take(), status("n3", "follower"));
    assertThat(n3.take().hasStatus()).as("the question before the download").isTrue();
    assertThat(n1.requests).isEmpty();
  }

  private static Reply.Builder status(String node, String role) {
    return Reply.newBuilder().setStatus(NodeStatus.newBuilder().setNode(node).setRole(role));
  }
}
