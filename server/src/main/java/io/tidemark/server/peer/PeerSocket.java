package io.tidemark.server.peer;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A socket whose TLS handshake is done. Whoever sends encrypts and writes on its own thread, and an
 * event loop reads. A Netty channel would instead wake its loop for each message from another
 * thread (journal/cheaper-messages.md).
 *
 * <p>Writing is guarded by this object's monitor. Only the loop frees the socket, with that
 * monitor, so no thread can use a file descriptor that has come to mean something else.
 */
final class PeerSocket implements EpollIoHandle {
  /** Is called on the socket's loop. */
  interface Listener {
    /** Takes all of the bytes, which are valid only during the call. */
    void onBytes(ByteBuffer bytes) throws IOException;

    /** Is called once. There is no cause if {@link #close} was called. */
    void onClosed(@Nullable Throwable cause);
  }

  private static final int RECORD_BYTES = 16 << 10;

  /** A full record, with more than TLS can add to it. */
  private static final int ENCRYPTED_RECORD_BYTES = RECORD_BYTES + 1024;

  private static final int RECORDS_PER_CALL = 4;

  /** A turn moves about 256 KiB each way, so that a flood of entries delays no heartbeat. */
  private static final int CALLS_PER_TURN = 4;

  private static final byte[] NOTHING = {};

  /**
   * All sockets share these, so that they stay in the cache. One is made for each user at a time.
   */
  private static final Deque<Buffers> IDLE_BUFFERS = new ConcurrentLinkedDeque<>();

  private static final class Buffers implements AutoCloseable {
    final ByteBuffer plain = ByteBuffer.allocateDirect(ENCRYPTED_RECORD_BYTES);
    final ByteBuffer encrypted =
        ByteBuffer.allocateDirect(RECORDS_PER_CALL * ENCRYPTED_RECORD_BYTES);

    static Buffers borrow() {
      return Objects.requireNonNullElseGet(IDLE_BUFFERS.poll(), Buffers::new);
    }

    @Override
    public void close() {
      IDLE_BUFFERS.push(this);
    }
  }

  private final EpollSocketChannel channel;
  private final Socket socket;
  private final SSLEngine engine;
  private final IoEventLoop loop;
  private final Listener listener;
  private volatile boolean open = true;

  /** The start of a record whose end has not arrived. The loop's. */
  private byte[] unread = NOTHING;

  private final Queue<ByteBuffer> backlog = new ArrayDeque<>();
  private final SendWindow window;
  private long backlogBytes;

  /** Encrypted bytes that the kernel had no room for. */
  private byte[] unsent = NOTHING;

  private @Nullable IoRegistration registration;
  private EpollIoOps watched = EpollIoOps.NONE;
  private boolean reading = true;

  /** Takes over the socket of a channel that has left its loop, and one reference to the engine. */
  PeerSocket(EpollSocketChannel channel, SSLEngine engine, IoEventLoop loop, Listener listener) {
    this.channel = channel;
    this.socket = (Socket) channel.fd();
    this.engine = engine;
    this.loop = loop;
    this.listener = listener;
    window = new SendWindow(() -> TcpState.of(channel));
  }

  /** Begins to read, first from what the channel had decrypted and what it had only received. */
  void start(byte[] decrypted, byte[] received) {
    try {
      loop.execute(() -> register(decrypted, received));
    } catch (RejectedExecutionException stopped) {
      free(null);
    }
  }

  boolean isOpen() {
    return open;
  }

  /**
   * Sends the bytes, which nobody may change any more. It never waits for the network.
   *
   * @return false if none will be sent, as the socket is closed or so many wait already
   */
  synchronized boolean send(byte[] bytes, long maxBacklogBytes) {
    if (!open || backlogBytes > maxBacklogBytes) {
      return false;
    }
    boolean awaitsRoom = hasUnsent();
    backlog.add(ByteBuffer.wrap(bytes));
    backlogBytes += bytes.length;
    window.spend(bytes.length);
    if (!awaitsRoom) {
      flush();
    }
    return true;
  }

  /** See {@link SendWindow#load}. It is highest if {@link #send} would refuse. */
  synchronized double load(int moreBytes, long maxBacklogBytes) {
    return !open || backlogBytes > maxBacklogBytes
        ? Double.MAX_VALUE
        : window.load(backlogBytes + unsent.length + moreBytes, System.nanoTime());
  }

  /** How much one packet carries. */
  int packetBytes() {
    return window.packetBytes();
  }

  /** While a socket is not read, TCP holds its sender back. */
  synchronized void setReading(boolean reads) {
    reading = reads;
    watch();
  }

  synchronized void useSystemsCongestionControl() {
    if (open) {
      Congestion.leaveToSystem(channel);
    }
  }

  /** Closes without TLS's orderly goodbye, which would wait behind whatever is stuck. */
  @Override
  public void close() {
    close(null);
  }

  void close(@Nullable Throwable cause) {
    open = false;
    try {
      // Also on the loop, whose caller may be in the middle of reading or of a listener's work.
      loop.execute(() -> free(cause));
    } catch (RejectedExecutionException stopped) {
      free(cause);
    }
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void handle(IoRegistration ready, IoEvent event) {
    EpollIoOps events = ((EpollIoEvent) event).ops();
    if (events.contains(EpollIoOps.EPOLLOUT)) {
      flush();
    }
    // An error or a hang-up shows at the end of what there is to read.
    if (!events.equals(EpollIoOps.EPOLLOUT)) {
      read();
    }
  }

  private void register(byte[] decrypted, byte[] received) {
    if (!open || loop.isShuttingDown()) {
      free(null);
      return;
    }
    try (Buffers buffers = Buffers.borrow()) {
      synchronized (this) {
        registration = loop.register(this).syncUninterruptibly().getNow();
        watch();
      }
      listener.onBytes(ByteBuffer.wrap(decrypted));
      decrypt(ByteBuffer.wrap(received), buffers.plain);
    } catch (IOException | RuntimeException | Error e) {
      close(e);
    }
  }

  private void read() {
    try (Buffers buffers = Buffers.borrow()) {
      boolean mayHaveMore = true;
      for (int call = 0; call < CALLS_PER_TURN && mayHaveMore && open; call++) {
        ByteBuffer encrypted = buffers.encrypted.clear().put(unread);
        int bytes = socket.recv(encrypted, unread.length, encrypted.capacity());
        if (bytes < 0) {
          throw new EOFException("the other side closed the connection");
        }
        mayHaveMore = bytes == encrypted.remaining();
        decrypt(encrypted.rewind().limit(unread.length + bytes), buffers.plain);
      }
    } catch (IOException | RuntimeException | Error e) {
      close(e);
    }
  }

  private void decrypt(ByteBuffer encrypted, ByteBuffer plain) throws IOException {
    while (encrypted.hasRemaining() && open) {
      SSLEngineResult result = engine.unwrap(encrypted, plain.clear());
      if (result.getStatus() == Status.BUFFER_UNDERFLOW) {
        break;
      }
      requireProgress(result);
      listener.onBytes(plain.flip());
    }
    unread = remainderOf(encrypted);
  }

  private synchronized void flush() {
    try (Buffers buffers = Buffers.borrow()) {
      boolean hasRoom = true;
      for (int call = 0; call < CALLS_PER_TURN && hasRoom && hasUnsent() && open; call++) {
        ByteBuffer encrypted = buffers.encrypted.clear().put(unsent);
        while (!backlog.isEmpty() && encrypted.remaining() >= ENCRYPTED_RECORD_BYTES) {
          encryptRecord(buffers.plain, encrypted);
        }
        int bytes = socket.send(encrypted, 0, encrypted.position());
        unsent = remainderOf(encrypted.flip().position(bytes));
        hasRoom = unsent.length == 0;
      }
      watch();
    } catch (IOException | RuntimeException | Error e) {
      close(e);
    }
  }

  private void encryptRecord(ByteBuffer plain, ByteBuffer encrypted) throws SSLException {
    plain.clear().limit(RECORD_BYTES);
    while (plain.hasRemaining() && !backlog.isEmpty()) {
      ByteBuffer next = backlog.element();
      int bytes = Math.min(next.remaining(), plain.remaining());
      plain.put(next.array(), next.arrayOffset() + next.position(), bytes);
      backlogBytes -= bytes;
      if (!next.position(next.position() + bytes).hasRemaining()) {
        backlog.remove();
      }
    }
    for (plain.flip(); plain.hasRemaining(); ) {
      requireProgress(engine.wrap(plain, encrypted));
    }
  }

  private boolean hasUnsent() {
    return unsent.length > 0 || !backlog.isEmpty();
  }

  /** Has the loop wait for just what this socket now needs. */
  private void watch() {
    EpollIoOps wanted = reading ? EpollIoOps.EPOLLIN : EpollIoOps.EPOLLERR;
    if (hasUnsent()) {
      wanted = wanted.with(EpollIoOps.EPOLLOUT);
    }
    if (open && registration != null && !wanted.equals(watched)) {
      watched = wanted;
      registration.submit(wanted);
    }
  }

  private void free(@Nullable Throwable cause) {
    synchronized (this) {
      open = false;
      if (!socket.isOpen()) {
        return;
      }
      if (registration != null) {
        registration.cancel();
      }
      try {
        socket.close();
      } catch (IOException _) {
        // Linux frees the descriptor all the same.
      }
      ReferenceCountUtil.release(engine);
      backlog.clear();
    }
    listener.onClosed(cause);
  }

  /** An engine that has closed, or wants another handshake, is replaced with its connection. */
  private static void requireProgress(SSLEngineResult result) throws SSLException {
    if (result.getStatus() != Status.OK || result.bytesConsumed() + result.bytesProduced() == 0) {
      throw new SSLException(
          "TLS cannot go on: " + result.getStatus() + ", " + result.getHandshakeStatus());
    }
  }

  private static byte[] remainderOf(ByteBuffer buffer) {
    if (!buffer.hasRemaining()) {
      return NOTHING;
    }
    byte[] remainder = new byte[buffer.remaining()];
    buffer.get(remainder);
    return remainder;
  }
}
