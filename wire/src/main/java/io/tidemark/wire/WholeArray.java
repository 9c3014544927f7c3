package io.tidemark.wire;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Finds the array behind a byte string. Protobuf shows it only to an output that may keep it. */
final class WholeArray extends ByteOutput {
  private final int size;
  private byte @Nullable [] found;

  private WholeArray(int size) {
    this.size = size;
  }

  /** Null unless one array holds these bytes and no others. */
  static byte @Nullable [] of(ByteString bytes) {
    var output = new WholeArray(bytes.size());
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.found;
  }

  @Override
  public void writeLazy(byte[] array, int offset, int length) {
    if (length == size && array.length == size) {
      found = array;
    }
  }

  @Override
  public void writeLazy(ByteBuffer part) {}

  @Override
  public void write(byte part) {}

  @Override
  public void write(byte[] array, int offset, int length) {}

  @Override
  public void write(ByteBuffer part) {}
}
