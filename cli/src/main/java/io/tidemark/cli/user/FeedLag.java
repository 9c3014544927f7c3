package io.tidemark.cli.user;

import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Traffic.EventReader;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The slowest of a bank's open streams, or if it has none, the one that got furthest.
 *
 * @param streams how many are open
 * @param atLeast whether it may be further behind than its node can tell
 */
public record FeedLag(
    String bank, int streams, @Nullable TxId through, @Nullable Long behindS, boolean atLeast) {
  public static final Comparator<FeedLag> WORST_FIRST =
      Comparator.comparing((FeedLag lag) -> !lag.atLeast())
          .thenComparingLong(lag -> -Objects.requireNonNullElse(lag.behindS(), -1L));

  public static FeedLag of(String bank, List<EventReader> readers) {
    List<EventReader> open = readers.stream().filter(EventReader::getOpen).toList();
    Comparator<EventReader> byPlace = Comparator.comparing(each -> Wire.txId(each.getThrough()));
    Optional<EventReader> shown =
        open.isEmpty() ? readers.stream().max(byPlace) : open.stream().min(byPlace);
    return new FeedLag(
        bank,
        open.size(),
        shown.map(reader -> Wire.txId(reader.getThrough())).orElse(null),
        shown.map(reader -> reader.getBehindMs() / 1000).orElse(null),
        shown.filter(EventReader::getBehindAtLeast).isPresent());
  }
}
