package io.tidemark.lab.load.drive;

import io.tidemark.lab.load.traffic.Order;

/** A write as its bank saw it. The times are those of {@link System#nanoTime}. */
public record Settled(
    int bank, Order order, long sentNanos, long answeredNanos, Target.Committed answer) {}
