package io.tidemark.store.txn.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.txn.flat.KeyAccess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of a call's arguments that a row which it appends has too.
 *
 * @param start its place in the arguments
 * @param offset its place in the row's value
 */
record SharedText(int start, int length, KeyAccess row, int offset) {
  /** Names and amounts are shorter, and so stay in the trail whatever becomes of the record. */
  static final int SHORTEST = 64;

  /** Any stretch that is long enough holds a whole probe. */
  private static final int PROBE = SHORTEST / 2;

  /** Bounds the search. It is four times the longest details. */
  private static final int MOST_SEARCHED_BYTES = 4 * Act.DETAILS_BYTES;

  private static final int MOST_SEARCHED_ROWS = 8;

  /** A probe of text that repeats is found in many places. */
  private static final int MOST_PLACES = 4;

  /** Part of a row's value, with a character for each byte, since strings are quick to search. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Searched(KeyAccess row, byte[] value, int from, String text) {}

  /** The stretches, in order and apart. */
  static List<SharedText> in(byte[] arguments, List<KeyAccess> accesses) {
    List<Searched> rows = arguments.length < SHORTEST ? List.of() : searched(accesses);
    List<SharedText> found = new ArrayList<>(1);
    int done = 0;
    for (int at = 0; at + PROBE <= arguments.length && !rows.isEmpty(); ) {
      SharedText shared = longest(arguments, done, at, rows);
      if (shared == null) {
        at += PROBE;
      } else {
        found.add(shared);
        done = shared.start + shared.length;
        at = done;
      }
    }
    return found;
  }

  /** Where the owner begins in the row's stored key. */
  int ownerOffset() {
    return Space.prefixLength(row.key.bytes(), 0);
  }

  private static List<Searched> searched(List<KeyAccess> accesses) {
    List<Searched> rows = new ArrayList<>(2);
    int room = MOST_SEARCHED_BYTES;
    for (KeyAccess access : accesses) {
      byte[] value = access.value;
      if (value != null
          && rows.size() < MOST_SEARCHED_ROWS
          && Stamp.isUnsequenced(access.key.bytes())) {
        // The sequencer has yet to write the date.
        boolean isDated = access.dateOffset != KeyAccess.UNDATED;
        room -= add(access, value, 0, isDated ? access.dateOffset : value.length, room, rows);
        if (isDated) {
          room -=
              add(
                  access,
                  value,
                  access.dateOffset + LedgerTime.DATE_BYTES,
                  value.length,
                  room,
                  rows);
        }
      }
    }
    return rows;
  }

  private static int add(
      KeyAccess row, byte[] value, int from, int to, int room, List<Searched> rows) {
    int length = Math.min(to - from, room);
    if (length < SHORTEST) {
      return 0;
    }
    rows.add(new Searched(row, value, from, new String(value, from, length, ISO_8859_1)));
    return length;
  }

  /** The longest stretch that has the probe at {@code at}, and nothing before {@code done}. */
  private static @Nullable SharedText longest(
      byte[] arguments, int done, int at, List<Searched> rows) {
    String probe = new String(arguments, at, PROBE, ISO_8859_1);
    SharedText best = null;
    for (Searched part : rows) {
      int place = part.text.indexOf(probe);
      for (int tries = 0; place >= 0 && tries < MOST_PLACES; tries++) {
        SharedText shared = around(arguments, done, at, part, part.from + place);
        if (shared.isWorthPointingTo() && (best == null || shared.length > best.length)) {
          best = shared;
          if (best.start + best.length == arguments.length) {
            return best;
          }
        }
        place = part.text.indexOf(probe, place + 1);
      }
    }
    return best;
  }

  private static SharedText around(byte[] arguments, int done, int at, Searched part, int offset) {
    int end = part.from + part.text.length();
    int differs = Arrays.mismatch(arguments, at, arguments.length, part.value, offset, end);
    int after = differs < 0 ? arguments.length - at : differs;
    int before = 0;
    while (at - before > done
        && offset - before > part.from
        && arguments[at - before - 1] == part.value[offset - before - 1]) {
      before++;
    }
    return new SharedText(at - before, before + after, part.row, offset - before);
  }

  private boolean isWorthPointingTo() {
    return length >= Math.max(SHORTEST, row.key.bytes().length);
  }
}
