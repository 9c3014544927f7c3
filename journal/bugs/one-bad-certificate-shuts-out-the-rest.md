# One bank's expired certificate shut the others out behind a load balancer

Kind: stall. State: fixed.

**Found by** an independent tester (a model), on a real node.

**How it showed.** All banks came from one address. One had an expired certificate, and redialled 100 to 160 times a second. Once the burst was spent, 33 to 56 of another bank's 60 new connections were closed. The log had a line for each failure, which named neither the certificate nor its fault.

**Cause.** [Failed handshakes are charged to their address](handshakes-have-no-limit.md), and whoever came from it beyond 50 a second was closed. Nothing tells two clients at one address apart before the handshake, which is the very cost to be bounded.

**Fix.** An address from which a handshake has once succeeded draws on a reserve of 400 a second, which all such addresses share. Beyond that its handshakes wait their turn for up to 2 s, and only then are closed. A client that redials after each failure is slowed by that wait, so it takes about 800 of them at once to fill the queue.
`ClientTrust` adds the certificate's name, serial number and fault to the JDK's refusal. `FailedHandshakes` logs each cause once a minute, and all causes once a second after a burst of 20.

| Rejected, by reasoning | Why |
| --- | --- |
| Refund a handshake that shows any certificate | A stranger makes one in a millisecond, and then has no limit |
| Refund one that the cluster's authority signed | Certificates are no secret, and it would not help against a test cluster's |
| Only a higher rate for each known address | Many addresses would multiply it |
| Only the queue, at 50 a second | A gateway that dials for each payment, without waiting for the last, would fill it |

**Tests.** `HandshakeRatesTest`, and `RudeClientsIT.theLogNamesARefusedCertificateAndItsFaultOnce`.

**Cost.** Failing handshakes can take 400 a second more of a node's time. A flood above that from behind the balancer still closes some of the banks' new connections, and only the balancer can stop it. After a node's start, the balancer's address has the strangers' limit until one handshake has succeeded.
