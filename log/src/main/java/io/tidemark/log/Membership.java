package io.tidemark.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The members of a cluster, and which of them count: the payload of a {@code MEMBERS} entry.
 *
 * @param protocol the version of the peer protocol that all of them are known to speak
 */
public record Membership(SortedMap<NodeId, Suffrage> members, int protocol) {
  public static final int MAX_MEMBERS = 63;

  /** The version of release 0.2.0, and of a log that has yet to name one. */
  public static final int FIRST_PROTOCOL = 7;

  /** The version of release 0.3.0, from which on each term has a hash. */
  public static final int HEADS_PROTOCOL = 8;

  /** The version of release 0.6.0; see {@link MemberHistory#namesRowFormats}. */
  public static final int ROW_FORMATS_PROTOCOL = 11;

  /** The version of release 0.5.0, the oldest that this one can share a cluster with. */
  public static final int OLDEST_PROTOCOL = 10;

  /**
   * The version that release 0.6.0 brings in. Until a list with it is Committed, a node may go back
   * to 0.5.0, so nothing is stored or sent that 0.5.0 cannot read.
   */
  public static final int NEWEST_PROTOCOL = 11;

  /** A member's part in majorities. The ordinal is stored, so only add at the end. */
  public enum Suffrage {
    VOTER,
    /** Is asked in roll calls, and counts for nothing else. The leader makes it a voter next. */
    STAGING,
    /** Takes the log and serves reads, and counts for nothing. */
    NONVOTER,
    /** A non-voter that replaces a voter. The leader stages it once it has caught up. */
    JOINING,
    /**
     * A voter that the leader removes or replaces next. It still votes, and a roll call counts lost
     * disks both with and without it.
     */
    LEAVING;

    public boolean votes() {
      return this == VOTER || this == LEAVING;
    }
  }

  private static final List<Suffrage> SUFFRAGES = List.of(Suffrage.values());

  public Membership {
    members = Collections.unmodifiableSortedMap(new TreeMap<>(members));
    if (members.size() > MAX_MEMBERS
        || !members.containsValue(Suffrage.VOTER)
        || members.keySet().stream().map(NodeId::name).distinct().count() != members.size()) {
      throw new IllegalArgumentException(
          "the members must have at most %d different names, with a voter among them: %s"
              .formatted(MAX_MEMBERS, members));
    }
  }

  /** The members that a cluster starts with: all voters, of generation 0. */
  public static Membership founders(Collection<String> names) {
    var members = new TreeMap<NodeId, Suffrage>();
    names.forEach(name -> members.put(new NodeId(name, 0), Suffrage.VOTER));
    return new Membership(members, FIRST_PROTOCOL);
  }

  /** The size of a majority of so many. */
  public static int majorityOf(int count) {
    return count / 2 + 1;
  }

  public boolean contains(NodeId node) {
    return members.containsKey(node);
  }

  public Suffrage suffrageOf(NodeId member) {
    return Objects.requireNonNull(members.get(member));
  }

  public boolean isVoter(NodeId node) {
    Suffrage suffrage = members.get(node);
    return suffrage != null && suffrage.votes();
  }

  public List<NodeId> voters() {
    return members.keySet().stream().filter(this::isVoter).toList();
  }

  /** Those that are voters, or may be in the next membership. */
  public List<NodeId> votersAndStaging() {
    return members.keySet().stream()
        .filter(n -> isVoter(n) || members.get(n) == Suffrage.STAGING)
        .toList();
  }

  /** The voter that is about to be removed or replaced. */
  public Optional<NodeId> leaving() {
    // A leader asks at every step, so the usual answer allocates no stream.
    return members.containsValue(Suffrage.LEAVING)
        ? members.keySet().stream().filter(n -> members.get(n) == Suffrage.LEAVING).findAny()
        : Optional.empty();
  }

  /** The voters that are not {@link #leaving()}. */
  public List<NodeId> stayingVoters() {
    return members.keySet().stream().filter(n -> members.get(n) == Suffrage.VOTER).toList();
  }

  /** The size of a majority of the voters. */
  public int quorum() {
    return majorityOf(voters().size());
  }

  /** The machine that has this name now. */
  public Optional<NodeId> named(String name) {
    return members.keySet().stream().filter(node -> node.name().equals(name)).findAny();
  }

  /** These members with {@code node} in place of whichever had its name. */
  public Membership with(NodeId node, Suffrage suffrage) {
    var changed = new TreeMap<>(members);
    named(node.name()).ifPresent(changed::remove);
    changed.put(node, suffrage);
    return new Membership(changed, protocol);
  }

  public Membership without(NodeId node) {
    var changed = new TreeMap<>(members);
    changed.remove(node);
    return new Membership(changed, protocol);
  }

  public byte[] encode() {
    var out = ByteBuffer.allocate(2 + members.size() * (2 + 255 + Integer.BYTES));
    out.put((byte) members.size());
    members.forEach(
        (node, suffrage) -> {
          byte[] name = node.name().getBytes(UTF_8);
          out.put((byte) name.length).put(name).putInt(node.generation());
          out.put((byte) SUFFRAGES.indexOf(suffrage));
        });
    out.put((byte) protocol);
    byte[] bytes = new byte[out.position()];
    out.flip().get(bytes);
    return bytes;
  }

  /** Reads what {@link #encode} wrote, or throws {@link IllegalArgumentException}. */
  public static Membership decode(ByteBuffer in) {
    try {
      int start = in.position();
      var members = new TreeMap<NodeId, Suffrage>();
      for (int left = in.get(); left > 0; left--) {
        byte[] name = new byte[Byte.toUnsignedInt(in.get())];
        in.get(name);
        members.put(new NodeId(new String(name, UTF_8), in.getInt()), SUFFRAGES.get(in.get()));
      }
      var decoded = new Membership(members, Byte.toUnsignedInt(in.get()));
      if (!in.slice(start, in.position() - start).equals(ByteBuffer.wrap(decoded.encode()))) {
        throw new IllegalArgumentException("the list of members is out of order");
      }
      return decoded;
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("the list of members is malformed", e);
    }
  }

  @Override
  public String toString() {
    return members.toString();
  }
}
