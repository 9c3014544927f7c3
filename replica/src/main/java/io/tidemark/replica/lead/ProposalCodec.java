package io.tidemark.replica.lead;

import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.PeerAnswer;
import io.tidemark.wire.v1.PeerProposal;
import io.tidemark.wire.v1.PeerSequenced;
import java.util.ArrayList;
import java.util.List;

/** The write path's two messages as protobuf. The batch inside a proposal stays flat bytes. */
public final class ProposalCodec {
  private static final List<Sequenced.Why> WHYS = List.of(Sequenced.Why.values());

  private ProposalCodec() {}

  public static PeerProposal encode(Proposal proposal) {
    ByteSlice flat = proposal.flat();
    return PeerProposal.newBuilder()
        .setTerm(proposal.term())
        .setBoot(proposal.boot())
        .setNumber(proposal.number())
        .setOldest(proposal.oldest())
        .setConfirmed(proposal.confirmed())
        .setUrgent(proposal.urgent())
        .setCount(proposal.count())
        .setWrites(UnsafeByteOperations.unsafeWrap(flat.array(), flat.offset(), flat.length()))
        .build();
  }

  public static Proposal decode(PeerProposal proposal) {
    return new Proposal(
        proposal.getTerm(),
        proposal.getBoot(),
        proposal.getNumber(),
        proposal.getOldest(),
        proposal.getConfirmed(),
        proposal.getUrgent(),
        proposal.getCount(),
        SharedBytes.of(proposal.getWrites()),
        List.of());
  }

  /** {@code committedHash} is the log's running hash at the watermark, or 0. */
  public static PeerSequenced encode(Sequenced message, long committedHash) {
    PeerSequenced.Builder encoded =
        PeerSequenced.newBuilder()
            .setTerm(message.term())
            .setBoot(message.boot())
            .setSerial(message.serial())
            .setCredit(message.credit())
            .setBusyPercent(message.busyPercent())
            .setSpacingNanos(message.spacingNanos())
            .setCommittedSeqno(message.committedSeqno())
            .setCommittedHash(committedHash);
    message.answers().forEach(answer -> encoded.addAnswers(encode(answer)));
    return encoded.build();
  }

  public static Sequenced decode(PeerSequenced message) {
    List<Sequenced.Answer> answers = new ArrayList<>(message.getAnswersCount());
    message.getAnswersList().forEach(answer -> answers.add(decode(answer)));
    return new Sequenced(
        message.getTerm(),
        message.getBoot(),
        message.getSerial(),
        message.getCredit(),
        message.getBusyPercent(),
        message.getSpacingNanos(),
        message.getCommittedSeqno(),
        answers);
  }

  private static PeerAnswer.Builder encode(Sequenced.Answer answer) {
    PeerAnswer.Builder out = PeerAnswer.newBuilder().setNumber(answer.number());
    return switch (answer) {
      case Sequenced.Received _ -> out;
      case Sequenced.Passed passed ->
          out.setIndex(passed.index())
              .setPassed(
                  PeerAnswer.Passed.newBuilder()
                      .setCount(passed.count())
                      .setFirstSeqno(passed.firstSeqno()));
      case Sequenced.Returned back ->
          out.setIndex(back.index()).setReturned(WHYS.indexOf(back.why()));
      case Sequenced.Decided(_, int index, Outcome.Refused(var error)) ->
          out.setIndex(index).setRefused(Wire.failure(error));
      case Sequenced.Decided(_, int index, Outcome.Applied(var id, var result, var duplicate)) -> {
        var applied =
            PeerAnswer.Applied.newBuilder()
                .setId(Wire.version(id))
                .setDuplicate(duplicate)
                .setDeclined(result instanceof Result.Declined)
                .setBody(Wire.bytes(result.body()));
        yield out.setIndex(index).setApplied(applied);
      }
    };
  }

  private static Sequenced.Answer decode(PeerAnswer answer) {
    long number = answer.getNumber();
    int index = answer.getIndex();
    return switch (answer.getKindCase()) {
      case KIND_NOT_SET -> new Sequenced.Received(number);
      case PASSED ->
          new Sequenced.Passed(
              number, index, answer.getPassed().getCount(), answer.getPassed().getFirstSeqno());
      case RETURNED -> new Sequenced.Returned(number, index, WHYS.get(answer.getReturned()));
      case REFUSED ->
          new Sequenced.Decided(
              number, index, new Outcome.Refused(Wire.exception(answer.getRefused())));
      case APPLIED -> {
        PeerAnswer.Applied applied = answer.getApplied();
        Verdict verdict = applied.getDeclined() ? Verdict.DECLINED : Verdict.RETURNED;
        Result result = Result.of(verdict, Wire.bytes(applied.getBody()));
        yield new Sequenced.Decided(
            number,
            index,
            new Outcome.Applied(Wire.txId(applied.getId()), result, applied.getDuplicate()));
      }
    };
  }
}
