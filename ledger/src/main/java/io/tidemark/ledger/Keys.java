package io.tidemark.ledger;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.api.Bytes;
import io.tidemark.api.Names;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds and takes apart the keys of {@link Tables}. */
public final class Keys {
  private static final int CURRENCY_CHARS = 3;

  private Keys() {}

  /** The prefix of all that a bank owns, and its key in the index of holds by payee. */
  public static Bytes bank(String bank) {
    return joined(Names.require("the", bank), '/', "", 0);
  }

  /**
   * The key of an account's available and held amounts. It includes the currency, so that a payment
   * checks the currency by finding the key, without reading the account.
   */
  public static Bytes balance(String account, String currency) {
    return joined(account, ',', currency, 0);
  }

  /** The key of a bank's net position, and of what it was funded with. */
  public static Bytes position(String bank, String currency) {
    return joined(bank, '/', currency, 0);
  }

  /** The prefix of the payments from one bank to another. They follow in commit order. */
  public static Bytes payments(String payerBank, String payeeBank) {
    return joined(Names.require("the", payerBank), '/', Names.require("the", payeeBank), 1);
  }

  /** The bank in {@code BANK/NAME}. */
  public static String bankOf(String name) {
    return name.substring(0, name.indexOf('/'));
  }

  /** The account in a {@link #balance} key. */
  public static String accountOf(Bytes balanceKey) {
    return balanceKey.slice(0, balanceKey.length() - CURRENCY_CHARS - 1).asUtf8();
  }

  /** The currency in a {@link #balance} or {@link #position} key. */
  public static String currencyOf(Bytes key) {
    return key.slice(key.length() - CURRENCY_CHARS, key.length()).asUtf8();
  }

  /** Whether a {@link #balance} key has the bank and currency of a {@link #position} key. */
  static boolean isUnder(Bytes balanceKey, Bytes positionKey) {
    byte[] balance = balanceKey.array();
    byte[] position = positionKey.array();
    int bankEnd = position.length - CURRENCY_CHARS;
    return balance.length > position.length
        && Arrays.equals(balance, 0, bankEnd, position, 0, bankEnd)
        && Arrays.equals(
            balance,
            balance.length - CURRENCY_CHARS,
            balance.length,
            position,
            bankEnd,
            position.length);
  }

  /**
   * Two texts with a mark between them, and so many more after them. A payment makes seven keys, so
   * ASCII goes straight into the key's array.
   */
  private static Bytes joined(String first, char mark, String second, int marksAfter) {
    byte[] key = new byte[first.length() + 1 + second.length() + marksAfter];
    key[first.length()] = (byte) mark;
    for (int i = 1; i <= marksAfter; i++) {
      key[key.length - i] = (byte) mark;
    }
    return (copy(first, key, 0) | copy(second, key, first.length() + 1)) < 0x80
        ? Bytes.wrap(key)
        : Bytes.utf8(first + mark + second + String.valueOf(mark).repeat(marksAfter));
  }

  /** Returns the bits that are set in any of the characters. */
  private static int copy(String text, byte[] key, int at) {
    int bits = 0;
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      key[at + i] = (byte) c;
      bits |= c;
    }
    return bits;
  }

  static String localPart(String name) {
    return name.substring(name.indexOf('/') + 1);
  }

  /** The text from an offset up to the next slash, or null if no slash follows. */
  static @Nullable String segment(Bytes key, int from) {
    for (int i = from; i < key.length(); i++) {
      if (key.byteAt(i) == '/') {
        return new String(key.array(), from, i - from, US_ASCII);
      }
    }
    return null;
  }
}
