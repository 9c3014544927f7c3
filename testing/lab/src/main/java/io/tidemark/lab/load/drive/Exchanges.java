package io.tidemark.lab.load.drive;

import io.tidemark.lab.load.drive.Target.Answer;
import io.tidemark.lab.load.drive.Target.Committed;
import io.tidemark.lab.load.drive.Target.Failed;
import io.tidemark.lab.load.drive.Target.Funds;
import io.tidemark.lab.load.drive.Target.Missing;
import io.tidemark.lab.load.drive.Target.Reading;
import io.tidemark.lab.load.measure.PhaseTally;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.measure.Tally.Count;
import io.tidemark.lab.load.measure.Waits;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Population;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A lane's requests from sending to answer: times them, checks them and tallies them. */
final class Exchanges {
  private final Drive.Context context;
  private final Tally tally;
  private final Generator generator;

  /** Answers on their way from clients' threads; never more than the lane has asked for. */
  private final Queue<Runnable> answers = new ConcurrentLinkedQueue<>();

  private final AtomicInteger unanswered = new AtomicInteger();
  private boolean raceNextDuplicate;

  Exchanges(Drive.Context context, Tally tally, Generator generator) {
    this.context = context;
    this.tally = tally;
    this.generator = generator;
  }

  /** Writes, duplicates included, that have no final answer yet. Any thread may ask. */
  int unanswered() {
    return unanswered.get();
  }

  /** Tallies the answers that have arrived, and says how many there were. */
  int tallyAnswers() {
    int count = 0;
    for (Runnable answer = answers.poll(); answer != null; answer = answers.poll()) {
      answer.run();
      count++;
    }
    return count;
  }

  void write(int bank, Order order, boolean twice, long due, PhaseTally phase) {
    var write = new Write(bank, order, due, phase);
    write.send();
    phase.lateness().record(now() - due);
    if (twice) {
      // Half of the duplicates race their original; the others follow its answer.
      raceNextDuplicate = !raceNextDuplicate;
      if (raceNextDuplicate) {
        write.send();
      } else {
        write.sendAgainWhenAnswered = true;
      }
    }
  }

  void read(Account account, boolean committed, long due, PhaseTally phase) {
    Consumer<Reading> reader =
        reading -> {
          long waitNanos = now() - due;
          answers.add(
              () -> {
                phase.reads().record(waitNanos);
                check(account, committed, reading);
              });
        };
    context.target().read(account, committed, reader);
  }

  private void check(Account account, boolean askedForCommitted, Reading reading) {
    tally.count(Count.READS, 1);
    switch (reading) {
      case Failed _ -> tally.count(Count.FAILED_READS, 1);
      case Target.Wrong(String what) -> context.violations().add(what);
      case Missing _ -> context.violations().add("a read did not find " + account.name());
      case Funds(long balance, long held, boolean committed) -> {
        boolean plausible =
            held >= 0
                && held <= balance
                && (account.isThin() || balance > Account.OPENING_BALANCE / 2)
                && (committed || !askedForCommitted);
        if (!plausible) {
          String view = askedForCommitted ? "committed" : "current";
          context
              .violations()
              .add("a %s read of %s gave %s".formatted(view, account.name(), reading));
        }
      }
    }
  }

  private long now() {
    return System.nanoTime() - context.originNanos();
  }

  /** One order and its copies. */
  private final class Write implements Consumer<Answer> {
    private final int bank;
    private final Order order;
    private final long due;
    private final long sentNanos = System.nanoTime();
    private final PhaseTally phase;
    private final boolean hot;
    private final Target.Request request;
    private boolean sendAgainWhenAnswered;
    private @Nullable Committed first;

    Write(int bank, Order order, long due, PhaseTally phase) {
      this.bank = bank;
      this.order = order;
      this.due = due;
      this.phase = phase;
      hot = generator.isHot(order);
      request = context.target().prepare(bank, order);
    }

    void send() {
      unanswered.incrementAndGet();
      request.send(this);
    }

    @Override
    public void accept(Answer answer) {
      long at = now();
      answers.add(() -> answered(answer, at));
    }

    private void answered(Answer answer, long at) {
      switch (answer) {
        case Target.TurnedAway _ -> {
          tally.count(Count.TURNED_AWAY, 1);
          return;
        }
        case Failed(String why) -> {
          tally.count(Count.UNSETTLED, 1);
          phase.record(bank, hot, Waits.FOREVER_NANOS, 0);
          context
              .violations()
              .add("a %s of %s failed: %s".formatted(kind(), Population.name(bank), why));
        }
        case Committed committed when first == null -> settle(committed, at);
        case Committed again -> {
          tally.count(Count.DUPLICATES, 1);
          if (!again.equals(first)) {
            context.violations().add("one %s got %s, then %s".formatted(kind(), first, again));
          }
        }
      }
      unanswered.decrementAndGet();
    }

    private void settle(Committed committed, long at) {
      first = committed;
      long floorNanos = context.target().floorNanos(bank);
      phase.record(bank, hot, at - due, floorNanos);
      if (order instanceof Order.Netting netting
          && netting.legs().size() >= phase.bankExcess().size()) {
        phase.wideWaits().record(at - due);
      }
      tally.timeline().record(at, at - due, floorNanos);
      tally.count(Count.COMMITTED, 1);
      context.recentWaitMicros().recordValue((at - due) / 1000);
      if (committed.decline() == null) {
        tally.implied().post(order);
        tally.rows().post(order, committed.id());
        if (order instanceof Order.Hold hold) {
          generator.opened(hold);
        }
      } else {
        tally.count(Count.DECLINED, 1);
        if (!order.mayBeDeclined()) {
          context.violations().add("a sound %s got %s".formatted(kind(), committed));
        }
      }
      long origin = context.originNanos();
      context
          .observer()
          .accept(
              new Settled(
                  bank, order, origin + due, sentNanos, origin + at, floorNanos, committed));
      if (sendAgainWhenAnswered) {
        send();
      }
    }

    private String kind() {
      return order.getClass().getSimpleName();
    }
  }
}
