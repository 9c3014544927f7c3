package io.tidemark.cli.export;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.ByteStreams;
import io.tidemark.api.Row;
import io.tidemark.cli.export.Manifest.TableFile;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes one table's file, and hashes it on the way. Making JSON is most of an export's work, so
 * all cores do that, each for a batch of consecutive rows.
 */
final class TableWriter implements AutoCloseable {
  private static final int BATCH_ROWS = 2048;
  private static final int BATCH_BYTES = 512 << 10;
  private static final int BATCHES_AT_ONCE = 24;

  private final String table;
  private final @Nullable Integer twin;
  private final FileChannel file;
  private final MessageDigest hash = sha256();
  private final OutputStream out;
  private final Queue<CompletableFuture<byte[]>> encoding = new ArrayDeque<>();
  private List<Row> batch = new ArrayList<>();
  private long batchBytes;
  private long rows;

  /** Starts at the beginning of the table's file. */
  TableWriter(Path folder, String table, @Nullable Integer twin) throws IOException {
    this.twin = twin;
    this.table = table;
    this.file =
        FileChannel.open(folder.resolve(TableFile.nameOf(table, twin)), CREATE, READ, WRITE);
    this.out =
        new BufferedOutputStream(
            new DigestOutputStream(Channels.newOutputStream(file), hash), 1 << 16);
  }

  /** Keeps what was saved earlier, if the file still starts with it. Call it before any row. */
  boolean carryOnFrom(TableFile saved) throws IOException {
    ByteStreams.limit(Channels.newInputStream(file), saved.bytes())
        .transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), hash));
    boolean isIntact = hashSoFar().equals(saved.sha256());
    if (isIntact) {
      rows = saved.rows();
    } else {
      hash.reset();
      file.position(0);
    }
    return isIntact;
  }

  void add(Row row) throws IOException {
    batch.add(row);
    batchBytes += row.value().length();
    rows++;
    if (batch.size() == BATCH_ROWS || batchBytes >= BATCH_BYTES) {
      encodeBatch();
      writeAllBut(BATCHES_AT_ONCE);
    }
  }

  /** Makes the rows so far durable, and cuts off whatever an earlier run left after them. */
  TableFile save() throws IOException {
    encodeBatch();
    writeAllBut(0);
    out.flush();
    file.truncate(file.position()).force(true);
    return new TableFile(table, twin, rows, file.position(), hashSoFar());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void encodeBatch() {
    List<Row> full = batch;
    encoding.add(CompletableFuture.supplyAsync(() -> linesOf(full)));
    batch = new ArrayList<>();
    batchBytes = 0;
  }

  private void writeAllBut(int batches) throws IOException {
    while (encoding.size() > batches) {
      out.write(encoding.remove().join());
    }
  }

  private byte[] linesOf(List<Row> some) {
    var lines = new ByteArrayOutputStream();
    for (Row row : some) {
      lines.writeBytes(RowLines.lineOf(table, row).array());
      lines.write('\n');
    }
    return lines.toByteArray();
  }

  private String hashSoFar() {
    try {
      return HexFormat.of().formatHex(((MessageDigest) hash.clone()).digest());
    } catch (CloneNotSupportedException e) {
      throw new AssertionError("the JDK's SHA-256 can be copied", e);
    }
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
