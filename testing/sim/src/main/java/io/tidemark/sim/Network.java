package io.tidemark.sim;

import io.tidemark.consensus.message.Message;
import io.tidemark.log.LogEntry;
import io.tidemark.replica.lead.Proposal;
import io.tidemark.replica.lead.ProposalCodec;
import io.tidemark.replica.message.HashInquiry;
import io.tidemark.replica.message.ReadIndex;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.server.peer.MessageCodec;
import io.tidemark.store.app.HeldVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The links between machines. Each direction of each lane can be cut or slowed by itself. */
final class Network {
  /** What happens to every message. A late one is held for up to three seconds. */
  record Weather(double loss, double duplication, double late, long jitterNanos) {
    static final Weather CALM = new Weather(0, 0, 0, World.MS / 2);
  }

  /** One direction between two machines. */
  static final class Link {
    private final long delayNanos;
    private final long[] stalledUntil = new long[STREAMS];
    private long extraNanos;
    private double stallChance;
    private int turn;
    private boolean cut;
    private long nanosPerBulkByte;
    private long bulkFreeAt;
    private long nanosPerProposedByte;
    private long proposalsFreeAt;
    private @Nullable List<Runnable> held;

    private Link(long delayNanos) {
      this.delayNanos = delayNanos;
    }

    void cut() {
      cut = true;
    }

    /** Makes every message take this much longer. */
    void delayBy(long nanos) {
      extraNanos = nanos;
    }

    /** Queues bulk messages behind each other at this rate. Control messages pass. */
    void throttle(long bytesPerSecond) {
      nanosPerBulkByte = 1000 * World.MS / bytesPerSecond;
    }

    /** The same for proposals. */
    void throttleProposals(long bytesPerSecond) {
      nanosPerProposedByte = 1000 * World.MS / bytesPerSecond;
    }

    /**
     * Loses a packet of a bulk message with this chance. TCP mends that, but the message's stream
     * stands still for a round trip.
     */
    void losePackets(double chance) {
      stallChance = chance;
    }

    /** Keeps every message until the link is healed, as a stalled connection does. */
    void hold() {
      if (held == null) {
        held = new ArrayList<>();
      }
    }

    void heal() {
      cut = false;
      extraNanos = 0;
      stallChance = 0;
      nanosPerBulkByte = 0;
      bulkFreeAt = 0;
      nanosPerProposedByte = 0;
      proposalsFreeAt = 0;
      List<Runnable> released = held;
      held = null;
      if (released != null) {
        released.forEach(Runnable::run);
      }
    }
  }

  private static final int STREAMS = 8;

  /** How long a stream takes to send the packet that shows an earlier one to be lost. */
  private static final long NOTICE_NANOS = 4 * World.MS;

  private final World world;
  private final Profile profile;
  private final Map<Integer, Link> links = new HashMap<>();
  private Weather weather = Weather.CALM;
  private Consumer<HashInquiry> onInquiry = _ -> {};

  Network(World world, Profile profile) {
    this.world = world;
    this.profile = profile;
  }

  Link link(Machine from, Machine to) {
    return links.computeIfAbsent(
        from.index() * Integer.SIZE + to.index(),
        _ -> new Link(profile.oneWayNanos(from.name(), to.name())));
  }

  void setWeather(Weather weather) {
    this.weather = weather;
  }

  boolean connects(Machine from, Machine to) {
    Link link = link(from, to);
    return !link.cut && link.held == null;
  }

  /** Applies a change to each link from one of the first machines to another of the second. */
  void between(List<Machine> senders, List<Machine> receivers, Consumer<Link> change) {
    for (Machine from : senders) {
      for (Machine to : receivers) {
        if (!from.equals(to)) {
          change.accept(link(from, to));
        }
      }
    }
  }

  void send(Machine from, Machine to, Message message, Consumer<Machine> onArrival) {
    if (world.tracing()) {
      world.trace(from, "-> " + to + " " + message);
    }
    // Encoding costs more than the step that made the message, so only a sample goes through it.
    Message sent = world.chance(0.02) ? MessageCodec.decode(MessageCodec.encode(message)) : message;
    Link link = link(from, to);
    long queued = 0;
    if (link.nanosPerBulkByte > 0 && message instanceof Message.Bulk) {
      long transmission = link.nanosPerBulkByte * unpackedBytes(message);
      link.bulkFreeAt = Math.max(link.bulkFreeAt, world.now()) + transmission;
      queued = link.bulkFreeAt - world.now();
    }
    if (link.stallChance > 0 && message instanceof Message.Bulk) {
      int stream = link.turn++ % STREAMS;
      if (world.chance(link.stallChance)) {
        link.stalledUntil[stream] =
            Math.max(link.stalledUntil[stream], world.now() + 2 * link.delayNanos + NOTICE_NANOS);
      }
      queued = Math.max(queued, link.stalledUntil[stream] - world.now());
    }
    carry(
        link,
        queued,
        () ->
            to.deliver(
                replica -> {
                  onArrival.accept(to);
                  replica.receive(sent);
                }));
  }

  void send(Machine from, Machine to, ReadIndex message) {
    ReadIndex sent = ReadIndex.decode(message.encode());
    carry(link(from, to), 0, () -> to.deliver(replica -> replica.receive(from.name(), sent)));
  }

  void watchInquiries(Consumer<HashInquiry> watcher) {
    onInquiry = watcher;
  }

  void send(Machine from, Machine to, HashInquiry message) {
    HashInquiry sent = HashInquiry.decode(message.encode());
    onInquiry.accept(sent);
    carry(link(from, to), 0, () -> to.deliver(replica -> replica.receive(from.name(), sent)));
  }

  void send(Machine from, Machine to, Proposal message) {
    world.trace(from, world.tracing() ? "-> " + to + " " + message : "");
    Proposal sent =
        world.chance(0.1) ? ProposalCodec.decode(ProposalCodec.encode(message)) : message;
    Link link = link(from, to);
    link.proposalsFreeAt =
        Math.max(link.proposalsFreeAt, world.now())
            + link.nanosPerProposedByte * sent.flat().length();
    carry(
        link,
        link.proposalsFreeAt - world.now(),
        () -> {
          Node node = to.node();
          if (node != null) {
            node.now(() -> node.receive(from.name(), sent));
          }
        });
  }

  void send(Machine from, Machine to, Sequenced message) {
    world.trace(from, world.tracing() ? "-> " + to + " " + message : "");
    Sequenced sent =
        world.chance(0.1) ? ProposalCodec.decode(ProposalCodec.encode(message, 0)) : message;
    carry(
        link(from, to),
        0,
        () -> {
          Node node = to.node();
          if (node != null) {
            node.now(() -> node.service().proposer().receive(sent));
          }
        });
  }

  void send(Machine from, Machine to, HeldVersions holdings) {
    send(from, to, (Node node) -> node.hear(from, holdings));
  }

  /** Carries a message of a part of the node that the network does not know. */
  void send(Machine from, Machine to, Consumer<Node> delivery) {
    carry(
        link(from, to),
        0,
        () -> {
          Node node = to.node();
          if (node != null) {
            node.now(() -> delivery.accept(node));
          }
        });
  }

  private void carry(Link link, long queuedNanos, Runnable delivery) {
    if (queuedNanos > 0 && !link.cut) {
      // It has not left yet, so a cut in the meantime loses it.
      world.after(queuedNanos, () -> carry(link, 0, delivery));
      return;
    }
    if (link.cut || world.chance(weather.loss())) {
      return;
    }
    if (link.held != null) {
      link.held.add(() -> carry(link, 0, delivery));
      return;
    }
    do {
      long jitter = world.random().nextLong(weather.jitterNanos());
      long late = world.chance(weather.late()) ? world.millis(20, 3000) : 0;
      world.after(link.delayNanos + link.extraNanos + jitter + late, delivery);
    } while (world.chance(weather.duplication()));
  }

  /** A message's size as the links count it: as if the users' data did not compress. */
  static int unpackedBytes(Message message) {
    int bytes = MessageCodec.encode(message).getSerializedSize();
    if (message instanceof Message.Bulk bulk) {
      for (LogEntry entry : bulk.entries()) {
        bytes += entry.payload().length - entry.packed().length;
      }
    }
    return bytes;
  }
}
