package io.tidemark.server.transfer;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.Bytes;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Peer.TransferRequest;

/** What a replica that is catching up asks of another. */
sealed interface TransferCall {
  /** The reply is the engine's sequence number. */
  record Position() implements TransferCall {}

  /** The reply is the position in the committed log at which {@code seqno} ends an entry. */
  record InLog(long seqno) implements TransferCall {}

  /** Keep the log after {@code seqno} for a while. */
  record Hold(long seqno) implements TransferCall {
    /** Ends a hold. */
    static final long NOTHING = Long.MAX_VALUE;
  }

  /** The reply is a manifest: that of {@code resumeId} if it is still kept, or else a new one. */
  record Offer(long resumeId) implements TransferCall {}

  /** The reply is the encoded chunk. */
  record Read(long checkpointId, Chunk chunk) implements TransferCall {}

  /** The file with this index arrived whole, and did not match its checksum. */
  record Doubt(int file) implements TransferCall {}

  /** The checkpoint is no longer needed. */
  record Done() implements TransferCall {}

  /** The reply says whether the state is sound, and how far it has come. */
  record Survey() implements TransferCall {}

  /** The reply is a page of what is left of the state. */
  record Salvage(DamagedState.Wanted wanted) implements TransferCall {}

  /** The reply is some bytes of the record's file that follows a sequence number, if any. */
  record RecordBytes(long after, long offset, int length) implements TransferCall {}

  /**
   * The reply is the bytes from an offset of the next {@linkplain UnarchivedLog#piece piece of the
   * log} that the archive lacks. It travels beside a hold, which release 0.5.0 answers with
   * nothing.
   */
  record Unarchived(Hold hold, long after, long through, int offset) implements TransferCall {
    /** A shorter reply is the piece's last. */
    static final int MOST_BYTES = 8 << 20;
  }

  default byte[] encode() {
    var out = TransferRequest.newBuilder();
    switch (this) {
      case Position() -> out.setPosition(true);
      case InLog(long seqno) -> out.setLogPosition(seqno);
      case Hold(long seqno) -> out.setHold(seqno);
      case Offer(long resumeId) -> out.setOffer(resumeId);
      case Read(long id, Chunk chunk) ->
          out.getReadBuilder().setCheckpoint(id).setFile(chunk.file()).setOffset(chunk.offset());
      case Doubt(int file) -> out.setDoubt(file);
      case RecordBytes(long after, long offset, int length) ->
          out.getRecordBytesBuilder().setAfter(after).setOffset(offset).setLength(length);
      case Unarchived(Hold(long seqno), long after, long through, int offset) ->
          out.setHold(seqno)
              .getUnarchivedBuilder()
              .setAfter(after)
              .setThrough(through)
              .setOffset(offset);
      case Done() -> out.setDone(true);
      case Survey() -> out.setSurvey(true);
      case Salvage(DamagedState.Wanted(Bytes from, long after, long through)) ->
          out.getSalvageBuilder().setFrom(Wire.bytes(from)).setAfter(after).setThrough(through);
    }
    return out.build().toByteArray();
  }

  static TransferCall decode(byte[] bytes) throws InvalidProtocolBufferException {
    var in = TransferRequest.parseFrom(bytes);
    var read = in.getRead();
    var rows = in.getSalvage();
    var part = in.getRecordBytes();
    if (in.hasUnarchived()) {
      var log = in.getUnarchived();
      return new Unarchived(
          new Hold(in.getHold()), log.getAfter(), log.getThrough(), log.getOffset());
    }
    return switch (in.getKindCase()) {
      case POSITION -> new Position();
      case LOG_POSITION -> new InLog(in.getLogPosition());
      case HOLD -> new Hold(in.getHold());
      case OFFER -> new Offer(in.getOffer());
      case READ -> new Read(read.getCheckpoint(), new Chunk(read.getFile(), read.getOffset()));
      case DOUBT -> new Doubt(in.getDoubt());
      case RECORD_BYTES -> new RecordBytes(part.getAfter(), part.getOffset(), part.getLength());
      case DONE -> new Done();
      case SURVEY -> new Survey();
      case SALVAGE ->
          new Salvage(
              new DamagedState.Wanted(
                  Wire.bytes(rows.getFrom()), rows.getAfter(), rows.getThrough()));
      case KIND_NOT_SET -> throw new IllegalArgumentException("unknown transfer request");
    };
  }
}
