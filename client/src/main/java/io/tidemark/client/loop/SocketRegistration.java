package io.tidemark.client.loop;

import java.io.IOException;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;

/** One socket in a pool's selector. It passes the socket's events to the loop that owns it. */
public final class SocketRegistration {
  /** What uses a socket. It is called on the loop. */
  public interface Handler {
    /** Takes {@link SelectionKey}'s bits for what is wanted and has become possible. */
    void ready(int operations) throws IOException;

    /** {@link #ready} has thrown, or the pool is closing. The handler must close the socket. */
    void failed(Throwable cause);
  }

  private final Handler handler;
  private final PooledLoop loop;
  private final Runnable wakeSelector;
  private final Runnable handle = this::handle;
  private final SelectionKey key;

  /** The event that the loop has yet to finish with, or zero. */
  private volatile int readyOps;

  SocketRegistration(
      SocketChannel socket,
      Handler handler,
      PooledLoop loop,
      Selector selector,
      Runnable wakeSelector)
      throws IOException {
    this.handler = handler;
    this.loop = loop;
    this.wakeSelector = wakeSelector;
    key = socket.register(selector, 0, this);
  }

  /** Asks for these of {@link SelectionKey}'s events from now on. */
  public void want(int operations) {
    if (key.isValid() && key.interestOps() != operations) {
      key.interestOps(operations);
      wakeSelector.run();
    }
  }

  /** Closes the socket. */
  public void close() {
    try {
      key.channel().close();
    } catch (IOException e) {
      // The descriptor is released all the same.
    }
    wakeSelector.run(); // Java closes a socket only once its selector has let go of it.
  }

  /** Queues the selector's event on the loop. False if the loop still has the one before. */
  boolean selected(SelectionKey event) {
    if (readyOps != 0) {
      return false;
    }
    try {
      readyOps = event.readyOps();
      loop.execute(handle);
    } catch (CancelledKeyException e) {
      // The loop has just closed the socket, on another thread.
    }
    return true;
  }

  /** Any thread may call this. */
  void fail(Throwable cause) {
    loop.execute(() -> handler.failed(cause));
  }

  private void handle() {
    try {
      if (key.isValid()) {
        handler.ready(readyOps & key.interestOps());
      }
    } catch (IOException | RuntimeException | Error e) {
      handler.failed(e);
    } finally {
      readyOps = 0;
    }
  }
}
