package io.tidemark.cli.user;

import com.google.protobuf.ByteString;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.Names;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.cli.slowness.Diagnosis;
import io.tidemark.cli.slowness.Pace;
import io.tidemark.cli.user.WriteStory.Attempt;
import io.tidemark.cli.user.WriteStory.Fate;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ExplainRequest;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.Vitals;
import io.tidemark.wire.v1.WriteNote;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the cluster's word on a write's outcome with the nodes' notes of its attempts. A note never
 * decides whether a write took effect, as a later attempt may have left none.
 */
final class Explainer {
  private record Verdict(Fate fate, @Nullable TxId txid, @Nullable String reason) {}

  private final Principal caller;
  private final @Nullable String bank;
  private final String id;
  private final ExplainRequest.Builder question;

  /**
   * Throws if the question is malformed, or not the caller's to ask.
   *
   * @param id a transaction's ID, or with a bank a request ID
   */
  Explainer(Principal caller, @Nullable String bank, String id) {
    this.caller = caller;
    this.bank = bank;
    this.id = id;
    question = question();
  }

  WriteStory tell(TidemarkClient client, Survey survey) {
    Map<String, NodeStatus> answers = ask(survey, question);
    List<Attempt> attempts =
        answers.values().stream()
            .flatMap(node -> notesOf(node).stream().map(note -> Attempt.of(node.getNode(), note)))
            .sorted(Comparator.comparing(Attempt::at))
            .toList();
    Optional<WriteNote> note =
        answers.values().stream().flatMap(node -> notesOf(node).stream()).findAny();
    String sender = bank != null ? bank : note.map(WriteNote::getIdentity).orElse(null);
    ByteString request = note.map(WriteNote::getRequestId).orElse(question.getRequestId());
    Verdict verdict =
        bank != null
            ? ofRequest(client, bank, attempts, answers)
            : ofTransaction(client, TxId.parse(id), note.orElse(null), answers);

    Map<String, NodeStatus> then = ask(survey, moment(verdict, attempts));
    Map<String, Vitals> vitals = new TreeMap<>();
    then.values().stream()
        .filter(node -> node.getExplanation().hasVitals())
        .forEach(node -> vitals.put(node.getNode(), node.getExplanation().getVitals()));
    return new WriteStory(
        verdict.txid,
        sender,
        request.isEmpty() ? null : request.toStringUtf8(),
        verdict.fate,
        verdict.reason,
        attempts,
        then.values().stream()
            .flatMap(node -> node.getExplanation().getWaitedForList().stream())
            .distinct()
            .toList(),
        vitals.isEmpty() ? null : Pace.of(vitals.values()),
        Diagnosis.of(vitals, ClusterStatus.regionsOf(then), null),
        verdict.fate.exit == Exit.UNKNOWN && !then.isEmpty()
            ? ClusterStatus.of(then, FolderKey.UNKNOWN, null).limitedBy()
            : null,
        survey.nodes().stream()
            .filter(
                node ->
                    !answers.getOrDefault(node, NodeStatus.getDefaultInstance()).hasExplanation())
            .sorted()
            .toList());
  }

  private ExplainRequest.Builder question() {
    if (bank == null) {
      try {
        return ExplainRequest.newBuilder().setTxid(Wire.version(TxId.parse(id)));
      } catch (TidemarkException | IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "that is no transaction's ID, such as 2.451. For a request ID, add --bank NAME", e);
      }
    }
    ByteString request = ByteString.copyFromUtf8(id);
    if (request.isEmpty() || request.size() > Limits.REQUEST_ID_BYTES) {
      throw new IllegalArgumentException(
          "a request ID has 1 to " + Limits.REQUEST_ID_BYTES + " bytes");
    }
    if (!Names.require("identity", bank).equals(caller.name()) && !caller.readsEverything()) {
      throw TidemarkException.forbidden(
          "only an administrator or an auditor may ask about another identity's requests");
    }
    return ExplainRequest.newBuilder().setIdentity(bank).setRequestId(request);
  }

  private static Map<String, NodeStatus> ask(Survey survey, ExplainRequest.Builder question) {
    return survey.ask(StatusRequest.newBuilder().setExplain(question).build(), Survey.PATIENCE);
  }

  private static List<WriteNote> notesOf(NodeStatus node) {
    return node.getExplanation().getNotesList();
  }

  /** Asks about the middle of the longest wait, unless the write waits still. */
  private static ExplainRequest.Builder moment(Verdict verdict, List<Attempt> attempts) {
    ExplainRequest.Builder question = ExplainRequest.newBuilder();
    if (verdict.txid != null) {
      question.setTxid(Wire.version(verdict.txid));
    }
    attempts.stream()
        .filter(_ -> verdict.fate != Fate.PENDING)
        .max(Comparator.comparingDouble(Attempt::waitMs))
        .ifPresent(
            longest -> question.setAtMs(longest.at().toEpochMilli() - (long) longest.waitMs() / 2));
    return question;
  }

  private Verdict ofTransaction(
      TidemarkClient client, TxId txid, @Nullable WriteNote note, Map<String, NodeStatus> nodes) {
    Verdict verdict = statusOf(client, txid);
    if (verdict.fate != Fate.COMMITTED || note == null || !note.getDeclined()) {
      return verdict;
    }
    Verdict found = lookUp(client, note.getIdentity(), note.getRequestId().toStringUtf8(), nodes);
    return txid.equals(found.txid) ? found : new Verdict(Fate.DECLINED, txid, null);
  }

  private Verdict ofRequest(
      TidemarkClient client, String sender, List<Attempt> attempts, Map<String, NodeStatus> nodes) {
    Attempt last = attempts.isEmpty() ? null : attempts.getLast();
    // The statuses come first, so that a look-up finds whatever they call Committed.
    List<Verdict> runs =
        Stream.concat(
                nodes.values().stream()
                    .flatMap(node -> node.getExplanation().getHeldList().stream().map(Wire::txId)),
                attempts.stream().flatMap(attempt -> Stream.ofNullable(attempt.txid())))
            .distinct()
            .sorted(Comparator.reverseOrder())
            .map(txid -> statusOrUnknown(client, txid))
            .toList();
    Verdict found = lookUp(client, sender, id, nodes);
    if (found.txid != null) {
      return found;
    }
    Verdict open = firstOf(runs, Fate.PENDING).or(() -> firstOf(runs, Fate.UNKNOWN)).orElse(found);
    if (open.fate != Fate.NOT_RUN) {
      return open;
    }
    return last != null && last.outcome() == Fate.REFUSED
        ? new Verdict(Fate.REFUSED, null, last.error())
        : firstOf(runs, Fate.INVALID).orElse(found);
  }

  private static Optional<Verdict> firstOf(List<Verdict> verdicts, Fate fate) {
    return verdicts.stream().filter(each -> each.fate == fate).findFirst();
  }

  /** Throws if the ID was never issued, or is lost. */
  private static Verdict statusOf(TidemarkClient client, TxId txid) {
    try {
      Fate fate =
          switch (client.status(txid)) {
            case COMMITTED -> Fate.COMMITTED;
            case INVALID -> Fate.INVALID;
            case PENDING -> Fate.PENDING;
          };
      return new Verdict(fate, txid, null);
    } catch (TidemarkException e) {
      if (!e.code().retryable()) {
        throw e;
      }
      return new Verdict(Fate.UNKNOWN, txid, e.getMessage());
    }
  }

  private static Verdict statusOrUnknown(TidemarkClient client, TxId txid) {
    try {
      return statusOf(client, txid);
    } catch (TidemarkException e) {
      return new Verdict(Fate.UNKNOWN, txid, e.getMessage());
    }
  }

  private Verdict lookUp(
      TidemarkClient client, String sender, String request, Map<String, NodeStatus> nodes) {
    Optional<String> able =
        nodes.values().stream()
            .filter(NodeStatus::hasExplanation)
            .max(Comparator.comparing(NodeStatus::getHasLease).thenComparing(ClusterStatus::leads))
            .map(NodeStatus::getNode);
    boolean isOwn = sender.equals(caller.name());
    if (!isOwn && able.isEmpty()) {
      return new Verdict(Fate.UNKNOWN, null, "no node answers, so only " + sender + " can ask");
    }
    try {
      return (isOwn
              ? client.lookUp(request)
              : client.admin().lookUp(able.orElseThrow(), sender, request))
          .map(Explainer::verdictOf)
          .orElse(new Verdict(Fate.NOT_RUN, null, null));
    } catch (TidemarkException e) {
      if (e.code() == ErrorCode.FORBIDDEN) {
        throw e;
      }
      return new Verdict(Fate.UNKNOWN, null, e.getMessage());
    }
  }

  private static Verdict verdictOf(Outcome outcome) {
    if (outcome.cancelled()) {
      return new Verdict(Fate.CANCELLED, outcome.id(), null);
    }
    Fate fate = outcome.declined() ? Fate.DECLINED : Fate.COMMITTED;
    return new Verdict(fate, outcome.id(), outcome.declineReason().orElse(null));
  }
}
