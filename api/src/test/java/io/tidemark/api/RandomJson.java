package io.tidemark.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;

/** Makes documents for a type, in any spelling. About half have a fault, or are nearly faulty. */
final class RandomJson {
  private static final List<String> ODD_VALUES =
      List.of(
          """
          null true false 0 -0 01 - +1 1. .5 1e 1.0 1E2 -0.0 1e999 1e-999 1e2147483648 0e-2147483647
          2147483647 2147483648 -2147483648 -2147483649 999999999999999999 9223372036854775807
          9223372036854775808 -9223372036854775808 -9223372036854775809 9007199254740993 NaN tru
          nulll "" "1" "true" "null" "NaN" "\\ud800" "\\udc00\\ud800" "\\ud83dx" "\\x" "\\u12" "QQ"
          "QQ=" "QR==" "QQ==QQ==" "====" "Q-_Q" "1-2-3-4-5" "0" "admin" [] {} [null] [1,] [,1] {,}
          {"a":1,"a":1} {"a":{"b":1,"\\u0062":2}} {"a":[1,{"b":null}]} [[[[]]]] /**/1 'a'"""
              .split("\\s"));

  private static final int[] CHARACTERS =
      "ab /\"\\\b\f\n\r\t\0\037\177\200é\377\u0100\u07ff\u0800€\ud7ff\ue000\uffff😀\udbff\udfff"
          .codePoints()
          .toArray();

  private static final int[] ODD_BYTES = {
    0, '\t', ' ', '"', ',', ':', '\\', ']', '}', 0x80, 0x90, 0xA0, 0xBF, 0xC0, 0xE0, 0xED, 0xF0,
    0xF4, 0xFF
  };

  private final Random random;

  /** One choice in so many is a fault. */
  private final int rarity;

  RandomJson(long seed) {
    random = new Random(seed);
    rarity = pick(List.of(10, 60, 300, 10_000));
  }

  Bytes document(Class<?> type) {
    byte[] bytes = spaced(value(type)).getBytes(UTF_8);
    switch (random.nextInt(20)) {
      case 0 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 2));
      case 1, 2 ->
          bytes[random.nextInt(bytes.length)] = (byte) ODD_BYTES[random.nextInt(ODD_BYTES.length)];
      default -> {}
    }
    return Bytes.wrap(bytes);
  }

  private String value(Type type) {
    if (isFault()) {
      return pick(ODD_VALUES);
    }
    if (type instanceof ParameterizedType container) {
      Type[] within = container.getActualTypeArguments();
      boolean isMap = container.getRawType().equals(Map.class);
      List<String> items = new ArrayList<>();
      for (int left = random.nextInt(4); left > 0; left--) {
        String item = random.nextInt(10) == 0 ? "null" : value(within[within.length - 1]);
        items.add(isMap ? field(text(), item) : spaced(item));
      }
      return (isMap ? "{" : "[") + spaced(String.join(",", items)) + (isMap ? "}" : "]");
    }
    Class<?> own = (Class<?>) type;
    return own.isRecord() && own != TxId.class ? object(own) : scalar(own);
  }

  private String object(Class<?> type) {
    List<String> fields = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      JsonProperty renamed = component.getAccessor().getAnnotation(JsonProperty.class);
      String name =
          renamed != null
              ? renamed.value()
              : component.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT);
      boolean isLeftOut = component.getType().isPrimitive() ? isFault() : random.nextInt(3) == 0;
      for (int times = isLeftOut ? 0 : isFault() ? 2 : 1; times > 0; times--) {
        fields.add(
            field(isFault() ? component.getName() : name, value(component.getGenericType())));
      }
    }
    while (random.nextInt(15) == 0) {
      fields.add(field(pick(List.of("other", "total", "é")), pick(ODD_VALUES)));
    }
    if (random.nextBoolean()) {
      Collections.shuffle(fields, random);
    }
    return "{" + spaced(String.join(",", fields)) + "}";
  }

  private String scalar(Class<?> type) {
    long number = random.nextLong() >> random.nextInt(Long.SIZE);
    if (type == long.class || type == Long.class) {
      return "" + number;
    }
    if (type == int.class || type == Integer.class) {
      return "" + (int) number;
    }
    if (type == double.class || type == Double.class || type == BigDecimal.class) {
      return pick(List.of("" + number, number + ".50", "" + Double.longBitsToDouble(number)));
    }
    if (type == boolean.class || type == Boolean.class) {
      return "" + random.nextBoolean();
    }
    if (type == Bytes.class || type == byte[].class) {
      return quoted(Base64.getEncoder().encodeToString(text().getBytes(UTF_8)));
    }
    Map<Class<?>, Object> asText =
        Map.of(
            Instant.class, Instant.ofEpochMilli(number),
            LocalDate.class, LocalDate.ofEpochDay((short) number),
            Duration.class, Duration.ofNanos(number),
            UUID.class, new UUID(number, random.nextLong()),
            TxId.class, new TxId(2, number >>> 8));
    return quoted(
        String.valueOf(
            type.isEnum()
                ? pick(List.of(type.getEnumConstants()))
                : asText.getOrDefault(type, text())));
  }

  private String text() {
    var text = new StringBuilder();
    for (int parts = random.nextInt(4); parts > 0; parts--) {
      random.ints(random.nextInt(20), 'a', 'z').forEach(text::appendCodePoint);
      if (random.nextBoolean()) {
        text.appendCodePoint(CHARACTERS[random.nextInt(CHARACTERS.length)]);
      }
    }
    return text.toString();
  }

  private String field(String name, String value) {
    return spaced(quoted(name)) + ":" + spaced(value);
  }

  private String quoted(String text) {
    var json = new StringBuilder("\"");
    for (int character : text.codePoints().toArray()) {
      int known = "\"\\/\b\f\n\r\t".indexOf(character);
      if (random.nextInt(character > 0x7F ? 3 : 60) == 0 || (character < ' ' && known < 0)) {
        for (char half : Character.toChars(character)) {
          json.append((random.nextBoolean() ? "\\u%04x" : "\\u%04X").formatted((int) half));
        }
      } else if (known >= 0) {
        json.append('\\').append("\"\\/bfnrt".charAt(known));
      } else {
        json.appendCodePoint(character);
      }
    }
    return json.append('"').toString();
  }

  private String spaced(String json) {
    List<String> blanks = List.of("", "", "", "", " ", "\r\n\t");
    return pick(blanks) + json + pick(blanks);
  }

  private boolean isFault() {
    return random.nextInt(rarity) == 0;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
