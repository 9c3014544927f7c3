package io.tidemark.api.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Finds the tokens in JSON that the node has written, so that it can add to those very bytes. */
public final class WrittenJson {
  /**
   * It has been accepted as it is, so none of the limits on a request's JSON apply. Nor is there a
   * table of names, which refuses many that are alike.
   */
  private static final JsonFactory UNLIMITED =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .build())
          .build();

  private WrittenJson() {}

  /**
   * Its offsets, numbers and ASCII are true. Other text may not be: Jackson writes half a surrogate
   * pair in a name and refuses to read it, so such escapes are read as other letters.
   */
  public static JsonParser tokensOf(byte[] json) throws IOException {
    String masked = new String(json, ISO_8859_1).replace("\\uD", "\\uE").replace("\\ud", "\\ue");
    return UNLIMITED.createParser(masked.toCharArray()); // One character for each byte.
  }

  /** All names that the mapper may write for a plain record's own fields. Empty for other types. */
  public static Optional<List<String>> namesOf(Class<?> type, ObjectMapper mapper) {
    if (!type.isRecord() || !PlainTypes.isPlain(type)) {
      return Optional.empty();
    }
    return Optional.of(
        mapper
            .getSerializationConfig()
            .introspect(mapper.constructType(type))
            .findProperties()
            .stream()
            .map(BeanPropertyDefinition::getName)
            .toList());
  }

  /** Where the parser's token starts. */
  public static int offsetOf(JsonParser tokens) {
    return (int) tokens.currentTokenLocation().getCharOffset();
  }
}
