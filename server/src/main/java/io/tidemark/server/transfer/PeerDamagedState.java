package io.tidemark.server.transfer;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.store.engine.EngineException;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Peer.Id;
import io.tidemark.wire.v1.Peer.Salvaged;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** A peer's remains, and both ends of their way over the link. */
record PeerDamagedState(Neighbours neighbours, String peer, Reach reach, boolean isSound)
    implements DamagedState {
  /** Throws {@code DAMAGED} if the peer has none. */
  static PeerDamagedState surveyed(Neighbours neighbours, String peer, byte[] reply) {
    Salvaged in = parse(peer, reply);
    return new PeerDamagedState(neighbours, peer, reachOf(in), in.getSound());
  }

  static byte[] answerSurvey(DamagedState own, boolean isSound) {
    return answer(() -> with(own.reach()).setSound(isSound));
  }

  static byte[] answer(DamagedState own, Wanted wanted) {
    return answer(() -> encode(own.read(wanted)));
  }

  @Override
  public Page read(Wanted wanted) {
    Salvaged in;
    try {
      in = parse(peer, neighbours.ask(peer, new TransferCall.Salvage(wanted)).get());
    } catch (ExecutionException e) {
      throw TidemarkException.unavailable(peer + " gives no answer: " + e.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw TidemarkException.unavailable("the node is stopping");
    }
    List<Row> rows =
        in.getRowsList().stream()
            .map(
                row ->
                    new Row(
                        Wire.bytes(row.getKey()),
                        Wire.bytes(row.getValue()),
                        txId(row.getVersion())))
            .toList();
    return new Page(
        rows, in.hasNext() ? Wire.bytes(in.getNext()) : null, reachOf(in), in.getRequestFloorMs());
  }

  private static byte[] answer(Supplier<Salvaged.Builder> reading) {
    try {
      return reading.get().build().toByteArray();
    } catch (EngineException e) {
      return Salvaged.newBuilder().setDamage(String.valueOf(e.getMessage())).build().toByteArray();
    }
  }

  private static Salvaged.Builder encode(Page page) {
    Salvaged.Builder out = with(page.reach()).setRequestFloorMs(page.requestFloorMillis());
    for (Row row : page.rows()) {
      out.addRowsBuilder()
          .setKey(Wire.bytes(row.key()))
          .setValue(Wire.bytes(row.value()))
          .setVersion(id(row.version()));
    }
    return page.next() == null ? out : out.setNext(Wire.bytes(page.next()));
  }

  private static Salvaged.Builder with(Reach reach) {
    return Salvaged.newBuilder().setLeast(id(reach.least())).setMost(id(reach.most()));
  }

  private static Reach reachOf(Salvaged in) {
    return new Reach(txId(in.getLeast()), txId(in.getMost()));
  }

  private static Id id(TxId id) {
    return Id.newBuilder().setTerm(id.term()).setSeqno(id.seqno()).build();
  }

  private static TxId txId(Id id) {
    return new TxId(id.getTerm(), id.getSeqno());
  }

  private static Salvaged parse(String peer, byte[] reply) {
    try {
      Salvaged in = Salvaged.parseFrom(reply);
      if (in.hasDamage()) {
        throw new EngineException(EngineException.Kind.DAMAGED, peer + ": " + in.getDamage(), null);
      }
      return in;
    } catch (InvalidProtocolBufferException e) {
      throw new EngineException(EngineException.Kind.DAMAGED, peer + "'s reply is malformed", e);
    }
  }
}
