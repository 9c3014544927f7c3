package io.tidemark.store.txn.request;

import static java.lang.Long.rotateRight;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * FarmHash's Fingerprint64 for the two inputs that a call's fingerprint is made of. Guava gives the
 * same numbers, but first copies each input into a new buffer, which a transfer would do 21 times.
 * The constants and the one-letter names are the algorithm's own.
 */
final class FarmHash {
  private static final VarHandle FOUR_CHARS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long K0 = 0xc3a5c85c97cb3127L;
  private static final long K1 = 0xb492b66fbe98f273L;
  private static final long K2 = 0x9ae16a3b2f90404fL;
  private static final int BLOCK_CHARS = 32;

  private FarmHash() {}

  /** The hash of two numbers, each with its least significant byte first. */
  static long ofPair(long first, long second) {
    return ofEnds(first, second, K2 + 32);
  }

  /** The hash of ASCII text as it would be in UTF-16LE, which is {@code hashUnencodedChars}. */
  static long ofAscii(byte[] text, int start, int end) {
    int chars = end - start;
    long mul = K2 + 4L * chars;
    if (chars > BLOCK_CHARS) {
      return ofBlocks(text, start, end);
    }
    if (chars > 8) {
      return ofOneBlock(text, start, end, mul);
    }
    if (chars >= 4) {
      return ofEnds(word(text, start), word(text, end - 4), mul);
    }
    if (chars >= 2) {
      long first = text[start] | text[start + 1] << 16;
      return fold(2L * chars + (first << 3), text[end - 2] | text[end - 1] << 16, mul);
    }
    return chars == 0 ? K2 : shiftMix((text[start] * K2) ^ (2L * chars * K0)) * K2;
  }

  private static long ofEnds(long first, long last, long mul) {
    long a = first + K2;
    return fold(rotateRight(last, 37) * mul + a, (rotateRight(a, 25) + last) * mul, mul);
  }

  private static long ofOneBlock(byte[] text, int start, int end, long mul) {
    boolean isHalf = end - start <= BLOCK_CHARS / 2;
    long a = word(text, start) * (isHalf ? K1 : K2);
    long b = word(text, start + 4);
    long c = word(text, end - 4) * mul;
    long y = rotateRight(a + b, 43) + rotateRight(c, 30) + word(text, end - 8) * K2;
    long z = fold(y, a + rotateRight(b + K2, 18) + c, mul);
    if (isHalf) {
      return z;
    }
    long e = word(text, start + 8) * mul;
    long f = word(text, start + 12);
    long g = (y + word(text, end - 16)) * mul;
    long h = (z + word(text, end - 12)) * mul;
    return fold(
        rotateRight(e + f, 43) + rotateRight(g, 30) + h, e + rotateRight(f + a, 18) + g, mul);
  }

  private static long ofBlocks(byte[] text, int start, int end) {
    long seed = 81;
    long x = seed * K2 + word(text, start);
    long y = seed * K1 + 113;
    long z = shiftMix(y * K2 + 113) * K2;
    long v0 = 0;
    long v1 = 0;
    long w0 = 0;
    long w1 = 0;
    long mul = K1;
    long weight = 1;
    for (int at = start; at < end; at += BLOCK_CHARS) {
      if (end - at <= BLOCK_CHARS) { // The last block, which overlaps the one before it.
        at = end - BLOCK_CHARS;
        mul = K1 + ((z & 0xFF) << 1);
        weight = 9;
        w0 += (2L * (end - start) - 1) & 63;
        v0 += w0;
        w0 += v0;
      }
      long second = word(text, at + 4);
      long third = word(text, at + 8);
      long fourth = word(text, at + 12);
      long sixth = word(text, at + 20);
      long seventh = word(text, at + 24);
      long eighth = word(text, at + 28);
      long nextZ = (rotateRight(x + y + v0 + second, 37) * mul) ^ (w1 * weight);
      y = rotateRight(y + v1 + seventh, 42) * mul + v0 * weight + sixth;
      x = rotateRight(z + w0, 33) * mul;
      z = nextZ;

      long a = v1 * mul + word(text, at);
      v0 = a + second + third + fourth;
      v1 = rotateRight(z + w0 + a + fourth, 21) + rotateRight(a + second + third, 44) + a;
      long b = x + w1 + word(text, at + 16);
      w0 = b + sixth + seventh + eighth;
      w1 = rotateRight(y + third + b + eighth, 21) + rotateRight(b + sixth + seventh, 44) + b;
    }
    return fold(fold(v0, w0, mul) + shiftMix(y) * K0 + z, fold(v1, w1, mul) + x, mul);
  }

  /** Four characters, each widened to two bytes. */
  private static long word(byte[] text, int at) {
    long packed = (int) FOUR_CHARS.get(text, at);
    long pairs = (packed | packed << 16) & 0x0000FFFF0000FFFFL;
    return (pairs | pairs << 8) & 0x00FF00FF00FF00FFL;
  }

  private static long fold(long u, long v, long mul) {
    return shiftMix((v ^ shiftMix((u ^ v) * mul)) * mul) * mul;
  }

  private static long shiftMix(long value) {
    return value ^ (value >>> 47);
  }
}
