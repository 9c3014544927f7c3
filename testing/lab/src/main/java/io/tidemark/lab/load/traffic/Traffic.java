package io.tidemark.lab.load.traffic;

import io.tidemark.api.Role;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * The shape of the traffic. A new instance is the reference traffic, and each part is an option of
 * the command line. Set the fields before the load starts, and leave them alone afterwards.
 */
public final class Traffic implements Cloneable {
  /** The applications that can do the work. */
  public enum ApplicationName {
    LEDGER,
    EXAMPLE
  }

  @Option(names = "--application", description = "${COMPLETION-CANDIDATES} (${DEFAULT-VALUE}).")
  public ApplicationName application = ApplicationName.LEDGER;

  @Option(names = "--accounts", description = "Accounts in all (${DEFAULT-VALUE}).")
  public int accounts = 2_000_000;

  @Option(names = "--banks", description = "Member banks (${DEFAULT-VALUE}).")
  public int banks = 180;

  @Option(
      names = "--role",
      description =
          "In the banks' certificates: member, or operator with the example (${DEFAULT-VALUE}).")
  public Role role = Role.MEMBER;

  @Option(names = "--bank-skew", description = "Zipf exponent of bank shares (${DEFAULT-VALUE}).")
  public double bankSkew = 1.0;

  @Option(names = "--largest-bank", description = "Its percent of writes, if not by --bank-skew.")
  public double largestBankPercent = 0;

  @Option(
      names = "--home-share",
      description = "Percent of writes from the first region, likewise.")
  public double homePercent = 0;

  @Option(
      names = "--largest-bank-region",
      description = "Its region's place, from 0 (${DEFAULT-VALUE}).")
  public int largestBankRegion = 0;

  @Option(names = "--request-ids", description = "${COMPLETION-CANDIDATES} (${DEFAULT-VALUE}).")
  public RequestIdStyle requestIds = RequestIdStyle.MIXED;

  @Option(names = "--details-bytes", description = "Mean size of details (${DEFAULT-VALUE}).")
  public int detailsBytes = 1333;

  @Option(
      names = "--compressible",
      description = "Percent of text that repeats (${DEFAULT-VALUE}).")
  public double compressiblePercent = 50;

  @Option(names = "--transfers", description = "Weight of transfers (${DEFAULT-VALUE}).")
  public double transfers = 70;

  @Option(names = "--holds", description = "Weight of holds (${DEFAULT-VALUE}).")
  public double holds = 12;

  @Option(names = "--captures", description = "Weight of captures (${DEFAULT-VALUE}).")
  public double captures = 10;

  @Option(names = "--releases", description = "Weight of releases (${DEFAULT-VALUE}).")
  public double releases = 2;

  @Option(names = "--nettings", description = "Weight of nettings (${DEFAULT-VALUE}).")
  public double nettings = 4;

  @Option(names = "--rewrites", description = "Weight of read-modify-writes (${DEFAULT-VALUE}).")
  public double rewrites = 2;

  @Option(names = "--rewrite-values", description = "Values in each of them (${DEFAULT-VALUE}).")
  public int rewriteValues = 1;

  @Option(
      names = "--rewrite-bytes",
      description = "Their largest size; the least is 1,300 (${DEFAULT-VALUE}).")
  public int rewriteBytes = Generator.LEAST_REWRITE_BYTES;

  @Option(
      names = "--revisions",
      description =
          "Weight of calls that read shared documents and rewrite some, with 100 B to --rewrite-bytes (${DEFAULT-VALUE}).")
  public double revisions = 0;

  @Option(
      names = "--revision-reads",
      description = "Most documents that one reads (${DEFAULT-VALUE}).")
  public int revisionReads = 20;

  @Option(names = "--revision-writes", description = "Most that it rewrites (${DEFAULT-VALUE}).")
  public int revisionWrites = 3;

  @Option(
      names = "--huge-texts",
      description = "Percent of them with a text of up to 1 MB (${DEFAULT-VALUE}).")
  public double hugeTextPercent = 0.02;

  @Option(names = "--max-legs", description = "Most legs of a netting (${DEFAULT-VALUE}).")
  public int maxLegs = 20;

  @Option(
      names = "--wide-netting-every",
      description = "Seconds between nettings over all banks; 0 for none (${DEFAULT-VALUE}).")
  public double wideNettingSeconds = 10;

  @Option(
      names = "--wide-netting-legs",
      description = "Their legs, if more than one for each bank.")
  public int wideNettingLegs = 0;

  @Option(
      names = "--declined",
      description = "Percent of writes that lack funds (${DEFAULT-VALUE}).")
  public double declinedPercent = 1;

  @Option(names = "--duplicates", description = "Percent of writes sent twice (${DEFAULT-VALUE}).")
  public double duplicatePercent = 0.5;

  @Option(names = "--message-bytes", description = "Size of a message (${DEFAULT-VALUE}).")
  public int messageBytes = 200;

  @Option(names = "--long-message-bytes", description = "Size of a long one (${DEFAULT-VALUE}).")
  public int longMessageBytes = 2400;

  @Option(names = "--long-messages", description = "Percent that are long (${DEFAULT-VALUE}).")
  public double longMessagePercent = 5;

  @Option(names = "--skew", description = "Zipf exponent over accounts (${DEFAULT-VALUE}).")
  public double skew = 0.8;

  @Option(names = "--drift", description = "Places the ranking moves a second (${DEFAULT-VALUE}).")
  public double driftPerSecond = 100;

  @Option(names = "--hot", description = "Percent of writes on a hot account (${DEFAULT-VALUE}).")
  public double hotPercent = 5;

  @Option(names = "--hot-accounts", description = "Hot accounts (${DEFAULT-VALUE}).")
  public int hotAccounts = 8;

  @Option(
      names = "--hot-move-every",
      description = "Seconds until they move; 0 for never (${DEFAULT-VALUE}).")
  public double hotMoveSeconds = 10;

  @Option(names = "--reads", description = "Reads for every 100 writes (${DEFAULT-VALUE}).")
  public double readPercent = 10;

  @Option(names = "--committed-reads", description = "Percent of reads (${DEFAULT-VALUE}).")
  public double committedReadPercent = 50;

  @Option(names = "--read-keys", description = "Most accounts in one read (${DEFAULT-VALUE}).")
  public int readKeys = 1;

  @Option(
      names = "--wide-reads",
      description =
          "Percent of reads that also take whole records, an index or a statement (${DEFAULT-VALUE}).")
  public double wideReadPercent = 0;

  @Option(
      names = "--followed",
      description =
          "Percent of writes that ask for their Pending ID, and poll it or read themselves back (${DEFAULT-VALUE}).")
  public double followedPercent = 0;

  @Option(
      names = "--pulse",
      description = "Times the rate, for half a second in every two (${DEFAULT-VALUE}).")
  public double pulse = 1;

  @Option(
      names = "--check-rows",
      description = "Percent of banks whose payment rows are read back (${DEFAULT-VALUE}).")
  public double checkedRowsPercent = 100;

  @Option(names = "--clump", description = "Mean writes a bank sends at once (${DEFAULT-VALUE}).")
  public double clump = 3;

  /** A copy that can be changed without affecting this one. */
  @Override
  public Traffic clone() {
    try {
      return (Traffic) super.clone();
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }

  /**
   * Takes the shape that this seed draws, and returns it as options.
   *
   * @param given says which options the user has set, which are left alone
   */
  public String vary(long seed, Predicate<String> given) {
    return take(Variation.draw(seed, false), given);
  }

  /** Likewise, but at least a quarter of the writes contend, and the largest bank is far away. */
  public String contend(long seed, Predicate<String> given) {
    return take(Variation.draw(seed, true), given);
  }

  /** Sets these options of the command line, which are named without their dashes. */
  public void take(Map<String, String> options) {
    var shape = new LinkedHashMap<String, String>();
    options.forEach((name, value) -> shape.put("--" + name, value));
    try {
      var _ = take(shape, _ -> false);
    } catch (CommandLine.ParameterException e) {
      throw new IllegalArgumentException("in the traffic's options: " + e.getMessage(), e);
    }
  }

  private String take(Map<String, String> shape, Predicate<String> given) {
    List<String> drawn =
        shape.entrySet().stream()
            .filter(option -> !given.test(option.getKey()))
            .map(option -> option.getKey() + "=" + option.getValue())
            .toList();
    new CommandLine(this)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(drawn.toArray(String[]::new));
    return String.join(" ", drawn);
  }

  /** Leaves only transfers: no other kind of write, no declines, no duplicates and no reads. */
  public void plainTransfers() {
    holds = captures = releases = nettings = rewrites = revisions = 0;
    wideNettingSeconds = declinedPercent = duplicatePercent = readPercent = 0;
  }

  /**
   * Checks that the options make sense together.
   *
   * @throws IllegalArgumentException naming the first option that does not
   */
  public void validate() {
    if (role != Role.MEMBER && role != Role.OPERATOR) {
      throw new IllegalArgumentException("--role must be member or operator");
    }
    if (role == Role.OPERATOR && application == ApplicationName.LEDGER) {
      throw new IllegalArgumentException(
          "the ledger lets no operator pay, so --role operator needs --application example");
    }
    within("--banks", banks, 2, Population.MOST_BANKS);
    within("--accounts", accounts, (double) banks * Population.LEAST_ACCOUNTS, 9e8);
    within("--bank-skew", bankSkew, 0, 3);
    within("--details-bytes", detailsBytes, 0, 2_600);
    within("--compressible", compressiblePercent, 0, 100);
    within("--transfers", transfers, 0, 100);
    within("--holds", holds, 0, 100);
    within("--captures", captures, 0, 100);
    within("--releases", releases, 0, 100);
    within("--nettings", nettings, 0, 100);
    within("--rewrites", rewrites, 0, 100);
    within("--revisions", revisions, 0, 100);
    within("the sum of the weights", totalWeight(), 0.001, 700);
    within("--revision-reads", revisionReads, 1, 1000);
    within("--revision-writes", revisionWrites, 1, 100);
    within("--huge-texts", hugeTextPercent, 0, 100);
    within("--rewrite-values", rewriteValues, 1, 2);
    within("--max-legs", maxLegs, Generator.LEAST_LEGS, 10_000);
    within("--wide-netting-every", wideNettingSeconds, 0, 86_400);
    within("--wide-netting-legs", wideNettingLegs, 0, 10_000);
    within("--declined", declinedPercent, 0, 50);
    within("--duplicates", duplicatePercent, 0, 100);
    within("--message-bytes", messageBytes, 0, Texts.LONGEST);
    within("--long-message-bytes", longMessageBytes, 0, Texts.LONGEST);
    within("--long-messages", longMessagePercent, 0, 100);
    within("--skew", skew, 0, 3);
    within("--drift", driftPerSecond, 0, 1e9);
    within("--hot", hotPercent, 0, 100);
    within("--hot-accounts", hotAccounts, 1, 1024);
    within("--hot-move-every", hotMoveSeconds, 0, 86_400);
    within("--reads", readPercent, 0, 100);
    within("--committed-reads", committedReadPercent, 0, 100);
    within("--largest-bank", largestBankPercent, 0, 90);
    within("--home-share", homePercent, 0, 99);
    within("--largest-bank-region", largestBankRegion, 0, 2);
    if (largestBankRegion > 0) {
      within(
          "the sum of --home-share and a far --largest-bank",
          homePercent + largestBankPercent,
          0,
          99);
    } else if (homePercent > 0 && largestBankPercent >= homePercent) {
      throw new IllegalArgumentException(
          "--home-share includes --largest-bank, so it must be more");
    }
    within("--rewrite-bytes", rewriteBytes, Generator.LEAST_REWRITE_BYTES, Texts.LONGEST);
    within("--read-keys", readKeys, 1, 100);
    within("--wide-reads", wideReadPercent, 0, 100);
    within("--followed", followedPercent, 0, 100);
    within("--pulse", pulse, 1, 3);
    within("--check-rows", checkedRowsPercent, 1, 100);
    within("--clump", clump, 1, 10_000);
  }

  /**
   * What the pulses multiply the rate by at this time. Over a whole beat they leave it as it is.
   */
  public double pulseAt(long nanos) {
    return nanos / 500_000_000 % 4 == 0 ? pulse : (4 - pulse) / 3;
  }

  double totalWeight() {
    return transfers + holds + captures + releases + nettings + rewrites + revisions;
  }

  /** Refuses an option's value unless it is between the two bounds. */
  public static void within(String option, double value, double least, double most) {
    if (!(value >= least && value <= most)) {
      throw new IllegalArgumentException(
          "%s must be between %s and %s, not %s"
              .formatted(option, plain(least), plain(most), plain(value)));
    }
  }

  private static String plain(double number) {
    return number == Math.rint(number) ? Long.toString((long) number) : Double.toString(number);
  }
}
