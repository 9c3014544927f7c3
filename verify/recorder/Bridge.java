import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.client.Change;
import io.tidemark.client.ClientBuilder;
import io.tidemark.client.Feed;
import io.tidemark.client.Outcome;
import io.tidemark.client.Rows;
import io.tidemark.client.TableKey;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TxHandle;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets the recorder call the shipped Java client, and {@link Unary} gRPC. Each line of input is one
 * call, and each line of output is the reply with the same tag, for the client in the shape that
 * HTTPS would give it. It ends with its input. The arguments are the authority's certificate, and
 * the member's certificate and key.
 */
final class Bridge {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration TIMEOUT = Duration.ofSeconds(12);

  private final String[] identity;
  private final Map<Integer, TidemarkClient> clients = new ConcurrentHashMap<>();
  private final Map<Integer, TxHandle> lastHandles = new ConcurrentHashMap<>();
  private final Map<Integer, Feed> feeds = new ConcurrentHashMap<>();
  private final Map<Integer, Unary> channels = new ConcurrentHashMap<>();

  private Bridge(String[] identity) {
    this.identity = identity;
  }

  static void main(String[] identity) throws IOException {
    var bridge = new Bridge(identity);
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      JsonNode call = JSON.readTree(line);
      Thread.startVirtualThread(() -> bridge.answer(call));
    }
    System.exit(0);
  }

  private void answer(JsonNode call) {
    ObjectNode reply;
    try {
      reply = run(call.get("client").asInt(), call.get("kind").asText(), call.get("ask"));
    } catch (TidemarkException e) {
      reply = object().put("error", e.code().name()).put("message", e.getMessage());
      reply.put("version", e.version().map(TxId::toString).orElse(null));
    } catch (IOException | InterruptedException | RuntimeException e) {
      reply = object().put("error", "UNEXPECTED").put("message", e.toString());
    }
    System.out.println(reply.set("tag", call.get("tag")).toString());
  }

  private ObjectNode run(int number, String kind, JsonNode ask)
      throws IOException, InterruptedException {
    TidemarkClient client = clients.get(number);
    return switch (kind) {
      case "connect" -> connect(number, ask);
      case "write" -> write(number, client, ask);
      case "submit" -> submit(number, client, addition(ask));
      case "transact" -> transact(client, ask);
      case "lookup" -> lookUp(client, ask.get("request_id").asText());
      case "cancel" -> outcome(client.cancel(ask.get("request_id").asText()), TxStatus.COMMITTED);
      case "read" -> ask.has("keys") ? get(client, ask) : scan(client, ask);
      case "handle" -> status(lastHandles.get(number).await(Duration.ofSeconds(2)));
      case "tx" -> status(client.status(id(ask.get("txid"))));
      case "feed" -> feed(number, client, ask);
      case "dial" -> dial(number, ask.get("address").asText());
      case "unary" -> unary(number, ask);
      default -> throw new IllegalArgumentException(kind);
    };
  }

  private ObjectNode dial(int number, String address) throws IOException, InterruptedException {
    var channel = new Unary(identity, address, TIMEOUT);
    boolean connected = channel.connect();
    if (connected) {
      channels.put(number, channel);
    } else {
      channel.close();
    }
    return object().put("connected", connected);
  }

  private ObjectNode unary(int number, JsonNode ask) throws IOException {
    ObjectNode answer =
        channels
            .get(number)
            .call(ask.get("method").asText(), ask.get("request"), ask.get("metadata"));
    if (answer.has("broken")) {
      channels.remove(number).close();
    }
    return answer;
  }

  private ObjectNode connect(int number, JsonNode ask) {
    ClientBuilder builder =
        TidemarkClient.builder()
            .identity(Path.of(identity[0]), Path.of(identity[1]), Path.of(identity[2]))
            .timeout(TIMEOUT);
    ask.path("nodes").forEachEntry((name, url) -> builder.node(name, url.asText()));
    ask.path("seeds").forEach(url -> builder.seed(url.asText()));
    if (ask.has("region")) {
      builder.region(ask.get("region").asText());
    }
    clients.put(number, builder.build());
    return object();
  }

  private ObjectNode write(int number, TidemarkClient client, JsonNode ask) throws IOException {
    String table = ask.get("table").asText();
    Bytes key = bytes(ask.path("args").path("key"));
    Write write =
        switch (ask.get("op").asText()) {
          case "put" -> Write.put(table, key, bytes(ask.get("args").get("value")));
          case "delete" -> Write.delete(table, key);
          case String procedure -> Write.callJson(procedure, bytes(ask.get("body")));
        };
    write = write.withRequestId(ask.get("request_id").asText());
    if (ask.get("wait").asText().equals("committed")) {
      return outcome(client.write(write), TxStatus.COMMITTED);
    }
    return submit(number, client, write);
  }

  private ObjectNode submit(int number, TidemarkClient client, Write write) throws IOException {
    TxHandle handle = client.submit(write);
    lastHandles.put(number, handle);
    TxStatus status = handle.status();
    return status == TxStatus.INVALID
        ? status(status).put("txid", handle.id().toString())
        : outcome(handle.tentativeOutcome(), status);
  }

  private static Write addition(JsonNode ask) {
    return Write.add(ask.get("table").asText(), bytes(ask.get("id")), 1, 0, Long.MAX_VALUE);
  }

  /** Takes the next turn. The reply has the turn that the body's last run read. */
  private static ObjectNode transact(TidemarkClient client, JsonNode ask) throws IOException {
    String table = ask.get("table").asText();
    Bytes key = bytes(ask.get("turn"));
    var turn = new AtomicLong();
    Outcome outcome =
        client.transact(
            tx -> {
              turn.set(tx.get(table, key).map(Bytes::asLong).orElse(0L));
              tx.put(table, key, Bytes.ofLong(turn.get() + 1));
              tx.add(table, bytes(ask.get("id")), 1, 0, Long.MAX_VALUE);
            });
    return outcome(outcome, TxStatus.COMMITTED).put("turn", turn.get());
  }

  private static ObjectNode lookUp(TidemarkClient client, String request) throws IOException {
    Optional<Outcome> found = client.lookUp(request);
    return found.isEmpty()
        ? object().put("error", "NOT_FOUND")
        : outcome(found.get(), TxStatus.COMMITTED);
  }

  private static ObjectNode outcome(Outcome outcome, TxStatus status) throws IOException {
    return status(status)
        .put("txid", outcome.id().toString())
        .put("declined", outcome.declined())
        .put("cancelled", outcome.cancelled())
        .put("duplicate", outcome.duplicate())
        .set("result", outcome.json().isEmpty() ? null : JSON.readTree(outcome.json().array()));
  }

  private static ObjectNode get(TidemarkClient client, JsonNode ask) {
    List<TableKey> keys =
        ask.get("keys")
            .valueStream()
            .map(pair -> new TableKey(pair.get(0).asText(), bytes(pair.get(1))))
            .toList();
    var read = client.getAll(keys, view(ask));
    ObjectNode reply = point(read.asOf(), read.committed());
    ArrayNode values = reply.putArray("values");
    for (Optional<Row> row : read.value()) {
      values.add(row.map(Bridge::row).orElseGet(Bridge::object).put("found", row.isPresent()));
    }
    return reply;
  }

  private static ObjectNode scan(TidemarkClient client, JsonNode ask) {
    JsonNode range = ask.get("range");
    String table = range.get(0).asText();
    Rows rows =
        ask.has("payee")
            ? client.lookup(table, "l.payee", bytes(ask.get("payee")), view(ask))
            : client.scan(table, new KeyRange(bytes(range.get(1)), bytes(range.get(2))), view(ask));
    List<ObjectNode> found = rows.stream().map(Bridge::row).toList();
    return point(rows.asOf(), rows.committed()).set("rows", JSON.valueToTree(found));
  }

  /** One feed serves a client's whole run, so that it has to move between nodes by itself. */
  private ObjectNode feed(int number, TidemarkClient client, JsonNode ask)
      throws InterruptedException {
    List<String> tables = ask.get("tables").valueStream().map(JsonNode::asText).toList();
    Feed feed = feeds.computeIfAbsent(number, _ -> client.feed(id(ask.get("after")), tables));
    ObjectNode reply = object();
    ArrayNode changes = reply.putArray("changes");
    try {
      for (Change change : feed.poll(Duration.ofMillis(500))) {
        changes
            .addObject()
            .put("txid", change.id().toString())
            .put("table", change.table())
            .put("key", change.key().array())
            .put("value", change.value() == null ? null : change.value().array())
            .put("deleted", change.value() == null);
      }
    } catch (TidemarkException e) {
      feeds.remove(number).close();
      throw e;
    }
    return reply.put("through", feed.position().toString());
  }

  private static View view(JsonNode ask) {
    if (ask.has("at")) {
      return View.at(id(ask.get("at")));
    }
    View view =
        switch (ask.get("view").asText()) {
          case "current" -> View.CURRENT;
          case "committed" -> View.COMMITTED;
          default -> View.LINEARIZABLE;
        };
    return ask.has("after") ? view.after(id(ask.get("after"))) : view;
  }

  private static ObjectNode status(TxStatus status) {
    return object()
        .put(
            "status",
            switch (status) {
              case PENDING -> "Pending";
              case COMMITTED -> "Committed";
              case INVALID -> "Invalid";
            });
  }

  private static ObjectNode row(Row row) {
    return object()
        .put("key", row.key().array())
        .put("value", row.value().array())
        .put("version", row.version().toString());
  }

  private static ObjectNode point(TxId asOf, boolean committed) {
    return object().put("as_of", asOf.toString()).put("committed", committed);
  }

  private static TxId id(JsonNode text) {
    return TxId.parse(text.asText());
  }

  private static Bytes bytes(JsonNode text) {
    return Bytes.utf8(text.asText());
  }

  private static ObjectNode object() {
    return JSON.createObjectNode();
  }
}
