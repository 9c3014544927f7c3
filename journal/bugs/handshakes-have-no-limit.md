# Strangers' handshakes could use up a node's processor time

Kind: security. State: fixed.

**Found by** a model that read what the manual admits. It was not measured.

**Cause.** Every limit began at a caller's identity, which is known only after the handshake.

**Fix.** A connection is charged to its address at its first bytes, and refunded when its handshake succeeds. Beyond the rate it is closed before TLS sees it. Addresses that have never succeeded also share one rate, which does not bind those that have.

| Rejected, by reasoning | Why |
| --- | --- |
| One rate for all handshakes | Strangers could use it up, and it would slow the banks' return after a restart |
| Charging at the failure | A stranger can leave thousands of handshakes unfinished |
| Charging at the connection | A load balancer's checks would count |

**Tests.** `HandshakeRatesTest`, and `RudeClientsIT.aStrangerWhoKeepsFailingHandshakesIsTurnedAwayAndOthersAreNot`.

**Cost.** While a stranger keeps failing, new connections from its address are mostly closed. Behind a proxy that hides addresses, that included the banks', which became [a bug of its own](one-bad-certificate-shuts-out-the-rest.md).
