package io.tidemark.client.grpc;

import static java.nio.channels.SelectionKey.OP_READ;
import static java.nio.channels.SelectionKey.OP_WRITE;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_TASK;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_UNWRAP;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;

import io.netty.util.ReferenceCountUtil;
import io.tidemark.client.loop.PooledLoop;
import io.tidemark.client.loop.SocketRegistration;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A TLS engine on a connected socket. Belongs to the loop.
 *
 * <p>All sockets of a thread use the same buffers, which so stay in the processor's cache. A socket
 * keeps only the start of a record that is not whole yet, and what the kernel had no room for.
 */
final class TlsSocket implements SocketRegistration.Handler {
  /** Signing and checking certificates takes milliseconds, for which no reply should wait. */
  private static final Executor HANDSHAKES = Executors.newWorkStealingPool();

  /** More than the largest record, with its header and padding. */
  private static final int RECORD_BYTES = 20 << 10;

  /** The most that is encrypted for one system call. */
  private static final int WRITE_BYTES = 48 << 10;

  private static final int READ_BYTES = 80 << 10;

  /** So that one download cannot keep the thread from the other sockets. */
  private static final int READS_IN_A_TURN = 8;

  /** Data waits until the socket is writable, so only answers to a node's pings can pile up. */
  private static final int MOST_UNSENT_WRITES = 10_000;

  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  private static final class Buffers {
    final ByteBuffer sealedIn = ByteBuffer.allocateDirect(READ_BYTES);
    final ByteBuffer plainIn = ByteBuffer.allocateDirect(RECORD_BYTES);
    final ByteBuffer plainOut = ByteBuffer.allocateDirect(WRITE_BYTES);
    final ByteBuffer sealedOut = ByteBuffer.allocateDirect(WRITE_BYTES + RECORD_BYTES);
  }

  /** What a socket reports, until it is closed. */
  interface Listener {
    /** The handshake is done, and the socket can be written to. */
    void secured() throws IOException;

    /** The buffer is valid only during this call. */
    void received(ByteBuffer bytes) throws IOException;

    /** {@link #isWritable} has become true. */
    void writable();

    /** The listener must close the socket. */
    void failed(Throwable cause);
  }

  private final SocketChannel socket;
  private final SSLEngine engine;
  private final PooledLoop loop;
  private final Listener listener;
  private final SocketRegistration registration;
  private final Queue<ByteBuffer> unsent = new ArrayDeque<>(1);
  private @Nullable ByteBuffer unread;
  private HandshakeStatus next = NEED_WRAP;
  private boolean secured;
  private boolean awaitsTask;
  private boolean writable = true;
  private boolean closed;

  TlsSocket(SocketChannel socket, SSLEngine engine, PooledLoop loop, Listener listener)
      throws IOException {
    this.socket = socket;
    this.engine = engine;
    this.loop = loop;
    this.listener = listener;
    registration = loop.register(socket, this);
  }

  /** It goes on in a task of its own, as the caller may be reading from the thread's buffers. */
  void beginHandshake() throws IOException {
    engine.beginHandshake();
    loop.execute(this::continueHandshake);
  }

  /** Whether the kernel has taken all that was sent. */
  boolean isWritable() {
    return writable;
  }

  /** An empty buffer to fill and {@link #send}. The thread's next call gets the same one. */
  static ByteBuffer newBuffer() {
    return BUFFERS.get().plainOut.clear();
  }

  /** Sends what was put in the buffer. A failure is reported in a task of its own. */
  void send(ByteBuffer filled) {
    if (closed) {
      return;
    }
    try {
      ByteBuffer sealed = BUFFERS.get().sealedOut.clear();
      for (filled.flip(); filled.hasRemaining(); ) {
        if (engine.wrap(filled, sealed).bytesProduced() == 0) {
          throw new SSLException("the connection takes no more data");
        }
      }
      write(sealed.flip());
    } catch (IOException e) {
      writable = false;
      loop.execute(() -> failAfterLastWords(e));
    }
  }

  void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (!awaitsTask) {
      sendLastAlert();
      ReferenceCountUtil.release(engine);
    }
    writable = false;
    registration.close();
  }

  @Override
  public void ready(int operations) throws IOException {
    // Reading comes first, as a node that refuses the certificate says so before it hangs up.
    if ((operations & OP_READ) != 0) {
      read();
    }
    if ((operations & OP_WRITE) != 0 && !closed) {
      writeUnsent();
    }
  }

  @Override
  public void failed(Throwable cause) {
    if (!closed) {
      listener.failed(cause);
    }
  }

  /** A node that has hung up may have said why, as when it refuses the certificate. */
  private void failAfterLastWords(IOException sendFailure) {
    try {
      read();
      failed(sendFailure);
    } catch (IOException | RuntimeException e) {
      failed(e);
    }
  }

  private void read() throws IOException {
    boolean more = true;
    for (int i = 0; i < READS_IN_A_TURN && more; i++) {
      more = readOnce();
    }
  }

  /** Says whether the kernel is likely to have more. */
  private boolean readOnce() throws IOException {
    Buffers buffers = BUFFERS.get();
    ByteBuffer sealed = buffers.sealedIn.clear();
    if (unread != null) {
      sealed.put(unread);
    }
    boolean ended = socket.read(sealed) < 0;
    sealed.flip();
    boolean more = true;
    while (more && !closed) {
      more = step(sealed, buffers.plainIn.clear());
    }
    unread = sealed.hasRemaining() ? copyOf(sealed) : null;
    if (ended && !awaitsTask) {
      throw closedByNode();
    }
    return sealed.limit() == READ_BYTES && !closed && !awaitsTask;
  }

  /** Does the one thing that the engine needs next, and says whether it may need another. */
  private boolean step(ByteBuffer sealed, ByteBuffer plain) throws IOException {
    if (next == NEED_TASK) {
      startTask();
      return false;
    }
    SSLEngineResult result = next == NEED_WRAP ? sendOwnRecord() : engine.unwrap(sealed, plain);
    boolean moved =
        result.bytesConsumed() + result.bytesProduced() > 0 || result.getHandshakeStatus() != next;
    next = result.getHandshakeStatus();
    switch (result.getStatus()) {
      case CLOSED -> throw closedByNode();
      case BUFFER_OVERFLOW -> throw new SSLException("a TLS record is too large");
      case OK, BUFFER_UNDERFLOW -> {}
    }
    boolean needsNoInput = next == NEED_WRAP || next == NEED_TASK;
    if (!secured && !needsNoInput && next != NEED_UNWRAP) {
      secured = true;
      listener.secured();
    }
    if (plain.position() > 0 && !closed) {
      listener.received(plain.flip());
    }
    return moved && (needsNoInput || sealed.hasRemaining());
  }

  /** Sends a part of the handshake, or an alert. */
  private SSLEngineResult sendOwnRecord() throws IOException {
    ByteBuffer sealed = BUFFERS.get().sealedOut.clear();
    SSLEngineResult result = engine.wrap(ByteBuffer.allocate(0), sealed);
    write(sealed.flip());
    return result;
  }

  private void sendLastAlert() {
    try {
      engine.closeOutbound();
      var unused = sendOwnRecord();
    } catch (IOException e) {
      // The node has hung up already.
    }
  }

  private void startTask() {
    awaitsTask = true;
    wantEvents();
    Runnable tasks =
        () -> {
          for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
            task.run();
          }
        };
    var unused =
        CompletableFuture.runAsync(tasks, HANDSHAKES)
            .whenCompleteAsync((done, failure) -> finishTask(failure), loop);
  }

  private void finishTask(@Nullable Throwable failure) {
    awaitsTask = false;
    if (closed) {
      ReferenceCountUtil.release(engine);
    } else if (failure != null) {
      failed(failure);
    } else {
      next = engine.getHandshakeStatus();
      continueHandshake();
    }
  }

  private void continueHandshake() {
    try {
      wantEvents();
      read();
    } catch (IOException | RuntimeException e) {
      failed(e);
    }
  }

  private void write(ByteBuffer sealed) throws IOException {
    if (writable && sealed.hasRemaining()) {
      socket.write(sealed);
    }
    if (sealed.hasRemaining()) {
      if (unsent.size() == MOST_UNSENT_WRITES) {
        throw new IOException("the node does not read what it asks for");
      }
      unsent.add(copyOf(sealed));
      writable = false;
      wantEvents();
    }
  }

  private void writeUnsent() throws IOException {
    for (; !unsent.isEmpty(); unsent.remove()) {
      socket.write(unsent.element());
      if (unsent.element().hasRemaining()) {
        return;
      }
    }
    writable = true;
    wantEvents();
    listener.writable();
  }

  private void wantEvents() {
    registration.want((awaitsTask ? 0 : OP_READ) | (unsent.isEmpty() ? 0 : OP_WRITE));
  }

  private static ByteBuffer copyOf(ByteBuffer rest) {
    return ByteBuffer.allocate(rest.remaining()).put(rest).flip();
  }

  private static EOFException closedByNode() {
    return new EOFException("the node closed the connection");
  }
}
