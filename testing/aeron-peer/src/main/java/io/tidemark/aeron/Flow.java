package io.tidemark.aeron;

import io.aeron.driver.FlowControl;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.media.UdpChannel;
import io.aeron.logbuffer.LogBufferDescriptor;
import io.aeron.protocol.ErrorFlyweight;
import io.aeron.protocol.SetupFlyweight;
import io.aeron.protocol.StatusMessageFlyweight;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.status.CountersManager;

/**
 * Two strategies for Aeron's flow-control plug-in point. They decide only when bytes leave, never
 * what commits.
 */
abstract class Flow implements FlowControl {
  int termLength;

  abstract void onReceiver(long id, long position, int window, long now);

  @Override
  public void initialize(
      MediaDriver.Context context,
      CountersManager counters,
      UdpChannel channel,
      int stream,
      int session,
      long registration,
      int initialTerm,
      int termLength) {
    this.termLength = termLength;
  }

  /** The limit itself moves in onIdle, which the sender calls whenever it has sent nothing. */
  @Override
  public long onStatusMessage(
      StatusMessageFlyweight m,
      InetSocketAddress from,
      long limit,
      int initialTerm,
      int shift,
      long now) {
    long position =
        LogBufferDescriptor.computePosition(
            m.consumptionTermId(), m.consumptionTermOffset(), shift, initialTerm);
    onReceiver(m.receiverId(), position, m.receiverWindowLength(), now);
    return limit;
  }

  @Override
  public long onSetup(SetupFlyweight m, long limit, long position, int shift, long now) {
    return limit;
  }

  @Override
  public void onTriggerSendSetup(StatusMessageFlyweight m, InetSocketAddress from, long now) {}

  @Override
  public void onError(ErrorFlyweight m, InetSocketAddress from, long now) {}

  @Override
  public boolean hasRequiredReceivers() {
    return true;
  }

  @Override
  public int maxRetransmissionLength(int offset, int length, int termLength, int mtu) {
    return Math.min(Math.min(length, termLength - offset), 1 << 20);
  }

  @Override
  public void close() {}

  /**
   * For the log. Goes at the pace of the fastest majority, but leaves no follower that is still
   * moving more than half a term behind, where its losses could no longer be repaired. Can also cap
   * the rate, so that bursts are not lost; drivers use it for that, with one receiver.
   */
  static final class Majority extends Flow {
    private static final int BURST = 256 << 10;

    private static final class Receiver {
      long id, position = -1, limit, heard, moved;
    }

    private final List<Receiver> receivers = new ArrayList<>();
    private final int needed;
    private final double bytesPerNs;
    private long windowLimit = -1, paceLimit, pacedAt;

    Majority(int members, double megabytesPerSecond) {
      needed = Math.max(1, members / 2);
      bytesPerNs = megabytesPerSecond / 1000.0;
    }

    @Override
    void onReceiver(long id, long position, int window, long now) {
      Receiver r = null;
      for (Receiver known : receivers) if (known.id == id) r = known;
      if (r == null) {
        r = new Receiver();
        receivers.add(r);
      }
      if (position > r.position) r.moved = now;
      r.id = id;
      r.position = Math.max(r.position, position);
      r.limit = r.position + window;
      r.heard = now;
      receivers.removeIf(old -> now - old.heard > 2 * Tuning.SECOND);
      receivers.sort((a, b) -> Long.compare(b.limit, a.limit));
      long limit = receivers.get(Math.min(needed, receivers.size()) - 1).limit;
      for (Receiver other : receivers)
        if (now - other.moved < Tuning.SECOND)
          limit = Math.min(limit, other.position + termLength / 2);
      windowLimit = Math.max(windowLimit, limit);
    }

    @Override
    public long onIdle(long now, long limit, long position, boolean ended) {
      if (windowLimit < 0) return limit;
      if (bytesPerNs == 0) return windowLimit;
      long earned = (long) (Math.min(now - pacedAt, Tuning.SECOND) * bytesPerNs);
      if (earned >= 1024) {
        paceLimit = Math.min(Math.max(paceLimit, position) + earned, position + BURST);
        pacedAt = now;
      }
      return Math.min(windowLimit, paceLimit);
    }
  }

  /**
   * For the leader's commit positions, which no reply waits for: at most one packet a period to
   * each follower.
   */
  static final class Coalesce extends Flow {
    private final long periodNs;
    private final BooleanSupplier leading;
    private long windowLimit = -1, sent, opensAt;

    Coalesce(long periodNs, BooleanSupplier leading) {
      this.periodNs = periodNs;
      this.leading = leading;
      opensAt = System.nanoTime();
    }

    @Override
    void onReceiver(long id, long position, int window, long now) {
      windowLimit = Math.max(windowLimit, position + window);
    }

    @Override
    public long onIdle(long now, long limit, long position, boolean ended) {
      if (windowLimit < 0) return limit;
      if (position != sent && leading.getAsBoolean()) opensAt = now + periodNs;
      sent = position;
      return now - opensAt < 0 ? position : windowLimit;
    }
  }
}
