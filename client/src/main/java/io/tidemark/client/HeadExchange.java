package io.tidemark.client;

import com.google.protobuf.ByteString;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.HeadsChecked;
import io.tidemark.wire.v1.Purpose;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.ShownHeads;
import io.tidemark.wire.v1.Welcome;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The heads on one session: it shows the client's to the node, and takes the node's. The node holds
 * the requests that follow until it has found the shown heads in its log, so the client need not
 * wait.
 */
final class HeadExchange {
  private static final TidemarkException UNANSWERED =
      TidemarkException.unavailable("the node has not checked this client's heads yet");

  private final HeadKeeper keeper;
  private final Environment.Connection connection;

  private @Nullable HistoryId history;
  private List<HistoryId> ancestors = List.of();

  private boolean isRehearsal;
  private long incarnation;
  private long number;
  private List<CarriedHead> shown = List.of();
  private Optional<Epoch> shownIn = Optional.empty();
  private boolean awaitsAnswer;
  private ServerMessage.@Nullable Builder setAside = ServerMessage.newBuilder();
  private @Nullable TidemarkException refusal;
  private List<CarriedHead> confirmed = List.of();
  private @Nullable Epoch confirmedIn;

  private @Nullable Head nodesHead;
  private boolean isNodesHeadKept;
  private String epochText = "";
  private ByteString keyLine = ByteString.EMPTY;

  HeadExchange(HeadKeeper keeper, Environment.Connection connection) {
    this.keeper = keeper;
    this.connection = connection;
  }

  /** Throws to refuse a node of an unrelated history. */
  void welcome(Welcome welcome) {
    isRehearsal = welcome.getPurpose() == Purpose.PURPOSE_REHEARSAL;
    if (!welcome.getHistory().isEmpty()) {
      history = new HistoryId(welcome.getHistory());
      ancestors = welcome.getAncestorsList().stream().map(HistoryId::new).toList();
      incarnation = welcome.getIncarnation();
      keeper.requireRelated(history, ancestors);
    }
  }

  /** Shows the client's heads, unless the node has these very ones. */
  void show() {
    boolean first = number == 0 && history != null;
    if (first || refusal != null || !toShow().equals(shown)) {
      showAgain();
    }
  }

  /** For a call beside the session, which the node does not hold. */
  void requirePassed() {
    TidemarkException error = refusal;
    if (error != null) {
      showAgain();
      throw error;
    }
    if (holdsRequests()) {
      throw UNANSWERED;
    }
  }

  /** Whether the node has yet to find the heads, as when it has just started. */
  boolean holdsRequests() {
    return awaitsAnswer && history != null && !shown.isEmpty();
  }

  /**
   * Call it before the message's replies are passed on, so that a commit is kept once it is told.
   *
   * @param isBelievedNow until this has held once, all that the node says of heads is set aside
   */
  void receive(ServerMessage message, BooleanSupplier isBelievedNow) {
    ServerMessage.Builder earlier = setAside;
    if (earlier == null) {
      heed(message, newestCommitted(message));
      return;
    }
    if (message.hasHeadsChecked()) {
      earlier.setHeadsChecked(message.getHeadsChecked());
    }
    // A node sends each of these only when it changes, and merging passes over the empty ones.
    earlier.mergeFrom(
        ServerMessage.newBuilder()
            .setHead(message.getHead())
            .setSignedHead(message.getSignedHead())
            .setHeadKey(message.getHeadKey())
            .build());
    if (isBelievedNow.getAsBoolean()) {
      setAside = null;
      heed(earlier.build(), newestCommitted(message));
    } else if (earlier.getHeadsChecked().hasFailure()) {
      heed(
          ServerMessage.newBuilder().setHeadsChecked(earlier.getHeadsChecked()).build(), TxId.ZERO);
      earlier.clearHeadsChecked();
    }
  }

  private void heed(ServerMessage message, TxId calledCommitted) {
    if (message.hasHeadsChecked() && message.getHeadsChecked().getNumber() == number) {
      answered(message.getHeadsChecked());
    }
    take(message.getHead(), calledCommitted);
    if (!message.getSignedHead().isEmpty()) {
      keyLine = message.getHeadKey().isEmpty() ? keyLine : message.getHeadKey();
      CarriedHead signed = SignedHeadCache.read(message.getSignedHead(), keyLine);
      noticeEpoch(signed.head().epoch());
      keeper.addSigned(signed, confirmed);
    }
  }

  /** Takes the heads of a page that has come beside the session. Either may be empty. */
  void receive(String token, String signedToken) {
    take(token, TxId.ZERO);
    if (!signedToken.isEmpty()) {
      CarriedHead signed = CarriedHead.parse(signedToken);
      if (signed.head().epoch().equals(confirmedIn)) {
        keeper.addSigned(signed, confirmed);
      }
    }
  }

  /**
   * Any reply or page may show a commit, so each head is kept. That waits until the node has found
   * the client's, which its own might otherwise replace.
   */
  private void take(String token, TxId calledCommitted) {
    if (!token.isEmpty()) {
      nodesHead = CarriedHead.parse(token, this::readEpoch).head();
      isNodesHeadKept = false;
      noticeEpoch(nodesHead.epoch());
    }
    if (nodesHead == null) {
      return;
    }
    boolean hasPassed = nodesHead.epoch().equals(confirmedIn);
    if (!calledCommitted.equals(TxId.ZERO) || (hasPassed && !isNodesHeadKept)) {
      keeper.addUnsigned(nodesHead.reaching(calledCommitted), confirmed);
      isNodesHeadKept = true;
    }
  }

  /** Nearly every reply brings a head, and all but never a new epoch. */
  private Epoch readEpoch(String text) {
    if (nodesHead != null && text.equals(epochText)) {
      return nodesHead.epoch();
    }
    epochText = text;
    return Epoch.parse(text);
  }

  /** The answer to a new showing says what a recovery has given up. */
  private void noticeEpoch(Epoch epoch) {
    if (!awaitsAnswer && refusal == null && !epoch.equals(confirmedIn)) {
      showAgain();
    }
  }

  /** A rehearsal takes no heads and gives none, so a visit leaves the client's as they are. */
  private List<CarriedHead> toShow() {
    return isRehearsal ? List.of() : keeper.toShow(history, ancestors);
  }

  private void showAgain() {
    shown = toShow();
    shownIn = keeper.kept().epoch();
    awaitsAnswer = true;
    refusal = null;
    ShownHeads.Builder heads = ShownHeads.newBuilder().setNumber(++number);
    shown.forEach(head -> heads.addHeads(head.token()));
    connection.send(ClientMessage.newBuilder().setHeads(heads).build());
  }

  private void answered(HeadsChecked answer) {
    awaitsAnswer = false;
    refusal = answer.hasFailure() ? Wire.exception(answer.getFailure()) : null;
    if (refusal != null || answer.getEpoch().isEmpty()) {
      confirmedIn = null;
      return;
    }
    Epoch epoch = Epoch.parse(answer.getEpoch());
    if (history == null) {
      // The node was still empty when it greeted. It has refused no head, so it descends from each.
      ancestors =
          Stream.concat(ancestors.stream(), shown.stream().map(one -> one.head().epoch().history()))
              .filter(other -> !other.equals(epoch.history()))
              .distinct()
              .toList();
    }
    confirmed = shown;
    confirmedIn = epoch;
    keeper.drop(among(answer.getRevokedList()));
    if (shownIn.equals(keeper.kept().epoch())) {
      keeper.follow(epoch, ancestors, incarnation, among(answer.getGivenUpList()));
    } else if (!keeper.kept().isInUse(epoch)) {
      // Another node has led the client elsewhere since, so this answer is out of date.
      keeper.requireRelated(epoch.history(), ancestors);
      showAgain();
    }
  }

  private List<CarriedHead> among(List<Integer> indexes) {
    return IntStream.range(0, shown.size()).filter(indexes::contains).mapToObj(shown::get).toList();
  }

  private static TxId newestCommitted(ServerMessage message) {
    TxId newest = TxId.ZERO;
    for (int i = 0; i < message.getRepliesCount(); i++) {
      newest = later(newest, Wire.calledCommitted(message.getReplies(i)));
    }
    for (int i = 0; i < message.getFinalsCount(); i++) {
      newest = later(newest, Wire.calledCommitted(message.getFinals(i)));
    }
    return newest;
  }

  private static TxId later(TxId one, TxId other) {
    return one.compareTo(other) < 0 ? other : one;
  }
}
