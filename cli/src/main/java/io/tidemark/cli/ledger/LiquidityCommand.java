package io.tidemark.cli.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.cli.user.Text;
import io.tidemark.client.View;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Liquidity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Prints every page of {@link Ledger#LIQUIDITY}, all of one committed version. */
@Command(name = "liquidity", description = "Show each bank's funds by currency, in minor units.")
final class LiquidityCommand extends ClientCommand {
  @Parameters(arity = "0..1", paramLabel = "BANK", description = "Default: all.")
  @Nullable String bank;

  @Override
  protected Exit run() throws IOException {
    View version = View.at(client().version(View.LINEARIZABLE));
    List<Liquidity.Total> totals = new ArrayList<>();
    Bytes cursor = null;
    do {
      var query = new Liquidity.Query(bank, cursor);
      var page = client().query(Ledger.LIQUIDITY, query, version).result(Liquidity.Page.class);
      totals.addAll(page.liquidity());
      cursor = page.next();
    } while (cursor != null);
    if (bank != null && totals.isEmpty()) {
      throw new TidemarkException(ErrorCode.NOT_FOUND, "there is no bank " + bank);
    }
    if (printsJson()) {
      totals.forEach(total -> print(total, () -> ""));
      return Exit.OK;
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("BANK", "CURRENCY", "BALANCE", "HELD", "CREDIT", "AVAILABLE", "GAIN", "NOTE"));
    totals.forEach(total -> rows.add(row(total)));
    out().println(Text.table(rows));
    return Exit.OK;
  }

  private static List<String> row(Liquidity.Total total) {
    return List.of(
        total.bank(),
        total.currency(),
        amount(total.balance()),
        amount(total.held()),
        amount(total.credit()),
        amount(total.available()),
        amount(total.gain()),
        total.frozen() ? "frozen" : "");
  }

  private static String amount(@Nullable Long minorUnits) {
    return minorUnits == null ? "?" : String.format(Locale.ROOT, "%,d", minorUnits);
  }
}
