package io.tidemark.server.front.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.ByteString;
import com.linecorp.armeria.common.HttpData;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.tidemark.api.Json;
import io.tidemark.api.procedure.EventType;
import io.tidemark.wire.v1.Event;
import io.tidemark.wire.v1.EventPage;

/**
 * Writes events as lines of JSON. A page that has none becomes one heartbeat, with its cursor. One
 * that has a head ends with a heartbeat, which carries that.
 */
record EventLines(boolean numbersAsStrings) {
  HttpData of(EventPage page) {
    if (page.getEventsCount() == 0) {
      return heartbeat(page);
    }
    ByteBuf lines = PooledByteBufAllocator.DEFAULT.directBuffer(page.getSerializedSize());
    for (Event event : page.getEventsList()) {
      lines.writeBytes(json(event).asReadOnlyByteBuffer()).writeByte('\n');
    }
    if (page.hasHead()) {
      lines.writeBytes(heartbeat(page).array());
    }
    return HttpData.wrap(lines);
  }

  private static HttpData heartbeat(EventPage page) {
    ObjectNode line =
        Json.MAPPER
            .createObjectNode()
            .put("type", EventType.HEARTBEAT)
            .put("cursor", page.getCursor());
    if (page.hasSignedHead()) {
      line.put("signed_head", page.getSignedHead());
    }
    return Responses.line(page.hasHead() ? line.put("head", page.getHead()) : line);
  }

  /** The page as one line, with its events and its cursor. */
  HttpData asOneObject(EventPage page) {
    ObjectNode object = Json.MAPPER.createObjectNode();
    ArrayNode events = object.putArray("events");
    page.getEventsList()
        .forEach(event -> events.addRawValue(new RawValue(json(event).toStringUtf8())));
    return Responses.line(object.put("cursor", page.getCursor()));
  }

  private ByteString json(Event event) {
    return numbersAsStrings ? NumbersAsStrings.quote(event.getJson()) : event.getJson();
  }
}
