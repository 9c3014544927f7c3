package io.tidemark.server.front.request;

import io.tidemark.api.Principal;
import io.tidemark.server.front.admission.IdentityBudget;

/**
 * The holder of a verified certificate.
 *
 * @param expiryMillis when the certificate runs out, which a connection may outlive
 */
public record Caller(
    Principal principal, String serial, long expiryMillis, IdentityBudget account) {}
