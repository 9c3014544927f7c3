package io.tidemark.lab.peer;

import io.tidemark.api.TxId;
import io.tidemark.lab.load.drive.Target;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Order.Transfer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Sends transfers to a PostgreSQL primary. Each connection has a thread, which takes what is
 * waiting and runs it in one call, every transfer as its own transaction.
 */
final class PostgresBanks implements Target, AutoCloseable {
  /** How a transfer comes to be durable on a majority. */
  enum Mode {
    /** Commits do not wait; the driver waits until a majority has flushed past them. */
    ASYNC("off", 8, 256),
    /** Each commit waits for three standbys, holding its row locks. */
    SYNC("on", 512, 1);

    private final String synchronousCommit;
    final int connections;
    private final int transfersPerCall;

    Mode(String synchronousCommit, int connections, int transfersPerCall) {
      this.synchronousCommit = synchronousCommit;
      this.connections = connections;
      this.transfersPerCall = transfersPerCall;
    }
  }

  private record Waiting(long request, Transfer transfer, Consumer<Answer> listener) {}

  private final Mode mode;
  private final Duration floor;
  private final MajorityFlush majority;
  private final AtomicLong lastRequest;
  private final List<Thread> threads = new ArrayList<>();

  /** Bounded by the load's own bound on unanswered writes. */
  private final BlockingQueue<Waiting> queue = new LinkedBlockingQueue<>();

  PostgresBanks(Postgres primary, Mode mode, int connections, Duration floor) throws SQLException {
    this.mode = mode;
    this.floor = floor;
    lastRequest = new AtomicLong(primary.number("SELECT max(request) FROM tidemark_peer.payments"));
    majority = new MajorityFlush(primary.connect());
    threads.add(Thread.ofPlatform().daemon().name("majority-flush").start(majority));
    for (int i = 0; i < connections; i++) {
      Connection connection = primary.connect();
      try (Statement statement = connection.createStatement()) {
        statement.execute("SET synchronous_commit = " + mode.synchronousCommit);
      }
      threads.add(
          Thread.ofPlatform().daemon().name("postgres-" + i).start(() -> serve(connection)));
    }
  }

  @Override
  public Request prepare(int bank, Order order) {
    long request = lastRequest.incrementAndGet();
    return listener -> queue.add(new Waiting(request, (Transfer) order, listener));
  }

  @Override
  public void read(Account account, boolean committed, Consumer<Reading> reader) {
    reader.accept(new Failed("the peer is measured on transfers alone"));
  }

  @Override
  public long floorNanos(int bank) {
    return floor.toNanos();
  }

  private void serve(Connection connection) {
    List<Waiting> batch = new ArrayList<>();
    try (connection;
        PreparedStatement call =
            connection.prepareStatement("CALL tidemark_peer.transfer(?, ?, ?, ?, ?, NULL, NULL)")) {
      while (true) {
        batch = new ArrayList<>(List.of(queue.take()));
        queue.drainTo(batch, mode.transfersPerCall - 1);
        run(call, batch);
      }
    } catch (SQLException e) {
      batch.forEach(waiting -> waiting.listener().accept(new Failed(e.toString())));
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private void run(PreparedStatement call, List<Waiting> batch) throws SQLException {
    call.setObject(1, column(batch, Waiting::request));
    call.setObject(2, column(batch, waiting -> waiting.transfer().from().id()));
    call.setObject(3, column(batch, waiting -> waiting.transfer().to().id()));
    call.setObject(4, column(batch, waiting -> waiting.transfer().amount()));
    call.setObject(5, batch.stream().map(each -> each.transfer().message()).toArray(String[]::new));
    try (ResultSet result = call.executeQuery()) {
      result.next();
      Boolean[] paid = (Boolean[]) result.getArray(1).getArray();
      Runnable answer =
          () -> {
            for (int i = 0; i < paid.length; i++) {
              var id = new TxId(1, batch.get(i).request());
              batch.get(i).listener().accept(new Committed(id, paid[i] ? null : "no funds"));
            }
          };
      switch (mode) {
        case SYNC -> answer.run();
        case ASYNC -> majority.when(result.getLong(2), answer);
      }
    }
  }

  private static long[] column(List<Waiting> batch, ToLongFunction<Waiting> value) {
    return batch.stream().mapToLong(value).toArray();
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
