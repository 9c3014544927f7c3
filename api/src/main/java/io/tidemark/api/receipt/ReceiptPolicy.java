package io.tidemark.api.receipt;

import static io.tidemark.api.receipt.SavedText.require;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.HeadNote;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The keys and quorums that a bank pins. As text it is a C2SP {@code tlog-policy}, in which the
 * voters and the notaries are two groups of witnesses.
 *
 * @param notaryQuorum how many of the notaries must have signed too
 */
public record ReceiptPolicy(SignerSet signers, List<NoteKey> notaries, int notaryQuorum) {
  public static final int MAX_BYTES = 256 << 10;
  public static final int MAX_NOTARIES = 16;

  private static final Pattern VOTERS =
      Pattern.compile("group voters:([0-9]{1,18}) ([0-9]{1,3}) .*");
  private static final Pattern NOTARIES = Pattern.compile("group notaries: ([0-9]{1,3}) .*");

  /** Who has signed a head, of those that a policy lists. */
  public record Signatories(List<String> voters, List<String> notaries) {}

  public ReceiptPolicy {
    notaries = List.copyOf(notaries);
    Limits.require("the number of notaries", notaries.size(), MAX_NOTARIES);
    for (NoteKey key : notaries) {
      require(
          key.equals(NoteKey.notary(key.holder(), key.publicKey())),
          Bytes.utf8(key.name()) + " is not a notary's key");
    }
    require(
        notaries.stream().map(NoteKey::name).distinct().count() == notaries.size(),
        "a notary is listed twice");
    Set<Bytes> keys = new HashSet<>(signers.keys().values());
    notaries.forEach(key -> keys.add(key.publicKey()));
    require(keys.size() == signers.keys().size() + notaries.size(), "two signers share a key");
    require(
        notaryQuorum <= notaries.size() && notaryQuorum >= Math.min(1, notaries.size()),
        "%d is no quorum of %d notaries".formatted(notaryQuorum, notaries.size()));
  }

  /** A policy that asks for no notary. */
  public static ReceiptPolicy of(SignerSet signers) {
    return new ReceiptPolicy(signers, List.of(), 0);
  }

  /** Reads what {@link #text} gave. Comments, spacing and the kind of line ending play no part. */
  public static ReceiptPolicy parse(Bytes file) {
    try {
      require(file.length() <= MAX_BYTES, "it is longer than " + MAX_BYTES + " bytes");
      List<String> lines =
          SavedText.of(file)
              .lines()
              .map(line -> line.strip().replaceAll("[ \t]+", " "))
              .filter(line -> !line.isEmpty() && !line.startsWith("#"))
              .toList();
      ReceiptPolicy policy = read(lines);
      List<String> meant = policy.lines();
      for (String line : lines) {
        require(meant.contains(line), "the line " + Bytes.utf8(line) + " does not fit the others");
      }
      require(lines.containsAll(meant), "it is cut short, or a line is missing");
      return policy;
    } catch (TidemarkException e) {
      throw TidemarkException.badRequest("this is not a receipt policy: " + e.getMessage())
          .withCause(e);
    }
  }

  public ReceiptPolicy withNotaries(List<NoteKey> keys, int quorum) {
    return new ReceiptPolicy(signers, keys, quorum);
  }

  /** This policy, with one more notary in its quorum. A listed notary only has its key replaced. */
  public ReceiptPolicy alsoRequiring(NoteKey notary) {
    List<NoteKey> keys = new ArrayList<>(notaries);
    boolean wasListed = keys.removeIf(key -> key.name().equals(notary.name()));
    keys.add(notary);
    return withNotaries(keys, wasListed ? notaryQuorum : notaryQuorum + 1);
  }

  public String text() {
    var text = new StringBuilder("# The keys that sign receipts, as a C2SP tlog-policy.\n");
    SignerSet.Cut cut = signers.cut();
    if (cut != null) {
      text.append("# A restore or a recovery cut the history after transaction " + cut.lastKept())
          .append(", at " + cut.rows() + " rows.\n");
    }
    lines().forEach(line -> text.append(line).append('\n'));
    return text.toString();
  }

  /** Refuses a head unless it is of this policy's epoch, and both quorums have signed it. */
  public Signatories verify(HeadNote head) {
    Epoch own = signers.epoch();
    Epoch other = head.head().epoch();
    require(
        other.history().equals(own.history()),
        "it is of the history %s, and the policy of %s: of another cluster, or from the other side of a restore"
            .formatted(other.history(), own.history()));
    require(
        other.equals(own),
        "it is of the epoch %s, and the policy of %s: a recovery lies between them"
            .formatted(other, own));
    List<String> voters = holdersThatSigned(signers.voters(), head);
    require(
        voters.size() >= signers.quorum(),
        "the policy needs the signatures of %d voters, and the head has %d that it knows"
            .formatted(signers.quorum(), voters.size()));
    require(!holdersThatSigned(signers.logs(), head).isEmpty(), "the head has no log's signature");
    List<String> notarised = holdersThatSigned(notaries, head);
    require(
        notarised.size() >= notaryQuorum,
        "the policy needs the signatures of %d of its notaries, and the head has %d"
            .formatted(notaryQuorum, notarised.size()));
    return new Signatories(voters, notarised);
  }

  /**
   * The policy with later signers, if a majority of this one's voters has signed a head that names
   * them. Otherwise this policy.
   */
  public ReceiptPolicy follow(HeadNote head, Bytes signersJson) {
    SignerSet next = SignerSet.namedBy(head, signersJson);
    boolean isHandedOver =
        next.number() > signers.number()
            && next.epoch().equals(signers.epoch())
            && holdersThatSigned(signers.voters(), head).size() >= signers.quorum();
    return isHandedOver ? new ReceiptPolicy(next, notaries, notaryQuorum) : this;
  }

  private static List<String> holdersThatSigned(List<NoteKey> keys, HeadNote head) {
    return keys.stream()
        .filter(key -> key.verifiedLineIn(head).isPresent())
        .map(NoteKey::holder)
        .toList();
  }

  /** The groups' names have a colon, which no node's or identity's has. */
  private List<String> lines() {
    List<String> lines = new ArrayList<>();
    signers.logs().forEach(key -> lines.add("log " + key));
    signers.voters().forEach(key -> lines.add("witness " + key.holder() + " " + key));
    String voters = "voters:" + signers.number();
    lines.add(group(voters, signers.quorum(), signers.keys().keySet()));
    if (notaries.isEmpty()) {
      lines.add("quorum " + voters);
      return lines;
    }
    notaries.forEach(key -> lines.add("witness notary:" + key.holder() + " " + key));
    List<String> names = notaries.stream().map(key -> "notary:" + key.holder()).toList();
    lines.add(group("notaries:", notaryQuorum, names));
    lines.add(group("both:", 2, List.of(voters, "notaries:")));
    lines.add("quorum both:");
    return lines;
  }

  private static String group(String name, int quorum, Collection<String> members) {
    return "group " + name + " " + quorum + " " + String.join(" ", members);
  }

  /** Takes what the lines mean. The caller checks that they say nothing else. */
  private static ReceiptPolicy read(List<String> lines) {
    List<NoteKey> logs = keysIn(lines, "log ");
    require(!logs.isEmpty(), "it lists no key");
    String origin = logs.get(0).name();
    require(origin.startsWith(HeadNote.ORIGIN_PREFIX), "its log is no Tidemark cluster");
    Map<String, Bytes> voters = new TreeMap<>();
    List<NoteKey> notaries = new ArrayList<>();
    for (NoteKey key : keysIn(lines, "witness ")) {
      if (key.name().startsWith(NoteKey.NOTARY_PREFIX)) {
        notaries.add(key);
      } else {
        voters.put(key.holder(), key.publicKey());
      }
    }
    Matcher group = find(lines, VOTERS);
    return new ReceiptPolicy(
        new SignerSet(
            Long.parseLong(group.group(1)),
            Epoch.parse(origin.substring(HeadNote.ORIGIN_PREFIX.length())),
            voters,
            Integer.parseInt(group.group(2)),
            null),
        notaries,
        notaries.isEmpty() ? 0 : Integer.parseInt(find(lines, NOTARIES).group(1)));
  }

  private static List<NoteKey> keysIn(List<String> lines, String keyword) {
    return lines.stream()
        .filter(line -> line.startsWith(keyword))
        .map(line -> NoteKey.parse(line.substring(line.lastIndexOf(' ') + 1)))
        .toList();
  }

  private static Matcher find(List<String> lines, Pattern group) {
    return lines.stream()
        .map(group::matcher)
        .filter(Matcher::matches)
        .findFirst()
        .orElseThrow(() -> TidemarkException.badRequest("it is cut short, or a group is missing"));
  }
}
