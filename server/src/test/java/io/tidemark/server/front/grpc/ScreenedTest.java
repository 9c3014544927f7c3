package io.tidemark.server.front.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.server.front.admission.ReadingAccount;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.KeyName;
import io.tidemark.wire.v1.Mutation;
import io.tidemark.wire.v1.Request;
import java.util.Arrays;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class ScreenedTest {
  @Test
  void aLargeMessageWithRoomIsReadAsProtobufReadsIt() {
    ClientMessage.Builder message = ClientMessage.newBuilder().setPing(7).setClusterId("c");
    message.getHeadsBuilder().setNumber(3).addHeads("head");
    message.addRequests(write(1, 5000)).addRequests(get(2, 5000)).addRequests(write(0, 1));

    Screened read = screen(message.build().toByteArray());

    assertThat(read.message()).isEqualTo(message.build());
    assertThat(read.refused()).isEmpty();
  }

  @Test
  void wideRequestsPastTheShareAreLeftOutAndTheOthersStay() {
    Request widest = write(1, Limits.TRANSACTION_KEYS);
    Request second = write(2, Limits.TRANSACTION_KEYS);
    var message = ClientMessage.newBuilder().addRequests(widest).addRequests(second);

    Screened read = screen(message.addRequests(write(3, 1)).build().toByteArray());

    assertThat(read.message().getRequestsList()).map(Request::getTag).containsExactly(1L, 3L);
    assertThat(read.refused())
        .extracting(Screened.Refused::tag, Screened.Refused::credit, each -> each.reason().code())
        .containsExactly(tuple(2L, Wire.writeCost(second), ErrorCode.OVERLOADED));
  }

  @Test
  void aRequestWithMoreElementsThanAnyLimitAllowsFailsAlone() {
    var unknown = UnknownFieldSet.Field.newBuilder();
    for (int i = 0; i <= WireElements.MOST; i++) {
      unknown.addVarint(1);
    }
    Request.Builder padded = write(2, 1).toBuilder();
    padded
        .getWriteBuilder()
        .getCommitBuilder()
        .getMutationsBuilder(0)
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(99, unknown.build()).build());
    var message =
        ClientMessage.newBuilder().addRequests(get(1, WireElements.MOST + 1)).addRequests(padded);

    Screened read = screen(message.addRequests(get(3, 1)).build().toByteArray());

    assertThat(read.message().getRequestsList()).map(Request::getTag).containsExactly(3L);
    assertThat(read.refused())
        .map(each -> each.reason().code())
        .containsExactly(ErrorCode.TOO_LARGE, ErrorCode.TOO_LARGE);
  }

  @Test
  void aMessageThatIsCutShortOrHasTooManyRequestsIsRefusedWhole() {
    byte[] whole = ClientMessage.newBuilder().addRequests(write(1, 5000)).build().toByteArray();
    var many = ClientMessage.newBuilder().addAllRequests(Collections.nCopies(9000, get(1, 1)));

    assertThatThrownBy(() -> screen(Arrays.copyOf(whole, whole.length - 1)))
        .hasMessageContaining("malformed");
    assertThatThrownBy(() -> screen(many.build().toByteArray()))
        .hasMessageContaining("the number of requests");
  }

  private static Screened screen(byte[] message) {
    try (var reading = new ReadingAccount()) {
      return Screened.read(message, reading.account());
    }
  }

  private static Request write(long tag, int keys) {
    var delete =
        Mutation.newBuilder().setTable("t").setKey(ByteString.copyFromUtf8("key")).setDelete(true);
    Request.Builder request = Request.newBuilder().setTag(tag);
    request
        .getWriteBuilder()
        .getCommitBuilder()
        .addAllMutations(Collections.nCopies(keys, delete.build()));
    return request.build();
  }

  private static Request get(long tag, int keys) {
    Request.Builder request = Request.newBuilder().setTag(tag);
    request
        .getGetBuilder()
        .addAllKeys(Collections.nCopies(keys, KeyName.newBuilder().setTable("t").build()));
    return request.build();
  }
}
