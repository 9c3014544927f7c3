package io.tidemark.cli.ledger;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the words by which a title says how to read the amounts below it. */
final class StatedUnits {
  /** Thousands, millions and their like, by the starts of their words. */
  private static final String MULTIPLES =
      "(thousand|m[iı]l+[ij]?[oó]n|mil+[ij]?ard|billion|lakh|crore|tausend|millier|migliai|milhar"
          + "|milh[õo]|millar|duizend|miljoen|tus[ei]n|tuha[nt]|tysi[aąę]|tis[ií]c|milyon|тысяч|миллион)\\p{L}*"
          + "|(en|in|em|i) (miles|mil|mill?e|mila|mii|k|m|mm|b|lacs|hundreds)"
          + "|miles de|ths|thsd|thous|tsd|mio|mrd|mln|mld|mn|bn|tys|mkr|tkr|тыс|млн|млрд";

  /** As in {@code '000}, {@code 000s}, {@code x 1.000} and {@code 10^3}, but not {@code 12,000}. */
  private static final String ZEROS =
      "(?<!\\d[-.,'’/:\\h]|[-/])(\\p{L}{3})?000([.,'’]000)?s?"
          + "|([x×*]|in|en|per|units?( of)?:?|scale:?|\\p{Sc})\\h?10{0,2}([.,'’\\h]?000)+s?"
          + "|1([.,'’\\h]?000)+(s|\\h?(\\p{Sc}|(?-i:[A-Z]{3})))|(?-i:[A-Z]{3})\\h?1([.,'’\\h]?000)+"
          + "|10(\\^\\d|[³⁶])";

  /** As in {@code k€} and {@code $m}. */
  private static final String SCALED_SYMBOL =
      "(k|t|mm?)\\h?\\p{Sc}|\\p{L}{0,2}\\p{Sc}\\h?(k|mm?|b)";

  private static final Pattern SCALE =
      Pattern.compile(
          words(String.join("|", MULTIPLES, ZEROS, SCALED_SYMBOL)) + "|[千万萬億亿][円元]|[천만억]\\h?원");

  private static final Pattern SIGN = Pattern.compile(words("debit balances?|overdrawn"));

  private static final Pattern MINOR_UNIT =
      Pattern.compile(
          words(
              "(euro)?cent(s|en|imes|esimi|avos)?|c[eéê]ntimos|pence|pennies|rappen|[öø]re|groszach"
                  + "|paise|hundredths|minor.units?|(?-i:GBp|GBX|ZAc)"));

  /** What may be a currency's code: with a scale, as in {@code TEUR}, or as in {@code in EUR}. */
  private static final Pattern SCALED_CODE =
      Pattern.compile(words("[ktm](?!ALL)(?-i:([A-Z]{3}))|(?-i:([A-Z]{3}))\\h?(?:k|mm?|mn|bn)"));

  private static final Pattern CODE =
      Pattern.compile(words("(?:in|en|em)\\h(?-i:([A-Z]{3}))|(?<=\\()(?-i:([A-Z]{3}))"));

  private StatedUnits() {}

  static boolean hasScale(String text) {
    return scale(text) != null;
  }

  /**
   * The words that disagree with how the import reads the amounts, or null if there are none.
   *
   * @param currencies those that the rows name
   */
  static @Nullable String conflict(String title, Set<String> currencies, boolean minorUnits) {
    String scale = scale(title);
    if (scale != null) {
      return scale;
    }
    Matcher sign = SIGN.matcher(title);
    if (sign.find()) {
      return sign.group();
    }
    Matcher minor = MINOR_UNIT.matcher(title);
    boolean saysMinor = minor.find();
    if (saysMinor && !minorUnits) {
      return minor.group();
    }
    for (Matcher unit = CODE.matcher(title); unit.find(); ) {
      String code = code(unit);
      if (Amounts.isCurrency(code)
          && (saysMinor != minorUnits || !currencies.stream().allMatch(code::equals))) {
        return unit.group();
      }
    }
    return null;
  }

  private static @Nullable String scale(String text) {
    for (Matcher scaled = SCALED_CODE.matcher(text); scaled.find(); ) {
      if (Amounts.isCurrency(code(scaled))) {
        return scaled.group();
      }
    }
    Matcher scale = SCALE.matcher(text);
    return scale.find() ? scale.group() : null;
  }

  private static String code(Matcher found) {
    return found.group(1) != null ? found.group(1) : found.group(2);
  }

  private static String words(String choices) {
    return "(?iu)(?<![\\p{L}\\d])(?:" + choices + ")(?![\\p{L}\\d])";
  }
}
