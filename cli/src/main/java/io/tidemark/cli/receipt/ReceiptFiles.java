package io.tidemark.cli.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.receipt.Receipt;
import io.tidemark.api.receipt.ReceiptPolicy;
import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;

/** Reads the files that the verbs are given, and names the file in a refusal. */
final class ReceiptFiles {
  private ReceiptFiles() {}

  static ReceiptPolicy policy(Path file) throws IOException {
    return read(file, ReceiptPolicy.MAX_BYTES, ReceiptPolicy::parse);
  }

  static Receipt receipt(Path file) throws IOException {
    return read(file, Receipt.MAX_BYTES, Receipt::parse);
  }

  /** Replaces the file in one step, and returns once that would survive a power cut. */
  static void writeDurably(Path file, Bytes content) {
    new FileDisk(file.toAbsolutePath().resolveSibling(""))
        .replace(file.getFileName().toString(), ByteBuffer.wrap(content.array()));
  }

  private static <T> T read(Path file, int maxBytes, Function<Bytes, T> parser) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder");
    }
    try (InputStream in = Files.newInputStream(file)) {
      return parser.apply(Bytes.wrap(in.readNBytes(maxBytes + 1)));
    } catch (TidemarkException e) {
      throw TidemarkException.badRequest(file + ": " + e.getMessage()).withCause(e);
    }
  }
}
