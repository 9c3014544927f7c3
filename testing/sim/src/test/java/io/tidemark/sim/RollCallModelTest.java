package io.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Searches every state of a small model of the roll call while members change. Random seeds rarely
 * line up a change, an old disk and a roll call, so each rule is also taken out here in turn.
 *
 * <p>The model has entries, elections, commits, changes of one voter, and disks that fall back to
 * any prefix of their log. Messages are atomic, and it has no leases or boots. A log is the ID of
 * its last entry in one tree. Sets of nodes are bit masks.
 */
class RollCallModelTest {
  private static final int NODES = 4;
  private static final int MAX_TERM = 3;

  /** The rule that a search leaves out. */
  private enum Without {
    NOTHING,
    NEWEST_LIST,
    PREVIOUS_LIST,
    STAGING,
    COMMIT_OF_LAST_CHANGE
  }

  private record Entry(int parent, int depth, int term, int voters, int staging, int before) {
    int asked() {
      return voters | staging;
    }
  }

  private record Node(int log, int term, boolean confirmed) {}

  /**
   * Only the latest leader acts. An earlier one can be scheduled before its successor's election.
   */
  private record State(List<Entry> tree, List<Node> nodes, int leader, int committed) {
    Entry last(int node) {
      return tree.get(nodes.get(node).log());
    }

    boolean holds(int log, int entry) {
      int at = log;
      while (tree.get(at).depth() > tree.get(entry).depth()) {
        at = tree.get(at).parent();
      }
      return at == entry;
    }

    boolean isAhead(int a, int b) {
      Entry x = last(a);
      Entry y = last(b);
      return x.term() != y.term() ? x.term() > y.term() : x.depth() > y.depth();
    }

    State with(int index, Node node) {
      var changed = new ArrayList<>(nodes);
      changed.set(index, node);
      return new State(tree, changed, leader, committed);
    }

    State ledBy(int node) {
      return new State(tree, nodes, node, committed);
    }

    State append(int voters, int staging) {
      Node own = nodes.get(leader);
      Entry last = last(leader);
      boolean same = voters == last.voters() && staging == last.staging();
      var longer = new ArrayList<>(tree);
      int before = same ? last.before() : last.asked();
      longer.add(new Entry(own.log(), last.depth() + 1, own.term(), voters, staging, before));
      return new State(longer, nodes, leader, committed)
          .with(leader, new Node(tree.size(), own.term(), true));
    }
  }

  private static final class Search {
    private final Without without;
    private final int maxEntries;
    private final Set<State> seen = new HashSet<>();
    private final ArrayDeque<State> queue = new ArrayDeque<>();
    private boolean lostACommit;

    Search(Without without, int maxEntries, int voters) {
      this.maxEntries = maxEntries;
      this.without = without;
      var nodes = new ArrayList<Node>();
      for (int node = 0; node < NODES; node++) {
        nodes.add(new Node(0, 1, true));
      }
      visit(new State(List.of(new Entry(-1, 0, 1, voters, 0, voters)), nodes, 0, 0));
      while (!queue.isEmpty() && !lostACommit) {
        State state = queue.remove();
        lead(state);
        for (int node = 0; node < NODES; node++) {
          loseDisk(state, node);
          callRoll(state, node);
          stand(state, node);
        }
      }
    }

    private void visit(State state) {
      if (seen.add(state)) {
        queue.add(state);
      }
    }

    private void lead(State s) {
      if (s.leader() < 0) {
        return;
      }
      Node own = s.nodes().get(s.leader());
      Entry last = s.last(s.leader());
      int copies = 0;
      for (int node = 0; node < NODES; node++) {
        Node other = s.nodes().get(node);
        copies |= other.confirmed() && other.log() == own.log() ? 1 << node : 0;
        if (other.term() <= own.term() && other.log() != own.log()) {
          visit(s.with(node, new Node(own.log(), own.term(), other.confirmed())));
        }
      }
      if (isMajority(copies, last.voters())) {
        visit(new State(s.tree(), s.nodes(), s.leader(), own.log()));
      }
      if (s.tree().size() < maxEntries
          && (s.committed() == own.log() || without == Without.COMMIT_OF_LAST_CHANGE)) {
        visit(s.append(last.voters(), last.staging()));
        for (int node = 0; node < NODES; node++) {
          int bit = 1 << node;
          if ((last.voters() & bit) != 0) {
            if (node != s.leader() && Integer.bitCount(last.voters()) > 2) {
              visit(s.append(last.voters() & ~bit, last.staging()));
            }
          } else if ((last.staging() & bit) != 0 || without == Without.STAGING) {
            visit(s.append(last.voters() | bit, last.staging() & ~bit));
          } else {
            visit(s.append(last.voters(), last.staging() | bit));
          }
        }
      }
    }

    /** One disk at a time, which is a minority of any list. */
    private void loseDisk(State s, int node) {
      if (s.nodes().stream().allMatch(Node::confirmed)) {
        State stopped = s.leader() == node ? s.ledBy(-1) : s;
        for (int log = s.nodes().get(node).log(); log >= 0; log = s.tree().get(log).parent()) {
          visit(stopped.with(node, new Node(log, s.tree().get(log).term(), false)));
        }
      }
    }

    private void callRoll(State s, int node) {
      if (s.nodes().get(node).confirmed()) {
        return;
      }
      for (int answered = 0; answered < 1 << NODES; answered++) {
        int best = node;
        int term = s.nodes().get(node).term();
        for (int other = 0; other < NODES; other++) {
          if ((answered >> other & 1) != 0) {
            best = s.isAhead(other, best) ? other : best;
            term = Math.max(term, s.nodes().get(other).term());
          }
        }
        Entry list = s.last(without == Without.NEWEST_LIST ? node : best);
        int required = list.asked() | (without == Without.PREVIOUS_LIST ? 0 : list.before());
        if ((required & ~(answered | 1 << node)) == 0 && (required >> node & 1) != 0) {
          visit(s.with(node, new Node(s.nodes().get(best).log(), term, true)));
        }
      }
    }

    private void stand(State s, int node) {
      int voters = s.last(node).voters();
      for (int backers = 0; backers < 1 << NODES; backers++) {
        if ((backers & ~voters) != 0
            || (backers >> node & 1) == 0
            || !isMajority(backers, voters)) {
          continue;
        }
        int term = 0;
        boolean granted = true;
        for (int voter = 0; voter < NODES; voter++) {
          if ((backers >> voter & 1) != 0) {
            granted &= s.nodes().get(voter).confirmed() && !s.isAhead(voter, node);
            term = Math.max(term, s.nodes().get(voter).term() + 1);
          }
        }
        if (!granted) {
          continue;
        }
        lostACommit |= !s.holds(s.nodes().get(node).log(), s.committed());
        if (term <= MAX_TERM && s.tree().size() < maxEntries) {
          State elected = s.ledBy(node);
          for (int voter = 0; voter < NODES; voter++) {
            if ((backers >> voter & 1) != 0) {
              elected = elected.with(voter, new Node(s.nodes().get(voter).log(), term, true));
            }
          }
          visit(elected.append(voters, s.last(node).staging()));
        }
      }
    }

    private static boolean isMajority(int some, int voters) {
      return 2 * Integer.bitCount(some & voters) > Integer.bitCount(voters);
    }
  }

  private static boolean losesACommit(Without without, int maxEntries) {
    return IntStream.of(0b0011, 0b0111, 0b1111)
        .anyMatch(voters -> new Search(without, maxEntries, voters).lostACommit);
  }

  /** With {@code -Dentries=5} it searches 13 million states, in a minute and 4 GB. */
  @Test
  void noLeaderLacksACommit() {
    assertThat(losesACommit(Without.NOTHING, Integer.getInteger("entries", 4))).isFalse();
  }

  @Test
  void eachRuleIsNeeded() {
    assertThat(List.of(Without.values()))
        .filteredOn(without -> without != Without.NOTHING)
        .allMatch(without -> losesACommit(without, 5));
  }
}
