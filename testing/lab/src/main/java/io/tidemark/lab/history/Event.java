package io.tidemark.lab.history;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One exchange between a client and one node, or one thing that a drill did to the cluster. */
public sealed interface Event {
  Span span();

  /** Who was asked, and when the request left and its answer was in, since the record began. */
  record Span(String node, long startNanos, long endNanos) {
    @Override
    public String toString() {
      return "%s %.6f..%.6f s".formatted(node, startNanos / 1e9, endNanos / 1e9);
    }
  }

  /** One attempt at a write. */
  sealed interface Attempt extends Event {
    Request request();
  }

  /** The attempt was given an ID, or was told the ID of an earlier attempt. */
  record Issued(
      Span span, Request request, TxId id, TxStatus status, boolean declined, boolean duplicate)
      implements Attempt {}

  /** The attempt was said to have no effect, ever. */
  record Refused(Span span, Request request, String code) implements Attempt {}

  /** The attempt may or may not take effect. */
  record Unknown(Span span, Request request, @Nullable TxId id) implements Attempt {}

  /** Which version a read asked for. */
  enum View {
    CURRENT,
    COMMITTED,
    LINEARIZABLE
  }

  /** What a read covers: all the registers, or all open holds as their index lists them. */
  enum Scope {
    REGISTERS,
    HOLDS
  }

  /** What a read asked for. {@code at} names an exact version, and overrides the view. */
  record Question(Scope scope, View view, @Nullable TxId at, @Nullable TxId after) {}

  /** A value, and the transaction that wrote it. */
  record Cell(String value, TxId version) {
    @Override
    public String toString() {
      return value + "@" + version;
    }
  }

  /** A read that was answered, with every key that exists in its scope. */
  record Read(Span span, Question question, TxId asOf, boolean committed, Map<String, Cell> rows)
      implements Event {}

  /** A page of the feed: the transactions that changed a register, between two versions. */
  record Fed(Span span, TxId after, TxId through, List<TxId> edits) implements Event {}

  /** A node gave the status of an ID that it or another node had issued. */
  record Told(Span span, TxId id, TxStatus status) implements Event {}

  /** A read that named one ID failed because another was undone. */
  record Notice(Span span, TxId id) implements Event {}

  /** A node said that an ID had not been issued, although a client had seen it. */
  record Denied(Span span, TxId id) implements Event {}

  /** A node's commit watermark, how long it had been running, and whether it had caught up. */
  record Watermark(Span span, TxId committed, long uptimeNanos, boolean confirmed)
      implements Event {}

  /** A node's hash of its whole state at a committed version. */
  record Digest(Span span, TxId at, String hash) implements Event {}

  /** A well-formed request got an error that no fault explains. */
  record Surprise(Span span, String error) implements Event {}

  /** A healthy cluster gave no final answer to something. */
  record Unanswered(Span span, String what) implements Event {}

  /** For the whole span, no majority of the nodes could reach each other. */
  record NoMajority(Span span) implements Event {}

  /** The node is down, and will return with an old, damaged or empty disk. */
  record OldDisk(Span span) implements Event {}

  /** Anything else that a drill did. It is not judged; it helps whoever reads the record. */
  record Note(Span span, String what) implements Event {}
}
