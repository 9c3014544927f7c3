package io.tidemark.lab.history.check;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.Event.Cell;
import io.tidemark.lab.history.Event.Read;
import io.tidemark.lab.history.Event.Scope;
import io.tidemark.lab.history.Event.View;
import io.tidemark.lab.history.Request;
import io.tidemark.lab.history.Sightings;
import io.tidemark.lab.history.check.Authors.Tx;
import io.tidemark.lab.history.check.Violation.Promise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Each read shows exactly one version, which is fresh enough for its view and not known Invalid.
 */
record ReadChecks(
    List<Event> events, Fates fates, Authors authors, Model model, Consumer<Violation> report) {
  /** How far back a read of an undone version is compared with the writes before it. */
  private static final int UNDONE_LOOKBACK = 200;

  void run() {
    var ownWrites = new HashMap<String, Frontier>();
    for (Event.Issued write : Checker.only(Event.Issued.class, events)) {
      if (fates.isCommitted(write.id())) {
        ownWrites
            .computeIfAbsent(write.span().node(), _ -> new Frontier())
            .advance(write.id(), write);
      }
    }
    List<Event.OldDisk> oldDisks = Checker.only(Event.OldDisk.class, events);
    for (Read read : Checker.only(Read.class, events)) {
      checkNothingInvalid(read);
      checkContent(read);
      checkView(read, ownWrites.getOrDefault(read.span().node(), new Frontier()));
      checkAfter(read);
      oldDisks.forEach(disk -> checkCaughtUp(read, disk));
    }
    Checker.only(Event.Fed.class, events).forEach(this::checkFeed);
    Checker.only(Event.Notice.class, events).forEach(this::checkNotice);
  }

  /** The ID is one of the caller's writes, or the version that was undone under the read. */
  private void checkNotice(Event.Notice notice) {
    boolean owed =
        Checker.only(Event.Attempt.class, events).stream()
            .filter(write -> write.span().node().equals(notice.span().node()))
            .filter(write -> write.span().startNanos() < notice.span().endNanos())
            .anyMatch(write -> mayBe(notice.id(), write));
    if (!owed && fates.settled.reached(notice.id(), notice).isPresent()) {
      flag(Promise.CURRENT_READS, "a read failed for a write that was not its caller's", notice);
    }
  }

  private static boolean mayBe(TxId id, Event.Attempt write) {
    return switch (write) {
      case Event.Issued issued -> issued.id().equals(id);
      case Event.Unknown unknown -> unknown.id() == null || id.equals(unknown.id());
      case Event.Refused _ -> false;
    };
  }

  private void checkFeed(Event.Fed page) {
    if (page.edits().stream().anyMatch(id -> fates.of(id) == TxStatus.INVALID)) {
      flag(Promise.INVALID_IS_GONE, "the feed shows what is Invalid", page);
    } else if (page.through().compareTo(page.after()) < 0) {
      flag(Promise.COMMITTED_READS, "the feed went backwards", page);
    } else if (!page.edits().equals(model.editsBetween(page.after(), page.through()))) {
      flag(
          Promise.COMMITTED_READS,
          "the feed should hold " + model.editsBetween(page.after(), page.through()),
          page);
    }
  }

  private void checkNothingInvalid(Read read) {
    Sightings.in(read)
        .filter(id -> fates.of(id) == TxStatus.INVALID)
        .flatMap(id -> fates.settled.reached(id, read).stream())
        .findFirst()
        .ifPresent(
            mark ->
                flag(Promise.INVALID_IS_GONE, "a read shows what was Invalid", mark.event(), read));
  }

  private void checkContent(Read read) {
    Promise promise = read.committed() ? Promise.COMMITTED_READS : Promise.CURRENT_READS;
    if (fates.isCommitted(read.asOf())) {
      Map<String, Cell> right = model.at(read.asOf(), read.question().scope());
      if (!right.equals(read.rows())) {
        flag(promise, "the state at " + read.asOf() + " is " + new TreeMap<>(right), read);
      }
    } else if (Sightings.in(read).anyMatch(id -> id.compareTo(read.asOf()) > 0)) {
      flag(promise, "a row is newer than the version read", read);
    } else if (read.question().scope() == Scope.REGISTERS) {
      // Clients never learn all that an undone version held, but what they do know must be there.
      authors
          .transactions
          .subMap(new TxId(read.asOf().term(), 0), true, read.asOf(), true)
          .reversed()
          .values()
          .stream()
          .limit(UNDONE_LOOKBACK)
          .filter(tx -> isMissing(tx, read))
          .findFirst()
          .ifPresent(tx -> flag(promise, "the version read lacks " + tx.id(), tx.event(), read));
    }
  }

  private static boolean isMissing(Tx tx, Read read) {
    return tx.request() instanceof Request.Edit edit
        && read.rows().entrySet().stream()
            .filter(row -> row.getValue().version().compareTo(tx.id()) < 0)
            .map(Map.Entry::getKey)
            .anyMatch(
                key ->
                    key.equals(Request.COUNTER)
                        || edit.puts().contains(key)
                        || edit.deletes().contains(key));
  }

  private void checkView(Read read, Frontier ownWrites) {
    TxId at = read.question().at();
    View view = read.question().view();
    if (at != null) {
      if (!at.equals(read.asOf())) {
        flag(Promise.COMMITTED_READS, "another version than the one asked for", read);
      }
    } else if (view == View.CURRENT) {
      ownWrites
          .passed(read.asOf(), read)
          .ifPresent(
              mark ->
                  flag(
                      Promise.CURRENT_READS,
                      "a read lacks an earlier write on its node",
                      mark.event(),
                      read));
    } else if (!read.committed()) {
      flag(
          Promise.COMMITTED_READS, "a committed view of a version not known to be committed", read);
    } else if (view == View.LINEARIZABLE) {
      fates
          .committed
          .passed(read.asOf(), read)
          .ifPresent(
              mark ->
                  flag(
                      Promise.COMMITTED_READS, "a linearizable read is stale", mark.event(), read));
    }
  }

  private void checkAfter(Read read) {
    TxId after = read.question().after();
    if (after == null) {
      return;
    }
    boolean behind = read.asOf().compareTo(after) < 0 || read.asOf().seqno() < after.seqno();
    boolean onAnotherBranch = fates.isCommitted(read.asOf()) && fates.of(after) == TxStatus.INVALID;
    if (behind || onAnotherBranch) {
      flag(Promise.CURRENT_READS, "a read silently stepped back from " + after, read);
    }
  }

  private void checkCaughtUp(Read read, Event.OldDisk disk) {
    if (read.question().at() == null
        && read.span().node().equals(disk.span().node())
        && read.span().startNanos() > disk.span().endNanos()) {
      fates
          .committed
          .passed(read.asOf(), disk)
          .ifPresent(
              mark ->
                  flag(
                      Promise.OLD_DISKS_CATCH_UP,
                      "a node answered before it had caught up",
                      mark.event(),
                      disk,
                      read));
    }
  }

  private void flag(Promise promise, String what, Event... evidence) {
    report.accept(new Violation(promise, what, evidence));
  }
}
