package io.tidemark.api.procedure;

import io.tidemark.api.Names;
import io.tidemark.api.Row;
import java.time.Instant;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Work that falls due with time, such as an expiry. The leader walks the table over and over, notes
 * the rows that fall due soon, and calls the procedure for each when its time comes, as an operator
 * with the node's name. {@link Transaction#isSweep} tells such a call from a real operator's.
 *
 * <p>The walk gets a twentieth of one core, and more only while its calls leave their rows no
 * longer due. So in a large table a row that falls due soon after it is written waits for the walk.
 * The call may come twice, or after the row has changed: the procedure must check for itself.
 *
 * @param arguments makes the call's arguments from a row that is due
 */
public record Sweep(Table table, String procedure, Due due, Function<Row, Object> arguments) {
  public Sweep {
    Names.require("procedure", procedure);
  }

  /** Decides from the row alone. */
  @FunctionalInterface
  public interface Due {
    /** When the row falls due, or null if it never does. */
    @Nullable Instant at(Row row);
  }
}
