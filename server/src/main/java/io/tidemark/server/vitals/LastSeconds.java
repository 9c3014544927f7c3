package io.tidemark.server.vitals;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tidemark.wire.v1.Vitals;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Sums up the vitals of single seconds, so that only what lasts shows: a fault appears after three
 * seconds, and goes three seconds after its end.
 */
final class LastSeconds {
  static final int COUNT = 5;
  static final int MOST_SENDERS = 4;

  private final Deque<Vitals> seconds = new ArrayDeque<>();

  /** Takes one more second, and returns the sum. Seconds before the first count as quiet. */
  Vitals add(Vitals second) {
    seconds.addLast(second);
    if (seconds.size() > COUNT) {
      seconds.removeFirst();
    }
    Vitals.Builder sum =
        Vitals.newBuilder()
            .setAtMs(second.getAtMs())
            .setSpanMs(seconds.stream().mapToInt(Vitals::getSpanMs).sum())
            .setLeads(second.getLeads())
            .setBusyPercent((int) median(Vitals::getBusyPercent))
            .setPausedPercent((int) median(Vitals::getPausedPercent))
            .setCrowdedPercent((int) median(Vitals::getCrowdedPercent))
            .setSyncMicros(syncMicros())
            .setDiskStalled(second.getDiskStalled())
            .setEngineBehind(median(each -> each.getEngineBehind() ? 1 : 0) > 0)
            .setCommitsPerS(median(Vitals::getCommitsPerS))
            .setWaiting(median(Vitals::getWaiting))
            .setLostRacesPerS(median(Vitals::getLostRacesPerS))
            .addAllWaitBoundsMs(second.getWaitBoundsMsList());
    IntStream.range(0, second.getWaitsCount())
        .forEach(i -> sum.addWaits(seconds.stream().mapToLong(each -> each.getWaits(i)).sum()));
    for (List<Vitals.Link> link : byName(Vitals::getLinksList, Vitals.Link::getPeer)) {
      if (link.size() > COUNT / 2) {
        long micros = (long) median(link, Vitals.Link::getRoundTripMicros);
        sum.addLinks(link.getLast().toBuilder().setRoundTripMicros(micros));
      }
    }
    byName(Vitals::getGatesList, Vitals.AtGate::getGate).stream()
        .map(LastSeconds::gate)
        .filter(gate -> gate.getHeld() > 0 || gate.getRefusalsPerS() > 0)
        .forEach(sum::addGates);
    byName(Vitals::getSendersList, Vitals.Sender::getName).stream()
        .filter(sender -> sender.size() > COUNT / 2)
        .map(LastSeconds::sender)
        .sorted(Comparator.comparingDouble(Vitals.Sender::getWaiting).reversed())
        .limit(MOST_SENDERS)
        .forEach(sum::addSenders);
    return sum.build();
  }

  /** A second without a sync says nothing, and a slow disk has many such seconds. */
  private long syncMicros() {
    long[] synced =
        seconds.stream().mapToLong(Vitals::getSyncMicros).filter(n -> n > 0).sorted().toArray();
    return synced.length < 2 ? 0 : synced[(synced.length - 1) / 2];
  }

  private static Vitals.AtGate gate(List<Vitals.AtGate> each) {
    return each.getFirst().toBuilder()
        .setHeld(median(each, Vitals.AtGate::getHeld))
        .setRefusalsPerS(median(each, Vitals.AtGate::getRefusalsPerS))
        .build();
  }

  private static Vitals.Sender sender(List<Vitals.Sender> each) {
    return each.getFirst().toBuilder()
        .setCommitsPerS(median(each, Vitals.Sender::getCommitsPerS))
        .setWaiting(median(each, Vitals.Sender::getWaiting))
        .setRefusalsPerS(median(each, Vitals.Sender::getRefusalsPerS))
        .build();
  }

  private <T> List<List<T>> byName(Function<Vitals, List<T>> parts, Function<T, String> name) {
    return List.copyOf(
        seconds.stream()
            .flatMap(second -> parts.apply(second).stream())
            .collect(groupingBy(name, TreeMap::new, toList()))
            .values());
  }

  private double median(ToDoubleFunction<Vitals> figure) {
    return median(seconds, figure);
  }

  private static <T> double median(Collection<T> known, ToDoubleFunction<T> figure) {
    DoubleStream quiet = DoubleStream.generate(() -> 0).limit(COUNT - known.size());
    return DoubleStream.concat(quiet, known.stream().mapToDouble(figure))
        .sorted()
        .toArray()[COUNT / 2];
  }
}
