package io.tidemark.store.posting;

import io.tidemark.store.data.*;

public final class V {
  public static int v;
  static final int[] T = new int[8 * 256];

  static {
    for (int i = 0; i < 256; i++) {
      int c = i;
      for (int k = 0; k < 8; k++) c = (c >>> 1) ^ (-(c & 1) & 0x82F63B78);
      T[i] = c;
    }
    for (int i = 256; i < 2048; i++) T[i] = (T[i - 256] >>> 8) ^ T[T[i - 256] & 255];
  }

  static int step(long w) {
    int[] t = T;
    return t[1792 + (int) (w & 255)]
        ^ t[1536 + (int) (w >>> 8 & 255)]
        ^ t[1280 + (int) (w >>> 16 & 255)]
        ^ t[1024 + (int) (w >>> 24 & 255)]
        ^ t[768 + (int) (w >>> 32 & 255)]
        ^ t[512 + (int) (w >>> 40 & 255)]
        ^ t[256 + (int) (w >>> 48 & 255)]
        ^ t[(int) (w >>> 56)];
  }

  static int crc(byte[] a, int off, int len) {
    int c = -1;
    int at = off, end = off + len;
    for (; end - at > 8; at += 8) c = step(Words.head(a, at, 8) ^ (c & 0xFFFFFFFFL));
    int n = end - at;
    long x = Words.head(a, at, n) ^ (c & 0xFFFFFFFFL);
    return ~(step(x << (64 - 8 * n)) ^ (int) ((c & 0xFFFFFFFFL) >>> (4 * n) >>> (4 * n)));
  }

  static {
    var r = new java.util.Random(1);
    for (int n = 1; n < 40; n++) {
      byte[] b = new byte[n];
      r.nextBytes(b);
      var c = new java.util.zip.CRC32C();
      c.update(b);
      if ((int) c.getValue() != crc(b, 0, n)) throw new AssertionError(n);
    }
  }
}
