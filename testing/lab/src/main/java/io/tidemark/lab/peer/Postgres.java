package io.tidemark.lab.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.tidemark.lab.load.check.Balances;
import io.tidemark.lab.load.check.Violations;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Population;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** One PostgreSQL server, at {@code HOST:PORT}: its tables, and what they hold. */
record Postgres(String address, String password) {
  private static final Duration REPLAY_PATIENCE = Duration.ofMinutes(10);

  Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + address + "/postgres?prepareThreshold=1", "bench", password);
  }

  /** The first column of a query's first row. */
  long number(String query) throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      rows.next();
      return rows.getLong(1);
    }
  }

  /** Makes the tables, and loads the accounts unless just as many are there already. */
  void load(Generator.Shared shared) throws SQLException, IOException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute(
          Resources.toString(Resources.getResource(Postgres.class, "postgres.sql"), UTF_8));
      long loaded = number("SELECT count(*) FROM tidemark_peer.balances");
      if (loaded == shared.traffic().accounts) {
        return;
      }
      if (loaded > 0) {
        throw new IllegalArgumentException(
            "the server holds %d accounts; pass that as --accounts, or start a new one"
                .formatted(loaded));
      }
      var random = new SplittableRandom(shared.seed());
      connection.setAutoCommit(false);
      copy(connection, "balances", shared.population(), Account::openingBalance);
      copy(connection, "details", shared.population(), _ -> shared.texts().details(random));
      connection.setAutoCommit(true);
      statement.execute("VACUUM ANALYZE");
      statement.execute("CHECKPOINT");
    }
  }

  private static void copy(
      Connection connection, String table, Population population, Function<Account, Object> value)
      throws SQLException {
    CopyIn copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY tidemark_peer." + table + " FROM STDIN");
    for (int bank : population.allBanks()) {
      for (int number = 0; number < population.accounts(bank); number++) {
        var account = new Account(bank, number);
        byte[] row = (account.id() + "\t" + value.apply(account) + "\n").getBytes(UTF_8);
        copy.writeToCopy(row, 0, row.length);
      }
    }
    copy.endCopy();
  }

  /** The place in the primary's log up to which it is synced. */
  long flushed() throws SQLException {
    return number("SELECT pg_current_wal_flush_lsn() - '0/0'");
  }

  long checkpointsBegun() throws SQLException {
    return number("SELECT num_timed + num_requested FROM pg_stat_checkpointer");
  }

  /** Waits until this standby has replayed the primary's log up to a place. */
  void awaitReplay(long position) throws SQLException, InterruptedException {
    long deadline = System.nanoTime() + REPLAY_PATIENCE.toNanos();
    while (number("SELECT pg_last_wal_replay_lsn() - '0/0'") < position) {
      if (System.nanoTime() - deadline > 0) {
        throw new SQLException("the standby " + address + " did not catch up");
      }
      Thread.sleep(200);
    }
  }

  /** Reads every balance, and reports those that are overdrawn. */
  Balances balances(int banks, Violations violations) throws SQLException {
    var balances = new Balances(banks);
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(100_000);
      try (ResultSet rows =
          statement.executeQuery("SELECT account, balance FROM tidemark_peer.balances")) {
        while (rows.next()) {
          Account account = Account.withId(rows.getLong(1));
          balances.enter(account, rows.getLong(2), 0);
          if (rows.getLong(2) < 0) {
            violations.add(account.name() + " is overdrawn on " + address);
          }
        }
      }
    }
    return balances;
  }
}
