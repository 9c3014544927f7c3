package io.tidemark.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks on arguments. Each failure is a refusal that names the field. */
final class Require {
  /** The most UTF-8 in a payment's message or an account's details. */
  static final int TEXT_BYTES = 8 << 10;

  private Require() {}

  static <T> T present(String field, @Nullable T value) {
    if (value == null) {
      throw TidemarkException.badRequest(field + " is missing");
    }
    return value;
  }

  /** An account or a hold: {@code BANK/NAME}. */
  static void owned(String field, @Nullable String value) {
    String name = present(field, value);
    int slash = name.indexOf('/');
    if (!Names.isValid(name, 0, slash) || !Names.isValid(name, slash + 1, name.length())) {
      throw TidemarkException.badRequest(
          "%s must be BANK/NAME, each of 1 to %d letters, digits, '.', '-' or '_' and starting with a letter or digit, not %s"
              .formatted(field, Limits.NAME_CHARS, Bytes.utf8(name)));
    }
  }

  static void name(String field, @Nullable String value) {
    Names.require(field, present(field, value));
  }

  static void cycle(@Nullable String value) {
    if (!present("cycle", value).matches("[!-~]{1," + Limits.NAME_CHARS + "}")) {
      throw TidemarkException.badRequest(
          "cycle must be 1 to %s printable ASCII characters with no space, not %s"
              .formatted(Limits.NAME_CHARS, Bytes.utf8(present("cycle", value))));
    }
  }

  static void currency(@Nullable String value) {
    String code = present("currency", value);
    boolean valid = code.length() == 3;
    for (int i = 0; valid && i < code.length(); i++) {
      valid = code.charAt(i) >= 'A' && code.charAt(i) <= 'Z';
    }
    if (!valid) {
      throw TidemarkException.badRequest(
          "currency must be three capital letters, such as EUR, not " + Bytes.utf8(code));
    }
  }

  static void atLeast(String field, long value, long min) {
    if (value < min) {
      throw TidemarkException.badRequest(field + " must be at least " + min + ", not " + value);
    }
  }

  /** Money going from one account to another. */
  static void movement(String from, String to, long amount, String currency) {
    owned("from", from);
    owned("to", to);
    atLeast("amount", amount, 1);
    currency(currency);
    if (from.equals(to)) {
      throw TidemarkException.badRequest("from and to are the same account, " + from);
    }
  }

  static void text(String field, @Nullable String value) {
    // A char takes at most three bytes, so ordinary messages need not be encoded to be measured.
    if (value != null && value.length() > TEXT_BYTES / 3) {
      Limits.require("the size of " + field, value.getBytes(UTF_8).length, TEXT_BYTES);
    }
  }

  static <T> List<T> items(String field, @Nullable List<T> value, int max) {
    List<T> items = present(field, value);
    atLeast("the number of " + field, items.size(), 1);
    Limits.require("the number of " + field, items.size(), max);
    for (T item : items) {
      present("one of the " + field, item);
    }
    return List.copyOf(items);
  }
}
