package io.tidemark.client;

import com.google.protobuf.ByteString;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.wire.Wire;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Each node's latest signed head, as this process has read it. A node sends the same one to all of
 * its sessions, so only the first client to get it has to parse it.
 */
final class SignedHeadCache {
  private record Entry(ByteString start, ByteString keyLine, CarriedHead head) {}

  private static final AtomicReferenceArray<@Nullable Entry> BY_KEY =
      new AtomicReferenceArray<>(256);

  private SignedHeadCache() {}

  /** The head whose note has these two parts. Any thread may ask. */
  static CarriedHead read(ByteString start, ByteString keyLine) {
    int slot = Math.floorMod(keyLine.hashCode(), BY_KEY.length());
    Entry entry = BY_KEY.get(slot);
    if (entry == null || !entry.start().equals(start) || !entry.keyLine().equals(keyLine)) {
      entry = new Entry(start, keyLine, CarriedHead.signed(Wire.bytes(start.concat(keyLine))));
      BY_KEY.set(slot, entry);
    }
    return entry.head();
  }
}
