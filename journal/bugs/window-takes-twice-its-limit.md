# The window could take twice its share of the heap

Kind: unbounded memory. State: fixed.

## Who found it

A developer (a model), by [adding up the budgets](../admitting-memory.md#adding-up). It was not seen on a node.

## How it showed

With large values and a drain that had fallen behind, the window could hold two thirds of the heap. The manual says one third.

## The cause

Up to four drained generations are kept, to validate slow runs. They had a limit as large as the window's, on top of it.

## The fix

They are kept only in what the other generations leave.

## The test

`StoreTest.drainedGenerationsGiveWayToThoseThatAreNotDrained`.

## What it cost

While the window is nearly full, a run that is older than all of it must be made again.
