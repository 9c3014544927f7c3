package io.tidemark.cli.user;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.client.Event;
import io.tidemark.client.Events;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Follows an application's events. */
@Command(
    name = "events",
    description = "Follow your payments and other events, in order, until interrupted.")
public final class EventsCommand extends ClientCommand {
  @Parameters(arity = "0..1", paramLabel = "APPLICATION", description = "Default: ledger.")
  String application = "ledger";

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description = "Start after this event's cursor, or this transaction. Default: now.")
  @Nullable String after;

  @Option(names = "--count", description = "Stop after this many events.")
  long count = Long.MAX_VALUE;

  @Override
  protected Exit run() throws IOException, InterruptedException {
    long left = count;
    try (Events events =
        after == null ? client().events(application) : client().events(application, after)) {
      while (left > 0 && !out().checkError()) {
        for (Event event : events.poll(Duration.ofSeconds(1))) {
          if (left-- > 0) {
            out().println(printsJson() ? event.json().asUtf8() : asText(event));
          }
        }
      }
    }
    return Exit.OK;
  }

  private static String asText(Event event) throws IOException {
    return String.join("\t", event.cursor(), event.type(), ownFields(event.json()));
  }

  static String ownFields(Bytes event) throws IOException {
    ObjectNode fields =
        Json.MAPPER
            .readerFor(ObjectNode.class)
            .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .readValue(event.array());
    fields.remove(List.of("type", "txid", "cursor"));
    return Text.printable(fields.toString());
  }
}
