package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.procedure.Bound;
import java.util.ArrayList;
import java.util.List;

/**
 * Some banks' part of a cycle that is too large for one row. A bank is whole in one page. The key
 * is the cycle's name, a line feed and the page's last position, so a scan of one row finds a bank.
 */
public record CyclePage(List<Line> lines) {
  /** A page takes no further bank once it has this many lines. */
  private static final int LINES = 500;

  private static final byte FORMAT = 2;

  /** No cycle's name has it. */
  private static final char AFTER_NAME = '\n';

  /**
   * One position in one cycle.
   *
   * @param position {@code BANK/CURRENCY}
   * @param atClose its value when the cycle closed
   */
  public record Line(String position, long gain, long atClose) {
    /** Each position fits in 64 bits, but its swing in one cycle may not, and then wraps around. */
    long exactGain() {
      try {
        return Math.subtractExact(atClose, atClose - gain);
      } catch (ArithmeticException tooLarge) {
        throw Bound.OVERFLOW;
      }
    }
  }

  /** Whether this key of {@link Tables#CYCLES} is a page's, and not a cycle's own. */
  public static boolean isKey(Bytes key) {
    return key.asUtf8().indexOf(AFTER_NAME) >= 0;
  }

  /** The cycle to which a key of {@link Tables#CYCLES} belongs. */
  static String cycleOf(Bytes key) {
    return key.asUtf8().lines().findFirst().orElseThrow();
  }

  private static KeyRange allOf(String cycle) {
    return KeyRange.prefix(key(cycle, ""));
  }

  /** The cycle's pages, from the only one that can have a position. */
  static KeyRange from(String cycle, Bytes position) {
    return new KeyRange(key(cycle, "").concat(position), allOf(cycle).to());
  }

  /** Cuts lines, which are in the order of their positions, into pages. */
  static List<CyclePage> cut(List<Line> lines) {
    List<CyclePage> pages = new ArrayList<>();
    for (int from = 0, to; from < lines.size(); from = to) {
      to = Math.min(from + LINES, lines.size());
      String lastBank = Keys.bankOf(lines.get(to - 1).position()) + '/';
      while (to < lines.size() && lines.get(to).position().startsWith(lastBank)) {
        to++;
      }
      pages.add(new CyclePage(lines.subList(from, to)));
    }
    return pages;
  }

  /** Reads a value of {@link Tables#CYCLES} whose key {@linkplain #isKey is a page's}. */
  public static CyclePage decode(Bytes value) {
    Decoder in = new Decoder(value, FORMAT);
    List<Line> lines = new ArrayList<>();
    String bank = "";
    for (long left = in.number(); left > 0; left--) {
      String named = in.name();
      bank = named.isEmpty() ? bank : named;
      lines.add(new Line(bank + '/' + in.name(), in.number(), in.number()));
    }
    return new CyclePage(lines);
  }

  Bytes keyIn(String cycle) {
    return key(cycle, lines.get(lines.size() - 1).position());
  }

  /** Only a bank's first line has its name. */
  Bytes encode() {
    Encoder out = new Encoder(FORMAT).number(lines.size());
    String last = "";
    for (Line line : lines) {
      String bank = Keys.bankOf(line.position());
      out = out.name(bank.equals(last) ? "" : bank).localPart(line.position());
      out = out.number(line.gain()).number(line.atClose());
      last = bank;
    }
    return out.finish(null);
  }

  private static Bytes key(String cycle, String position) {
    return Bytes.utf8(cycle + AFTER_NAME + position);
  }
}
