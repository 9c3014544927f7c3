package io.tidemark.server.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.TxId;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Anchor;
import io.tidemark.consensus.message.Message.Append;
import io.tidemark.consensus.message.Message.CopyReply;
import io.tidemark.consensus.message.Message.CopyRequest;
import io.tidemark.consensus.message.Message.DiskState;
import io.tidemark.consensus.message.Message.Gap;
import io.tidemark.consensus.message.Message.GapRequest;
import io.tidemark.consensus.message.Message.Gossip;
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
import io.tidemark.log.LogEntry;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.wire.v1.Peer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Turns the consensus core's messages into those of {@code peer.proto}, and back. */
public final class MessageCodec {
  // Far above any real term or position, and low enough that adding to one cannot overflow.
  private static final long MAX_NATURAL = 1L << 62;

  private MessageCodec() {}

  /** The result shares the entries' packed payloads, and packs those that are not packed yet. */
  public static Peer.Consensus encode(Message message) {
    var out = Peer.Consensus.newBuilder().setFrom(encode(message.from()));
    switch (message) {
      case Append m ->
          out.setAppend(
              Peer.Append.newBuilder()
                  .setTerm(m.term())
                  .setCommitted(m.committed())
                  .addAllEntries(encode(m.entries())));
      case Heartbeat m -> out.setHeartbeat(encode(m));
      case Ack m -> out.setAck(encode(m));
      case GapRequest m ->
          out.setGapRequest(
              Peer.GapRequest.newBuilder().setTerm(m.term()).addAllGaps(encodeGaps(m.gaps())));
      case LaterTerm m -> out.setLaterTerm(m.term());
      case VoteRequest m ->
          out.setVoteRequest(
              Peer.VoteRequest.newBuilder()
                  .setStamp(m.stamp())
                  .setTerm(m.term())
                  .setPoll(Peer.Poll.valueOf(m.poll().name()))
                  .setLast(encode(m.last())));
      case VoteGranted m ->
          out.setVoteGranted(
              Peer.VoteGranted.newBuilder()
                  .setCold(m.cold())
                  .setDateMs(m.date().toEpochMilli())
                  .setStamp(m.stamp())
                  .setToBoot(m.toBoot())
                  .setTerm(m.term())
                  .setPoll(Peer.Poll.valueOf(m.poll().name())));
      case Handover m ->
          out.setHandover(
              Peer.Handover.newBuilder()
                  .setToBoot(m.toBoot())
                  .setTerm(m.term())
                  .setPinned(m.pinned()));
      case Hello m -> out.setHelloStamp(m.stamp());
      case Report m -> out.setReport(encode(m));
      case CopyRequest m ->
          out.setCopyRequest(
              Peer.CopyRequest.newBuilder()
                  .setTarget(encode(m.target()))
                  .setLast(encode(m.last())));
      case CopyReply m ->
          out.setCopyReply(
              Peer.CopyReply.newBuilder()
                  .setToBoot(m.toBoot())
                  .setTarget(encode(m.target()))
                  .setLast(encode(m.last()))
                  .setAnchor(encode(m.anchor()))
                  .setBase(m.base())
                  .setCommitted(m.committed())
                  .addAllEntries(encode(m.entries())));
    }
    if (message instanceof Gossip gossip) {
      gossip.sightings().forEach(sighting -> out.getFromBuilder().addSightings(encode(sighting)));
      out.getFromBuilder().setProofs(ProofsCodec.encode(gossip.proofs()));
    }
    return out.build();
  }

  /**
   * The result shares nothing with its source.
   *
   * @throws IllegalArgumentException if no member could have sent this
   */
  public static Message decode(Peer.Consensus in) {
    Origin from = decode(in.getFrom());
    // Nearly all messages are of these two kinds, which carry no gossip.
    boolean gossips = !in.hasAppend() && !in.hasAck();
    List<Sighting> sightings =
        gossips
            ? in.getFrom().getSightingsList().stream().map(MessageCodec::decode).toList()
            : List.of();
    Proofs proofs = gossips ? ProofsCodec.decode(in) : Proofs.NONE;
    return switch (in.getKindCase()) {
      case APPEND -> {
        Peer.Append m = in.getAppend();
        yield new Append(
            from, natural(m.getTerm()), natural(m.getCommitted()), decode(m.getEntriesList()));
      }
      case HEARTBEAT -> decode(from, in.getHeartbeat(), sightings, proofs);
      case ACK -> decode(from, in.getAck());
      case GAP_REQUEST -> {
        Peer.GapRequest m = in.getGapRequest();
        yield new GapRequest(from, natural(m.getTerm()), decodeGaps(m.getGapsList()));
      }
      case LATER_TERM -> new LaterTerm(from, natural(in.getLaterTerm()));
      case VOTE_REQUEST -> {
        Peer.VoteRequest m = in.getVoteRequest();
        yield new VoteRequest(
            from,
            natural(m.getTerm()),
            Poll.valueOf(m.getPoll().name()),
            decode(m.getLast()),
            m.getStamp(),
            sightings,
            proofs);
      }
      case VOTE_GRANTED -> {
        Peer.VoteGranted m = in.getVoteGranted();
        yield new VoteGranted(
            from,
            m.getToBoot(),
            natural(m.getTerm()),
            Poll.valueOf(m.getPoll().name()),
            m.getStamp(),
            m.getCold(),
            Instant.ofEpochMilli(m.getDateMs()),
            sightings,
            proofs);
      }
      case HANDOVER -> {
        Peer.Handover m = in.getHandover();
        yield new Handover(from, m.getToBoot(), natural(m.getTerm()), m.getPinned());
      }
      case HELLO_STAMP -> new Hello(from, in.getHelloStamp(), sightings, proofs);
      case REPORT -> decode(from, in.getReport(), sightings, proofs);
      case COPY_REQUEST -> {
        Peer.CopyRequest m = in.getCopyRequest();
        yield new CopyRequest(from, decode(m.getTarget()), decode(m.getLast()));
      }
      case COPY_REPLY -> {
        Peer.CopyReply m = in.getCopyReply();
        yield new CopyReply(
            from,
            m.getToBoot(),
            decode(m.getTarget()),
            decode(m.getLast()),
            decode(m.getAnchor()),
            natural(m.getBase()),
            natural(m.getCommitted()),
            decode(m.getEntriesList()));
      }
      case KIND_NOT_SET -> throw new IllegalArgumentException("peer message of an unknown kind");
    };
  }

  private static Peer.Heartbeat.Builder encode(Heartbeat m) {
    var out =
        Peer.Heartbeat.newBuilder()
            .setTerm(m.term())
            .setRound(m.round())
            .setCommitted(m.committed())
            .setAnchor(encode(m.anchor()))
            .setBase(m.base())
            .setRank(m.rank());
    Grant g = m.grant();
    return g == null
        ? out
        : out.setGrant(
            Peer.Heartbeat.Grant.newBuilder()
                .setBoot(g.boot())
                .setBootEntry(g.bootEntry())
                .setStamp(g.stamp())
                .setLeaseNanos(g.leaseNanos())
                .setHashSeqno(g.hashSeqno())
                .setHash(g.hash())
                .setDecisive(g.decisive()));
  }

  private static Heartbeat decode(
      Origin from, Peer.Heartbeat m, List<Sighting> sightings, Proofs proofs) {
    Peer.Heartbeat.Grant g = m.getGrant();
    return new Heartbeat(
        from,
        natural(m.getTerm()),
        m.getRound(),
        natural(m.getCommitted()),
        decode(m.getAnchor()),
        natural(m.getBase()),
        (int) natural(m.getRank()),
        m.hasGrant()
            ? new Grant(
                g.getBoot(),
                natural(g.getBootEntry()),
                g.getStamp(),
                natural(g.getLeaseNanos()),
                natural(g.getHashSeqno()),
                g.getHash(),
                g.getDecisive())
            : null,
        sightings,
        proofs);
  }

  private static Peer.Ack.Builder encode(Ack m) {
    var out =
        Peer.Ack.newBuilder()
            .setTerm(m.term())
            .setRound(m.round())
            .setStamp(m.stamp())
            .setConfirmed(m.confirmed())
            .setAligned(m.aligned())
            .setLast(encode(m.last()))
            .setDurable(m.durable())
            .setApplied(m.applied())
            .setStalled(m.stalled())
            .setStopping(m.stopping())
            .setJustStarted(m.justStarted())
            .setSlow(m.slow())
            .setProposalsQueue(m.proposalsQueue());
    return m.gaps().isEmpty() ? out : out.addAllGaps(encodeGaps(m.gaps()));
  }

  private static List<Peer.Ack.Gap> encodeGaps(List<Gap> gaps) {
    return gaps.stream()
        .map(gap -> Peer.Ack.Gap.newBuilder().setAfter(gap.after()).setThrough(gap.through()))
        .map(Peer.Ack.Gap.Builder::build)
        .toList();
  }

  private static List<Gap> decodeGaps(List<Peer.Ack.Gap> gaps) {
    return gaps.stream().map(gap -> new Gap(gap.getAfter(), gap.getThrough())).toList();
  }

  private static Ack decode(Origin from, Peer.Ack m) {
    return new Ack(
        from,
        natural(m.getTerm()),
        m.getRound(),
        m.getStamp(),
        m.getConfirmed(),
        m.getAligned(),
        decode(m.getLast()),
        natural(m.getDurable()),
        natural(m.getApplied()),
        m.getStalled(),
        m.getStopping(),
        m.getJustStarted(),
        m.getSlow(),
        m.getProposalsQueue(),
        m.getGapsCount() == 0 ? List.of() : decodeGaps(m.getGapsList()));
  }

  private static Peer.Report.Builder encode(Report m) {
    return Peer.Report.newBuilder()
        .setToBoot(m.toBoot())
        .setStamp(m.stamp())
        .setAnsweredAt(m.answeredAt())
        .setDateMs(m.date().toEpochMilli())
        .setTerm(m.term())
        .setLast(encode(m.last()))
        .setDurable(m.durable())
        .setConfirmed(m.confirmed())
        .setDisk(Peer.Report.DiskState.valueOf(m.disk().name()))
        .setStalled(m.stalled())
        .setDistanceNanos(m.distanceNanos())
        .setPausedPermille(m.pausedPermille())
        .addAllMembers(m.members().stream().map(l -> ByteString.copyFrom(l.encode())).toList())
        .addAllFormerMembers(m.formerMembers().stream().map(MessageCodec::encode).toList())
        .addAllNewcomers(m.newcomers().stream().map(MessageCodec::encode).toList())
        .setFounded(m.founded())
        .setRegion(m.region())
        .setProtocol(m.protocol())
        .setRemembers(m.remembers())
        .setPriorBoot(m.priorBoot())
        .setStopping(m.stopping())
        .setJumpStarts(m.jump().starts())
        .setJumpTerm(m.jump().term())
        .addAllUnreached(m.unreached());
  }

  private static Report decode(
      Origin from, Peer.Report m, List<Sighting> sightings, Proofs proofs) {
    require(m.getMembersCount() > 0, "no list of members");
    return new Report(
        from,
        m.getToBoot(),
        m.getStamp(),
        m.getAnsweredAt(),
        Instant.ofEpochMilli(m.getDateMs()),
        natural(m.getTerm()),
        decode(m.getLast()),
        natural(m.getDurable()),
        m.getConfirmed(),
        m.getDisk() == Peer.Report.DiskState.INTACT ? DiskState.INTACT : DiskState.LOST,
        m.getStalled(),
        natural(m.getDistanceNanos()),
        Math.clamp(m.getPausedPermille(), 0, 1000),
        m.getMembersList().stream().map(l -> Membership.decode(l.asReadOnlyByteBuffer())).toList(),
        m.getFormerMembersList().stream().map(MessageCodec::decode).toList(),
        m.getNewcomersList().stream().map(MessageCodec::decode).toList(),
        m.getFounded(),
        m.getRegion(),
        m.getProtocol(),
        m.getRemembers(),
        m.getPriorBoot(),
        m.getStopping(),
        List.copyOf(m.getUnreachedList()),
        new Message.Jump(m.getJumpStarts(), natural(m.getJumpTerm())),
        sightings,
        proofs);
  }

  private static Peer.Report.Machine encode(NodeId node) {
    return Peer.Report.Machine.newBuilder()
        .setName(node.name())
        .setGeneration(node.generation())
        .build();
  }

  private static NodeId decode(Peer.Report.Machine m) {
    return new NodeId(m.getName(), m.getGeneration());
  }

  private static Peer.Sighting.Builder encode(Sighting m) {
    return Peer.Sighting.newBuilder()
        .setName(m.node().name())
        .setGeneration(m.node().generation())
        .setBoot(m.boot())
        .setHeld(m.held());
  }

  private static Sighting decode(Peer.Sighting m) {
    return new Sighting(
        new NodeId(m.getName(), m.getGeneration()), natural(m.getBoot()), natural(m.getHeld()));
  }

  private static List<Peer.Entry> encode(List<LogEntry> entries) {
    var out = new ArrayList<Peer.Entry>(entries.size());
    for (LogEntry entry : entries) {
      out.add(
          Peer.Entry.newBuilder()
              .setTerm(entry.term())
              .setFirstSeqno(entry.firstSeqno())
              .setCount(entry.count())
              .setKind(entry.kind().code())
              .setChecksum(entry.checksum())
              .setPacked(UnsafeByteOperations.unsafeWrap(entry.packed()))
              .build());
    }
    return out;
  }

  private static List<LogEntry> decode(List<Peer.Entry> in) {
    var entries = new ArrayList<LogEntry>(in.size());
    for (Peer.Entry m : in) {
      var entry =
          LogEntry.unpack(
              natural(m.getTerm()),
              natural(m.getFirstSeqno()),
              m.getCount(),
              LogEntry.Kind.fromCode(m.getKind()),
              m.getPacked().toByteArray());
      require(entry.checksum() == m.getChecksum(), "an entry that fails its checksum");
      if (!entries.isEmpty()) {
        LogEntry before = entries.getLast();
        require(
            entry.firstSeqno() == before.lastSeqno() + 1 && entry.term() >= before.term(),
            "entries that do not follow each other");
      }
      entries.add(entry);
    }
    return entries;
  }

  private static Peer.Origin.Builder encode(Origin from) {
    var out =
        Peer.Origin.newBuilder()
            .setName(from.member())
            .setGeneration(from.node().generation())
            .setBoot(from.boot())
            .setTermHash(from.termHash())
            .setRecoveryTerm(from.recoveryTerm());
    TxId incarnation = from.incarnation();
    return incarnation == null ? out : out.setIncarnation(encode(incarnation));
  }

  private static Origin decode(Peer.Origin m) {
    return new Origin(
        new NodeId(m.getName(), m.getGeneration()),
        m.getBoot(),
        m.hasIncarnation() ? decode(m.getIncarnation()) : null,
        m.getTermHash(),
        natural(m.getRecoveryTerm()));
  }

  private static Peer.Anchor.Builder encode(Anchor anchor) {
    return Peer.Anchor.newBuilder()
        .setTerm(anchor.term())
        .setEnd(encode(anchor.end()))
        .setTermHash(anchor.termHash());
  }

  private static Anchor decode(Peer.Anchor m) {
    return new Anchor(natural(m.getTerm()), decode(m.getEnd()), m.getTermHash());
  }

  static Peer.Id.Builder encode(TxId id) {
    return Peer.Id.newBuilder().setTerm(id.term()).setSeqno(id.seqno());
  }

  static TxId decode(Peer.Id m) {
    return new TxId(natural(m.getTerm()), natural(m.getSeqno()));
  }

  /** A term, sequence number or duration. */
  static long natural(long value) {
    require(value >= 0 && value <= MAX_NATURAL, "a number out of range");
    return value;
  }

  static void require(boolean condition, String flaw) {
    if (!condition) {
      throw new IllegalArgumentException("peer message has " + flaw);
    }
  }
}
