package io.tidemark.lab.history.check;

import io.tidemark.lab.history.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs every check over one record. */
public final class Checker {
  private Checker() {}

  /**
   * Every violation in a record.
   *
   * @param events in the order in which they ended, from a run that was settled at its end
   */
  public static List<Violation> check(List<Event> events) {
    var found = new ArrayList<Violation>();
    var fates = new Fates(events, found::add);
    new StatusChecks(events, fates, found::add).run();
    var authors = new Authors(events, fates, found::add);
    new WriteChecks(events, fates, authors, found::add).run();
    var model = new Model(authors, found::add);
    new ReadChecks(events, fates, authors, model, found::add).run();
    return found;
  }

  static <T extends Event> List<T> only(Class<T> kind, List<Event> events) {
    Stream<Event> matching = events.stream().filter(kind::isInstance);
    return matching.map(kind::cast).toList();
  }
}
