package io.tidemark.lab.load.drive;

import io.tidemark.lab.load.traffic.Order;

/**
 * A write as its bank saw it. The times are those of {@link System#nanoTime}.
 *
 * @param dueNanos when the schedule had it sent
 * @param floorNanos the least that it could have waited
 */
public record Settled(
    int bank,
    Order order,
    long dueNanos,
    long sentNanos,
    long answeredNanos,
    long floorNanos,
    Target.Committed answer) {}
