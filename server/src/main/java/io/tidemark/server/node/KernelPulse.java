package io.tidemark.server.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.tidemark.store.os.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * A count that the kernel raises once a second for as long as the machine runs, even while this
 * process or its container is paused. It counts the keep-alive probes of a TCP socket that is
 * connected to itself on loopback. Linux's clocks and interval timers would make up for the time in
 * which the machine stood still, and these probes do not.
 *
 * <p>If the socket does not work, the count stands still, so every long pause counts as a reboot.
 */
final class KernelPulse implements AutoCloseable {
  private static final short AF_INET = 2;
  private static final int NONBLOCKING_STREAM = 0x801;
  private static final int SOL_SOCKET = 1;
  private static final int SO_KEEPALIVE = 9;
  private static final int SOL_TCP = 6;
  private static final int TCP_KEEPIDLE = 4;
  private static final int TCP_KEEPINTVL = 5;
  private static final int TCP_INFO = 11;
  private static final int SEGMENTS_OUT_OFFSET = 136;

  /** A {@code sockaddr_in} for any port of 127.0.0.1, without its family. */
  private static final byte[] LOOPBACK = {0, 0, 0, 0, 127, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0};

  private static final MethodHandle SOCKET = function("socket", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle BIND = function("bind", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle NAME = function("getsockname", JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle CONNECT = function("connect", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle SET_OPTION =
      function("setsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle GET_OPTION =
      function("getsockopt", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle CLOSE = function("close", JAVA_INT);

  private int socket = call(SOCKET, AF_INET, NONBLOCKING_STREAM, 0);

  KernelPulse() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment address = arena.allocate(LOOPBACK.length, Long.BYTES);
      MemorySegment.copy(LOOPBACK, 0, address, JAVA_BYTE, 0, LOOPBACK.length);
      address.set(JAVA_SHORT, 0, AF_INET);
      call(BIND, socket, address, LOOPBACK.length);
      call(NAME, socket, address, arena.allocateFrom(JAVA_INT, LOOPBACK.length));
      call(CONNECT, socket, address, LOOPBACK.length);
      // Only now, since connecting to itself does not start a socket's timer.
      MemorySegment one = arena.allocateFrom(JAVA_INT, 1);
      call(SET_OPTION, socket, SOL_TCP, TCP_KEEPIDLE, one, Integer.BYTES);
      call(SET_OPTION, socket, SOL_TCP, TCP_KEEPINTVL, one, Integer.BYTES);
      call(SET_OPTION, socket, SOL_SOCKET, SO_KEEPALIVE, one, Integer.BYTES);
    }
  }

  synchronized long count() {
    try (var arena = Arena.ofConfined()) {
      int bytes = SEGMENTS_OUT_OFFSET + Integer.BYTES;
      MemorySegment info = arena.allocate(bytes, Long.BYTES);
      call(GET_OPTION, socket, SOL_TCP, TCP_INFO, info, arena.allocateFrom(JAVA_INT, bytes));
      // The socket sends both a probe and its answer.
      return Integer.toUnsignedLong(info.get(JAVA_INT, SEGMENTS_OUT_OFFSET)) / 2;
    }
  }

  @Override
  public synchronized void close() {
    call(CLOSE, socket);
    socket = -1;
  }

  private static MethodHandle function(String name, MemoryLayout... parameters) {
    return Libc.function(name, FunctionDescriptor.of(JAVA_INT, parameters));
  }

  private static int call(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
  }
}
