package io.tidemark.cli.ledger;

import java.math.BigDecimal;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads an amount as a spreadsheet shows it, such as {@code 1,234.50}, {@code 1.234,50 €} or {@code
 * 1'234.5}. Nothing is rounded, and what can be read in two ways is refused.
 *
 * @param decimalMark a point or a comma, or null to tell from each amount
 * @param minorUnits whether amounts are whole numbers of cents rather than of euros
 */
record Amounts(@Nullable Character decimalMark, boolean minorUnits) {
  private static final Map<String, Set<String>> SYMBOLS = new ConcurrentHashMap<>();
  private static final Pattern SPACES = Pattern.compile("[\\h'’]");
  private static final Pattern SIGN =
      Pattern.compile("\\A(\\D*?)\\h*([.,]?\\d.*?)\\h*((?:[^\\d.,]\\D*)?)\\z");

  /** A dot that may end a symbol, as in {@code kr.500}, or start a fraction. */
  private static final Pattern DOTTED =
      Pattern.compile("(\\D*[^\\d\\h\\p{Sc}+]\\.)(\\d[\\d.,]*)(.*)");

  /** Markets write GBp for pence, and ZAc for cents. */
  private static final Pattern SUBUNIT = Pattern.compile("[A-Z]{2}[a-z]");

  private static final Pattern AMBIGUOUS = Pattern.compile("(?!0[.,])0*\\d{1,3}[.,]\\d{3}");

  private static final Pattern NEGATIVE = Pattern.compile(".*[-−(].*");

  /** The accounting formats show zero as a lone dash. */
  private static final Pattern DASH = Pattern.compile("([^\\d.,-]*)-([^\\d.,-]*)");

  /** A dash in place of the cents, as in {@code 1.234,-}, marks a whole amount. */
  private static final Pattern NO_CENTS = Pattern.compile("(?<=\\d[.,])[-–—]{1,2}(?=\\D*\\z)");

  /** Digits, or groups of them with one kind of separator. India's inner groups have two. */
  private static final Pattern WHOLE =
      Pattern.compile("\\d*|(?!0\\D)0*\\d{1,3}([., ])(?:\\d{2,3}\\1)*\\d{3}");

  /** The amount in minor units, or an {@link IllegalArgumentException} that says what to mend. */
  long parse(String cell, String currency) {
    Matcher dash = DASH.matcher(cell);
    String filled = NO_CENTS.matcher(cell).replaceFirst("00");
    Matcher parts = SIGN.matcher(dash.matches() ? dash.replaceFirst("$1 0 $2") : spaced(filled));
    if (!parts.matches()) {
      throw refuse(cell, "is not an amount");
    }
    requireCurrency(cell, parts.group(1), currency);
    requireCurrency(cell, parts.group(3), currency);
    BigDecimal amount = number(cell, SPACES.matcher(parts.group(2)).replaceAll(" "));
    if (minorUnits
        && amount.signum() != 0
        && (amount.scale() > 1 || !(parts.group(1) + parts.group(3)).matches("\\+?"))) {
      throw refuse(
          cell,
          "has decimals or a currency, so it may not be in minor units as --minor-units says");
    }
    BigDecimal units = amount.movePointRight(minorUnits ? 0 : fractionDigits(currency));
    if (units.stripTrailingZeros().scale() > 0) {
      throw refuse(cell, "is not a whole number of minor units of " + currency + "; round it");
    }
    if (units.toBigInteger().bitLength() >= Long.SIZE) {
      throw refuse(cell, "is too large");
    }
    return units.longValueExact();
  }

  /** The code in a cell of the column of currencies. */
  static String currency(String cell) {
    if (SUBUNIT.matcher(cell).matches()) {
      throw new IllegalArgumentException(
          "the currency %s may mean hundredths; give the code in capitals, and the amount in whole units"
              .formatted(cell));
    }
    return cell.toUpperCase(Locale.ROOT);
  }

  /** The cell with a space after a symbol's dot, where that dot cannot be the decimal point. */
  private String spaced(String cell) {
    Matcher dotted = DOTTED.matcher(cell);
    if (!dotted.matches() || NEGATIVE.matcher(cell).matches()) {
      return cell;
    }
    if (!Objects.equals(decimalMark, ',') && dotted.group(2).matches("\\d+")) {
      throw refuse(cell, "is ambiguous; put a space after the dot, or a 0 before it");
    }
    return dotted.replaceFirst("$1 $2$3");
  }

  /** Whether the text is an amount under some decimal mark that has not been ruled out. */
  boolean couldBeAmount(String text, String currency) {
    for (char mark : decimalMark == null ? List.of('.', ',') : List.of(decimalMark)) {
      try {
        var _ = new Amounts(mark, minorUnits).parse(text, currency);
        return true;
      } catch (IllegalArgumentException _) {
        // It is none under this mark.
      }
    }
    return false;
  }

  private BigDecimal number(String cell, String digits) {
    if (digits.matches(".*\\d[eE][+-]?\\d+")) {
      throw refuse(cell, "has an exponent, and may have lost digits; format the column as numbers");
    }
    if (decimalMark == null && AMBIGUOUS.matcher(digits).matches()) {
      throw refuse(
          cell,
          "is ambiguous; say what the decimal mark is with --decimal point or --decimal comma");
    }
    int mark = decimalMark == null ? findMark(digits) : digits.indexOf(decimalMark);
    String whole = mark < 0 ? digits : digits.substring(0, mark);
    String fraction = mark < 0 ? "" : digits.substring(mark + 1);
    if (!WHOLE.matcher(whole).matches() || !fraction.matches("\\d*")) {
      throw refuse(cell, "is not an amount" + (decimalMark == null ? "" : " with that --decimal"));
    }
    return new BigDecimal("0" + whole.replaceAll("\\D", "") + "." + fraction);
  }

  /** The last point or comma, unless it repeats and so separates thousands. */
  private static int findMark(String digits) {
    int last = Math.max(digits.lastIndexOf('.'), digits.lastIndexOf(','));
    return last >= 0 && digits.indexOf(digits.charAt(last)) == last ? last : -1;
  }

  /** What stands beside the digits may only be a plus, or the row's own currency. */
  private static void requireCurrency(String cell, String beside, String currency) {
    if (NEGATIVE.matcher(beside).matches()) {
      throw refuse(cell, "is negative, and an account cannot open overdrawn");
    }
    String sign = undotted(beside.replace("+", "").strip());
    if (!sign.isEmpty()
        && (!sign.equalsIgnoreCase(currency) || SUBUNIT.matcher(sign).matches())
        && !SYMBOLS.computeIfAbsent(currency, Amounts::symbols).contains(sign)) {
      throw refuse(cell, "is not an amount in " + currency);
    }
  }

  /** Every symbol that any locale writes for the currency. */
  private static Set<String> symbols(String code) {
    return find(code).stream()
        .flatMap(currency -> Locale.availableLocales().map(currency::getSymbol))
        .map(Amounts::undotted)
        .collect(Collectors.toSet());
  }

  /** People write an abbreviation with its dot or without. */
  private static String undotted(String symbol) {
    return symbol.replaceFirst("(?<=[\\p{L}/])\\.\\z", "");
  }

  private static int fractionDigits(String code) {
    return find(code)
        .map(Currency::getDefaultFractionDigits)
        .filter(digits -> digits >= 0)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    code + " has no known minor unit; mend the code, or use --minor-units"));
  }

  static boolean isCurrency(String code) {
    return find(code).isPresent();
  }

  private static Optional<Currency> find(String code) {
    try {
      return Optional.of(Currency.getInstance(code));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static IllegalArgumentException refuse(String cell, String why) {
    return new IllegalArgumentException("the balance \"" + cell + "\" " + why);
  }
}
