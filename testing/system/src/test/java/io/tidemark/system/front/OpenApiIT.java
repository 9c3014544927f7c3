package io.tidemark.system.front;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.JsonSchemaFactory;
import com.networknt.schema.SpecVersion;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.system.front.Https.Answer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.yaml.snakeyaml.Yaml;

/** Holds docs/openapi.yaml against a node: every route, parameter, example and reply. */
@ExtendWith(Rig.Shared.class)
@Timeout(180)
class OpenApiIT {
  private static final Path ROUTES =
      Path.of("../../server/src/main/java/io/tidemark/server/front/http/HttpRoutes.java");

  /**
   * Operations that a cluster with no archive, no application and no notary refuses. Their errors
   * are checked instead.
   */
  private static final Set<String> REFUSED =
      Set.of("syncArchive", "waiveArchive", "scanIndex", "notarise");

  /** The server routes events by an application's name, so its source does not spell this out. */
  private static final String EVENTS = "GET /v1/ledger";

  private record Operation(String method, String path, JsonNode item, JsonNode spec) {
    String id() {
      return spec.get("operationId").asText();
    }
  }

  private final JsonNode description;

  /** Parameters whose values come from the running cluster, by name. */
  private final Map<String, String> live = new HashMap<>();

  OpenApiIT() throws IOException {
    Object yaml = new Yaml().load(Files.readString(Path.of("../../docs/openapi.yaml")));
    description = Json.MAPPER.valueToTree(yaml);
    // A reply may have no field that is not described.
    for (JsonNode schema : description.findParents("properties")) {
      forbidOtherFields(schema);
    }
  }

  @Test
  void itDescribesEveryRouteAndEveryError() throws IOException {
    List<String> served =
        Pattern.compile("\"([A-Z]+ /v1/[a-z-]+)")
            .matcher(Files.readString(ROUTES))
            .results()
            .map(match -> match.group(1))
            .toList();

    assertThat(operations().map(op -> op.method() + " /v1/" + op.path().split("/", -1)[2]))
        .hasSameElementsAs(Stream.concat(served.stream(), Stream.of(EVENTS)).toList());
    assertThat(description.at("/components/schemas/Error/properties/error/enum"))
        .map(JsonNode::asText)
        .hasSameElementsAs(Arrays.stream(ErrorCode.values()).map(Enum::name).toList());
  }

  @Test
  void everyOperationTakesItsParametersAndAnswersAsDescribed(Rig rig) throws Exception {
    Https node = rig.https(rig.follower(), rig.admin());
    Https member = rig.https(rig.follower(), rig.member("north"));
    live.put("after", node.put("/v1/kv/notes/greeting", "first").ok().text("txid"));
    live.put("Tidemark-First-Attempt-Ms", Long.toString(System.currentTimeMillis()));
    live.put("request_id", "put");

    for (Operation operation : operations().toList()) {
      String now = node.put("/v1/kv/notes/greeting", "again").ok().text("txid");
      live.putAll(
          Map.of("at", now, "txid", now, "through", now, "Idempotency-Key", operation.id()));
      if (operation.id().equals("receipt")) {
        String account = "{\"account\": \"north/proved\", \"currency\": \"EUR\", \"balance\": 1}";
        String opening = "{\"accounts\": [" + account + "]}";
        live.put("txid", node.post("/v1/call/ledger.open", opening).ok().text("txid"));
      }
      Answer answer = send(operation.id().equals("call") ? member : node, operation);

      assertThat(answer.code() == 200)
          .as("%s: %s", operation.id(), answer)
          .isNotEqualTo(REFUSED.contains(operation.id()));
      assertThat(answer.code()).as(operation.id()).isNotEqualTo(404);
      check(operation, answer);
      if (operation.id().equals("pin")) {
        live.put("pin_id", answer.text("pin_id"));
      }
    }
  }

  @Test
  void errorsAreAsDescribed(Rig rig) throws Exception {
    Https node = rig.https(rig.follower(), rig.admin());

    for (Answer error :
        List.of(
            node.get("/v1/kv/notes/absent"),
            node.get("/v1/tx/999999.999999999"),
            node.put("/v1/kv/notes/k?wait=never", ""))) {
      requireValid(error.body(), description.at("/components/schemas/Error"), error.json());
    }
  }

  private Stream<Operation> operations() {
    return description.get("paths").properties().stream()
        .flatMap(
            path ->
                path.getValue().properties().stream()
                    .filter(method -> method.getValue().has("operationId"))
                    // Those tagged are the ledger's calls, which LedgerSchemasTest checks.
                    .filter(method -> !method.getValue().has("tags"))
                    .map(
                        method ->
                            new Operation(
                                method.getKey().toUpperCase(Locale.ROOT),
                                path.getKey(),
                                path.getValue(),
                                method.getValue())));
  }

  /** Sends every parameter for which there is a value, as the node refuses unknown ones. */
  private Answer send(Https node, Operation operation) {
    String path = operation.path();
    var query = new StringJoiner("&", "?", "").setEmptyValue("");
    List<String> headers = new ArrayList<>();
    for (JsonNode owner : List.of(operation.item(), operation.spec())) {
      for (JsonNode listed : owner.path("parameters")) {
        JsonNode parameter = resolve(listed);
        String name = parameter.get("name").asText();
        String example =
            parameter.path("example").asText(parameter.at("/schema/enum/0").asText(""));
        String value = live.getOrDefault(name, example);
        switch (value.isEmpty() ? "nowhere" : parameter.get("in").asText()) {
          case "path" -> path = path.replace("{" + name + "}", value);
          case "query" -> query.add(name + "=" + value);
          case "header" -> headers.addAll(List.of(name, value));
          default -> {}
        }
      }
    }
    var response =
        node.send(
            operation.method(),
            path + query,
            body(operation),
            BodyHandlers.ofInputStream(),
            headers.toArray(String[]::new));
    try (var text = new BufferedReader(new InputStreamReader(response.body(), UTF_8))) {
      return new Answer(response.statusCode(), text.readLine());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String body(Operation operation) {
    for (JsonNode content : operation.spec().at("/requestBody/content")) {
      JsonNode example = content.get("example");
      if (content.has("schema")) {
        requireValid(operation.id(), content.get("schema"), example);
      }
      return example.isTextual() ? example.asText() : example.toString();
    }
    return "";
  }

  private void check(Operation operation, Answer answer) {
    JsonNode responses = operation.spec().get("responses");
    for (JsonNode content :
        resolve(responses.get(answer.code() == 200 ? "200" : "default")).get("content")) {
      if (content.has("schema") && !content.at("/schema/format").asText().equals("binary")) {
        requireValid(operation.id(), content.get("schema"), answer.json());
      }
    }
  }

  private void requireValid(String what, JsonNode schema, JsonNode value) {
    ObjectNode whole = schema.deepCopy();
    whole.set("components", description.get("components"));
    var validator = JsonSchemaFactory.getInstance(SpecVersion.VersionFlag.V202012).getSchema(whole);
    assertThat(validator.validate(value)).as("%s: %s", what, value).isEmpty();
  }

  private JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? description.at(node.get("$ref").asText().substring(1)) : node;
  }

  private static void forbidOtherFields(JsonNode schema) {
    ((ObjectNode) schema).putIfAbsent("additionalProperties", Json.MAPPER.valueToTree(false));
    schema.get("properties").findParents("properties").forEach(OpenApiIT::forbidOtherFields);
  }
}
