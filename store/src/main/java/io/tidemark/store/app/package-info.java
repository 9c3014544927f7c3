/**
 * Lets the log decide which version of each application runs.
 *
 * <p>A {@code Deployment} is the row that names an application's active version. It is a setting,
 * so a run that began before the row changed is never sequenced after it: one version holds from
 * one ID on, and a rollback undoes the change like any other. {@code DeployedCatalogs} turns those
 * rows, and the versions in this node's {@code Library}, into catalogs.
 *
 * <p>The rows change only by the steps of {@code Upgrades}. Each is an ordinary transaction, so a
 * new leader carries on where the last one stopped. Nothing here has a thread or reads a clock.
 */
@NullMarked
package io.tidemark.store.app;

import org.jspecify.annotations.NullMarked;
