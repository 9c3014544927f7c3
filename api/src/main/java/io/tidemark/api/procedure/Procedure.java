package io.tidemark.api.procedure;

import io.tidemark.api.Names;
import org.jspecify.annotations.Nullable;

/**
 * Code that clients call by name, with JSON arguments that are bound to {@code arguments}.
 *
 * @param <A> the arguments, usually a record
 */
public record Procedure<A>(String name, Class<A> arguments, Body<A> body) {
  public Procedure {
    Names.require("procedure", name);
  }

  /**
   * A procedure that only reads. Besides being called, it can be <em>queried</em>: on any node and
   * in any view, with no transaction and no request ID, by auditors too. A write refuses it.
   */
  public static <A> Procedure<A> query(String name, Class<A> arguments, Body<A> body) {
    return new Procedure<>(name, arguments, new Query<>(body));
  }

  public boolean isQuery() {
    return body instanceof Query;
  }

  private record Query<A>(Body<A> reads) implements Body<A> {
    @Override
    public @Nullable Object run(Transaction tx, A arguments) {
      return reads.run(tx, arguments);
    }
  }

  /**
   * The work. It may run more than once for one request and on any thread, so it must act only
   * through the transaction.
   */
  @FunctionalInterface
  public interface Body<A> {
    /**
     * Returns the result, which is written as JSON, or null for none. Throwing a {@link Decline}
     * drops the writes and records the decline as the transaction's outcome. Throwing anything else
     * refuses the request and records nothing.
     */
    @Nullable Object run(Transaction tx, A arguments);
  }
}
