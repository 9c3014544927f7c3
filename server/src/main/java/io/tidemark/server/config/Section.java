package io.tidemark.server.config;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** One TOML table being read. It knows its own name, so that each complaint names the setting. */
final class Section {
  private final String prefix;
  private final JsonNode table;

  /** Refuses any key but {@code known}, so that a typing mistake never selects a default. */
  Section(String prefix, JsonNode table, String... known) {
    this.prefix = prefix;
    this.table = table;
    for (String key : table.propertyStream().map(Map.Entry::getKey).toList()) {
      if (!List.of(known).contains(key)) {
        throw new ConfigException(
            prefix + key, "is unknown; the settings here are " + String.join(", ", known));
      }
    }
  }

  <T> T required(String key, Function<String, T> parser) {
    if (!table.has(key)) {
      throw new ConfigException(prefix + key, "is missing");
    }
    return parse(prefix + key, table.get(key), parser);
  }

  <T> T optional(String key, Function<String, T> parser, T fallback) {
    return table.has(key) ? required(key, parser) : fallback;
  }

  /** False if the file leaves it out. */
  boolean flag(String key) {
    if (table.has(key) && !table.get(key).isBoolean()) {
      throw new ConfigException(prefix + key, "must be true or false, without quotes");
    }
    return table.path(key).booleanValue();
  }

  <T> List<T> list(String key, Function<String, T> parser) {
    return array(key).stream().map(item -> parse(prefix + key, item, parser)).toList();
  }

  /** The table under {@code key}, which is empty if the file leaves it out. */
  Section section(String key, String... known) {
    return child(prefix + key, table.path(key), known);
  }

  /** The tables written as {@code [[key]]}, numbered from 1 in complaints. */
  List<Section> sections(String key, String... known) {
    var sections = new ArrayList<Section>();
    for (JsonNode item : array(key)) {
      sections.add(child(prefix + key + "[" + (sections.size() + 1) + "]", item, known));
    }
    return sections;
  }

  private List<JsonNode> array(String key) {
    if (table.has(key) && !table.get(key).isArray()) {
      throw new ConfigException(prefix + key, "must be a list");
    }
    return table.path(key).valueStream().toList();
  }

  private static Section child(String setting, JsonNode value, String... known) {
    if (!value.isObject() && !value.isMissingNode()) {
      throw new ConfigException(setting, "must be a table");
    }
    return new Section(setting + ".", value, known);
  }

  private static <T> T parse(String setting, JsonNode value, Function<String, T> parser) {
    if (!value.isTextual()) {
      throw new ConfigException(setting, "must be text in quotes, not " + value);
    }
    try {
      return parser.apply(value.textValue());
    } catch (IllegalArgumentException e) {
      throw new ConfigException(setting, "is wrong: " + e.getMessage());
    }
  }
}
