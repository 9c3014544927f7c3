# Revoking the name `admin` ended `cert revoke`, `replace` and `member`, in restored clusters too

Kind: security. State: fixed.

## Who found it

A model trying earlier leads on real nodes at a67a63e. It still showed at 9bd4e92.

## How it showed

Each said "waited 15 s in vain for a leader".

## The cause

They always used the first administrator's certificate, and took a refusal for silence.

## The fix

They take `--as`, like the other verbs. A refusal is reported at once, with that advice.

## The test

The end of `OperateIT.aClusterIsCreatedItsCertificatesChangeAndAMachineIsReplaced`. It uses the new option, so it cannot
pass without it.

## Failed tries and wrong guesses

Refusing to revoke that name would be less code. It would not help a cluster that has done so already, and a leaked key
is no time to refuse a revocation.
