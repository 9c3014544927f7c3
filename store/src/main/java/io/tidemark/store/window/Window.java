package io.tidemark.store.window;

import io.tidemark.api.Check;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Appends;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.VersionSlice;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.AppendFinder;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.data.batch.CounterVersion;
import io.tidemark.store.window.counter.CounterPlace;
import io.tidemark.store.window.counter.CounterSlots;
import io.tidemark.store.window.counter.CounterTags;
import io.tidemark.store.window.counter.PlacedKey;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The window's writer. Writes are appended above the head, where readers ignore them, and become
 * visible together when the head advances. Only {@link #view} may be called from other threads.
 */
public final class Window {
  /** Drained generations that are kept, so that a run that took a while can still be validated. */
  private static final int SPARED_GENERATIONS = 4;

  /** No run is this old when it gets its ID, so an earlier time means that clocks were set back. */
  private static final long SET_BACK_MILLIS = 60_000;

  /** Is shown writes, for as long as it returns true. */
  @FunctionalInterface
  public interface Visitor {
    boolean visit(byte[] key, long seqno);
  }

  private final int generationWrites;
  private final BatchReader reader = new BatchReader();
  private final Appends.Builder readAppends = new Appends.Builder();
  private final PlacedKey readKey = new PlacedKey();
  private final ByteSlice readValue = new ByteSlice();
  private final CounterTags tags;
  private final CounterSlots counters;

  // The last answer of addressThrough. The runs of one proposal all ask for the same.
  private long askedSeqno = -1;
  private int askedAddress;

  private Versions versions;
  private @Nullable Generation growing;
  private @Nullable Supplier<Appends> openAppends;
  private TxId head;
  private TxId committed;
  private List<TxId> termStarts;
  private Lineage lineage = new Lineage();
  private SettingsCache settings;
  private long writtenSeqno;
  private long latestMillis;
  private long dateMillis;
  private long firstDatedSeqno;
  private long heldSeqno = Long.MAX_VALUE;
  private long queueSeqno = Long.MAX_VALUE;
  private volatile WindowView view;

  /** An empty window over committed state at {@code position}. */
  public Window(TxId position, WindowLimits limits) {
    this.generationWrites = limits.generationWrites();
    this.tags = new CounterTags(limits.counterSlots());
    this.counters = new CounterSlots(limits.counterSlots());
    this.versions = Versions.emptyAt(position.seqno());
    this.head = position;
    this.committed = position;
    this.termStarts = List.of(position);
    this.settings = new SettingsCache(position.seqno());
    this.view = new WindowView(versions, head, committed, termStarts, lineage, settings, tags);
  }

  public WindowView view() {
    return view;
  }

  /** Appends the writes of a batch that another node sealed. {@link #advance} shows them. */
  public void write(TxBatch batch) {
    Check.that(
        writtenSeqno <= head.seqno() && openAppends == null,
        "no batch is open",
        writtenSeqno,
        head.seqno());
    requireNext(batch);
    readAppends.clear();
    if (batch.payload().length > 0) {
      counters.clear();
    }
    for (reader.open(batch); reader.next(); ) {
      if (reader.listsIn(readAppends)) {
        continue;
      }
      readKey.point(reader.keyArray(), 0, reader.keyLength());
      noteSetting(reader.seqno(), readKey);
      Generation generation = growingFor(reader.seqno());
      if (reader.valueLength() == Long.BYTES) {
        generation.append(batch.term(), reader.seqno(), readKey, reader.number());
        noteCounter(readKey.place(), batch.term());
      } else {
        generation.append(batch.term(), reader.seqno(), readKey, readValue());
      }
    }
    batch.appended().setRelease(readAppends.build(batch.term(), batch.payload()));
    if (reader.latestMillis() != 0) {
      noteTime(reader.latestMillis());
    }
    if (reader.isDated()) {
      noteDate(batch.firstSeqno(), reader.wallMillis());
    }
  }

  /** Takes the date of the batch that starts at this sequence number. */
  public void noteDate(long seqno, long millis) {
    firstDatedSeqno = dateMillis == 0 ? seqno : firstDatedSeqno;
    dateMillis = millis;
  }

  /**
   * No batch that was written since the last reset has a later date. Zero if none of those that
   * still stand has one.
   */
  public long dateMillis() {
    return dateMillis;
  }

  /** Takes the wall-clock time that a written transaction saw. */
  public void noteTime(long millis) {
    latestMillis =
        millis < latestMillis - SET_BACK_MILLIS ? millis : Math.max(latestMillis, millis);
  }

  /** The latest of those times, or zero. */
  public long latestMillis() {
    return latestMillis;
  }

  /**
   * Begins a batch that is made here. The rows that it appends are not written to the window, which
   * reads them from {@code appends} until the batch is shown or undone.
   */
  public void open(Supplier<Appends> appends) {
    openAppends = appends;
  }

  /** Takes one write of the open batch, other than an append; a null value deletes. */
  public void write(long term, long seqno, StoredKey key, byte @Nullable [] value) {
    write(term, seqno, PlacedKey.of(key.bytes()), ByteSlice.of(value));
  }

  /** The same from bytes where they lie. */
  public void write(long term, long seqno, PlacedKey key, ByteSlice value) {
    if (value.length() == Long.BYTES) {
      writeCounter(term, seqno, key, value.asLong());
      return;
    }
    counters.enter(term);
    if (key.place() != CounterPlace.NONE) {
      counters.forget(key);
    }
    noteSetting(seqno, key);
    growingFor(seqno).append(term, seqno, key, value);
  }

  /** The same for a value of eight bytes. */
  public void writeCounter(long term, long seqno, PlacedKey key, long number) {
    long place = key.place();
    counters.enter(term);
    if (place != CounterPlace.NONE && counters.write(seqno, key, number, tags.opens(place, term))) {
      tags.note(place, term);
    }
    noteSetting(seqno, key);
    growingFor(seqno).append(term, seqno, key, number);
  }

  /** Moves the head to the end of a batch whose writes have all been appended. */
  public void advance(TxBatch batch) {
    requireNext(batch);
    link();
    openAppends = null;
    Appends appended = AppendFinder.rowsOf(batch);
    if (appended.count() > 0) {
      growingFor(batch.lastSeqno()).list(appended, batch.lastSeqno());
    }
    if (batch.term() != head.term()) {
      TxId start = new TxId(batch.term(), batch.firstSeqno());
      termStarts = Stream.concat(termsAboveFloor(), Stream.of(start)).toList();
    }
    head = batch.last();
    tags.show();
    publish();
  }

  /** The key's newest write above {@code after}, the open batch included; null if it has none. */
  public @Nullable Versioned findAbove(StoredKey key, long after) {
    var found = new VersionSlice();
    return findAbove(ByteSlice.of(key.bytes()), key.hashCode(), after, found)
        ? Objects.requireNonNullElse(found.toVersioned(), WindowView.DELETED)
        : null;
  }

  /**
   * The same without a copy. It points {@code into} at the write, as absent if that is a deletion.
   *
   * @return false if there is no such write. Then {@code into} is as it was
   */
  public boolean findAbove(ByteSlice key, int hash, long after, VersionSlice into) {
    if (growing != null) {
      growing.linkFor(hash);
    }
    return versions.findAbove(key, hash, after, addressThrough(after), into)
        || (key.firstByte() == Family.RECORD.code() && findAppended(key, after, into));
  }

  /** Copies a counter's newest write, however old, if it is among the few that were kept. */
  public boolean findCounter(PlacedKey key, CounterVersion into) {
    return key.place() != CounterPlace.NONE && counters.find(key, into);
  }

  /** As {@link #prefetch}, for the slots of counters. */
  public int prefetchCounters(long[] places, int count) {
    return counters.prefetch(places, count);
  }

  /**
   * Starts loading the memory that finding and writing keys with these hashes will need.
   *
   * @param after the look-ups will be for writes above this sequence number
   * @return a meaningless number, to be kept so that the compiler keeps the loads
   */
  public int prefetch(int[] hashes, int count, long after) {
    return versions.prefetch(hashes, count, after, addressThrough(after));
  }

  /** Some key in the spans that was written above {@code after}, the open batch included. */
  public byte @Nullable [] anyWritten(Spans spans, long after) {
    link();
    return versions.anyWritten(openAppends(), spans, after, Long.MAX_VALUE);
  }

  /** No setting was written above this sequence number, the open batch included. */
  public long settingsSince() {
    return settings.since();
  }

  /** Shows the visitor every such write, newest first. */
  public void forEachWritten(Spans spans, long after, Visitor visitor) {
    link();
    versions.forEachWritten(openAppends(), spans, after, Long.MAX_VALUE, visitor);
  }

  public void commit(TxId position) {
    requireUncommitted(position);
    committed = position;
    publish();
  }

  /**
   * Undoes all above a batch's end, the open batch included, in time that does not depend on it.
   */
  public void rollbackTo(TxId position) {
    requireUncommitted(position);
    openAppends = null;
    counters.clear();
    // Also if the undone wrote nothing, or their views would show what comes in their place.
    if (Math.max(writtenSeqno, head.seqno()) > position.seqno()) {
      setVersions(versions.upTo(position.seqno()));
      growing = null;
      writtenSeqno = position.seqno();
    }
    if (firstDatedSeqno > position.seqno()) {
      dateMillis = 0;
    }
    if (settings.since() > position.seqno()) {
      settings = new SettingsCache(position.seqno());
    }
    if (position.seqno() < head.seqno()) {
      lineage = lineage.endAt(position.seqno());
      // A loop, because the first use of a lambda can take longer than the rest of a rollback.
      int kept = termStarts.size();
      while (kept > 0 && termStarts.get(kept - 1).seqno() > position.seqno()) {
        kept--;
      }
      termStarts = List.copyOf(termStarts.subList(0, kept));
      head = position;
    }
    publish();
  }

  /** Starts again, empty, over other committed state. */
  public void reset(TxId position) {
    counters.clear();
    lineage = lineage.endAt(Math.min(committed.seqno(), position.seqno()));
    setVersions(Versions.emptyAt(position.seqno()));
    growing = null;
    openAppends = null;
    writtenSeqno = 0;
    dateMillis = 0;
    settings = new SettingsCache(position.seqno());
    head = position;
    committed = position;
    termStarts = List.of(position);
    publish();
  }

  /** Frees what the engine has, now that it is at {@code drainedSeqno}, but for so many bytes. */
  public void release(long drainedSeqno, long sparedBytes) {
    long seqno =
        Math.min(Math.min(drainedSeqno, committed.seqno()), Math.min(heldSeqno, queueSeqno));
    Versions kept = versions.without(seqno, SPARED_GENERATIONS, sparedBytes);
    if (kept.floor() > versions.floor()) {
      setVersions(kept);
      publish();
    }
  }

  /** Keeps the floor from passing this sequence number. Replaces the last hold. */
  public void holdFloorAt(long seqno) {
    heldSeqno = seqno;
  }

  /** A second hold, for the runs that wait to be sequenced. */
  public void holdFloorForQueue(long seqno) {
    queueSeqno = seqno;
  }

  /**
   * The heap taken by the generations that hold a write above this sequence number, and by the
   * batches whose appended rows they list.
   */
  public long bytesAbove(long seqno) {
    return versions.bytesAbove(seqno);
  }

  private ByteSlice readValue() {
    if (reader.isDelete()) {
      readValue.setAbsent();
      return readValue;
    }
    return readValue.set(reader.valueArray(), reader.valueOffset(), reader.valueLength());
  }

  private void noteCounter(long place, long term) {
    if (place != CounterPlace.NONE && tags.opens(place, term)) {
      tags.note(place, term);
    }
  }

  private void noteSetting(long seqno, ByteSlice key) {
    if (SettingsCache.covers(key.array(), key.offset(), key.length())) {
      settings = new SettingsCache(seqno);
    }
  }

  private @Nullable Appends openAppends() {
    return openAppends == null ? null : openAppends.get();
  }

  private boolean findAppended(ByteSlice key, long after, VersionSlice into) {
    Appends open = Appends.seqnoOf(key) > Math.max(after, head.seqno()) ? openAppends() : null;
    Versioned row = open == null ? versions.findAppended(key, after, head.seqno()) : open.find(key);
    if (row != null) {
      into.set(row);
    }
    return row != null;
  }

  private int addressThrough(long seqno) {
    if (seqno != askedSeqno) {
      askedSeqno = seqno;
      askedAddress = versions.addressThrough(seqno);
    }
    return askedAddress;
  }

  private void link() {
    if (growing != null) {
      growing.link();
    }
  }

  private void setVersions(Versions next) {
    versions = next;
    askedSeqno = -1;
  }

  private Generation growingFor(long seqno) {
    Generation generation = growing;
    if (generation == null || generation.isFull()) {
      generation = addGeneration(seqno);
    }
    writtenSeqno = seqno;
    return generation;
  }

  private Generation addGeneration(long firstSeqno) {
    link();
    var generation = new Generation(firstSeqno, generationWrites);
    growing = generation;
    setVersions(versions.with(generation));
    return generation;
  }

  private Stream<TxId> termsAboveFloor() {
    int first = termStarts.size() - 1;
    while (first > 0 && termStarts.get(first).seqno() > versions.floor()) {
      first--;
    }
    return termStarts.stream().skip(first);
  }

  private void requireNext(TxBatch batch) {
    Check.that(
        batch.firstSeqno() == head.seqno() + 1,
        "a batch follows the head",
        batch.firstSeqno(),
        head.seqno());
    Check.that(batch.term() >= head.term(), "terms never fall", batch.term(), head.term());
  }

  private void requireUncommitted(TxId position) {
    Check.that(position.seqno() >= committed.seqno(), "committed is for good", position, committed);
    Check.that(
        position.seqno() <= head.seqno() && !view.contradicts(position),
        "the position is one that was applied",
        position,
        head);
  }

  private void publish() {
    view = new WindowView(versions, head, committed, termStarts, lineage, settings, tags);
  }
}
