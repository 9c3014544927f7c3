/**
 * The Merkle tree of RFC 9162 over the committed rows of all record tables, in commit order.
 *
 * <p>Each replica hashes the rows for itself, in a {@link io.tidemark.store.tree.GrowingTree}, and
 * has every node of the newest leaves in memory. For older leaves the state keeps only a few nodes
 * for each <em>stretch</em> of some thousands. A proof makes the others again from the rows, and so
 * also checks those rows.
 *
 * <p>A node is named by its <em>level</em>, which is 0 for a leaf, and its <em>index</em> in that
 * level. It covers the leaves from {@code index << level} up to {@code (index + 1) << level}.
 *
 * <p>One thread grows the tree. Any thread may read a view of it, through a {@link
 * io.tidemark.store.tree.TreeReader}.
 *
 * <p>The table {@code sys.tree} has these keys:
 *
 * <ul>
 *   <li>{@code start}: JSON: the sequence number after which the tree begins, and its secret.
 *   <li>{@code stretch/N}: The first leaf (8), the leaf after the last (8), the first and the last
 *       row's sequence number (6) and number (2), and the hashes of the nodes that end in the
 *       stretch and whose parents reach beyond it.
 *   <li>{@code signers/N}: The JSON that heads name.
 *   <li>{@code hand-over/N}: A head that names those signers, signed by a majority of the ones
 *       before.
 *   <li>{@code stretches}, {@code signers}: How many there are of each (8).
 * </ul>
 */
@NullMarked
package io.tidemark.store.tree;

import org.jspecify.annotations.NullMarked;
