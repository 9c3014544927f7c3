package io.tidemark.ledger;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Transaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One party's record of a netting. Each bank has its own legs and sees no others. The sender has a
 * share even if it has no legs.
 *
 * @param message every party has a member's message, which goes with its payment. An operator's may
 *     be about any of the banks, and stays with the operator
 * @param txid the netting's transaction, in a listing. Elsewhere the row has it
 */
public record NettingShare(
    Origin origin,
    String party,
    String currency,
    List<Netting.Leg> legs,
    @Nullable String message,
    @Nullable TxId txid,
    @Nullable String reference) {

  /**
   * With the longest names, message and reference, this many legs still fit in one result as JSON.
   */
  static final int ROW_LEGS = 64;

  /** One that has no reference. */
  public NettingShare(
      Origin origin,
      String party,
      String currency,
      List<Netting.Leg> legs,
      @Nullable String message,
      @Nullable TxId txid) {
    this(origin, party, currency, legs, message, txid, null);
  }

  /** Reads a row of {@link Tables#NETTINGS}. */
  public static NettingShare decode(Bytes key, Bytes value) {
    return decode(key, value, null);
  }

  static NettingShare decode(Bytes key, Bytes value, @Nullable TxId txid) {
    String party = requireNonNull(Keys.segment(key, 0));
    Decoder in = Origin.decoder(value);
    Origin origin = Origin.decode(key, party.length() + 1, in);
    String reference = in.reference();
    String currency = in.name();
    List<Netting.Leg> legs = new ArrayList<>();
    for (long left = in.number(); left > 0; left--) {
      legs.add(new Netting.Leg(party + '/' + in.name(), in.number()));
    }
    return new NettingShare(origin, party, currency, List.copyOf(legs), in.rest(), txid, reference);
  }

  /**
   * Records a party's legs, in several rows if they are many. Each has the message, since a
   * statement may read one alone.
   */
  static void append(
      Transaction tx,
      String party,
      Netting netting,
      List<Netting.Leg> legs,
      @Nullable String message) {
    for (int from = 0; from == 0 || from < legs.size(); from += ROW_LEGS) {
      boolean endsFull = from + ROW_LEGS == legs.size();
      Bytes value = encode(tx, party, netting, rowOf(legs, from), endsFull, message);
      Origin.append(tx, Tables.NETTINGS, Keys.bank(party), value);
    }
  }

  /**
   * Whether the next row may have more of this row's share. A full row that is its share's last has
   * a padded count of legs, except from release 0.5.0.
   */
  static boolean mayGoOn(Bytes key, Bytes value) {
    Decoder in = Origin.decoder(value);
    Origin.decode(key, requireNonNull(Keys.segment(key, 0)).length() + 1, in);
    in.skipReference();
    in.skipName(); // The currency.
    return in.number() == ROW_LEGS && !in.wasPadded();
  }

  /**
   * Release 0.1.0 kept all of a party's legs in one row. This splits it for a listing, and gives
   * the first part the message.
   */
  List<NettingShare> parts() {
    List<NettingShare> parts = new ArrayList<>();
    for (int from = 0; from == 0 || from < legs.size(); from += ROW_LEGS) {
      parts.add(
          new NettingShare(
              origin,
              party,
              currency,
              rowOf(legs, from),
              from == 0 ? message : null,
              txid,
              reference));
    }
    return parts;
  }

  private static List<Netting.Leg> rowOf(List<Netting.Leg> legs, int from) {
    return legs.subList(from, Math.min(from + ROW_LEGS, legs.size()));
  }

  private static Bytes encode(
      Transaction tx,
      String party,
      Netting netting,
      List<Netting.Leg> legs,
      boolean endsFull,
      @Nullable String message) {
    Encoder out = Origin.encode(tx, party, netting.reference()).name(netting.currency());
    out = endsFull ? out.paddedNumber(legs.size()) : out.number(legs.size());
    for (Netting.Leg leg : legs) {
      out = out.localPart(leg.account()).number(leg.amount());
    }
    return out.finish(message);
  }
}
