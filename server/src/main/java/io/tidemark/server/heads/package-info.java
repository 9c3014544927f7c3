/**
 * Signs heads, and verifies them against the cluster's certificate authority.
 *
 * <p>A node makes an Ed25519 key at each start and keeps it only in memory. Its TLS key endorses
 * that key, and every signed head carries the endorsement and the certificate. So a cluster that
 * was set back to before a key existed still knows the key to be real. Start at {@link
 * io.tidemark.server.heads.HeadSigner}.
 */
@NullMarked
package io.tidemark.server.heads;

import org.jspecify.annotations.NullMarked;
