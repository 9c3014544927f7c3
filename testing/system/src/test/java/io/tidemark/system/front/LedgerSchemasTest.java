package io.tidemark.system.front;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.ledger.Cycles;
import io.tidemark.ledger.Holdings;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.LedgerEvent;
import io.tidemark.ledger.Liquidity;
import io.tidemark.ledger.Netting;
import io.tidemark.ledger.PaymentLookUp;
import io.tidemark.ledger.Queries;
import io.tidemark.ledger.ReferenceSearch;
import io.tidemark.ledger.Rules;
import io.tidemark.ledger.Statements;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.yaml.snakeyaml.Yaml;

/** Holds the ledger's schemas in docs/openapi.yaml against its records. */
class LedgerSchemasTest {
  private static final Map<String, Class<?>> RESULTS =
      Map.ofEntries(
          Map.entry(Ledger.ACCOUNT, Queries.Statement.class),
          Map.entry(Ledger.BALANCES, Holdings.Balances.class),
          Map.entry(Ledger.PLACED_HOLDS, Holdings.PlacedHolds.class),
          Map.entry(Ledger.HOLDS, Queries.OpenHolds.class),
          Map.entry(Ledger.POSITIONS, Queries.Positions.class),
          Map.entry(Ledger.LIQUIDITY, Liquidity.Page.class),
          Map.entry(Ledger.CYCLE, Cycles.Closed.class),
          Map.entry(Ledger.CYCLES, Cycles.Page.class),
          Map.entry(Ledger.PAYMENT, PaymentLookUp.Found.class),
          Map.entry(Ledger.PAYMENTS, Queries.Payments.class),
          Map.entry(Ledger.ENDED_HOLDS, Queries.EndedHolds.class),
          Map.entry(Ledger.NETTINGS, Queries.Nettings.class),
          Map.entry(Ledger.STATEMENT, Statements.Page.class),
          Map.entry(Ledger.CHECK_NET, Netting.Check.class),
          Map.entry(Ledger.BANKS, Queries.BankList.class),
          Map.entry(Ledger.RULES, Rules.class),
          Map.entry(Ledger.MAY_SPEND, Boolean.class));

  private static final String SCHEMA = "/content/application~1json/schema";

  private final JsonNode description;

  LedgerSchemasTest() throws IOException {
    Object yaml = new Yaml().load(Files.readString(Path.of("../../docs/openapi.yaml")));
    description = Json.MAPPER.valueToTree(yaml);
  }

  @Test
  void everyProcedureHasItsArgumentsAndEveryQueryItsResult() {
    for (Procedure<?> procedure : new Ledger().procedures()) {
      String name = procedure.name();
      String path = (procedure.isQuery() ? "/v1/query/" : "/v1/call/") + name;
      JsonNode operation = description.get("paths").path(path).path("post");
      boolean isLeaders = name.equals(Ledger.LAPSE) || name.equals(Ledger.FINISH_CLOSE);
      if (!procedure.arguments().equals(Queries.All.class) && !isLeaders) {
        JavaType arguments = Json.MAPPER.constructType(procedure.arguments());
        JsonNode schema = resolve(operation.at("/requestBody" + SCHEMA));
        assertDescribes(schema, arguments, name);
        assertThat(schema.get("properties")).as(name).hasSameSizeAs(fieldsOf(arguments));
      }
      if (procedure.isQuery()) {
        JsonNode result = resolve(operation.at("/responses/200" + SCHEMA)).at("/properties/result");
        assertDescribes(result, Json.MAPPER.constructType(RESULTS.get(name)), name + "'s result");
      }
    }
  }

  @Test
  void theResultOfTheSearchByReferenceIsDescribed() {
    JavaType page = Json.MAPPER.constructType(ReferenceSearch.Page.class);
    assertDescribes(description.at("/components/schemas/PaymentResult"), page, "a page");
  }

  @Test
  void everyFieldOfEveryEventIsDescribed() {
    for (Class<?> event : LedgerEvent.class.getPermittedSubclasses()) {
      JsonNode schema = description.at("/components/schemas/LedgerEvent");
      assertDescribes(schema, Json.MAPPER.constructType(event), event.getSimpleName());
    }
  }

  private void assertDescribes(JsonNode given, JavaType type, String place) {
    JsonNode schema = resolve(given);
    String kind = schema.path("type").asText();
    assertThat(kind).as(place).isEqualTo(kindOf(type));
    if (type.isContainerType()) {
      String content = kind.equals("array") ? "items" : "additionalProperties";
      assertDescribes(schema.path(content), type.getContentType(), place + "[]");
    } else if (kind.equals("object")) {
      for (BeanPropertyDefinition field : fieldsOf(type)) {
        String name = field.getName();
        assertDescribes(
            schema.at("/properties/" + name), field.getPrimaryType(), place + "." + name);
      }
    }
  }

  private static String kindOf(JavaType type) {
    return switch (type.getRawClass().getSimpleName()) {
      case "long", "Long", "int", "Integer" -> "integer";
      case "boolean", "Boolean" -> "boolean";
      case "List" -> "array";
      case "Map" -> "object";
      case "Object" -> "";
      default -> type.isRecordType() && !type.hasRawClass(TxId.class) ? "object" : "string";
    };
  }

  private static List<BeanPropertyDefinition> fieldsOf(JavaType type) {
    return Json.MAPPER.getSerializationConfig().introspect(type).findProperties();
  }

  private JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? description.at(node.get("$ref").asText().substring(1)) : node;
  }
}
