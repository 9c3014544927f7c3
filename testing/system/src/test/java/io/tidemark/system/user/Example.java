package io.tidemark.system.user;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;

/** One run of {@code examples/gateway/pay.KIND}, which pays from the account gateway/KIND. */
final class Example implements AutoCloseable {
  private final Shell shell;
  private final String interpreter;
  private final String kind;
  private final int port;
  private final Shell.Job job;
  private final PrintWriter input;

  Example(Shell shell, String interpreter, String kind, int port) throws IOException {
    this.shell = shell;
    this.interpreter = interpreter;
    this.kind = kind;
    this.port = port;
    Path program = Path.of("../../examples/gateway/pay." + kind).toAbsolutePath();
    job =
        shell.start(
            "%s '%s' gateway/%s --port %d --token-file token --books %3$s.books"
                .formatted(interpreter, program, kind, port));
    input = new PrintWriter(job.process().outputWriter());
  }

  Example again() throws IOException {
    return new Example(shell, interpreter, kind, port);
  }

  /** Gives it the payments with these numbers, of one cent each. */
  void send(int from, int to) {
    for (int number = from; number < to; number++) {
      print("\"%s-%d\"".formatted(kind, number), "1");
    }
    input.flush();
  }

  /** Adds a payment to its input. The request ID and the amount are pasted in as JSON. */
  void print(String requestId, String amount) {
    input.printf(
        """
        {"request_id": %s, "procedure": "ledger.transfer", "arguments": \
        {"from": "gateway/%s", "to": "supplier/1", "amount": %s, "currency": "EUR"}}
        """,
        requestId, kind, amount);
  }

  /** Runs it again on one payment, and returns what it has printed once it has failed. */
  String failAgainOn(String requestId, String amount) throws IOException {
    try (Example again = again()) {
      again.print(requestId, amount);
      again.input.close();
      Shell.Result result = again.job.finish();
      assertThat(result.exitCode()).as(result.output()).isOne();
      return result.output();
    }
  }

  void awaitPaid(int number) {
    job.awaitOutput("\"%s-%d\" ".formatted(kind, number));
  }

  /** Ends its input, and returns what it has printed once it has succeeded. */
  String finish() {
    input.close();
    return job.finish().succeeded();
  }

  @Override
  public void close() {
    job.close();
  }
}
