# Clients' and administrators' certificates expired with no alert

Kind: promise. State: fixed.

## Who found it

A model that listed what the documents of release 0.1.0 admit.

## How it showed

The runbook said that the alert covers nodes only, and no page said what to do when the authority expires.

## The cause

Only a node's own expiry was a metric.

## The fix

Each node reports the first expiry among the identities that have called it, and a rule warns 30 days ahead. The runbook
gives the way to a new authority, which is a restore.

## The test

`AlertsIT.aClientsCertificateIsWarnedOfUntilItHasUsedALongerOne`. It failed without the fix.

## What it cost

A look-up in a map for each call or session message. An identity that has not called since the node started is not
covered.
