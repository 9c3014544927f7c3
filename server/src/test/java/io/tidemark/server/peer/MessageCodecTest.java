package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Anchor;
import io.tidemark.consensus.message.Message.Append;
import io.tidemark.consensus.message.Message.CopyReply;
import io.tidemark.consensus.message.Message.CopyRequest;
import io.tidemark.consensus.message.Message.Gap;
import io.tidemark.consensus.message.Message.GapRequest;
import io.tidemark.consensus.message.Message.Grant;
import io.tidemark.consensus.message.Message.Handover;
import io.tidemark.consensus.message.Message.Heartbeat;
import io.tidemark.consensus.message.Message.Hello;
import io.tidemark.consensus.message.Message.LaterTerm;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Poll;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.consensus.message.Message.Sighting;
import io.tidemark.consensus.message.Message.VoteGranted;
import io.tidemark.consensus.message.Message.VoteRequest;
import io.tidemark.consensus.message.Proofs;
import io.tidemark.log.Floor;
import io.tidemark.log.LogEntry;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.wire.v1.Peer;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  private static final Origin FROM =
      new Origin(new NodeId("east-1", 2), -7, new TxId(3, 9), -12, 1003);
  private static final TxId ID = new TxId(3, 40);
  private static final Anchor ANCHOR = new Anchor(4, new TxId(2, 17), -13);
  private static final Epoch EPOCH = new Epoch(new HistoryId("0123456789abcdef".repeat(2)), 2);
  private static final Head HEAD = new Head(EPOCH, ID, -14, 33, -15);
  private static final Proofs PROOFS =
      new Proofs(
          EPOCH,
          new Head(EPOCH, new TxId(2, 20), 16),
          List.of(Floor.of(HEAD, "west-1", "1f").withForked(true), Floor.atLeast(new TxId(5, 44))),
          List.of(HEAD),
          new Epoch(EPOCH.history(), 1005),
          List.of("2e"));
  private static final List<Sighting> SEEN = List.of(new Sighting(new NodeId("west-1", 1), 9, 38));
  private static final List<LogEntry> ENTRIES =
      List.of(
          new LogEntry(3, 41, 9, LogEntry.Kind.DATA, new byte[] {1, 2, 3}),
          new LogEntry(5, 50, 1, LogEntry.Kind.LEADER, new byte[0]));
  private static final List<Message> SAMPLES =
      List.of(
          new Append(FROM, 5, 30, ENTRIES),
          new Heartbeat(FROM, 5, -100, 30, ANCHOR, 6, 2, null, List.of(), Proofs.NONE),
          new Heartbeat(
              FROM, 5, 100, 30, ANCHOR, 6, 2, new Grant(-1, 7, -8, 9, 10, -11, true), SEEN, PROOFS),
          new Ack(
              FROM,
              5,
              100,
              -3,
              true,
              false,
              ID,
              39,
              38,
              true,
              true,
              true,
              true,
              true,
              List.of(new Gap(40, 49), new Gap(60, 61))),
          new GapRequest(FROM, 5, List.of(new Gap(40, 49))),
          new LaterTerm(FROM, 6),
          new VoteRequest(FROM, 6, Poll.HANDOVER, ID, -7, SEEN, PROOFS),
          new VoteGranted(
              FROM, 12, 6, Poll.PRE_VOTE, -7, true, Instant.ofEpochMilli(99), SEEN, PROOFS),
          new Handover(FROM, 12, 5, true),
          new Hello(FROM, 77, SEEN, PROOFS),
          new Report(
              FROM,
              12,
              77,
              -78,
              Instant.ofEpochMilli(98),
              5,
              ID,
              39,
              true,
              Message.DiskState.LOST,
              false,
              20_000_000,
              35,
              List.of(Membership.founders(List.of("a", "b"))),
              List.of(new NodeId("gone", 2)),
              List.of(new NodeId("new", 1)),
              true,
              "east",
              5,
              true,
              11,
              true,
              List.of("b"),
              new Message.Jump(-3, 4),
              SEEN,
              PROOFS),
          new CopyRequest(FROM, new TxId(5, 50), ID),
          new CopyReply(FROM, 12, new TxId(5, 50), ID, ANCHOR, 6, 45, ENTRIES));

  @Test
  void everyKindOfMessageComesBackAsItWas() throws Exception {
    var kinds =
        Stream.of(Message.Control.class, Message.Bulk.class)
            .flatMap(lane -> Stream.of(lane.getPermittedSubclasses()));
    assertThat(kinds).allMatch(kind -> SAMPLES.stream().anyMatch(kind::isInstance));
    for (Message message : SAMPLES) {
      assertThat(decode(MessageCodec.encode(message).toByteArray())).isEqualTo(message);
    }
  }

  @Test
  void theLayoutOfThisVersionIsFixed() {
    byte[] bytes = MessageCodec.encode(new LaterTerm(new Origin("east-1", -7), 6)).toByteArray();
    assertThat(HexFormat.of().formatHex(bytes))
        .isEqualTo("0a11" + "0a06656173742d31" + "19f9ffffffffffffff" + "2806");
  }

  @Test
  void aFieldThatALaterVersionAddsIsIgnored() throws Exception {
    var hello = new Hello(FROM, 1, SEEN, PROOFS);
    ByteString later =
        MessageCodec.encode(hello).toByteString().concat(ByteString.fromHex("f80101"));
    assertThat(decode(later.toByteArray())).isEqualTo(hello);
  }

  @Test
  void aMessageThatIsCutShortIsRefused() {
    for (Message message : SAMPLES) {
      byte[] whole = MessageCodec.encode(message).toByteArray();
      for (int length = 0; length < whole.length; length++) {
        byte[] bytes = Arrays.copyOf(whole, length);
        assertThatThrownBy(() -> decode(bytes))
            .isInstanceOfAny(IllegalArgumentException.class, InvalidProtocolBufferException.class);
      }
    }
  }

  @Test
  void aChangedPayloadIsRefused() {
    byte[] bytes =
        MessageCodec.encode(new Append(FROM, 5, 30, ENTRIES.subList(0, 1))).toByteArray();
    bytes[bytes.length - 1] ^= 1;
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decode(bytes))
        .withMessageContaining("checksum");
  }

  @Test
  void mangledBytesAreRefusedOrGiveAMessageThatAMemberCouldHaveSent() {
    var random = new SplittableRandom(1);
    int refused = 0;
    for (int round = 0; round < 50_000; round++) {
      byte[] bytes = MessageCodec.encode(SAMPLES.get(random.nextInt(SAMPLES.size()))).toByteArray();
      for (int changes = random.nextInt(1, 5); changes > 0; changes--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      Message message;
      try {
        message = decode(bytes);
      } catch (IllegalArgumentException | InvalidProtocolBufferException expected) {
        refused++;
        continue;
      }
      assertThat(MessageCodec.decode(MessageCodec.encode(message))).isEqualTo(message);
    }
    assertThat(refused).isBetween(1, 49_999);
  }

  private static Message decode(byte[] bytes) throws InvalidProtocolBufferException {
    return MessageCodec.decode(Peer.Consensus.parseFrom(bytes));
  }
}
