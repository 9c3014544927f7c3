package io.tidemark.server.front.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.admission.Footprint;
import io.tidemark.server.front.admission.IdentityBudget;
import io.tidemark.server.front.admission.ReservedRoom;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A session's message, without those of its requests that have too many elements for the room that
 * their identity has left. These were never parsed.
 */
record Screened(ClientMessage message, List<Refused> refused) {
  /** Whatever a message of this size holds, its objects are few. */
  private static final int SMALL_BYTES = 32 << 10;

  /** A request with so few elements is parsed, and then refused as any small one is. */
  private static final int FEW_ELEMENTS = 8;

  /**
   * A request that is left out.
   *
   * @param credit what it has used of the session's credit
   */
  record Refused(long tag, long credit, TidemarkException reason) {}

  /** Throws if the message as a whole is malformed or too large. */
  static Screened read(byte[] bytes, IdentityBudget account) {
    try {
      return bytes.length <= SMALL_BYTES
          ? new Screened(ClientMessage.parseFrom(bytes), List.of())
          : readLarge(UnsafeByteOperations.unsafeWrap(bytes), account);
    } catch (IOException e) {
      throw WireElements.malformed(e);
    }
  }

  private static Screened readLarge(ByteString bytes, IdentityBudget account) throws IOException {
    List<ByteString> requests = new ArrayList<>();
    ByteString rest = split(bytes, requests);
    var _ = WireElements.count(rest.newCodedInput(), ClientMessage.getDescriptor());
    ClientMessage.Builder message = ClientMessage.newBuilder().mergeFrom(rest);
    List<Refused> refused = new ArrayList<>();
    // The requests are charged when they are handled, which is before the loop reads anything else.
    long writeBytes = 0;
    long readBytes = 0;
    for (ByteString request : requests) {
      Heading heading = Heading.of(request);
      try {
        int elements = WireElements.count(request.newCodedInput(), Request.getDescriptor());
        long needed = Footprint.ofRequest(heading.isWrite, request.size(), elements, account);
        long total = needed + (heading.isWrite ? writeBytes : readBytes);
        if (elements > FEW_ELEMENTS && !account.budgetFor(heading.isWrite).hasRoomFor(total)) {
          throw ReservedRoom.refusal(account, heading.isWrite);
        }
        writeBytes += heading.isWrite ? needed : 0;
        readBytes += heading.isWrite ? 0 : needed;
        message.addRequests(Request.parseFrom(request));
      } catch (TidemarkException reason) {
        long credit = heading.isWrite ? Wire.writeCost(request.size()) : 0;
        refused.add(new Refused(heading.tag, credit, reason));
      }
    }
    return new Screened(message.build(), refused);
  }

  /** Adds the bytes of each request to the list, and returns the message's other fields. */
  private static ByteString split(ByteString bytes, List<ByteString> requests) throws IOException {
    ByteString.Output rest = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(rest);
    CodedInputStream in = bytes.newCodedInput();
    in.enableAliasing(true);
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      if (tag == key(ClientMessage.REQUESTS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
        requests.add(in.readBytes());
        Limits.require(
            "the number of requests in a message", requests.size(), Wire.MESSAGE_REQUESTS);
      } else {
        copyField(tag, in, out);
      }
    }
    out.flush();
    return rest.toByteString();
  }

  @SuppressWarnings("deprecation") // Its replacement would make objects of the field.
  private static void copyField(int tag, CodedInputStream in, CodedOutputStream out)
      throws IOException {
    var _ = in.skipField(tag, out);
  }

  private static int key(int field, int wireType) {
    return field << 3 | wireType;
  }

  /** What a refusal must know of a request. */
  private record Heading(long tag, boolean isWrite) {
    static Heading of(ByteString request) throws IOException {
      long tag = 0;
      boolean isWrite = false;
      CodedInputStream in = request.newCodedInput();
      for (int key = in.readTag(); key != 0; key = in.readTag()) {
        if (key == key(Request.TAG_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT)) {
          tag = in.readUInt64();
        } else {
          isWrite |= WireFormat.getTagFieldNumber(key) == Request.WRITE_FIELD_NUMBER;
          var _ = in.skipField(key);
        }
      }
      return new Heading(tag, isWrite);
    }
  }
}
