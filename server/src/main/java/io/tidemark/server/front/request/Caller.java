package io.tidemark.server.front.request;

import io.tidemark.api.Principal;
import io.tidemark.replica.answer.CertifiedCaller;
import io.tidemark.server.front.admission.IdentityBudget;

/**
 * A caller, with its account on this node.
 *
 * @param expiryMillis when the certificate runs out, which a connection may outlive
 */
public record Caller(Principal principal, String serial, long expiryMillis, IdentityBudget account)
    implements CertifiedCaller {}
