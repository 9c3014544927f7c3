package io.tidemark.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.server.identity.Identity;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConversationTest {
  private static final byte[] MESSAGE = "pay ".repeat(100).getBytes(UTF_8);
  private static final int WISH_OFFSET = Connection.LENGTH_BYTES + 2 * Long.BYTES;

  private final List<EmbeddedChannel> channels =
      Stream.generate(EmbeddedChannel::new).limit(4).toList();
  private final List<Connection> streams = channels.stream().map(this::connection).toList();
  private long roundTripNanos = 64_000_000;
  private final Conversation here = new Conversation(7, "b", Lane.FORWARD, () -> roundTripNanos);
  private final Conversation there = new Conversation(7, "a", Lane.FORWARD, () -> roundTripNanos);

  @Test
  void aLongLinkUsesEveryStreamAndAShortOneOnlyTheFirst() {
    assertThat(send(4)).containsExactly(1, 1, 1, 1);
    roundTripNanos = 1_000_000;
    assertThat(send(4)).containsExactly(4, 0, 0, 0);
  }

  @Test
  void aMessageThatIsWantedTwiceTakesTwoStreamsAndIsDeliveredOnce() {
    assertThat(there.send(streams, MESSAGE)).isTrue();
    ByteBuf wish = channels.getFirst().readOutbound();
    deliver(wish.setBoolean(WISH_OFFSET, true), here, new ArrayList<>());

    assertThat(send(2)).containsExactly(1, 1, 1, 1);
  }

  @Test
  void itEndsOnlyWithAStreamThatItUsed() {
    assertThat(send(1)).containsExactly(1, 0, 0, 0);
    assertThat(here.endIfUsing(streams.getLast())).isFalse();
    assertThat(here.endIfUsing(streams.getFirst())).isTrue();
    assertThat(here.send(streams, MESSAGE)).isFalse();
  }

  /** Sends messages, checks that each arrives once, and returns the frames on each stream. */
  private List<Integer> send(int count) {
    for (int i = 0; i < count; i++) {
      assertThat(here.send(streams, MESSAGE)).isTrue();
    }
    List<Integer> frames = new ArrayList<>();
    List<byte[]> delivered = new ArrayList<>();
    for (EmbeddedChannel channel : channels) {
      frames.add(channel.outboundMessages().size());
      for (ByteBuf frame = channel.readOutbound(); frame != null; frame = channel.readOutbound()) {
        deliver(frame, there, delivered);
      }
    }
    assertThat(delivered).hasSize(count).containsOnly(MESSAGE);
    return frames;
  }

  private void deliver(ByteBuf frame, Conversation to, List<byte[]> delivered) {
    frame.skipBytes(Connection.LENGTH_BYTES + Long.BYTES);
    byte[] message = to.receive(streams.getFirst(), frame);
    frame.release();
    if (message != null) {
      delivered.add(message);
    }
  }

  private Connection connection(EmbeddedChannel channel) {
    var identity = new Identity("c1", new Principal("b", Role.NODE), "1", Instant.MAX);
    var open = new OpenLane(Lane.FORWARD, (_, _) -> {}, channel.eventLoop(), new Traffic());
    return new Connection(channel, identity, open, true);
  }
}
