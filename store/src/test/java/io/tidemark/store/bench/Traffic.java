package io.tidemark.store.bench;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Store;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Requests shaped like the ledger's: 180 banks, Zipf 0.8 over accounts, 8 hot ones. */
final class Traffic implements Application {
  static final Table BALANCES = Table.of("bal", Table.Layout.SMALL);
  private static final Table POSITIONS = Table.of("pos", Table.Layout.SMALL);
  private static final Table PAYMENTS = Table.of("pay", Table.Layout.APPEND);
  private static final Table DETAILS = Table.of("det", Table.Layout.LARGE);
  private static final Bound COVERED = Bound.atLeast(0, new Decline("insufficient_funds"));
  private static final int BANKS = 180;
  private static final String MESSAGE = "m".repeat(200);
  private static final String[] BANK_NAMES =
      IntStream.range(0, BANKS).mapToObj("bank-%03d"::formatted).toArray(String[]::new);

  record Transfer(String from, String to, long amount, String message) {}

  record Accounts(List<String> names) {}

  private final int accounts;
  private final SplittableRandom random = new SplittableRandom(1);
  private long nextId = 1L << 60;

  Traffic(int accounts) {
    this.accounts = accounts;
  }

  @Override
  public String name() {
    return "traffic";
  }

  @Override
  public List<Table> tables() {
    return List.of(BALANCES, POSITIONS, PAYMENTS, DETAILS);
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        new Procedure<>("transfer", Transfer.class, Traffic::pay),
        new Procedure<>("amend", Accounts.class, Traffic::amend),
        new Procedure<>("sweep", Accounts.class, Traffic::sweep));
  }

  /** Opens every account, straight into the engine. */
  void load(Store store) {
    Space space = Space.of(BALANCES);
    BatchWriter writer = new BatchWriter();
    for (int first = 0; first < accounts; first += 10_000) {
      writer.begin(1, store.head().seqno() + 1, System.currentTimeMillis());
      for (int i = first; i < Math.min(accounts, first + 10_000); i++) {
        writer.insert(space.key(Bytes.utf8(account(i))), Bytes.ofLong(1L << 40).array());
      }
      writer.endTransaction();
      store.apply(writer.seal());
      store.commit(store.head());
      store.drain();
    }
  }

  /** Four adds and a payment. It reads nothing. */
  Request transfer() {
    String from = skewed();
    return request(from, "transfer", new Transfer(from, skewed(), 1, MESSAGE));
  }

  /** Reads and rewrites one 1.3 KB value. */
  Request amend(String account) {
    return request(account, "amend", new Accounts(List.of(account)));
  }

  /** Reads and rewrites many balances, the hot ones among them: the worst case for races. */
  Request sweep(int legs) {
    List<String> names = IntStream.range(0, legs).mapToObj(Traffic::account).toList();
    return request(account(0), "sweep", new Accounts(names));
  }

  String skewed() {
    boolean hot = random.nextInt(40) == 0;
    return account(hot ? random.nextInt(8) : (int) (accounts * Math.pow(random.nextDouble(), 5)));
  }

  static String account(int number) {
    return BANK_NAMES[number % BANKS] + "/" + Integer.toHexString(number * 0x9E3779B1) + ",EUR";
  }

  private Request request(String account, String procedure, Object arguments) {
    return new Request(
        new Principal(bank(account), Role.MEMBER),
        Bytes.utf8(Long.toHexString(nextId++)),
        System.currentTimeMillis(),
        new Operation.Call(procedure, Json.write(arguments)));
  }

  private static String bank(String account) {
    return account.substring(0, account.indexOf('/'));
  }

  private static Object pay(Transaction tx, Transfer transfer) {
    Bytes payer = Bytes.utf8(bank(transfer.from));
    tx.add(BALANCES, Bytes.utf8(transfer.from), -transfer.amount, COVERED);
    tx.add(BALANCES, Bytes.utf8(transfer.to), transfer.amount, COVERED);
    tx.add(POSITIONS, payer, -transfer.amount, Bound.NONE);
    tx.add(POSITIONS, Bytes.utf8(bank(transfer.to)), transfer.amount, Bound.NONE);
    tx.put(
        PAYMENTS,
        payer.concat(Bytes.utf8("/")).concat(tx.requestId()),
        Bytes.utf8(transfer.message));
    return null;
  }

  private static Object amend(Transaction tx, Accounts accounts) {
    Bytes key = Bytes.utf8(accounts.names.getFirst());
    Bytes before = tx.get(DETAILS, key);
    long revision = before == null ? 0 : before.slice(0, Long.BYTES).asLong();
    tx.put(DETAILS, key, Bytes.ofLong(revision + 1).concat(Bytes.wrap(new byte[1300])));
    return null;
  }

  private static Object sweep(Transaction tx, Accounts accounts) {
    for (String name : accounts.names) {
      Bytes key = Bytes.utf8(name);
      tx.put(BALANCES, key, Bytes.ofLong(tx.get(BALANCES, key).asLong() + 1));
    }
    return null;
  }
}
