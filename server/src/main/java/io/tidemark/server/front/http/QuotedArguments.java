package io.tidemark.server.front.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JavaType;
import com.google.common.primitives.Primitives;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.store.Catalog;
import io.tidemark.store.txn.request.QuotedNumbers;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Call;
import io.tidemark.wire.v1.Request;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Takes the quotes off the numbers in a call's arguments, for a caller that asked for {@link
 * NumbersAsStrings}. The procedure's argument type says which strings those are, so an amount of
 * {@code "5"} becomes a number and a message of {@code "5"} stays text. The call is then the same
 * request as if it had been sent with numbers, on any interface. Not thread-safe.
 */
public final class QuotedArguments {
  private final Function<String, Optional<Application>> ownerOf;
  private final Map<JavaType, Map<String, JavaType>> fieldsByType = new HashMap<>();

  // Of the call at hand.
  private List<Procedure<?>> proceduresOfApplication = List.of();
  private byte[] unquoted = new byte[0];

  /** {@code ownerOf} finds a procedure's application. A call without one keeps its quotes. */
  public QuotedArguments(Function<String, Optional<Application>> ownerOf) {
    this.ownerOf = ownerOf;
  }

  static QuotedArguments in(Catalog catalog) {
    List<Application> applications = catalog.applications();
    return new QuotedArguments(
        procedure -> {
          String owner = catalog.ownerOf(procedure);
          return applications.stream().filter(each -> each.name().equals(owner)).findFirst();
        });
  }

  /** The call or the query, with numbers in place of those strings. */
  public Request unquote(Request request) {
    Request.Builder plain = request.toBuilder();
    Call.Builder call =
        request.hasQuery()
            ? plain.getQueryBuilder().getCallBuilder()
            : plain.getWriteBuilder().getCallBuilder();
    Bytes arguments = unquote(call.getProcedure(), Wire.bytes(call.getArguments()));
    call.setArguments(
        Wire.bytes(
            request.getWrite().getRequestId().isEmpty()
                ? arguments
                : QuotedNumbers.mark(arguments)));
    return plain.build();
  }

  /** What is wrong with the call in any other way is left for its run to refuse. */
  private Bytes unquote(String procedure, Bytes json) {
    proceduresOfApplication =
        ownerOf.apply(procedure).map(Application::procedures).orElse(List.of());
    List<JavaType> called =
        proceduresOfApplication.stream()
            .filter(each -> each.name().equals(procedure))
            .map(QuotedArguments::argumentsOf)
            .toList();
    unquoted = json.array().clone();
    try (JsonParser in = Json.parser(json)) {
      in.nextToken();
      walk(in, called);
      return Bytes.wrap(unquoted);
    } catch (IOException | IllegalArgumentException _) {
      return json;
    }
  }

  /** Passes over the parser's value, which is to be bound to one of these types. */
  private void walk(JsonParser in, List<JavaType> types) throws IOException {
    if (types.isEmpty()) {
      in.skipChildren();
    } else if (in.hasToken(JsonToken.START_OBJECT)) {
      for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
        String field = name;
        in.nextToken();
        walk(in, types.stream().flatMap(type -> typesOf(field, type)).distinct().toList());
      }
    } else if (in.hasToken(JsonToken.START_ARRAY)) {
      List<JavaType> elements =
          types.stream().map(JavaType::getContentType).filter(Objects::nonNull).toList();
      while (in.nextToken() != JsonToken.END_ARRAY) {
        walk(in, elements);
      }
    } else if (in.hasToken(JsonToken.VALUE_STRING)
        && types.stream().allMatch(QuotedArguments::isNumber)
        && QuotedNumbers.NUMBER.matcher(in.getText()).matches()) {
      blankQuotes((int) in.currentTokenLocation().getByteOffset(), in.getTextLength());
    }
  }

  /** Digits that are written as escapes take more room than that, and stay a string. */
  private void blankQuotes(int opening, int length) {
    int closing = opening + length + 1;
    if (opening >= 0 && unquoted[opening] == '"' && unquoted[closing] == '"') {
      unquoted[opening] = ' ';
      unquoted[closing] = ' ';
    }
  }

  /** An untyped field {@code arguments}, as in a batch, is for any procedure of the application. */
  private Stream<JavaType> typesOf(String field, JavaType type) {
    JavaType found =
        type.isContainerType()
            ? type.getContentType()
            : fieldsByType.computeIfAbsent(type, QuotedArguments::fieldsOf).get(field);
    return found != null && found.isJavaLangObject() && field.equals("arguments")
        ? proceduresOfApplication.stream().map(QuotedArguments::argumentsOf)
        : Stream.ofNullable(found);
  }

  private static Map<String, JavaType> fieldsOf(JavaType type) {
    Map<String, JavaType> fields = new HashMap<>();
    Json.MAPPER
        .getDeserializationConfig()
        .introspect(type)
        .findProperties()
        .forEach(field -> fields.put(field.getName(), field.getPrimaryType()));
    return fields;
  }

  private static JavaType argumentsOf(Procedure<?> procedure) {
    return Json.MAPPER.constructType(procedure.arguments());
  }

  private static boolean isNumber(JavaType type) {
    return Number.class.isAssignableFrom(Primitives.wrap(type.getRawClass()));
  }
}
