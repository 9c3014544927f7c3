package io.tidemark.server.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.UnreadableException;
import io.tidemark.log.meta.Framing;
import io.tidemark.log.meta.MetaFile;
import java.nio.ByteBuffer;
import java.util.Optional;

/** A record that is bare JSON. It has no checksum, so only damage that spoils the JSON shows. */
record JsonFile(Class<?> type) implements Framing {
  static <T> MetaFile<T> of(Disk disk, String name, Class<T> type) {
    return new MetaFile<>(
        disk,
        name,
        new JsonFile(type),
        value -> ByteBuffer.wrap(Json.write(value).array()),
        body -> parse(body, type));
  }

  @Override
  public ByteBuffer wrap(ByteBuffer body) {
    return body;
  }

  @Override
  public Optional<ByteBuffer> read(Disk.File file, long offset) {
    try {
      var body = ByteBuffer.allocate(Math.toIntExact(file.size() - offset));
      file.read(offset, body);
      var _ = parse(body.flip(), type);
      return Optional.of(body.rewind());
    } catch (UnreadableException | TidemarkException _) {
      return Optional.empty();
    }
  }

  private static <T> T parse(ByteBuffer body, Class<T> type) {
    byte[] bytes = new byte[body.remaining()];
    body.get(bytes);
    return Json.readKnown(Bytes.wrap(bytes), type);
  }
}
