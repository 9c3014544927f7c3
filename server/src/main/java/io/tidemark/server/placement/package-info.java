/**
 * What the cluster's own state says of its nodes. An admin writes it through the procedures of
 * {@code NodeRegister}. The {@code AddressBook} tells each node of members that its configuration
 * lacks. It only says whom to connect to: the log alone decides who counts. The {@code Placement}
 * says which region should lead, and which nodes are drained.
 */
@NullMarked
package io.tidemark.server.placement;

import org.jspecify.annotations.NullMarked;
