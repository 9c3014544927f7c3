package io.tidemark.server.front.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.tidemark.store.txn.Result;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.DigestReply;
import io.tidemark.wire.v1.FeedTransaction;
import io.tidemark.wire.v1.QueryReply;
import io.tidemark.wire.v1.ReadPoint;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.Version;
import io.tidemark.wire.v1.WriteReply;
import java.io.IOException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;

/**
 * Writes a protobuf message as JSON. Unlike protobuf's own mapping, versions are strings such as
 * {@code "2.451"}, statuses are words, integers are numbers, a procedure's result is embedded, and
 * a read's {@code as_of} and {@code committed} stand at the top.
 */
final class JsonOutput {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private JsonOutput() {}

  static ObjectNode of(Message message) {
    ObjectNode object = NODES.objectNode();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.hasPresence() && !message.hasField(field)) {
        continue;
      }
      Object value = message.getField(field);
      if (value instanceof ReadPoint point) {
        object.setAll(of(point));
      } else {
        object.set(field.getName(), value(value));
      }
    }
    if (message instanceof WriteReply reply) {
      ByteString result = reply.getResult();
      embed(result, object);
      if (reply.getStatus() == Status.STATUS_COMMITTED
          && reply.getDeclined()
          && Wire.bytes(result).equals(Result.CANCELLED.json())) {
        object.put("cancelled", true);
      }
      if (reply.hasShort()) {
        object.putRawValue("short", new RawValue(reply.getShort().toStringUtf8()));
      }
    }
    if (message instanceof FeedTransaction transaction && transaction.hasRequestId()) {
      ByteString id = transaction.getRequestId();
      if (id.isValidUtf8()) {
        object.put("request_id", id.toStringUtf8());
      } else {
        object.set("request_id_base64", object.remove("request_id"));
      }
    }
    if (message instanceof QueryReply reply) {
      embed(reply.getResult(), object);
    }
    if (message instanceof DigestReply reply) {
      object.put("digest", HexFormat.of().formatHex(reply.getDigest().toByteArray()));
    }
    return object;
  }

  private static void embed(ByteString result, ObjectNode object) {
    object.putRawValue("result", new RawValue(result.isEmpty() ? "null" : result.toStringUtf8()));
  }

  private static JsonNode value(Object value) {
    return switch (value) {
      case Version version -> NODES.textNode(Wire.txId(version).toString());
      case Message message -> of(message);
      case ByteString bytes -> NODES.pojoNode(new Base64Text(bytes));
      case EnumValueDescriptor status ->
          NODES.textNode(Wire.status(Status.valueOf(status)).toString());
      case Boolean flag -> NODES.booleanNode(flag);
      case Number number -> NODES.numberNode(number.longValue());
      case List<?> elements -> {
        ArrayNode array = NODES.arrayNode();
        elements.forEach(element -> array.add(value(element)));
        yield array;
      }
      default -> NODES.textNode(value.toString());
    };
  }

  /** The JDK's encoder uses vector instructions, and Jackson's takes three bytes at a time. */
  private static final class Base64Text extends JsonSerializable.Base {
    private final ByteString bytes;

    Base64Text(ByteString bytes) {
      this.bytes = bytes;
    }

    @Override
    public void serialize(JsonGenerator out, SerializerProvider provider) throws IOException {
      byte[] text = Base64.getEncoder().encode(bytes.toByteArray());
      out.writeRawUTF8String(text, 0, text.length);
    }

    @Override
    public void serializeWithType(
        JsonGenerator out, SerializerProvider provider, TypeSerializer types) throws IOException {
      serialize(out, provider);
    }
  }
}
