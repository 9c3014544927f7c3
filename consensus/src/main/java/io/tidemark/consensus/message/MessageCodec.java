package io.tidemark.consensus.message;

import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Anchor;
import io.tidemark.consensus.message.Message.Append;
import io.tidemark.consensus.message.Message.CopyReply;
import io.tidemark.consensus.message.Message.CopyRequest;
import io.tidemark.consensus.message.Message.Gap;
import io.tidemark.consensus.message.Message.Grant;
import io.tidemark.consensus.message.Message.Handover;
import io.tidemark.consensus.message.Message.Heartbeat;
import io.tidemark.consensus.message.Message.Hello;
import io.tidemark.consensus.message.Message.LaterTerm;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.consensus.message.Message.VoteGranted;
import io.tidemark.consensus.message.Message.VoteRequest;
import io.tidemark.log.Entry;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns messages into bytes and back: a version, the origin, a type, then the record's components
 * in order, big-endian. Framing is the transport's job.
 */
public final class MessageCodec {
  /** The format that this build writes, and the only one that it reads. */
  public static final int VERSION = 2;

  /** No message that the consensus core sends is longer. */
  public static final int MAX_MESSAGE_BYTES = Entry.MAX_PAYLOAD_BYTES + 4096;

  private static final int APPEND = 1;
  private static final int HEARTBEAT = 2;
  private static final int ACK = 3;
  private static final int LATER_TERM = 4;
  private static final int VOTE_REQUEST = 5;
  private static final int VOTE_GRANTED = 6;
  private static final int HANDOVER = 7;
  private static final int HELLO = 8;
  private static final int REPORT = 9;
  private static final int COPY_REQUEST = 10;
  private static final int COPY_REPLY = 11;

  private MessageCodec() {}

  /** The exact number of bytes that {@link #encode(Message, ByteBuffer)} writes. */
  public static int encodedBytes(Message message) {
    var counter = new FieldWriter(null);
    write(message, counter);
    return counter.bytes();
  }

  /** Writes the message at the position of a big-endian buffer, and advances it. */
  public static void encode(Message message, ByteBuffer out) {
    write(message, new FieldWriter(out));
  }

  /** The message in an array of its own. */
  public static byte[] encode(Message message) {
    var out = ByteBuffer.allocate(encodedBytes(message));
    encode(message, out);
    return out.array();
  }

  /**
   * Reads a message that fills the rest of a big-endian buffer. The result shares nothing with it.
   *
   * @throws IllegalArgumentException if the bytes are anything else
   */
  public static Message decode(ByteBuffer in) {
    try {
      Message message = read(new FieldReader(in));
      if (in.hasRemaining()) {
        throw new IllegalArgumentException(in.remaining() + " bytes follow a peer message");
      }
      return message;
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException("peer message is cut short", e);
    }
  }

  private static void write(Message message, FieldWriter out) {
    out.tag(VERSION).name(message.from().member()).number(message.from().boot());
    switch (message) {
      case Append m -> out.tag(APPEND).number(m.term()).number(m.committed()).entries(m.entries());
      case Heartbeat m -> {
        out.tag(HEARTBEAT).number(m.term()).number(m.round()).number(m.committed());
        out.anchor(m.anchor()).number(m.base()).tag(m.rank()).flag(m.grant() != null);
        Grant g = m.grant();
        if (g != null) {
          out.number(g.boot()).number(g.bootEntry()).number(g.stamp()).number(g.leaseNanos());
          out.number(g.hashSeqno()).number(g.hash()).flag(g.decisive());
        }
      }
      case Ack m -> {
        out.tag(ACK).number(m.term()).number(m.round()).number(m.stamp());
        out.flag(m.confirmed()).flag(m.aligned()).id(m.last()).number(m.durable());
        out.tag(m.gaps().size());
        m.gaps().forEach(gap -> out.number(gap.after()).number(gap.through()));
      }
      case LaterTerm m -> out.tag(LATER_TERM).number(m.term());
      case VoteRequest m -> out.tag(VOTE_REQUEST).number(m.term()).poll(m.poll()).id(m.last());
      case VoteGranted m ->
          out.tag(VOTE_GRANTED).number(m.toBoot()).number(m.term()).poll(m.poll());
      case Handover m -> out.tag(HANDOVER).number(m.toBoot()).number(m.term()).flag(m.pinned());
      case Hello m -> out.tag(HELLO).number(m.stamp());
      case Report m -> {
        out.tag(REPORT).number(m.toBoot()).number(m.stamp()).number(m.term()).id(m.last());
        out.flag(m.confirmed()).number(m.distanceNanos());
      }
      case CopyRequest m -> out.tag(COPY_REQUEST).id(m.target()).id(m.last());
      case CopyReply m -> {
        out.tag(COPY_REPLY).number(m.toBoot()).id(m.target()).id(m.last()).anchor(m.anchor());
        out.number(m.base()).entries(m.entries());
      }
    }
  }

  private static Message read(FieldReader in) {
    int version = in.tag();
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "peer message has format version %d; this build reads %d".formatted(version, VERSION));
    }
    var from = new Origin(in.name(), in.number());
    int type = in.tag();
    return switch (type) {
      case APPEND -> new Append(from, in.natural(), in.natural(), in.entries());
      case HEARTBEAT ->
          new Heartbeat(
              from,
              in.natural(),
              in.number(),
              in.natural(),
              anchor(in),
              in.natural(),
              in.tag(),
              in.flag() ? grant(in) : null);
      case ACK ->
          new Ack(
              from,
              in.natural(),
              in.number(),
              in.number(),
              in.flag(),
              in.flag(),
              in.id(),
              in.natural(),
              gaps(in));
      case LATER_TERM -> new LaterTerm(from, in.natural());
      case VOTE_REQUEST -> new VoteRequest(from, in.natural(), in.poll(), in.id());
      case VOTE_GRANTED -> new VoteGranted(from, in.number(), in.natural(), in.poll());
      case HANDOVER -> new Handover(from, in.number(), in.natural(), in.flag());
      case HELLO -> new Hello(from, in.number());
      case REPORT ->
          new Report(
              from, in.number(), in.number(), in.natural(), in.id(), in.flag(), in.natural());
      case COPY_REQUEST -> new CopyRequest(from, in.id(), in.id());
      case COPY_REPLY ->
          new CopyReply(
              from, in.number(), in.id(), in.id(), anchor(in), in.natural(), in.entries());
      default -> throw new IllegalArgumentException("unknown peer message type " + type);
    };
  }

  private static Anchor anchor(FieldReader in) {
    return new Anchor(in.natural(), in.id());
  }

  private static Grant grant(FieldReader in) {
    return new Grant(
        in.number(), in.natural(), in.number(), in.natural(), in.natural(), in.number(), in.flag());
  }

  private static List<Gap> gaps(FieldReader in) {
    var gaps = new ArrayList<Gap>();
    for (int left = in.tag(); left > 0; left--) {
      gaps.add(new Gap(in.natural(), in.natural()));
    }
    return gaps;
  }
}
