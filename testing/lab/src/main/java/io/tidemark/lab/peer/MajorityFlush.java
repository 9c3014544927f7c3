package io.tidemark.lab.peer;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.PriorityBlockingQueue;

/** Follows the place in the log that the primary and three standbys have flushed. */
final class MajorityFlush implements Runnable {
  /** A standby is sent only what the primary has flushed, so the third standby decides. */
  static final String QUERY =
      """
      SELECT coalesce((SELECT flush_lsn - '0/0' FROM pg_stat_replication
                       ORDER BY flush_lsn DESC NULLS LAST OFFSET 2 LIMIT 1), 0)
      """;

  private static final Duration POLL = Duration.ofMillis(1);

  private record Waiter(long position, Runnable action) {}

  private final Connection connection;
  private final Queue<Waiter> waiters =
      new PriorityBlockingQueue<>(64, Comparator.comparingLong(Waiter::position));

  MajorityFlush(Connection connection) {
    this.connection = connection;
  }

  /** Runs the action, on the polling thread, once a majority has flushed up to the position. */
  void when(long position, Runnable action) {
    waiters.add(new Waiter(position, action));
  }

  @Override
  public void run() {
    try (connection;
        PreparedStatement query = connection.prepareStatement(QUERY)) {
      while (true) {
        Thread.sleep(POLL);
        if (!waiters.isEmpty()) {
          try (ResultSet result = query.executeQuery()) {
            result.next();
            release(result.getLong(1));
          }
        }
      }
    } catch (SQLException e) {
      throw new IllegalStateException("lost the primary", e);
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private void release(long flushed) {
    for (Waiter first = waiters.peek();
        first != null && first.position() <= flushed;
        first = waiters.peek()) {
      waiters.remove().action().run();
    }
  }
}
