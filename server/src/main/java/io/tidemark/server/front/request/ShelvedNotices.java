package io.tidemark.server.front.request;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.log.disk.Disk;
import io.tidemark.wire.OwnWrites;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The notices that {@link PooledWrites} has moved out of the way of new tokens. Their programs have
 * probably ended, but may return at any time, so none is dropped. They have files of their own,
 * which an ordinary Pending answer does not rewrite. Thread-safe.
 */
final class ShelvedNotices {
  /** For all identities together. */
  static final int MOST_TOKENS = 65_536;

  private record Token(Principal identity, String source) {}

  private final Map<Token, OwnWrites> byToken = new ConcurrentHashMap<>();
  private final PendingFile file;
  private final AtomicLong changes = new AtomicLong();
  private long savedChanges;

  ShelvedNotices(Disk dataFolder) {
    file = new PendingFile(dataFolder, "notices", InstantSource.system());
    for (String line : file.text().lines().toList()) {
      List<String> words = List.of(line.split(" ", -1));
      add(
          new Token(new Principal(words.get(0), Role.valueOf(words.get(1))), words.get(2)),
          words.stream().skip(3).map(TxId::parse).toList());
    }
  }

  OwnWrites of(Principal identity, String source) {
    return Objects.requireNonNullElseGet(byToken.get(new Token(identity, source)), OwnWrites::new);
  }

  /** Takes a token's undone writes, unless there is no room. */
  synchronized boolean take(Principal identity, String source, Set<TxId> ids) {
    if (byToken.size() >= MOST_TOKENS) {
      return false;
    }
    add(new Token(identity, source), ids);
    changes.incrementAndGet();
    return true;
  }

  /** Call it after this source has acknowledged a notice. */
  void changed(Principal identity, String source) {
    byToken.computeIfPresent(
        new Token(identity, source),
        (_, own) -> {
          changes.incrementAndGet();
          return open(own).isEmpty() ? null : own;
        });
  }

  /** See {@link PendingFile#doubt}. */
  @Nullable TxId doubt() {
    return file.doubt();
  }

  /** Makes all changes so far durable. One thread at a time may call it. */
  void save() {
    long seen = changes.get();
    if (seen != savedChanges) {
      var text = new StringBuilder();
      byToken.forEach(
          (token, own) -> {
            Set<TxId> ids = open(own);
            if (!ids.isEmpty()) {
              text.append(PooledWrites.line(token.identity, token.source, ids));
            }
          });
      file.write(text.toString());
      savedChanges = seen;
    }
  }

  private void add(Token token, Collection<TxId> ids) {
    byToken.compute(
        token,
        (_, known) -> {
          OwnWrites own = Objects.requireNonNullElseGet(known, OwnWrites::new);
          synchronized (own) {
            ids.forEach(own::pending); // A read settles them again.
          }
          return own;
        });
  }

  private static Set<TxId> open(OwnWrites own) {
    synchronized (own) {
      return own.open();
    }
  }
}
