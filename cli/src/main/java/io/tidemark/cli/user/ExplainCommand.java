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
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ExplainRequest;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.Vitals;
import io.tidemark.wire.v1.WriteNote;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Joins the cluster's word on a write's outcome with the nodes' notes of its attempts. A note never
 * decides whether a write took effect, as a later attempt may have left none.
 */
@Command(
    name = "explain",
    description =
        "Show what became of a write, and where it waited. Exits with 3 if it has not run, 4 if it was declined or is Invalid, and 5 if that is still open.")
public final class ExplainCommand extends ClientCommand {
  @Parameters(paramLabel = "ID", description = "A transaction's ID, or with --bank a request ID.")
  String id = "";

  @Option(
      names = "--bank",
      paramLabel = "NAME",
      description = "Who sent the request. Only administrators and auditors may name another.")
  @Nullable String bank;

  private record Verdict(Fate fate, @Nullable TxId txid, @Nullable String reason) {}

  @Override
  protected Exit run() throws IOException {
    ExplainRequest.Builder question = question();
    var survey = new Survey(client().admin(), connection);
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
            ? ofRequest(bank, attempts, answers)
            : ofTransaction(TxId.parse(id), note.orElse(null), answers);

    Map<String, NodeStatus> then = ask(survey, moment(verdict, attempts));
    Map<String, Vitals> vitals = new TreeMap<>();
    then.values().stream()
        .filter(node -> node.getExplanation().hasVitals())
        .forEach(node -> vitals.put(node.getNode(), node.getExplanation().getVitals()));
    var story =
        new WriteStory(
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
                        !answers
                            .getOrDefault(node, NodeStatus.getDefaultInstance())
                            .hasExplanation())
                .sorted()
                .toList());
    print(story, story::text);
    return verdict.fate.exit;
  }

  private ExplainRequest.Builder question() throws IOException {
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
    Principal caller = principal();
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

  private Verdict ofTransaction(TxId txid, @Nullable WriteNote note, Map<String, NodeStatus> nodes)
      throws IOException {
    Verdict verdict = statusOf(txid);
    if (verdict.fate != Fate.COMMITTED || note == null || !note.getDeclined()) {
      return verdict;
    }
    Verdict found = lookUp(note.getIdentity(), note.getRequestId().toStringUtf8(), nodes);
    return txid.equals(found.txid) ? found : new Verdict(Fate.DECLINED, txid, null);
  }

  private Verdict ofRequest(String sender, List<Attempt> attempts, Map<String, NodeStatus> nodes)
      throws IOException {
    Attempt last = attempts.isEmpty() ? null : attempts.getLast();
    // The status comes first, so that a look-up finds whatever it calls Committed.
    Verdict ofLast = last == null || last.txid() == null ? null : statusOrUnknown(last.txid());
    Verdict found = lookUp(sender, id, nodes);
    if (found.txid != null || last == null) {
      return found;
    }
    if (ofLast != null && ofLast.fate == Fate.PENDING) {
      return ofLast;
    }
    if (found.fate == Fate.UNKNOWN) {
      return found;
    }
    if (ofLast != null && ofLast.fate == Fate.INVALID) {
      return ofLast;
    }
    return last.outcome() == Fate.REFUSED ? new Verdict(Fate.REFUSED, null, last.error()) : found;
  }

  /** Throws if the ID was never issued, or is lost. */
  private Verdict statusOf(TxId txid) throws IOException {
    try {
      Fate fate =
          switch (client().status(txid)) {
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

  private Verdict statusOrUnknown(TxId txid) throws IOException {
    try {
      return statusOf(txid);
    } catch (TidemarkException e) {
      return new Verdict(Fate.UNKNOWN, txid, e.getMessage());
    }
  }

  private Verdict lookUp(String sender, String request, Map<String, NodeStatus> nodes)
      throws IOException {
    Optional<String> able =
        nodes.values().stream()
            .filter(NodeStatus::hasExplanation)
            .max(Comparator.comparing(NodeStatus::getHasLease).thenComparing(ClusterStatus::leads))
            .map(NodeStatus::getNode);
    boolean isOwn = sender.equals(identityName());
    if (!isOwn && able.isEmpty()) {
      return new Verdict(
          Fate.UNKNOWN, null, "no node of 0.5.0 or later answers, so only " + sender + " can ask");
    }
    try {
      return (isOwn
              ? client().lookUp(request)
              : client().admin().lookUp(able.orElseThrow(), sender, request))
          .map(ExplainCommand::verdictOf)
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
