/**
 * An auditor's extract: every table at one version, as files of JSON lines with their hashes.
 * {@code Export} writes a folder and can carry on after a stop, and {@code Manifest} checks one
 * offline. The same version and range always give the same bytes.
 */
@NullMarked
package io.tidemark.cli.export;

import org.jspecify.annotations.NullMarked;
