package io.tidemark.server.vitals;

import io.tidemark.server.peer.Messages;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.Topic;
import io.tidemark.wire.v1.PeerVitals;
import io.tidemark.wire.v1.Vitals;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Passes each node's vitals to the others. A starved node may take seconds over an operator's new
 * connection, while its open links still carry a small message.
 */
public final class PeersVitals {
  private static final long FRESH_NANOS = Duration.ofSeconds(5).toNanos();

  private record Heard(Vitals vitals, long nanos) {}

  private final Map<String, Heard> heard = new ConcurrentHashMap<>();
  private final Messages<Vitals> messages;

  public PeersVitals(Peers peers) {
    messages =
        peers.open(
            Topic.VITALS,
            Vitals.parser(),
            (peer, vitals) -> heard.put(peer, new Heard(vitals, System.nanoTime())));
  }

  /** What was lately heard. */
  List<PeerVitals> fresh() {
    heard.values().removeIf(each -> System.nanoTime() - each.nanos > FRESH_NANOS);
    return heard.entrySet().stream()
        .map(
            each ->
                PeerVitals.newBuilder()
                    .setNode(each.getKey())
                    .setVitals(each.getValue().vitals)
                    .build())
        .toList();
  }

  /** Sends only the figures of the machine, which anybody may be shown. */
  void tell(Iterable<String> peers, Vitals own) {
    Vitals told =
        Vitals.newBuilder()
            .setAtMs(own.getAtMs())
            .setSpanMs(own.getSpanMs())
            .setLeads(own.getLeads())
            .setBusyPercent(own.getBusyPercent())
            .setPausedPercent(own.getPausedPercent())
            .setCrowdedPercent(own.getCrowdedPercent())
            .setSyncMicros(own.getSyncMicros())
            .setDiskStalled(own.getDiskStalled())
            .setEngineBehind(own.getEngineBehind())
            .build();
    peers.forEach(peer -> messages.send(peer, told));
  }
}
