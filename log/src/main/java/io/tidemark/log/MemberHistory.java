package io.tidemark.log;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Every {@code MEMBERS} entry of a log, trimmed ones included, oldest first. It is empty before a
 * cluster's first leader, after a restore, and in a log of release 0.1.0.
 */
public record MemberHistory(List<Step> steps) {
  public static final MemberHistory EMPTY = new MemberHistory(List.of());

  /** The entry at {@code seqno} made these the members. */
  public record Step(long seqno, Membership membership) {}

  public MemberHistory {
    steps = List.copyOf(steps);
  }

  public Optional<Membership> latest() {
    return steps.isEmpty() ? Optional.empty() : Optional.of(steps.getLast().membership());
  }

  /** The sequence number of the latest entry, or 0. */
  public long changedAt() {
    return steps.isEmpty() ? 0 : steps.getLast().seqno();
  }

  /** A generation above the founders', which no machine of this name has had. */
  public NodeId successorTo(String name) {
    int highest =
        steps.stream()
            .flatMap(step -> step.membership().named(name).stream())
            .mapToInt(NodeId::generation)
            .max()
            .orElse(0);
    return new NodeId(name, highest + 1);
  }

  /** Whether any list has had this machine, or a later one of its name. */
  public boolean knows(NodeId node) {
    return steps.stream()
        .flatMap(step -> step.membership().named(node.name()).stream())
        .anyMatch(listed -> listed.generation() >= node.generation());
  }

  /** Whether the node was a member, and is in neither of the last two lists. */
  public boolean hasLeft(NodeId node) {
    return steps.stream().anyMatch(step -> step.membership().contains(node))
        && steps.reversed().stream().limit(2).noneMatch(step -> step.membership().contains(node));
  }

  /** The last machine of each name that members have had, and that the latest list lacks. */
  public List<NodeId> formerMembers() {
    return steps.stream()
        .flatMap(step -> step.membership().members().keySet().stream())
        .map(NodeId::name)
        .distinct()
        .filter(name -> steps.getLast().membership().named(name).isEmpty())
        .map(name -> new NodeId(name, successorTo(name).generation() - 1))
        .toList();
  }

  MemberHistory with(long seqno, Membership membership) {
    return new MemberHistory(
        Stream.concat(steps.stream(), Stream.of(new Step(seqno, membership))).toList());
  }

  /**
   * Whether backups and chunks of the log from here on name the format of their rows. Release 0.5.0
   * added kinds of row without doing so, and it refuses what does.
   */
  public boolean namesRowFormats() {
    return latest().filter(list -> list.protocol() >= Membership.ROW_FORMATS_PROTOCOL).isPresent();
  }

  /** This history without the entries after {@code seqno}. */
  public MemberHistory truncateAfter(long seqno) {
    return changedAt() <= seqno
        ? this
        : new MemberHistory(steps.stream().filter(step -> step.seqno() <= seqno).toList());
  }

  byte[] encode() {
    var out = new ByteArrayOutputStream();
    out.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(steps.size()).array());
    for (Step step : steps) {
      out.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(step.seqno()).array());
      out.writeBytes(step.membership().encode());
    }
    return out.toByteArray();
  }

  static MemberHistory decode(ByteBuffer in) {
    var steps = new ArrayList<Step>();
    for (int left = in.getInt(); left > 0; left--) {
      steps.add(new Step(in.getLong(), Membership.decode(in)));
    }
    return new MemberHistory(steps);
  }
}
