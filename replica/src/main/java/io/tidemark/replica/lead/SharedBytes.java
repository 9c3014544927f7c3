package io.tidemark.replica.lead;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.store.data.ByteSlice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Finds the array in which protobuf's bytes lie, which it shows only to an output. */
final class SharedBytes extends ByteOutput {
  private final ByteSlice last = new ByteSlice();

  private SharedBytes() {}

  /** The bytes where they lie, or a copy if that is not one array. Nobody may change them. */
  static ByteSlice of(ByteString bytes) {
    var shared = new SharedBytes();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, shared);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return shared.last.length() == bytes.size() ? shared.last : ByteSlice.of(bytes.toByteArray());
  }

  @Override
  public void writeLazy(byte[] array, int offset, int length) {
    last.set(array, offset, length);
  }

  @Override
  public void writeLazy(ByteBuffer notShared) {}

  @Override
  public void write(byte notShared) {}

  @Override
  public void write(byte[] notShared, int offset, int length) {}

  @Override
  public void write(ByteBuffer notShared) {}
}
