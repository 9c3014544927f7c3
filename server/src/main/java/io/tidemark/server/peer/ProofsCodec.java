package io.tidemark.server.peer;

import static io.tidemark.server.peer.MessageCodec.natural;
import static io.tidemark.server.peer.MessageCodec.require;

import com.google.protobuf.ByteString;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.consensus.message.Proofs;
import io.tidemark.log.Floor;
import io.tidemark.wire.v1.Peer;
import java.util.List;
import java.util.Optional;

/** The part of {@link MessageCodec} that carries heads and floors. */
final class ProofsCodec {
  private ProofsCodec() {}

  static Peer.Proofs.Builder encode(Proofs proofs) {
    var out = Peer.Proofs.newBuilder().addAllRevoked(proofs.revoked());
    Optional.ofNullable(proofs.epoch()).ifPresent(epoch -> out.setEpoch(encode(epoch)));
    Optional.ofNullable(proofs.head()).ifPresent(head -> out.setHead(encode(head)));
    Optional.ofNullable(proofs.recovering()).ifPresent(next -> out.setRecovering(encode(next)));
    proofs.floors().forEach(floor -> out.addFloors(encode(floor)));
    proofs.refuting().forEach(head -> out.addRefuting(encode(head)));
    return out;
  }

  static Proofs decode(Peer.Consensus message) {
    if (!message.getFrom().hasProofs()) {
      return Proofs.NONE;
    }
    Peer.Proofs in = message.getFrom().getProofs();
    require(
        Math.max(in.getFloorsCount(), Math.max(in.getRefutingCount(), in.getRevokedCount()))
            <= Floor.MAX_KEPT,
        "too many floors");
    return new Proofs(
        in.hasEpoch() ? decode(in.getEpoch()) : null,
        in.hasHead() ? decode(in.getHead()) : null,
        in.getFloorsList().stream().map(ProofsCodec::decode).toList(),
        in.getRefutingList().stream().map(ProofsCodec::decode).toList(),
        in.hasRecovering() ? decode(in.getRecovering()) : null,
        List.copyOf(in.getRevokedList()));
  }

  private static Peer.Proofs.Floor.Builder encode(Floor floor) {
    var out = Peer.Proofs.Floor.newBuilder();
    Head head = floor.head();
    return head == null
        ? out.setAtLeast(MessageCodec.encode(floor.id()))
        : out.setHead(encode(head))
            .setHolder(floor.holder())
            .setSerial(floor.serial())
            .setForked(floor.forked());
  }

  private static Floor decode(Peer.Proofs.Floor in) {
    return in.hasHead()
        ? Floor.of(decode(in.getHead()), in.getHolder(), in.getSerial()).withForked(in.getForked())
        : Floor.atLeast(MessageCodec.decode(in.getAtLeast()));
  }

  static Peer.Proofs.Head.Builder encode(Head head) {
    return Peer.Proofs.Head.newBuilder()
        .setEpoch(encode(head.epoch()))
        .setId(MessageCodec.encode(head.id()))
        .setLogHash(head.logHash())
        .setTermStart(head.termStart())
        .setTermHash(head.termHash());
  }

  static Head decode(Peer.Proofs.Head in) {
    return new Head(
        decode(in.getEpoch()),
        MessageCodec.decode(in.getId()),
        in.getLogHash(),
        natural(in.getTermStart()),
        in.getTermHash());
  }

  private static Peer.Proofs.Epoch.Builder encode(Epoch epoch) {
    return Peer.Proofs.Epoch.newBuilder()
        .setHistory(ByteString.copyFrom(epoch.history().bytes()))
        .setFirstTerm(epoch.firstTerm());
  }

  private static Epoch decode(Peer.Proofs.Epoch in) {
    require(in.getHistory().size() == HistoryId.BYTES, "a history ID of the wrong length");
    return new Epoch(HistoryId.of(in.getHistory().toByteArray()), natural(in.getFirstTerm()));
  }
}
