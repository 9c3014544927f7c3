package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.log.Ancestry;
import io.tidemark.log.LogPosition;
import io.tidemark.server.archive.ChainModel.Archived;
import io.tidemark.server.archive.ChainModel.Backup;
import io.tidemark.server.archive.ChainModel.Commit;
import io.tidemark.server.archive.ChainModel.Folder;
import io.tidemark.server.archive.ChainModel.Naming;
import io.tidemark.server.archive.ChainModel.Order;
import io.tidemark.server.archive.ChainModel.Place;
import io.tidemark.server.archive.ChainModel.Source;
import io.tidemark.server.archive.ChainedRestore.Consent;
import io.tidemark.server.archive.ChainedRestore.Restored;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.keys.Keyring;
import io.tidemark.server.provenance.Signers;
import io.tidemark.server.provenance.SigningNode;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's random life, with the real writer, move and restore. It asserts that:
 *
 * <ul>
 *   <li>a restore gives the model's state or refuses, whichever call of a store fails;
 *   <li>a take-over drops no commit that anything in reach knows, unless the operator has named it;
 *   <li>a sound restore is not refused, and one that has failed half way can be repeated;
 *   <li>a refusal writes nothing, and a rehearsal nothing to a place that is in use;
 *   <li>no archived revocation lapses.
 * </ul>
 */
final class Chain {
  static final Duration RETENTION = Duration.ofMinutes(10);
  private static final int MOST_ORDERS = 200;

  private enum Step {
    COMMIT,
    ELECT,
    PAUSE,
    RESTART,
    BACK_UP,
    MIRROR,
    SYNC,
    REVOKE,
    ROTATE,
    REHEARSE,
    TAKE_OVER,
    TAKE_OVER_AFTER_A_DISASTER,
    RECOVER,
    FORK,
    MOVE
  }

  private final Random random;
  private final @Nullable Duration retention;
  private final Path scratch;
  private final CertificateAuthority authority = CertificateAuthority.create();
  private final ObjectSignatures signing =
      new ObjectSignatures(SigningNode.under(authority, Role.NODE), null, "");
  private final Signers signers;
  private final List<String> story = new ArrayList<>();
  private final List<Place> places = new ArrayList<>();
  private final List<Commit> givenUp = new ArrayList<>();
  private final List<Backup> backups = new ArrayList<>();
  private final List<Folder> oldFolders = new ArrayList<>();

  /** Those that were taken over or given up, and whose nodes nobody has stopped. */
  private final List<ArchivedCluster> replaced = new ArrayList<>();

  private final Set<Class<?>> swept = new HashSet<>();

  private ArchivedCluster real;
  private Folder folder;
  private Commit head;
  private long now = 1_000_000_000;

  Chain(Random random, @Nullable Duration retention, Path scratch) throws IOException {
    this.random = random;
    this.retention = retention;
    this.scratch = scratch;
    signers = SigningNode.signersIn(scratch, authority);
    folder = new Folder(newPlace(), null, Keyring.generate());
    real = begin(folder.place(), 0, new MemoryEngine(), LogPosition.ORIGIN);
    new NewArchive(real.nodes.getFirst().notes).grant();
    head = commitAfter(null);
    archive();
    backUp();
  }

  String story() {
    return String.join(System.lineSeparator(), story);
  }

  void step() throws IOException {
    Step step = random.nextInt(8) == 0 ? Step.TAKE_OVER : pick(List.of(Step.values()));
    story.add("%s, at %s in %s".formatted(step, head, folder.place()));
    switch (step) {
      case COMMIT -> head = commitAfter(head);
      case ELECT -> real.term++;
      case PAUSE -> now += random.nextLong(RETENTION.toMillis());
      case RESTART -> real.nodes.forEach(ArchivedCluster.Node::restartCycle);
      case BACK_UP -> backUp();
      case MIRROR -> mirror();
      case SYNC -> useFolder(new Folder(folder.place(), head, folder.keys()));
      case REVOKE -> real.revoke("name/bank-" + story.size());
      case ROTATE -> rotate();
      case REHEARSE -> rehearse();
      case TAKE_OVER -> takeOver();
      case TAKE_OVER_AFTER_A_DISASTER -> {
        strike();
        takeOver();
      }
      case RECOVER -> recover(0);
      case FORK -> recover(1 + random.nextInt(6));
      case MOVE -> move();
    }
    head = commitAfter(head);
    wakeAReplacedCluster();
    archive();
  }

  /** Any subset of a round's uploads fails. The nodes then go on, or are recovered. */
  void failARound() throws IOException {
    Commit archived = head;
    real.withChunkBytes(1).withCycles();
    for (int i = 0; i < RoundSize.SMALL; i++) {
      head = commitAfter(head);
    }
    Map<String, Boolean> isLost = new TreeMap<>();
    FaultyStore store = folder.place().store;
    store.losesUpload =
        name ->
            name.matches(".*/(log|log_twin|announced)/.*")
                && isLost.computeIfAbsent(name, _ -> random.nextInt(3) == 0);
    try {
      real.runFor(15);
    } catch (IOException _) {
      // The power fails here.
    }
    store.losesUpload = _ -> false;
    story.add("A round after %s loses %s".formatted(archived, isLost));
    assertATakeOverNamesAllThatWasAnnounced(archived);
    if (random.nextInt(3) > 0) {
      story.add("  and the cluster is recovered");
      recoverAt(head.history().get(random.nextInt(RoundSize.SMALL)), 0);
    }
    real.withChunkBytes(Archiver.CHUNK_BYTES).withCycles();
    head = commitAfter(head);
    archive();
  }

  private void assertATakeOverNamesAllThatWasAnnounced(Commit archived) throws IOException {
    Place place = folder.place();
    Archive part = Succession.of(real.archive).lastPartOf(head.incarnation);
    long announced = part.announcements().lastSpan().orElseThrow().last();
    now += 1000;
    var order = new Order(now, folder, place, new Archived(place, archived, Naming.ID), true);
    if (announced > archived.id.seqno() && hasItsOwnId(archived)) {
      assertThat(advised(order, new Consent(null, false, false)).giveUp())
          .as("what a take-over at %s must give up", archived)
          .isEqualTo(new TxId(real.terms().termAt(announced), announced));
    }
  }

  private Commit commitAfter(@Nullable Commit last) {
    now += 1000;
    real.millis = now;
    real.commit();
    String state = StateDigest.of(real.committed.view()).hash();
    return new Commit(last, real.archive.incarnation(), real.committed.position(), now, state);
  }

  private void archive() throws IOException {
    real.settle();
    now = real.millis + 20_000;
    Place place = folder.place();
    head.history().stream()
        .takeWhile(commit -> commit.incarnation == head.incarnation)
        .filter(commit -> !place.commits.contains(commit))
        .toList()
        .reversed()
        .forEach(place.commits::add);
    place.revoked.addAll(revokedIn(real.committed));
  }

  private void wakeAReplacedCluster() throws IOException {
    if (!replaced.isEmpty() && random.nextBoolean()) {
      ArchivedCluster woken = random.nextBoolean() ? replaced.getLast() : pick(replaced);
      real.runFor(random.nextInt(3));
      woken.millis = Math.max(woken.millis, now);
      woken.commit();
      try {
        woken.runFor(15);
      } catch (IOException _) {
        // It has met the other history, a newer key, or a place that is lost or left.
      }
    }
  }

  private void backUp() {
    real.committed.flush();
    backups.add(new Backup(head, List.copyOf(real.committed.durableBatches()), real.terms()));
  }

  private void mirror() {
    Place mirror = newPlace();
    mirror.store.objects.putAll(folder.place().store.objects);
    mirror.knowAllOf(folder.place());
    story.add("  into " + mirror);
  }

  private void useFolder(Folder next) {
    oldFolders.add(folder);
    folder = next;
  }

  private void rotate() throws IOException {
    useFolder(new Folder(folder.place(), folder.synced(), folder.keys().withNewKey()));
    real.archive.key().readWith(folder.keys());
    real.archive.key().writeWith(folder.keys().newest());
  }

  /** The cluster dies with a commit that is not archived, and perhaps with its archive. */
  private void strike() {
    head = commitAfter(head);
    if (random.nextBoolean()) {
      backUp();
    }
    if (random.nextBoolean()) {
      folder.place().store.isDown = true;
      story.add("  its archive is lost");
    }
  }

  private void rehearse() throws IOException {
    Order order = anyOrder(false);
    Map<Place, Map<String, byte[]>> before = contents();
    before.values().removeIf(Map::isEmpty);
    var consent = new Consent(null, false, false);
    var _ = attempt(order, consent, anyInterruption(order, consent));
    Optional<Restored> done = persist(order, consent);
    if (done.isPresent() && before.containsKey(order.own())) {
      assertThat(done.get().start().terms().isRehearsal()).isTrue();
      var rehearsal =
          begin(order.own(), order.incarnation(), done.get().engine(), done.get().start());
      rehearsal.millis = now;
      rehearsal.commit();
      try {
        rehearsal.runFor(15);
      } catch (IOException _) {
        // It may lack a key.
      }
    }
    assertUnchanged(before, "a rehearsal");
    if (!before.containsKey(order.own())) {
      order.own().store.isDown = true; // The operator deletes the rehearsal's archive.
    }
  }

  /**
   * Gives orders until one succeeds. One that is interrupted is mostly repeated, and otherwise
   * abandoned for a new {@code init}.
   */
  private void takeOver() throws IOException {
    for (int orders = 1; ; orders++) {
      assertThat(orders).as("the orders without a take-over").isLessThan(MOST_ORDERS);
      Order order = anyOrder(true);
      TxId named = random.nextInt(4) == 0 ? pick(head.history()).id : null;
      // An operator may take an archive for lost that only an old file of keys cannot open.
      boolean callsItLost = order.meetsALostPlace() || !order.folder().keys().equals(folder.keys());
      var consent = new Consent(named, false, callsItLost);
      // It takes a run for each call, so a chain does it once for each kind of source.
      if (!callsItLost
          && !(order.source() instanceof Archived from && from.place() == folder.place())
          && !advised(order, consent).equals(consent)
          && swept.add(order.source().getClass())) {
        failEachCall(order, consent);
      }
      Optional<Restored> done = Optional.empty();
      boolean isAbandoned = false;
      if (random.nextInt(4) > 0) {
        Consent told = random.nextBoolean() ? consent : advised(order, consent);
        done = attempt(order, told, anyInterruption(order, told)).restored;
        isAbandoned = done.isEmpty() && random.nextInt(4) == 0;
      }
      if (isAbandoned) {
        story.add("  abandoned");
        order.places().forEach(place -> place.isMarked = true);
      } else if (done.isEmpty()) {
        done = persist(order, consent);
      }
      if (order.source() instanceof Archived archived && archived.place() != folder.place()) {
        archived.place().isMarked = true;
      }
      if (done.isPresent()) {
        succeed(order, done.get());
        return;
      }
    }
  }

  /** What the gate refuses stays refused, whichever one call fails. */
  private void failEachCall(Order order, Consent consent) {
    List<Place> copies = copiesOfThePlaces();
    for (int call = 1; ; call++) {
      Interruption interruption = Interruption.at(call);
      assertThatThrownBy(
              () -> restore(order, interruption, copies).run(consent),
              "%s is let through, %s",
              order,
              interruption)
          .isInstanceOf(IOException.class);
      if (!interruption.hasStruck()) {
        return;
      }
    }
  }

  private void succeed(Order order, Restored done) throws IOException {
    if (order.own() != folder.place() && order.places().contains(folder.place())) {
      folder.place().next = order.own();
    }
    order.own().isMarked = false;
    replaced.add(real);
    useFolder(new Folder(order.own(), null, order.folder().keys()));
    // Nothing leads from a lost place to its successor, so no restore could find that.
    oldFolders.removeIf(old -> old.place().chain().getLast().isLost());
    real = begin(order.own(), order.incarnation(), done.engine(), done.start());
    head = order.source().commit();
    givenUp.removeAll(head.history());
  }

  private Order anyOrder(boolean takesOver) {
    now += 1000;
    Folder from = oldFolders.isEmpty() || random.nextInt(4) > 0 ? folder : pick(oldFolders);
    List<Place> filled =
        places.stream().filter(place -> !place.isLost() && !place.commits.isEmpty()).toList();
    Source source = pick(backups);
    if (!filled.isEmpty() && random.nextInt(3) > 0) {
      Place place =
          filled.contains(folder.place()) && random.nextBoolean() ? folder.place() : pick(filled);
      Naming naming = pick(List.of(Naming.values()));
      List<Commit> named = place.commits.stream().filter(this::hasItsOwnId).toList();
      source =
          naming == Naming.END || named.isEmpty()
              ? new Archived(place, place.commits.getLast(), Naming.END)
              : new Archived(place, pick(named), naming);
    }
    Place own =
        switch (random.nextInt(4)) {
          case 0 -> newPlace();
          case 1 -> source instanceof Archived archived ? archived.place() : from.place();
          default -> from.place();
        };
    return new Order(now, from, own.isLost() ? newPlace() : own, source, takesOver);
  }

  /** A fork issues IDs again, and a mirror may have the commit that was given up. */
  private boolean hasItsOwnId(Commit commit) {
    return places.stream()
        .flatMap(place -> place.commits.stream())
        .noneMatch(other -> other != commit && other.id.equals(commit.id));
  }

  /** Whether the manual promises that the order succeeds, once its losses are accepted. */
  private boolean isSound(Order order) {
    boolean hasFitOwn =
        order.own().next == null
            && !order.own().isMarked
            && (order.own() == folder.place()
                || order.own().commits.isEmpty()
                || order.folder().equals(folder));
    return order.folder().keys().equals(folder.keys())
        && hasFitOwn
        && (order.takesOver() || !order.meetsALostPlace())
        && switch (order.source()) {
          case Backup _ -> true;
          case Archived(Place place, Commit commit, Naming naming) ->
              switch (naming) {
                case END -> place == folder.place() && !place.isMarked;
                case ID -> isRecent(commit);
                case TIME ->
                    isRecent(commit)
                        && place == folder.place()
                        && !place.isMarked
                        && !isAnEnd(commit);
              };
        };
  }

  /** A time is refused unless the log of the cluster that had the archive then goes past it. */
  private boolean isAnEnd(Commit commit) {
    return folder.place().commits.stream()
        .noneMatch(
            later -> later.incarnation == commit.incarnation && later.millis > commit.millis);
  }

  /** Runs an order again with the options that its refusals ask for. */
  private Optional<Restored> persist(Order order, Consent first) {
    for (Consent consent = first; ; ) {
      Attempt attempt = attempt(order, consent, Interruption.none());
      Consent next = consent.following(attempt.refusal);
      if (attempt.restored.isEmpty() && next.equals(consent)) {
        assertThat(isSound(order)).as("a sound restore is refused: %s", attempt.refusal).isFalse();
      }
      if (attempt.restored.isPresent() || next.equals(consent)) {
        return attempt.restored;
      }
      consent = next;
    }
  }

  private record Attempt(Optional<Restored> restored, String refusal) {}

  private Attempt attempt(Order order, Consent consent, Interruption interruption) {
    now += 10;
    story.add("  %s, %s, %s".formatted(order, consent, interruption));
    Map<Place, Map<String, byte[]>> before = contents();
    try {
      Restored done = restore(order, interruption, places).run(consent);
      judge(order, consent, done);
      return new Attempt(Optional.of(done), "");
    } catch (IOException e) {
      String refusal = String.valueOf(e.getMessage());
      story.add("    " + refusal);
      if (!interruption.hasStruck()) {
        assertUnchanged(before, "a refusal");
        TxId asked = new Consent(null, false, false).following(refusal).giveUp();
        assertThat(order.source().commit().history())
            .as("the commits that are kept, of which it wants one given up")
            .noneMatch(kept -> kept.id.equals(asked) && hasItsOwnId(kept));
      }
      return new Attempt(Optional.empty(), refusal);
    }
  }

  private void judge(Order order, Consent consent, Restored done) {
    Commit restored = order.source().commit();
    assertThat(done.stateHash()).as("the restored state").isEqualTo(restored.stateHash);
    if (!order.takesOver()) {
      return;
    }
    assertThat(revokedIn(done.engine())).as("the revocations").containsAll(order.revoked());
    Commit known = order.lastKnownBefore(head).orElse(restored);
    if (!restored.history().contains(known)) {
      assertThat(consent.giveUp())
          .as("what the operator gave up, though %s is dropped", known)
          .isNotNull()
          .isGreaterThanOrEqualTo(known.id);
    }
  }

  /** The options that an undisturbed run on copies of the places is asked for. */
  private Consent advised(Order order, Consent consent) {
    try {
      var _ = restore(order, Interruption.none(), copiesOfThePlaces()).run(consent);
      return consent;
    } catch (IOException e) {
      return consent.following(String.valueOf(e.getMessage()));
    }
  }

  /** An operator who calls an archive lost accepts any that fails, so only writes fail then. */
  private Interruption anyInterruption(Order order, Consent consent) {
    Interruption counting = Interruption.none();
    try {
      var _ = restore(order, counting, copiesOfThePlaces()).run(consent);
    } catch (IOException _) {
      // The calls up to the refusal have been counted.
    }
    return counting.next(!consent.isOldArchiveLost(), random);
  }

  private ChainedRestore restore(Order order, Interruption interruption, List<Place> world) {
    Heir.Places opener = opener(world, order.folder().keys(), order.incarnation(), interruption);
    return new ChainedRestore(order, opener, signers, now, scratch.resolve("restored"));
  }

  private Heir.Places opener(
      List<Place> world, Keyring keys, long incarnation, Interruption interruption) {
    return url -> {
      ObjectStore store = new TwinStore(interruption.of(placeAt(url, world).store));
      return new Archive(store, new ArchiveKey(keys), authority.cluster(), incarnation);
    };
  }

  /** Goes back to a commit, first issues some IDs again, and recovers from there. */
  private void recover(int reissued) throws IOException {
    List<Commit> own =
        head.history().stream()
            .takeWhile(commit -> commit.incarnation == head.incarnation)
            .toList();
    recoverAt(pick(own.stream().filter(this::isRecent).toList()), reissued);
  }

  private void recoverAt(Commit cut, int reissued) throws IOException {
    List<Commit> tail = head.history().subList(0, head.history().indexOf(cut));
    givenUp.addAll(tail);
    folder.place().commits.removeAll(tail);
    replaced.add(real);
    head = cut;
    real = real.branchAt(cut.id.seqno(), archiveIn(folder.place(), head.incarnation));
    for (int i = 0; i < reissued; i++) {
      head = commitAfter(head);
    }
    real.millis = now;
    real.recover();
  }

  private void move() throws IOException {
    Place old = folder.place();
    Place target = newPlace();
    if (random.nextBoolean()) {
      Interruption counting = Interruption.none();
      move(old, target, copiesOfThePlaces(), counting);
      Interruption interruption = counting.next(true, random);
      story.add("  " + interruption);
      try {
        move(old, target, places, interruption);
      } catch (IOException e) {
        story.add("    " + e.getMessage());
      }
    }
    move(old, target, places, Interruption.none());
    assertThatThrownBy(() -> ArchiveRestore.to(real.archive, Long.MAX_VALUE))
        .hasMessageContaining("moved");
    old.next = target;
    target.knowAllOf(old);
    useFolder(new Folder(target, folder.synced(), folder.keys()));
    real = real.branchAt(Long.MAX_VALUE, archiveIn(target, head.incarnation));
    replaced.clear();
  }

  private void move(Place old, Place target, List<Place> world, Interruption interruption)
      throws IOException {
    Heir.Places opener = opener(world, folder.keys(), head.incarnation, interruption);
    Ancestry ancestry = Ancestry.of(real.terms(), authority.cluster());
    var cluster =
        new ArchiveMove.Cluster(
            ancestry.id(),
            real.terms().incarnation().term(),
            ancestry.parent().map(Ancestry.Ancestor::cutAt).orElse(TxId.ZERO));
    new ArchiveMove(opener.open(target.url), cluster, new AtOnce(Runnable::run, 3), _ -> {})
        .from(new OldPlaces(opener, target.url).add(old.url, OldPlaces.Lead.IN_USE), () -> {});
  }

  /** Every restore that the manual promises from the real cluster's archive gives its state. */
  void check() throws IOException {
    Place place = folder.place();
    Archive archive = real.archive.in(now + 1);
    assertGives(ArchiveRestore.to(archive, Long.MAX_VALUE), head);
    for (Commit commit : place.commits.stream().filter(this::isRecent).toList()) {
      assertGives(ArchiveRestore.to(archive, commit.id), commit);
      assertGives(ArchiveRestore.to(archive, commit.millis), commit);
    }
    for (Commit lost : givenUp) {
      if (place.commits.stream()
          .noneMatch(kept -> kept.id.term() == lost.id.term() && kept.id.compareTo(lost.id) >= 0)) {
        assertThatThrownBy(() -> ArchiveRestore.to(archive, lost.id), "%s", lost)
            .isInstanceOf(IOException.class);
      }
    }
    assertThat(archive.revocations().keySet())
        .map(Bytes::asUtf8)
        .as("the archived revocations")
        .containsAll(place.revoked);
    assertThat(real.damage).isEmpty();
  }

  private void assertGives(ArchiveRestore plan, Commit commit) throws IOException {
    var engine = new MemoryEngine();
    var _ = plan.into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    assertThat(StateDigest.of(engine.view()).hash()).as("%s", commit).isEqualTo(commit.stateHash);
  }

  private Map<Place, Map<String, byte[]>> contents() {
    Map<Place, Map<String, byte[]>> contents = new LinkedHashMap<>();
    places.forEach(place -> contents.put(place, new TreeMap<>(place.store.objects)));
    return contents;
  }

  private static void assertUnchanged(Map<Place, Map<String, byte[]>> before, String by) {
    before.forEach(
        (place, objects) ->
            assertThat(place.store.objects.equals(objects))
                .as("%s has changed %s", by, place)
                .isTrue());
  }

  private List<Place> copiesOfThePlaces() {
    List<Place> copies = new ArrayList<>();
    for (Place place : places) {
      var copy = new Place(copies.size());
      copy.store.objects.putAll(place.store.objects);
      copy.store.isDown = place.isLost();
      copies.add(copy);
    }
    return copies;
  }

  private Place newPlace() {
    places.add(new Place(places.size()));
    return places.getLast();
  }

  private static Place placeAt(URI url, List<Place> world) {
    return world.stream().filter(place -> place.url.equals(url)).findAny().orElseThrow();
  }

  private Archive archiveIn(Place place, long incarnation) throws IOException {
    return opener(places, folder.keys(), incarnation, Interruption.none())
        .open(place.url)
        .with(signing);
  }

  private ArchivedCluster begin(
      Place place, long incarnation, MemoryEngine state, LogPosition start) throws IOException {
    var cluster =
        new ArchivedCluster(
            archiveIn(place, incarnation), state, start, retention, random, scratch);
    cluster.keepsDatesInOrder = true;
    return cluster.withCycles();
  }

  private static List<String> revokedIn(MemoryEngine state) {
    return ArchivedCluster.revocationsIn(state).stream().map(Row::key).map(Bytes::asUtf8).toList();
  }

  private boolean isRecent(Commit commit) {
    return retention == null || now - commit.millis < retention.toMillis();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
