# An application's library found none of its services on a node

Kind: wrong answer. State: fixed.

## Found by

An independent tester (a model), on real nodes of 0.3.0.

## How it showed

A payment policy asked a library for its rules, one of which blocked a payee. The embedded store declined the payment. On a node the library found no rule, and the payment settled with no error.

## Cause

`ServiceLoader.load(Type.class)` searches the thread's context class loader. Nothing set that, so it was the node's own.

## Fix

It is the application's loader while any of its code runs. `Preparer` sets it around a call, with the binding of its arguments and the writing of its result. `TransactionContext` sets it for nested calls and last steps, and the [guard](../application-guard.md) does for everything else.

## Test

`GuardedApplicationTest.eachFunctionHasItsApplicationsLoader` and `aProcedureAndItsLastStepsHaveTheirOwnLoaderWhoeverCallsThem`.

## Cost

A look-up in a map for each call.

## What is left

Work that an application hands to the JVM's common pool has that pool's loader.
