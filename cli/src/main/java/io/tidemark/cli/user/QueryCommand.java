package io.tidemark.cli.user;

import com.fasterxml.jackson.annotation.JsonRawValue;
import io.tidemark.api.TxId;
import io.tidemark.client.Answer;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Asks a procedure that only reads. */
@Command(
    name = "query",
    description = "Run a query, with no transaction. Exits with 4 if it declines.")
public final class QueryCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "QUERY", description = "Such as ledger.account.")
  String query = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "JSON",
      description = "The arguments, or - for standard input. Default: {}.")
  String arguments = "{}";

  @Mixin ViewOptions options = new ViewOptions();

  private record Printed(
      TxId asOf, boolean committed, @JsonRawValue @Nullable String result, boolean declined) {}

  @Override
  protected Exit run() throws IOException {
    Answer answer = client().queryJson(query, WriteCommand.textOrInput(arguments), options.view());
    String result = Text.json(answer.json());
    print(
        new Printed(answer.asOf(), answer.committed(), result, answer.declined()),
        () -> Text.printable(String.valueOf(result)));
    if (!printsJson()) {
      remark(ViewOptions.describe(answer.asOf(), answer.committed()));
    }
    return answer.declined() ? Exit.NO : Exit.OK;
  }
}
