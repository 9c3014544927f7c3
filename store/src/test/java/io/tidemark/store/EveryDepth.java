package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** Runs an action with every amount of stack, from none to plenty. */
public final class EveryDepth {
  private static final int STACK_BYTES = 384 << 10;

  /** So many runs in a row that fit show that all further ones would. */
  private static final int ENOUGH_FITS = 50;

  private final IntConsumer action;
  private int runs;
  private int fits;

  private EveryDepth(IntConsumer action) {
    this.action = action;
  }

  /** The action is given the number of the run. It may throw nothing but a stack overflow. */
  public static void run(IntConsumer action) throws Exception {
    var depths = new EveryDepth(action);
    var task = new FutureTask<>(depths::descend, true);
    Thread.ofPlatform().daemon().stackSize(STACK_BYTES).start(task);
    task.get(2, TimeUnit.MINUTES);
    assertThat(depths.fits).isEqualTo(ENOUGH_FITS).isLessThan(depths.runs);
  }

  @SuppressWarnings("InfiniteRecursion")
  private void descend() {
    try {
      descend();
    } catch (StackOverflowError _) {
      // This is the deepest frame.
    }
    if (fits < ENOUGH_FITS) {
      try {
        action.accept(runs++);
        fits++;
      } catch (StackOverflowError _) {
        fits = 0;
      }
    }
  }
}
