package io.tidemark.store.engine.rocks.recordfile;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import io.tidemark.store.engine.rocks.recordformat.FileBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/**
 * A file that several threads read and write by offset. Unlike a {@code FileChannel} it is not
 * closed when one of them is interrupted.
 */
public final class PlainFile implements FileBytes, AutoCloseable {
  /** Bounds the native buffer that the JDK keeps for each thread. */
  private static final int MOST_CALL_BYTES = 512 << 10;

  private static final ExecutorService CALLER = MoreExecutors.newDirectExecutorService();

  private final AsynchronousFileChannel channel;

  private PlainFile(Path path, Set<StandardOpenOption> options) throws IOException {
    channel = AsynchronousFileChannel.open(path, options, CALLER);
  }

  public static PlainFile toRead(Path path) throws IOException {
    return new PlainFile(path, Set.of(StandardOpenOption.READ));
  }

  /** Makes the file if there is none. */
  public static PlainFile toWrite(Path path) throws IOException {
    return new PlainFile(
        path, Set.of(StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.CREATE));
  }

  @Override
  public byte[] read(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    int read = read(offset, bytes, length);
    return read == length ? bytes : Arrays.copyOf(bytes, read);
  }

  /** Fills an array's first bytes, as far as the file goes, and returns how many those were. */
  int read(long offset, byte[] into, int length) throws IOException {
    int done = 0;
    for (int read = 0; read >= 0 && done < length; done += Math.max(read, 0)) {
      read = resultOf(channel.read(part(into, done, length), offset + done));
    }
    return done;
  }

  public void write(long offset, byte[] bytes, int length) throws IOException {
    for (int done = 0; done < length; ) {
      done += resultOf(channel.write(part(bytes, done, length), offset + done));
    }
  }

  public long size() throws IOException {
    return channel.size();
  }

  void truncate(long size) throws IOException {
    channel.truncate(size);
  }

  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException _) {
      // Whatever counts has been synced.
    }
  }

  private static ByteBuffer part(byte[] bytes, int from, int to) {
    return ByteBuffer.wrap(bytes, from, Math.min(to - from, MOST_CALL_BYTES));
  }

  private static int resultOf(Future<Integer> call) throws IOException {
    try {
      return Futures.getDone(call);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    }
  }
}
