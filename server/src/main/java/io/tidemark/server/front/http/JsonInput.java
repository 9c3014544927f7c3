package io.tidemark.server.front.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Version;
import java.io.IOException;
import java.util.Base64;

/**
 * Reads a protobuf message from JSON, strictly. It differs from protobuf's own mapping as {@link
 * JsonOutput} does. It stops at the first mistake, and builds nothing but the message: a tree of
 * the JSON would take up to fifty times its size.
 */
final class JsonInput {
  private JsonInput() {}

  static <B extends Message.Builder> B read(ByteString json, B message) {
    try (JsonParser in = Json.parser(Wire.bytes(json))) {
      in.nextToken();
      fill(message, in, "the body");
      require(in.nextToken() == null, "the body", "one object");
      return message;
    } catch (IOException e) {
      throw Json.refusal(e);
    }
  }

  private static void fill(Message.Builder message, JsonParser in, String what) throws IOException {
    require(in.hasToken(JsonToken.START_OBJECT), what, "an object");
    for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
      FieldDescriptor field = message.getDescriptorForType().findFieldByName(name);
      if (field == null) {
        throw TidemarkException.badRequest(
            "bad JSON: " + what + " has no field " + Bytes.utf8(name));
      }
      // A choice that is not taken, such as "delete": false, counts as left out.
      JsonToken value = in.nextToken();
      boolean isDeclined = value == JsonToken.VALUE_FALSE && field.getRealContainingOneof() != null;
      // JavaScript sends NaN as null, and a bound that is left out is no bound.
      boolean isNumber = field.getJavaType() == FieldDescriptor.JavaType.LONG;
      if ((value != JsonToken.VALUE_NULL || isNumber) && !isDeclined) {
        set(message, field, in);
      }
    }
  }

  private static void set(Message.Builder message, FieldDescriptor field, JsonParser in)
      throws IOException {
    OneofDescriptor choice = field.getRealContainingOneof();
    if (choice != null) {
      require(!message.hasOneof(choice), field.getName(), "the only " + choice.getName());
    }
    if (!field.isRepeated()) {
      message.setField(field, value(message, field, in));
      return;
    }
    require(in.hasToken(JsonToken.START_ARRAY), field.getName(), "an array");
    String length = "the number of " + field.getName();
    for (int count = 1; in.nextToken() != JsonToken.END_ARRAY; count++) {
      Limits.require(length, count, Limits.TRANSACTION_KEYS);
      message.addRepeatedField(field, value(message, field, in));
    }
  }

  private static Object value(Message.Builder parent, FieldDescriptor field, JsonParser in)
      throws IOException {
    String name = field.getName();
    return switch (field.getJavaType()) {
      case STRING -> text(name, in);
      case BYTE_STRING -> base64(name, text(name, in));
      case BOOLEAN -> {
        require(in.currentToken().isBoolean(), name, "true or false");
        yield in.getBooleanValue();
      }
      case LONG -> {
        require(
            in.hasToken(JsonToken.VALUE_NUMBER_INT)
                && in.getNumberType() != JsonParser.NumberType.BIG_INTEGER,
            name,
            "a 64-bit integer");
        yield in.getLongValue();
      }
      case MESSAGE -> {
        if (field.getMessageType().equals(Version.getDescriptor())) {
          yield Wire.version(TxId.parse(text(name, in)));
        }
        Message.Builder child = parent.newBuilderForField(field);
        fill(child, in, name);
        yield child.build();
      }
      case INT, FLOAT, DOUBLE, ENUM ->
          throw TidemarkException.badRequest("bad JSON: " + name + " belongs in the query");
    };
  }

  private static String text(String name, JsonParser in) throws IOException {
    require(in.hasToken(JsonToken.VALUE_STRING), name, "a string");
    String text = in.getText();
    require(Bytes.isWellFormed(text), name, "text with no half of a surrogate pair");
    return text;
  }

  private static ByteString base64(String name, String text) {
    try {
      return ByteString.copyFrom(Base64.getDecoder().decode(text));
    } catch (IllegalArgumentException _) {
      throw TidemarkException.badRequest("bad JSON: " + name + " must be Base64");
    }
  }

  private static void require(boolean holds, String what, String expected) {
    if (!holds) {
      throw TidemarkException.badRequest("bad JSON: " + what + " must be " + expected);
    }
  }
}
