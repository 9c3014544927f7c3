package com.example.tickets;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Table.Layout;
import io.tidemark.api.procedure.Transaction;
import java.util.List;

/**
 * A box office. Venues offer seats for their shows, named {@code VENUE/SHOW}, and agents book them
 * under names of their own, {@code AGENT/BOOKING}. No show is ever oversold.
 */
public final class Tickets implements Application {
  public record Offer(String show, int seats) {}

  public record Booking(String booking, String show, int seats) {}

  public record Cancel(String booking) {}

  /** A counter of free seats for each show, which everyone may read. */
  public static final Table FREE =
      Table.of("tickets.free", Layout.SMALL).readableBy((_, _, _) -> true);

  /** A show's name starts with its venue's, so the venue may read its bookings through this. */
  public static final Index BY_SHOW =
      Index.of(
          "tickets.by_show",
          (_, value) -> Bytes.utf8(Json.readStored(value, Booking.class).show()));

  /** Each booking as JSON, under its name, which its agent may read. */
  public static final Table BOOKINGS =
      Table.of("tickets.bookings", Layout.SMALL).withIndex(BY_SHOW);

  private static final Bound NOT_OVERSOLD =
      Bound.atLeast(0, new Decline("sold_out")).mustExist(new Decline("no_such_show"));

  @Override
  public String name() {
    return "tickets";
  }

  @Override
  public List<Table> tables() {
    return List.of(FREE, BOOKINGS);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        new Procedure<>("tickets.offer", Offer.class, Tickets::offer),
        new Procedure<>("tickets.book", Booking.class, Tickets::book),
        new Procedure<>("tickets.cancel", Cancel.class, Tickets::cancel));
  }

  private static Object offer(Transaction tx, Offer offer) {
    tx.add(FREE, owned(tx, offer.show()), positive(offer.seats()), Bound.NONE);
    return null;
  }

  private static Object book(Transaction tx, Booking booking) {
    Bytes key = owned(tx, booking.booking());
    if (tx.get(BOOKINGS, key) != null) {
      throw new Decline("booking_exists");
    }
    tx.add(FREE, key(booking.show()), -positive(booking.seats()), NOT_OVERSOLD);
    tx.put(BOOKINGS, key, Json.write(booking));
    return null;
  }

  private static Booking cancel(Transaction tx, Cancel cancel) {
    Bytes key = owned(tx, cancel.booking());
    Bytes stored = tx.get(BOOKINGS, key);
    if (stored == null) {
      throw new Decline("no_such_booking");
    }
    Booking booking = Json.readStored(stored, Booking.class);
    tx.add(FREE, key(booking.show()), booking.seats(), Bound.NONE);
    tx.delete(BOOKINGS, key);
    return booking;
  }

  private static Bytes owned(Transaction tx, String name) {
    Bytes key = key(name);
    if (!tx.caller().owns(key)) {
      throw TidemarkException.forbidden(key + " does not belong to " + tx.caller().name());
    }
    return key;
  }

  private static Bytes key(String name) {
    if (name == null) {
      throw TidemarkException.badRequest("the name of a show or a booking is missing");
    }
    return Bytes.utf8(name);
  }

  private static int positive(int seats) {
    if (seats < 1) {
      throw TidemarkException.badRequest("seats must be at least 1");
    }
    return seats;
  }
}
