package io.tidemark.sim;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.replica.answer.CertifiedCaller;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.tail.CommittedTail;
import io.tidemark.store.app.Activation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One seed of the usual faults, in which members follow feeds and read each other's letters, while
 * grants, revocations and upgrades of {@link Post} change what they may see.
 */
final class Readers {
  static final Principal AUDITOR = new Principal("audit", Role.AUDITOR);
  static final List<Principal> MEMBERS =
      Stream.of("ann", "bob", "cy", "dee").map(name -> new Principal(name, Role.MEMBER)).toList();

  private static final int MOST_FEEDS = 15;
  private static final Principal ADMIN = new Principal("admin", Role.ADMIN);

  private final Cluster cluster;
  private final World world;
  private final PostModel model;
  private final Map<Node, NodeChores> chores = new HashMap<>();

  /** How many of each identity's certificates an administrator has tried to revoke. */
  private final Multiset<Principal> replaced = HashMultiset.create();

  private final List<FeedReader<?>> feeds = new ArrayList<>();
  private String lastLetter = "ann/bob/0";
  private boolean restless;

  /** Starts the machines, and waits until {@link Post} is active. */
  Readers(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    model = new PostModel(cluster.history());
    cluster.onStart(node -> chores.put(node, new NodeChores(cluster, model, node)));
    cluster.install(Post.JARS);
    cluster.machines().forEach(Machine::start);
    Progress.require(
        cluster, () -> committed().active().equals(Post.OPEN), "no version becomes active");
  }

  void run() {
    world.trace("profile", cluster.profile());
    restless = true;
    for (int left = world.random().nextInt(1, 6); left > 0; left--) {
      addFeed().changeNode();
    }
    repeat(world.millis(300, 2000), node -> addFeed().follow(node));
    repeat(500 * World.MS, node -> choresOf(node).chooseABackupsVersion());
    repeat(5 * World.MS, this::followIfItsDiskIsStale);
    var clients = new Clients(cluster);
    clients.startAllKinds(world.millis(100, 400));
    repeat(world.millis(15, 100), this::write);
    repeat(world.millis(5, 30), this::read);
    repeat(world.millis(200, 3000), _ -> world.pick(feeds).changeNode());
    cluster.contract().expectNoStop();
    var nemesis = new Nemesis(cluster, clients);

    world.run(Duration.ofNanos(world.millis(2500, 7000)));

    restless = false;
    nemesis.stop();
    clients.stop();
    new Progress(cluster, clients).requireOfAll();
    Progress.require(
        cluster, () -> committed().table(Post.LETTERS).isEmpty(), "a letter never expires");
    requireCaughtUp(feeds);
    if (world.chance(0.2) && cluster.history().membersAreSettled() && cluster.quorum() > 1) {
      cutOffTheFeeds(world.pick(cluster.nodes()));
    }
  }

  Cluster cluster() {
    return cluster;
  }

  PostModel model() {
    return model;
  }

  NodeChores choresOf(Node node) {
    return Objects.requireNonNull(chores.get(node));
  }

  /** Whether the faults last, during which readers also dawdle, and break connections off. */
  boolean isRestless() {
    return restless;
  }

  /** The identity's newest certificate or, now and then, the one that this has replaced. */
  CertifiedCaller certificateOf(Principal holder) {
    return certificate(holder, replaced.count(holder) - (restless && world.chance(0.3) ? 1 : 0));
  }

  void requireCaughtUp(List<FeedReader<?>> feeds) {
    TxId watermark = cluster.history().watermark();
    Progress.require(
        cluster,
        () -> feeds.stream().allMatch(feed -> feed.hasPassed(watermark)),
        "a feed never reaches " + watermark);
  }

  /** A node must fail its feeds soon after it has lost touch, or their readers would wait there. */
  private void cutOffTheFeeds(Node victim) {
    feeds.forEach(feed -> feed.follow(victim));
    cluster.isolate(List.of(victim.machine()));
    var waiting = new ArrayList<>(feeds);
    boolean allLeft =
        world.runUntil(
            () -> {
              waiting.removeIf(feed -> !feed.isOn(victim));
              return waiting.isEmpty();
            },
            CommittedTail.HEARTBEAT.multipliedBy(4));
    Violation.unless(allLeft, Violation.Rule.FEED, victim, "is cut off, and keeps a feed open");
    world.tally().count("feeds left a cut-off node");
  }

  /** For a moment after a rollback, a disk has undone entries where Committed ones now belong. */
  private void followIfItsDiskIsStale(Node node) {
    if (node.storage().log().durable().term() < node.replicaStatus().committed().term()
        && feeds.size() < MOST_FEEDS) {
      addFeed().follow(node);
    }
  }

  /** A reader who begins with the first transaction. */
  private FeedReader<?> addFeed() {
    Principal reader = someReader();
    List<List<String>> tables =
        List.of(List.of(), List.of(Post.LETTERS), List.of(Post.GRANTS.name()));
    feeds.add(
        world.chance(0.5)
            ? new FeedReader<>(this, reader, new EventFormat())
            : new FeedReader<>(this, reader, new ChangeFormat(world.pick(tables))));
    return feeds.getLast();
  }

  private void write(Node node) {
    Principal member = world.pick(MEMBERS);
    switch (world.random().nextInt(20)) {
      case 0 -> choresOf(node).tick();
      case 1 -> {
        String serial = certificate(member, replaced.add(member, 1)).serial();
        submit(node, ADMIN, new Operation.ServerWrite(List.of(Revocations.rowOf(serial, ADMIN))));
      }
      case 2 -> {
        var wanted = new Activation.Wanted(world.chance(0.3) ? Post.STRICT : Post.OPEN);
        submit(node, ADMIN, new Operation.Call(Activation.PROCEDURE, Json.write(wanted)));
      }
      case 3, 4, 5, 6, 7, 8 -> {
        String key = member.name() + "/" + world.pick(MEMBERS).name();
        submit(
            node,
            member,
            Post.call(List.of(new Post.Edit(true, key, "granted", world.random().nextInt(2)))));
      }
      default ->
          submit(
              node,
              member,
              Post.call(
                  Stream.generate(() -> letterFrom(member))
                      .limit(world.random().nextInt(1, 4))
                      .toList()));
    }
  }

  private Post.Edit letterFrom(Principal sender) {
    lastLetter = keyFrom(sender);
    long expiryMillis = (world.now() + world.millis(200, 2000)) / World.MS;
    return new Post.Edit(false, lastLetter, expiryMillis + ";", world.chance(0.15) ? 0 : 1);
  }

  private String keyFrom(Principal sender) {
    return sender.name() + "/" + world.pick(MEMBERS).name() + "/" + world.random().nextInt(2);
  }

  private void read(Node node) {
    String letter = world.chance(0.3) ? lastLetter : keyFrom(world.pick(MEMBERS));
    new LetterRead(this, node, certificateOf(someReader()), letter).begin();
  }

  private Principal someReader() {
    return world.chance(0.15) ? AUDITOR : world.pick(MEMBERS);
  }

  /** Acts on some node about every so often, while the faults last. */
  private void repeat(long meanGapNanos, Consumer<Node> action) {
    if (restless) {
      world.after(world.random().nextLong(2 * meanGapNanos), () -> repeat(meanGapNanos, action));
      List<Node> awake = cluster.nodes().stream().filter(node -> !node.paused()).toList();
      if (!awake.isEmpty()) {
        action.accept(world.pick(awake));
      }
    }
  }

  private PostModel.Step committed() {
    return model.at(cluster.history().watermark());
  }

  private static void submit(Node node, Principal caller, Operation operation) {
    var _ = UnjudgedWrite.commit(node, Request.of(caller, operation));
  }

  private static CertifiedCaller certificate(Principal holder, int number) {
    return new SimulatedCaller(holder, holder.name() + number);
  }
}
