package io.tidemark.server.archive;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Finds out whether this node's URL leads to the cluster's archive, which is the one place that a
 * majority of the voters reach with one key. Nothing in a place can show that, since a stale copy
 * has the same identity and heads. So the node stores a new token, and asks the voters to read it.
 * No row retires to any other place, and no sync vouches for one. Thread-safe.
 */
public record SharedPlace(Archive archive, String node, Voters voters) {
  /** The cluster's voters, as this node reaches them. */
  public interface Voters {
    /** None if they are not known at the moment. */
    List<String> names();

    /** Has a voter call {@link SharedPlace#finds} on its own archive. It ends within seconds. */
    CompletableFuture<Boolean> ask(String voter, UUID token);

    /** Throws if the node has nobody to ask, and the place is on its {@link OwnDisk}. */
    default void requireApart(boolean isLone) throws IOException {}
  }

  /** Throws unless a majority of the voters reach this place now. */
  public void require() throws IOException {
    List<String> names = voters.names();
    voters.requireApart(names.equals(List.of(node)));
    if (names.equals(List.of(node))) {
      return;
    }
    var token = UUID.randomUUID();
    archive.put(nameOf(token), new byte[0]);
    Set<String> finders = findersOf(token, names);
    try {
      archive.store().delete(nameOf(token));
    } catch (IOException _) {
      // Without a retention, the credentials need not allow that.
    }
    if (2 * finders.size() <= names.size()) {
      throw new IOException(
          ("only %s of the voters %s found what %s has just stored there. Unless the others are"
                  + " down, its url leads to a copy of the archive, or its key is not theirs")
              .formatted(finders, names, node));
    }
  }

  /** Whether this node finds another's token in its own archive, and can open it. */
  public boolean finds(UUID token) {
    try {
      var _ = archive.get(nameOf(token));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Waits until a majority has found the token, or all have answered. */
  private Set<String> findersOf(UUID token, List<String> names) {
    Set<String> finders = new ConcurrentSkipListSet<>();
    var majority = new CompletableFuture<Boolean>();
    CompletableFuture<?>[] answers =
        names.stream()
            .map(
                voter ->
                    ask(voter, token)
                        .thenAccept(
                            found -> {
                              if (found
                                  && finders.add(voter)
                                  && 2 * finders.size() > names.size()) {
                                majority.complete(true);
                              }
                            }))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.anyOf(majority, CompletableFuture.allOf(answers)).join();
    return finders;
  }

  private CompletableFuture<Boolean> ask(String voter, UUID token) {
    return voter.equals(node)
        ? CompletableFuture.completedFuture(true)
        : voters.ask(voter, token).exceptionally(_ -> false);
  }

  private String nameOf(UUID token) {
    return archive.folder("tokens") + token;
  }
}
