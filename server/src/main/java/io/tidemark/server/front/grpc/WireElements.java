package io.tidemark.server.front.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import java.io.IOException;

/** Counts the elements of a protobuf message without making any of them. */
final class WireElements {
  /** More than any request within its limits has, so that those limits give their own errors. */
  static final int MOST = 3 * Limits.TRANSACTION_KEYS;

  private WireElements() {}

  /**
   * The elements of all repeated fields, and the unknown fields, which a parser also keeps. Throws
   * if there are over {@link #MOST}, or if the message is malformed.
   */
  static int count(CodedInputStream message, Descriptor type) {
    try {
      return count(message, type, 0);
    } catch (IOException e) {
      throw malformed(e);
    }
  }

  static TidemarkException malformed(IOException cause) {
    return TidemarkException.badRequest("the message is malformed: " + cause.getMessage());
  }

  private static int count(CodedInputStream in, Descriptor type, int before) throws IOException {
    int count = before;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      boolean isKnown = field != null && field.getLiteType().getWireType() == wireType;
      if (!isKnown || field.isRepeated()) {
        Limits.require("the number of elements in a request", ++count, MOST);
      }
      if (isKnown && field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outer = in.pushLimit(in.readRawVarint32());
        count = count(in, field.getMessageType(), count);
        in.popLimit(outer);
      } else if (wireType == WireFormat.WIRETYPE_START_GROUP || !in.skipField(tag)) {
        throw new InvalidProtocolBufferException("it has a group");
      }
    }
    return count;
  }
}
