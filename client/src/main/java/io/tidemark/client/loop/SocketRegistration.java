package io.tidemark.client.loop;

import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import java.io.IOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;

/** One socket in a pool's selector. It passes the socket's events to the loop that owns it. */
final class SocketRegistration implements IoRegistration, NioIoEvent, Runnable {
  private final NioIoHandle socket;
  private final PooledLoop loop;
  private final Runnable wakeSelector;
  private final SelectionKey key;

  /** The event that the loop has yet to finish with, or zero. */
  private volatile int readyOps;

  private boolean cancelled;

  SocketRegistration(NioIoHandle socket, PooledLoop loop, Selector selector, Runnable wakeSelector)
      throws IOException {
    this.socket = socket;
    this.loop = loop;
    this.wakeSelector = wakeSelector;
    key = socket.selectableChannel().register(selector, 0, this);
    socket.registered();
  }

  /** Queues the selector's event on the loop. False if the loop still has the one before. */
  boolean selected() {
    if (readyOps != 0) {
      return false;
    }
    try {
      readyOps = key.readyOps();
      loop.execute(this);
    } catch (CancelledKeyException e) {
      // The loop has just closed the socket, on another thread.
    }
    return true;
  }

  @Override
  public void run() {
    try {
      if (isValid()) {
        socket.handle(this, this);
      }
    } finally {
      readyOps = 0;
    }
  }

  /** The selector may have seen an event, such as the connecting, just before it was handled. */
  @Override
  public NioIoOps ops() {
    return NioIoOps.valueOf(readyOps & key.interestOps());
  }

  /** Any thread may call this. */
  void closeSocket() {
    var unused =
        loop.submit(
            () -> {
              socket.close();
              return null;
            });
  }

  @Override
  public long submit(IoOps ops) {
    if (!isValid()) {
      return -1;
    }
    int wanted = ((NioIoOps) ops).value();
    key.interestOps(wanted);
    wakeSelector.run();
    return wanted;
  }

  @Override
  public boolean cancel() {
    if (cancelled) {
      return false;
    }
    cancelled = true;
    key.cancel();
    wakeSelector.run(); // Java closes a socket only once its selector has let go of it.
    socket.unregistered();
    return true;
  }

  @Override
  public boolean isValid() {
    return key.isValid();
  }

  @Override
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  public <T> T attachment() {
    return (T) key;
  }
}
