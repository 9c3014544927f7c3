package io.tidemark.server.transfer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.log.FileEnvelope;
import io.tidemark.log.LogPosition;
import io.tidemark.store.engine.StateFile;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * What a checkpoint consists of.
 *
 * @param id random; two checkpoints of one position may have different files
 * @param position where the log goes on
 */
record Manifest(long id, LogPosition position, List<StateFile> files) {
  private static final FileEnvelope FORMAT = new FileEnvelope("TMCP", 2, "checkpoint");
  private static final Pattern PLAIN_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,199}");

  Manifest {
    if (files.stream().anyMatch(f -> !PLAIN_NAME.matcher(f.name()).matches() || f.bytes() < 0)) {
      throw new IllegalArgumentException("a checkpoint's files need plain names and sizes");
    }
  }

  long totalBytes() {
    return files.stream().mapToLong(StateFile::bytes).sum();
  }

  byte[] encode() {
    byte[] start = position.encode();
    int bound = 512 + start.length + files.size() * 256;
    ByteBuffer out = ByteBuffer.allocate(bound).putLong(id);
    out.put(start).putInt(files.size());
    files.forEach(file -> putText(out, file.name()).putLong(file.bytes()).putInt(file.crc32c()));
    return FORMAT.wrap(out.flip()).array();
  }

  static Manifest decode(byte[] bytes) throws IOException {
    ByteBuffer in =
        FORMAT
            .unwrap(ByteBuffer.wrap(bytes))
            .orElseThrow(() -> new IOException("the list of files is damaged"));
    try {
      long id = in.getLong();

      var position = LogPosition.decode(in);
      List<StateFile> files = new ArrayList<>();
      for (int left = in.getInt(); left > 0; left--) {
        files.add(new StateFile(getText(in), in.getLong(), in.getInt()));
      }
      return new Manifest(id, position, List.copyOf(files));
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      throw new IOException("the list of files is malformed", e);
    }
  }

  private static ByteBuffer putText(ByteBuffer out, String text) {
    return out.put((byte) text.length()).put(text.getBytes(US_ASCII));
  }

  private static String getText(ByteBuffer in) {
    byte[] text = new byte[Byte.toUnsignedInt(in.get())];
    in.get(text);
    return new String(text, US_ASCII);
  }
}
