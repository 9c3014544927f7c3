package io.tidemark.cli.ledger;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** The banks that a cluster knows, by which a slip of the hand is told from a new bank. */
final class BankNames {
  private final Set<String> known;
  private final Map<String, String> bySkeleton = new HashMap<>();
  private final Map<String, String> byShortened = new HashMap<>();

  BankNames(Collection<String> known) {
    this.known = new HashSet<>(known);
    for (String name : known) {
      bySkeleton.putIfAbsent(skeleton(name), name);
      shortened(skeleton(name)).forEach(shorter -> byShortened.putIfAbsent(shorter, name));
    }
  }

  boolean knows(String bank) {
    return known.contains(bank);
  }

  /**
   * A known bank whose name differs only in characters that look alike, or by one that is missing
   * or extra. A changed character does not count, as that is how banks in a series differ.
   */
  Optional<String> resembling(String bank) {
    String skeleton = skeleton(bank);
    return Optional.ofNullable(bySkeleton.getOrDefault(skeleton, byShortened.get(skeleton)))
        .or(
            () ->
                shortened(skeleton).stream()
                    .filter(bySkeleton::containsKey)
                    .findFirst()
                    .map(bySkeleton::get));
  }

  private static String skeleton(String name) {
    return name.toLowerCase(Locale.ROOT)
        .replace('o', '0')
        .replace('l', '1')
        .replaceAll("[._]", "-");
  }

  private static List<String> shortened(String name) {
    return IntStream.range(0, name.length())
        .mapToObj(i -> name.substring(0, i) + name.substring(i + 1))
        .toList();
  }
}
