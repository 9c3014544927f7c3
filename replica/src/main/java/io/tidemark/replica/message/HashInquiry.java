package io.tidemark.replica.message;

import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.HashCheck;
import io.tidemark.wire.v1.Peer;

/** A node's question to its peers about a head for which it has no hash, and their answers. */
public sealed interface HashInquiry {
  /**
   * Asks whether {@code head} is part of the history that leads to {@code committed}, which is the
   * asker's own head. A peer on another side of a fork lacks that, and so cannot say.
   */
  record Question(Head head, Head committed) implements HashInquiry {}

  /** It is true of its question whenever it arrives. */
  record Answer(Question question, HashCheck found) implements HashInquiry {}

  default Peer.HashInquiry encode() {
    return switch (this) {
      case Question(var head, var committed) ->
          Peer.HashInquiry.newBuilder()
              .setHead(CarriedHead.unsigned(head).token())
              .setCommitted(CarriedHead.unsigned(committed).token())
              .build();
      case Answer(var question, var found) ->
          question.encode().toBuilder()
              .setAnswers(true)
              .setKnown(found != HashCheck.UNKNOWN)
              .setSame(found == HashCheck.SAME)
              .build();
    };
  }

  static HashInquiry decode(Peer.HashInquiry in) {
    var question =
        new Question(
            CarriedHead.parse(in.getHead()).head(), CarriedHead.parse(in.getCommitted()).head());
    HashCheck known = in.getSame() ? HashCheck.SAME : HashCheck.DIFFERS;
    return in.getAnswers()
        ? new Answer(question, in.getKnown() ? known : HashCheck.UNKNOWN)
        : question;
  }
}
