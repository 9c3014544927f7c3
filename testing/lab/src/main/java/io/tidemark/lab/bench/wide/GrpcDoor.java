package io.tidemark.lab.bench.wide;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.client.Feed;
import io.tidemark.client.TableKey;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.UnaryOperator;

/** The Java client. */
public record GrpcDoor(TidemarkClient client) implements Door.WithFeed {
  @Override
  public String name() {
    return "grpc";
  }

  @Override
  public void put(Map<Bytes, Bytes> rows) {
    client.transact(tx -> rows.forEach((key, value) -> tx.put(TABLE, key, value)));
  }

  @Override
  public TxId settle() {
    return client.version(View.LINEARIZABLE);
  }

  @Override
  public List<Bytes> get(List<Bytes> keys, Sight sight, TxId version) {
    View view =
        switch (sight) {
          case CURRENT -> View.CURRENT;
          case COMMITTED -> View.COMMITTED;
          case LINEARIZABLE -> View.LINEARIZABLE;
          case AT_VERSION -> View.at(version);
        };
    return client
        .getAll(keys.stream().map(key -> new TableKey(TABLE, key)).toList(), view)
        .value()
        .stream()
        .map(row -> row.map(Row::value).orElse(Bytes.EMPTY))
        .toList();
  }

  @Override
  public List<Bytes> scan(KeyRange range) {
    return client.scan(TABLE, range, View.COMMITTED).stream().map(Row::value).toList();
  }

  @Override
  public void update(Bytes key, UnaryOperator<Bytes> change) {
    client.transact(tx -> tx.put(TABLE, key, change.apply(tx.get(TABLE, key).orElseThrow())));
  }

  @Override
  public long follow(TxId after, TxId through) {
    long changes = 0;
    try (Feed feed = client.feed(after, List.of(TABLE))) {
      while (feed.position().compareTo(through) < 0) {
        changes += feed.poll(Duration.ofSeconds(1)).size();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
    return changes;
  }

  @Override
  public void close() {
    client.close();
  }
}
