package io.tidemark.client;

import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The operations on one link: those not yet sent, those sent, and statuses to be pushed. */
final class Outstanding {
  /** Small enough that a node works on one message while the next is on its way. */
  private static final int BATCH_BYTES = 256 << 10;

  private static final int BATCH_REQUESTS = Math.min(1024, Wire.MESSAGE_REQUESTS);

  private final ArrayDeque<Operation<?>> unsent = new ArrayDeque<>();
  private final ArrayDeque<Operation<?>> unsentWrites = new ArrayDeque<>();
  private final WriteWindow window = new WriteWindow();
  private final Map<Long, Operation<?>> sent = new LinkedHashMap<>();

  /** Duplicates of one request share an ID, and each has its own watch. */
  private final Map<TxId, List<Watch>> watches = new LinkedHashMap<>();

  private long lastTag;

  void add(Operation<?> operation) {
    if (!(operation instanceof WriteOperation)) {
      unsent.add(operation);
    } else if (operation.failures == 0) {
      unsentWrites.addLast(operation);
    } else {
      unsentWrites.addFirst(operation); // It has waited its turn once.
    }
  }

  void addWatch(Watch watch) {
    watches.computeIfAbsent(watch.id, _ -> new ArrayList<>(1)).add(watch);
  }

  boolean hasSendable() {
    return !unsent.isEmpty() || (!unsentWrites.isEmpty() && window.hasRoom());
  }

  int unansweredWrites() {
    return window.unanswered();
  }

  boolean awaitsAnswer() {
    return !sent.isEmpty() || !watches.isEmpty();
  }

  /** Packs as many unsent operations as fit in a message, and counts them as sent. */
  ClientMessage nextMessage() {
    ClientMessage.Builder message = ClientMessage.newBuilder();
    int bytes = 0;
    while (hasSendable() && bytes < BATCH_BYTES && message.getRequestsCount() < BATCH_REQUESTS) {
      Operation<?> operation = unsent.isEmpty() ? unsentWrites.remove() : unsent.remove();
      message.addRequests(operation.request().setTag(++lastTag));
      sent.put(lastTag, operation);
      if (operation instanceof WriteOperation) {
        window.sent();
      }
      bytes += operation.bytes;
    }
    return message.build();
  }

  /** The operation that a reply answers, or null if it has since gone elsewhere. */
  @Nullable Operation<?> answered(Reply reply) {
    Operation<?> operation = sent.remove(reply.getTag());
    if (operation instanceof WriteOperation) {
      window.answered(reply);
    }
    return operation;
  }

  List<Watch> settled(TxId id) {
    return Objects.requireNonNullElse(watches.remove(id), List.of());
  }

  /** Moves the matching operations into a list, oldest first. Late replies to them are dropped. */
  void evict(Predicate<Operation<?>> matches, List<Operation<?>> evicted) {
    Predicate<Operation<?>> take = operation -> matches.test(operation) && evicted.add(operation);
    for (List<Watch> sameId : watches.values()) {
      sameId.removeIf(take);
    }
    watches.values().removeIf(List::isEmpty);
    int firstSent = evicted.size();
    sent.values().removeIf(take);
    for (Operation<?> operation : evicted.subList(firstSent, evicted.size())) {
      operation.abandoned();
      if (operation instanceof WriteOperation) {
        window.abandoned();
      }
    }
    unsent.removeIf(take);
    unsentWrites.removeIf(take);
  }
}
