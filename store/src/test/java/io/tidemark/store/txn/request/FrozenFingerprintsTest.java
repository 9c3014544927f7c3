package io.tidemark.store.txn.request;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.json.JsonDocument;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** A call has the fingerprint that release 0.2.0 stored for it, so its resend is recognised. */
class FrozenFingerprintsTest {
  private static final HashFunction GUAVA = Hashing.farmHashFingerprint64();
  private static final JsonFactory JACKSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  private static final List<String> WORDS =
      List.of(
          "true false null 0 -0 7 -12 1.50 -0.0 1e5 1E+5 2e-03 99999999999999999999".split(" "));
  private static final List<String> PIECES_OF_TEXT =
      List.of(
          "\\\" \\\\ \\/ \\b \\f \\n \\r \\t \\u0000 \\u0041 \\u00e9 \\ud83d\\uDE00 é € 😀"
              .split(" "));

  @Property(tries = 50_000)
  void anyArgumentsHaveTheFingerprintOfTheSecondRelease(@ForAll Random random) {
    byte[] arguments = document(random);
    var call = new Operation.Call("pay", Bytes.wrap(arguments));

    assertThat(Fingerprints.of(Request.of(new Principal("a", Role.MEMBER), call)))
        .as("%s", call)
        .isEqualTo(31 * (31 * asReleased(arguments) + "pay".hashCode()) + "MEMBER".hashCode());
  }

  @Test
  void theRandomArgumentsTakeBothTheFastPathAndJacksons() {
    var random = new Random(1);
    assertThat(
            Stream.generate(() -> JsonDocument.scan(document(random)))
                .limit(1_000)
                .filter(JsonDocument::hasTokens)
                .count())
        .isBetween(500L, 900L);
  }

  @Test
  void asciiOfEveryLengthHashesAsInGuava() {
    var random = new Random(1);
    for (int length = 0; length < 1_000; length++) {
      byte[] text = new byte[3 + length];
      for (int i = 0; i < text.length; i++) {
        text[i] = (byte) random.nextInt(128);
      }
      assertThat(FarmHash.ofAscii(text, 3, text.length))
          .as("%d characters", length)
          .isEqualTo(GUAVA.hashUnencodedChars(new String(text, 3, length, US_ASCII)).asLong());
    }
  }

  private static byte[] document(Random random) {
    String json = value(random, random.nextInt(10) == 0 ? 4 : 2, 3);
    byte[] bytes = json.getBytes(random.nextInt(50) == 0 ? UTF_16 : UTF_8);
    while (random.nextInt(3) == 0) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    }
    return bytes;
  }

  /** One of the first {@code kinds} of: an object, an array, a word or a string. */
  private static String value(Random random, int kinds, int depth) {
    int size = depth == 0 ? 0 : random.nextInt(4);
    Stream<String> items = Stream.generate(() -> value(random, 4, depth - 1)).limit(size);
    return switch (random.nextInt(kinds)) {
      case 0 -> items.map(item -> string(random) + ": " + item).collect(joining(",", "{", "}\n"));
      case 1 -> items.collect(joining(",\t", "[", "]"));
      case 2 -> WORDS.get(random.nextInt(WORDS.size()));
      default -> string(random);
    };
  }

  private static String string(Random random) {
    var text = new StringBuilder("\"");
    for (int parts = random.nextInt(4); parts > 0; parts--) {
      random.ints(random.nextInt(1 << random.nextInt(8)), 'a', 'z').forEach(text::appendCodePoint);
      if (random.nextInt(3) == 0) {
        text.append(PIECES_OF_TEXT.get(random.nextInt(PIECES_OF_TEXT.size())));
      }
    }
    return text.append('"').toString();
  }

  /** The code of release 0.2.0, from here to the end. Never change it. */
  private static long asReleased(byte[] arguments) {
    try (JsonParser parser = JACKSON.createParser(arguments)) {
      if (parser.nextToken() != null) {
        long value = valueAt(parser);
        if (parser.nextToken() == null) {
          return value;
        }
      }
    } catch (IOException notJson) {
      // The arguments count as bytes.
    }
    return GUAVA.hashBytes(arguments).asLong();
  }

  private static long valueAt(JsonParser parser) throws IOException {
    long hash = 0;
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        while (parser.nextToken() != JsonToken.END_OBJECT) {
          long name = textAt(parser);
          parser.nextToken();
          hash += mix(name, valueAt(parser));
        }
        yield mix('{', hash);
      }
      case START_ARRAY -> {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          hash = mix(hash, valueAt(parser));
        }
        yield mix('[', hash);
      }
      default -> mix(parser.hasToken(JsonToken.VALUE_STRING) ? '"' : ' ', textAt(parser));
    };
  }

  private static long textAt(JsonParser parser) throws IOException {
    return GUAVA.hashUnencodedChars(parser.getText()).asLong();
  }

  private static long mix(long first, long second) {
    return GUAVA.newHasher(2 * Long.BYTES).putLong(first).putLong(second).hash().asLong();
  }
}
