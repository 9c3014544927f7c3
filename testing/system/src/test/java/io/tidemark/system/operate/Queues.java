package io.tidemark.system.operate;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Tuple;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.util.List;

/** An application for tests: a queue for each member, with a record of what joined it. */
public final class Queues implements Application {
  private static final Index BY_AMOUNT =
      Index.of("by_amount", (key, value) -> Tuple.of(ownerOf(key)).number(amountOf(value)).key());

  /** Its rule is written for whole keys, and so allows a prefix of other members' keys. */
  private static final Index BY_OWNER =
      new Index(
          "by_owner",
          (key, _) -> Bytes.utf8(ownerOf(key)),
          (caller, key, _) -> key.asUtf8().equals(caller.name()));

  private static final Table WAITING =
      Table.of("waiting", Table.Layout.SMALL).withIndex(BY_AMOUNT).withIndex(BY_OWNER);
  private static final Table JOINED = Table.of("joined", Table.Layout.RECORD);
  private static final Table ATTACHED = Table.of("attached", Table.Layout.RECORD);

  /** The items numbered from {@code first} on. */
  public record Items(int first, int count) {}

  /** Amounts repeat, are below zero too, and do not follow the order of the items. */
  static long amount(int item) {
    return item * 37L % 120 - 15;
  }

  static long amountOf(Bytes value) {
    return Json.read(value, Long.class);
  }

  @Override
  public String name() {
    return "queues";
  }

  @Override
  public List<Table> tables() {
    return List.of(WAITING, JOINED, ATTACHED);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        new Procedure<>("join", Items.class, Queues::join),
        new Procedure<>("attach", Items.class, Queues::attach));
  }

  private static String ownerOf(Bytes key) {
    return Tuple.parts(key).name();
  }

  /** Appends a megabyte for each item, under one of three owners. */
  private static Object attach(Transaction tx, Items items) {
    for (int item = items.first(); item < items.first() + items.count(); item++) {
      Bytes owner = Tuple.of(tx.caller().name()).number(item % 3).key();
      tx.append(ATTACHED, owner, Bytes.wrap(new byte[1 << 20]));
    }
    return null;
  }

  private static Object join(Transaction tx, Items items) {
    Tuple own = Tuple.of(tx.caller().name());
    for (int item = items.first(); item < items.first() + items.count(); item++) {
      tx.put(WAITING, own.number(item).key(), Json.write(amount(item)));
      tx.append(JOINED, own.key(), Json.write(item));
    }
    return null;
  }
}
