/**
 * The secret keys that encrypt the archive and backups.
 *
 * <p>A {@link io.tidemark.server.keys.Keyring} is one file. It only grows: the newest key encrypts,
 * and the older ones still decrypt. Whatever is encrypted names its key, so a missing key is never
 * taken for damage, which the archive would repair by overwriting.
 */
@NullMarked
package io.tidemark.server.keys;

import org.jspecify.annotations.NullMarked;
