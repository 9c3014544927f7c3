package io.tidemark.server.placement;

import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.config.Address;
import io.tidemark.server.config.ConfigException;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeConfig.Member;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The machines that have joined and left, which a node adds to what its configuration says. For one
 * and the same machine the configuration wins, so an operator can move a node while the cluster can
 * commit nothing.
 *
 * @param incarnation the cluster's when this was written. A restored one has other machines
 * @param changes the last change of each name, oldest first
 */
public record AddressBook(long incarnation, List<Listing> changes) {
  public static final AddressBook EMPTY = new AddressBook(0, List.of());

  /** Beyond so many names, the oldest removal is forgotten. */
  private static final int MOST_NAMES = 100;

  /**
   * A machine and where it is, as in a {@link Member}. With no region, peer or URL, it has been
   * removed, and so have all earlier generations of its name.
   */
  public record Listing(
      String name,
      int generation,
      @Nullable String region,
      @Nullable String peer,
      @Nullable String url) {
    public Listing {
      Names.require("node", name == null ? "" : name);
      if ((region == null) != (peer == null) || (region == null) != (url == null)) {
        throw TidemarkException.badRequest("give all of region, peer and url, or none");
      }
    }

    public static Listing of(Member member) {
      return new Listing(
          member.name(),
          member.generation(),
          member.region(),
          member.peer().toString(),
          member.url().toString());
    }

    public static Listing removed(String name, int generation) {
      return new Listing(name, generation, null, null, null);
    }

    private boolean supersedes(Listing other) {
      return name.equals(other.name) && peer != null && generation > other.generation;
    }

    /** Null for a removal. It refuses an address that no configuration could have. */
    @Nullable Member toMember() {
      try {
        return region == null || peer == null || url == null
            ? null
            : new Member(name, region, Address.parse(peer), URI.create(url), generation);
      } catch (IllegalArgumentException | ConfigException e) {
        throw TidemarkException.badRequest(String.valueOf(e.getMessage()));
      }
    }
  }

  /**
   * This book with one more change, unless it lists that very change or a later machine of that
   * name. A book of another incarnation counts as empty.
   */
  AddressBook with(Listing change, long presentIncarnation) {
    var _ = change.toMember();
    List<Listing> all = new ArrayList<>(incarnation == presentIncarnation ? changes : List.of());
    if (all.stream().anyMatch(listed -> listed.equals(change) || listed.supersedes(change))) {
      return this;
    }
    all.removeIf(earlier -> earlier.name().equals(change.name()));
    all.add(change);
    if (all.size() > MOST_NAMES) {
      all.remove(
          all.stream().filter(each -> each.peer() == null).findFirst().orElse(all.getFirst()));
    }
    return new AddressBook(presentIncarnation, all);
  }

  /** A node's configuration with the changes that it has missed. Its own entry always stays. */
  public NodeConfig applyTo(NodeConfig file) {
    Map<String, Member> members = new LinkedHashMap<>();
    file.members().forEach(member -> members.put(member.name(), member));
    for (Listing change : incarnation == file.incarnation() ? changes : List.<Listing>of()) {
      Member filed = members.get(change.name());
      Member listed = change.toMember();
      if (change.name().equals(file.name())) {
        continue;
      }
      if (listed == null) {
        if (filed != null && filed.generation() <= change.generation()) {
          members.remove(change.name());
        }
      } else if (filed == null
          ? members.size() < NodeConfig.MAX_MEMBERS
          : filed.generation() < change.generation()) {
        members.put(change.name(), listed);
      }
    }
    return file.withAddresses(file.listen(), List.copyOf(members.values()));
  }
}
