package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.Request;
import org.junit.jupiter.api.Test;

class AdminCommandTest {
  @Test
  void anAttemptThatGotNoAnswerMayHaveHadAnEffect() {
    TidemarkException timeout = TidemarkException.unavailable("a-1 did not answer");
    var open = new AdminCommand(Route.LEADER, Request.newBuilder());
    var cutOff = new AdminCommand(Route.LEADER, Request.newBuilder());
    assertThat(open.verdict(timeout)).isSameAs(timeout);

    open.openAttempts++;
    cutOff.abandoned();

    assertThat(open.verdict(timeout).code()).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(cutOff.verdict(timeout).code()).isEqualTo(ErrorCode.UNKNOWN);
  }

  @Test
  void aLaterRefusalDoesNotHideThatAnAttemptMayHaveHadAnEffect() {
    var command = new AdminCommand(Route.LEADER, Request.newBuilder());
    var refusal = TidemarkException.unavailable("no leader");
    command.failed(refusal);
    assertThat(command.verdict(refusal).code()).isEqualTo(ErrorCode.UNAVAILABLE);

    command.failed(new TidemarkException(ErrorCode.UNKNOWN, "not complete"));
    command.failed(refusal);

    assertThat(command.verdict(refusal).code()).isEqualTo(ErrorCode.UNKNOWN);
  }
}
