package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.tidemark.consensus.message.Message;
import io.tidemark.log.Entry;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BulkFrameTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");

  private static BulkFrame randomFrame(Random random) {
    byte[] payload = new byte[random.nextInt(3000)];
    int alphabet = random.nextBoolean() ? 2 : 256;
    for (int i = 0; i < payload.length; i++) {
      payload[i] = (byte) random.nextInt(alphabet);
    }
    var entry = new Entry(1, 1, 1, Entry.Kind.DATA, payload);
    return new BulkFrame(
        random.nextBoolean() ? List.of() : List.of(new FanOut.Hop("c", "b")),
        new Message.Append(new Message.Origin("a", random.nextLong()), 1, 0, List.of(entry)));
  }

  private static BulkFrame decode(ByteBuf frame) {
    try {
      List<FanOut.Hop> hops = BulkFrame.readHops(frame, MEMBERS);
      return new BulkFrame(hops, (Message.Bulk) BulkFrame.readMessage(frame));
    } finally {
      frame.release();
    }
  }

  @Property
  void aFrameReadsBackWhetherOrNotItPacks(@ForAll long seed) {
    BulkFrame sent = randomFrame(new Random(seed));
    ByteBuf frame = sent.encode(MEMBERS);
    assertThat(frame.readInt()).isEqualTo(frame.readableBytes());
    assertThat(decode(frame)).isEqualTo(sent);
  }

  @Property(tries = 3000)
  void aMangledFrameIsRefusedOrStillHasItsPayload(@ForAll long seed) {
    var random = new Random(seed);
    BulkFrame sent = randomFrame(random);
    ByteBuf frame = sent.encode(MEMBERS).skipBytes(Connection.LENGTH_BYTES);
    int at = random.nextInt(frame.readerIndex(), frame.writerIndex());
    if (random.nextBoolean()) {
      frame.writerIndex(at);
    } else {
      frame.setByte(at, random.nextInt());
    }
    byte[] payload = sent.message().entries().getFirst().payload();

    Throwable refusal =
        catchThrowable(
            () ->
                assertThat(decode(frame).message().entries().getFirst().payload())
                    .isEqualTo(payload));
    if (refusal != null) {
      assertThat(refusal)
          .isInstanceOfAny(IllegalArgumentException.class, IndexOutOfBoundsException.class);
    }
  }
}
