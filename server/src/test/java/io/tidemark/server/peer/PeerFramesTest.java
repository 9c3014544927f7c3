package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.primitives.Bytes;
import io.tidemark.wire.v1.Peer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerFramesTest {
  @Test
  void framesAreFoundWhereverTheBytesAreCut() {
    byte[] message = PeerFrames.of(Topic.PINS, Peer.Id.newBuilder().setSeqno(300).build());
    byte[] keepAlive = new byte[PeerFrames.LENGTH_BYTES];
    byte[] stream = Bytes.concat(message, keepAlive, message, keepAlive);

    for (int pieceBytes = 1; pieceBytes <= stream.length; pieceBytes++) {
      var frames = new PeerFrames(Lane.CONTROL);
      List<byte[]> found = new ArrayList<>();
      for (int at = 0; at < stream.length; at += pieceBytes) {
        var piece = ByteBuffer.wrap(stream, at, Math.min(pieceBytes, stream.length - at));
        while (piece.hasRemaining()) {
          ByteBuffer frame = frames.next(piece);
          if (frame != null) {
            found.add(PeerFrames.bytesOf(frame));
          }
        }
      }
      assertThat(found).containsExactly(message, keepAlive, message, keepAlive);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {(64 << 10) + 1, -1})
  void aLengthBeyondTheLanesLimitIsRefusedBeforeRoomIsMade(int length) {
    ByteBuffer header = ByteBuffer.allocate(Integer.BYTES).putInt(0, length);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new PeerFrames(Lane.CONTROL).next(header))
        .withMessageContaining("CONTROL lane's limit");
  }
}
