package io.tidemark.sim;

import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.MessageCodec;
import io.tidemark.log.Entry;
import io.tidemark.server.replica.Inquiry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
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
    private boolean cut;
    private long nanosPerBulkByte;
    private long bulkFreeAt;
    private @Nullable List<Runnable> held;

    private Link(long delayNanos) {
      this.delayNanos = delayNanos;
    }

    void cut() {
      cut = true;
    }

    /** Queues bulk messages behind each other at this rate. Control messages pass. */
    void throttle(long bytesPerSecond) {
      nanosPerBulkByte = 1000 * World.MS / bytesPerSecond;
    }

    /** Keeps every message until the link is healed, as a stalled connection does. */
    void hold() {
      if (held == null) {
        held = new ArrayList<>();
      }
    }

    void heal() {
      cut = false;
      nanosPerBulkByte = 0;
      bulkFreeAt = 0;
      List<Runnable> released = held;
      held = null;
      if (released != null) {
        released.forEach(Runnable::run);
      }
    }
  }

  private final World world;
  private final Link[][] links;
  private Weather weather = Weather.CALM;

  Network(World world, Profile profile) {
    this.world = world;
    List<String> names = profile.names();
    links = new Link[names.size()][names.size()];
    for (int from = 0; from < names.size(); from++) {
      for (int to = 0; to < names.size(); to++) {
        links[from][to] = new Link(profile.oneWayNanos(names.get(from), names.get(to)));
      }
    }
  }

  Link link(Machine from, Machine to) {
    return links[from.index()][to.index()];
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

  void send(Machine from, Machine to, Message message) {
    if (world.tracing()) {
      world.trace(from, "-> " + to + " " + message);
    }
    // Encoding costs more than the step that made the message, so only a sample goes through it.
    Message sent =
        world.chance(0.02)
            ? MessageCodec.decode(ByteBuffer.wrap(MessageCodec.encode(message)))
            : message;
    Link link = link(from, to);
    long queued = 0;
    if (link.nanosPerBulkByte > 0 && message instanceof Message.Bulk) {
      long transmission = link.nanosPerBulkByte * unpackedBytes(message);
      link.bulkFreeAt = Math.max(link.bulkFreeAt, world.now()) + transmission;
      queued = link.bulkFreeAt - world.now();
    }
    carry(link, queued, () -> to.deliver(replica -> replica.receive(sent)));
  }

  void send(Machine from, Machine to, Inquiry message) {
    carry(link(from, to), 0, () -> to.deliver(replica -> replica.receive(from.name(), message)));
  }

  private void carry(Link link, long queuedNanos, Runnable delivery) {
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
      world.after(link.delayNanos + queuedNanos + jitter + late, delivery);
    } while (world.chance(weather.duplication()));
  }

  /** A message's size as the links count it: as if the users' data did not compress. */
  static int unpackedBytes(Message message) {
    int bytes = MessageCodec.encodedBytes(message);
    if (message instanceof Message.Bulk bulk) {
      for (Entry entry : bulk.entries()) {
        bytes += entry.payload().length - entry.packed().length;
      }
    }
    return bytes;
  }
}
