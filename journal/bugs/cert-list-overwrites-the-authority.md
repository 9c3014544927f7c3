# With `ca.pem` moved aside, `cert list` overwrote the authority's key

Kind: loss. State: fixed.

## Who found it

A model testing release 0.1.0.

## The fix

0.2.0 had mended it before this was checked. Only `init` and the demo make an authority, and never over a key.

## The test

`SetUpIT.noCommandOverwritesTheAuthoritysKey`. It was read against the report, and passes. It was not run on 0.1.0.
