package io.tidemark.server.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * An operator's program that speaks to an outside key service. It is run as {@code PROGRAM wrap} or
 * {@code PROGRAM unwrap}, reads bytes on its standard input, and writes the result to its output.
 */
public record KeyService(Path program, Duration patience) {
  private static final int MOST_BYTES = 16 << 10;

  public KeyService(Path program) {
    this(program, Duration.ofSeconds(30));
  }

  Bytes wrap(byte[] secret) throws IOException {
    return Bytes.wrap(run("wrap", secret));
  }

  byte[] unwrap(Bytes wrapped) throws IOException {
    return run("unwrap", wrapped.array());
  }

  private byte[] run(String verb, byte[] input) throws IOException {
    String command = "the key command '%s %s'".formatted(program, verb);
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    Process process = new ProcessBuilder(program.toString(), verb).start();
    try {
      Future<byte[]> output = collect(process.getInputStream());
      Future<byte[]> errors = collect(process.getErrorStream());
      feed(process, input);
      if (!process.waitFor(patience)) {
        throw new TimeoutException();
      }
      boolean succeeded = process.exitValue() == 0;
      byte[] said =
          (succeeded ? output : errors)
              .get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (!succeeded) {
        String reason = new String(said, UTF_8).strip().lines().findFirst().orElse("");
        throw new IOException(
            "%s exited with %d: %s".formatted(command, process.exitValue(), reason));
      }
      if (said.length == 0 || said.length > MOST_BYTES) {
        throw new IOException("%s must print 1 to %d bytes".formatted(command, MOST_BYTES));
      }
      return said;
    } catch (TimeoutException | ExecutionException e) {
      throw new IOException(
          "%s gave no answer within %d s".formatted(command, patience.toSeconds()), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(command + " was interrupted");
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }

  /** The input fits in the pipe, so this does not wait. */
  private static void feed(Process process, byte[] input) {
    try (OutputStream in = process.getOutputStream()) {
      in.write(input);
    } catch (IOException _) {
      // The program has ended without reading, and its exit code says why.
    }
  }

  private static Future<byte[]> collect(InputStream stream) {
    var task = new FutureTask<>(() -> stream.readNBytes(MOST_BYTES + 1));
    Thread.ofPlatform().daemon().name("key-command").start(task);
    return task;
  }
}
